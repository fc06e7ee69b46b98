# A line for each question

**Status: holds.**

**The problem.** The network's output was right, and the last step spoiled it with no error: T-clients-1, -2 and -10. A connection had one socket to the agent, and a counter told its questions apart. Nothing said that an answer was whole, or whose it was.

**The options.** Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Refuse a second thread or process | Pools and pre-fork servers are plain use |
| A lock, and a new socket after a fork | A stream that is left unread holds the lock, and a fork can copy it while it is held. An interrupt still leaves half a line |
| One socket, and a thread that sorts its lines | A thread does not survive a fork. Taking a question back needs a message, which an interrupt can cut |
| **A socket for each question** | Chosen. Nothing is shared, and the kernel reports every kind of end, even a kill |

**The check.** An answer's last message has a hash of the question and all the text, with the seed and the model. `messages.Hearing` compares them with what was ordered and heard, for the library, `ask` and `serve` alike. It guards against our own mistakes; the agent is the asker's own.

**What had to be kept.** On one socket, a caller's next question waited until its last answer had been fetched. Otherwise its time would tell a gateway how much had been read. An order now names its caller, which is the connection, the process and the thread, and the agent holds it for that caller's earlier answers.

**The cost** is one local connection and a greeting for each question. It was not timed.
