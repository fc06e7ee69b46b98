# One agent for each client's folder

**Status: holds in part.** See [a question that outlives its agent](a-question-that-outlives-its-agent.md).

**The problem.** Each run of `ask` left a process behind to poll on. Later runs found those by symlinks, asked each for the question's committees and its token, and read a link's date to learn whether a dead one had held anything.
That took 554 lines (`offered.py`, `unfinished.py`, `detach.py`), and still paid twice or named more committees in three known ways. A killed process shut the folder for ten minutes.

**The rule.** One process holds the session, the wallet, the shortlists and the unanswered questions. Everything else is its caller. Nothing is handed over, so nothing can be lost in handing over.

## Where the socket is

| Option | Why not |
|---|---|
| Under `$XDG_RUNTIME_DIR` or `/tmp`, named by the folder | A shell and a timer have different variables, and would start two agents. Another user can take a name in `/tmp` first. It also leaves a trace outside the folder |
| An abstract socket | It has no mode, so any user could connect or take the name |
| A temporary folder, with its path in a file | A copied folder carries the path, and a killed agent leaves the folder |
| **In the client's folder** | Chosen. It moves and goes with the folder, and a copy's is dead |

A socket's path may have 107 bytes, so both ends reach it by `/proc/self/fd`. The agent works in its folder by relative paths, and ends within a second of its socket's going. A folder on FAT cannot hold one, as it could not hold the symlinks.

**Who is alive** is a `flock`, which the kernel frees. Two first runs both start an agent, and the one without the lock ends. The starter is the new agent's first caller, by a socket pair, so it hears why an agent cannot start.
Binding in the starter and passing the socket on was set aside: until the child calls `listen` again, the kernel names the starter as the peer, and `stop` would signal it.

**Stopping** is a signal to the process that the kernel names as the socket's peer. A file with a process number can be stale, and a message would not reach an agent that is stuck or is of another release.
An agent gives way to another release by itself if it has no other caller and holds nothing that was paid for.

## A reader that leaves

`serve` used to drop a question from its polls when a program hung up before any text, and to take it up again later. The gateway could see that. Now the agent fetches every answer that has left to its end, and keeps one that nobody read for an hour.
It goes to whoever asks for that very answer. One who had read some of it, and gives no seed, gets a new one: otherwise a program that reads only a first line would get the same line for ever.

## Other users and `serve`

A key would break every program that sends a made-up one, so `serve` asks the kernel who owns the other end of the connection, in `/proc/net/tcp`. A socket that its process has closed is listed as root's. So a line counts only if it has an inode, or anyone could send a request to root's `serve` and close at once.

## Mistakes on the way

- At a terminal, `ask` first asks without parts, so that a person can choose. A paid answer that was resumed so could never go on, since a paid question is not refused. It now takes parts whatever was asked.
- The hint of when the next ticket opens followed the gateway's word. One lie would have kept the agent online, and the words in memory, for 24 days. It is now capped by the client's own clock.
- Questions were first forgotten by the monotonic clock, which stops while a laptop sleeps.

## What it costs

- A stopped or killed agent has forgotten. The same words then pay again (N-credit-3), and get three new committees (C13), where the old lock prevented the second for ten minutes. Both have a test that is expected to fail.
- Two processes stay for over an hour, and the words of a paid, unanswered question stay in memory for an hour, not ten minutes. Core dumps are off, but swap is the system's.
- The wallet's file still shows when a token was last taken.
- Signing in with another code, or with a later card, restarts the agent.
- A copied folder used to go on with the original's wallet, by its absolute path, and a moved one did not open. Now each is complete, so two copies hold the same tokens. A spent one is passed over, but a gateway has then seen it with two questions.

## The wallet

No question starts under a key in its last day, which is what N-credit-7 lacked. The day is reckoned from the roster, so all clients turn together. It costs a day of a token's 30 to 60, and if the issuers are gone past a rotation, the older tokens are not used.
A draw that was set aside is now collected when the session starts and once an hour, however full the wallet is (N-wallet-1).
