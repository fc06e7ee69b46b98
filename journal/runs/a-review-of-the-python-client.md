# An independent review of the Python client

**Status: superseded.** It is of code from before 0.7.0.

**The problem.** The agent, tickets and the replay were all new, and only their authors had used them. This review read `client/` and `protocol/tickets.py`, and used the real programs on local networks of 10 and 12 volunteers without cover, so that every charge could be counted. The machine was far overloaded, so it timed nothing.

## What held

| Tried | Result |
|---|---|
| Five of twelve volunteers colluding, for 200 s of questions from five programs. Meanwhile the model changed from `tiny` to an unshipped file, and the replayer was killed nine times. Seeds from -2^80 to 2^64, four temperatures, prompts that fill the context, some second opinions | 44 forgeries stopped, and no wrong text shown. 39 answers finished. The ledger charged 55, which is one for each opinion of each question that left |
| 1,000 tokens in four parts at 50 ms, with the gateway killed on the way | exact, on one charge |
| `down` and `up` in the middle of an answer | exact, on one charge |
| Ctrl-C while waiting, and in mid-answer; then the same again | one charge in all |
| A folder that is read-only, before and after the agent starts | a clear error, and no charge |
| `serve` through the `openai` library, with 15 odd requests at once | each exact, or refused with a reason |
| Another user, at `serve` over IPv4 and mapped IPv6, and at the agent's socket | 403, and no permission |
| A search of the network's and the client's text files for the questions' words | nothing |

Reading found no way round the replay. A request is made with its replay, and a new model makes new requests.

## What broke, and is fixed

| Fault | The fix, and what was set aside |
|---|---|
| The agent forgot an answer once it had *written* it to the socket. A slow reader that left, or `ask` on a full disk, then paid again for the same seed | The caller sends a receipt after the last message. Watching the socket's buffer would not do, since the caller has a buffer too |
| The session began only once the model was downloaded. One stalling relay, or a slow line, made that outlast the caller's 60 s. The asker was then told to stop the agent, which also ended the download | The model comes beside the session. A question waits 10 s for it, and is then refused free. Signs of life during the start would have reached only the first caller |
| When forgers had spoilt two committees of a second opinion, it waited out its 90 s. Each further try said "too few volunteers are online; ask again in 10 s", for ten minutes | It ends at once, names the forgery, and gives the true wait, in both clients |
| Another user could listen at `[::1]` on `serve`'s port, where a program that calls `localhost` may go first | `serve` holds that port too, and does not listen there |
| `sign-in` took a folder that anyone could change. Another user could then put in a federation of their own. In a folder that was only readable, they could hold the wallet's locks | Such a folder is refused, and the locks are private. Changing the folder's mode unasked would harm one that is shared on purpose |
| With a damaged `client.toml`, `stop` failed and the agent stayed online | It looks for the socket first |
| `ask` crashed if standard input or output was closed, in the second case after the charge | A closed stream is opened on the null device |
| On a screen, an error, a note or the shell's prompt ran on from the answer's last word | `ask` ends the line, on standard error |
| An asker with no internet was told only to check her clock. A note could come thirteen times in a row. `up --detach`, ended by `down`, gave an empty complaint | Reworded, or said once. These three have no test |

## What is open

**N-wallet-2.** A folder from a backup offered a gateway its twelve spent tokens in a row, over 46 s, before it found a good one. It paid once, but that ties twelve old questions to the new one.
Dropping the whole wallet at the first proof of a copy would show only one. But a gateway can make such a proof, by charging a token that it refused (N-tickets-1), and would then burn a whole wallet each time. Taking tokens from the other end only puts the rest off.
The two together end it. Tokens are spent oldest first, so after one proof the wallet goes on from its newest, and after a second it drops all between. It marks each token that was given back, and learns nothing from a proof on one of those.
So it shows two spent tokens, and loses no unspent one, unless the same backup has been used before (N-wallet-3). To show only one, it would have to drop tokens of which it knows nothing. The mark tells a searcher of the disk that the last ask was refused, and nothing of its words.

Two smaller things were only read, and not shown. A ticket's signature is deterministic, so a copy that draws the same committee and length makes the very ticket 0 that the original made, and goes on with the spent token. And a replayer that is frozen, and not killed, holds every question up until `stop`.

## Not tried

A model of over 4 MiB on a real network. Races between first runs, garbage on the socket, moved folders and altered model files were left to the tests that exist.

One stopped network could not be started again, since other programs had been given its ports meanwhile. `up` said so, after about 70 s.
