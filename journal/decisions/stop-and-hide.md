# Stop and Hide

**Status: holds in part.** See [one agent for each client's folder](one-agent-for-each-folder.md).

Trying 07cc82e as a frightened asker showed that a question stayed on the screen for 40 s, that being offline was reported
as "too busy" after 206 s, and that a program took 102 s to close. Each obvious remedy ends the polls early, and the relay
knows whose polls they are. So the rule is that **the screen and the program may stop listening, but the client goes on.**
Timings below are single runs on a shared machine.

| Problem | Turned down | Chosen |
|---|---|---|
| Stop, once the question has left | Abandon the request: the gateway would see when | The answer is fetched to its end, unseen |
| Stop, while it waits | End the wait, as Cancel did. Waiting prolongs the session, so Cancel had been moving the last poll | The wait runs on, and then nothing is sent |
| Offline | `navigator.onLine`, which misses a network that swallows calls | Six seconds with no answer to any call. It was said after 6.9 s |
| A helpline | In the page: every group's number would be in every copy, and a change would need new endorsements | In the group's own launcher, which shows it even when no page comes |
| Compression | Have watchers compare compressed bytes, which may differ between builds of zlib | They unpack one gzip stream, and take any other encoding, a trailer or padding for a lie. 276 kB became 90 |
| `stop` in a completion | Hang up at the stop, which tells the gateway where a known string came | Fetch the rest, and cut the text locally |
| `temperature` | Take 0 to mean a fixed seed. It would look greedy without being so | Accept it, and name it as ignored in every reply |
| Closing a program | A thread, which dies with the program | A process that polls on. Connecting took 0.6 s, and closing 0.1 ms |

The first screenshots showed a fault that no test had: Stop moved down as the answer grew. The answer's space is now kept free.

After Quick exit, Chromium's history file held the two addresses under the next site's title, and not ours. No page can remove the address,
so the warning comes before the code is typed. OpenAI's client, `llm` and LangChain all got the reference's answer with `temperature`
and `stop` set, and `llm` logged both of its questions, which `serve` now warns of.

Still open: a phone that freezes a page out of view stops its polls, whatever we do. A follow-up is longer than most questions and
comes soon after an answer, and we have not measured how well a gateway could link the two.
