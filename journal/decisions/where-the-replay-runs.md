# Where the Python client's replay runs

**Status: holds.**

**The problem.** The device runs the reference over a whole answer before the question leaves. A poll that left late meanwhile would show a relay when the question was asked.

**Measured** with `taskset -c CORES python -m tests.client.poll_jitter`: 300 polls 50 ms apart, while `dictionary` is replayed without a break, at 600 + 300 tokens and 0.17 s each. One run, on cores kept free on a busy virtual machine. Each cell is the milliseconds by which a poll left late: median, 99th percentile, most.

| The replay runs | One core | Four cores |
|---|---|---|
| nowhere | 0.8, 1.6, 2.3 | 0.8, 1.3, 2.4 |
| **in another process** | 0.9, 7.3, 8.3 | 0.8, 2.3, 3.6 |
| the same, at a niceness of 10 | 0.7, 2.7, 7.7 | 0.9, 2.4, 4.6 |
| in a thread | 1.1, 6.5, 6.6 | 1.0, 2.2, 2.5 |
| on the event loop | 115, 160, 225 | 119, 173, 353 |

**Chosen: one process, started and warmed with the session.** Starting it for a question would put a fork, and the loading of the model, at the time of the question. It reads a pipe, so it ends when a killed agent's end closes. The standard library's pool leaves its workers behind then, with the last prompt in memory.

**A wrong guess.** We expected a thread to be much worse. It is not, since this reference lets go of the interpreter's lock at every small NumPy call. The process stays because it does not rest on that, and because the lab needs many cores. It costs 130 MB with `dictionary`, beside the agent's 56.

**Niceness was tried and taken out.** It helps only on one core. On a busy machine it gives the replay a tenth of a share, and that time counts towards the 25 s in which a question is sent or refused.

**What remains.** On one core, a poll that falls within a replay can leave up to 6 ms later than any other. A replay of `dictionary` meets a poll about one time in six.

**The caller says where.** `Client` takes `replay_by`. The lab shares one `Worker` among thousands of clients, and the simulator, which has no processes, computes in place. A cover node replays ahead of time, and gives each canary its own, so that it exposes even under a model that people's clients do not replay.

**The model comes with the roster.** The mirror fetches it whenever a relay's reply names one that it lacks. A question waits for a download that is under way, but never starts one, and is refused for free if there is no model.

**What the model cannot see** is told from the rules alone, which gained `reach_tokens`: a client has no file of a model that is too large to replay.
