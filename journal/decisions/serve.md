# `serve`, for real programs

**Status: holds.**

**The problem.** An independent test used `serve` as a program would. It sent no byte for up to 196 s, had no `/health` and no `/v1/responses`, and answered 400 to `tool_choice="auto"`, `verbosity` and `reasoning_effort`.
Commit 93834844 had the parameters and the responses. We took those, and kept 0.6.0's own rules for chats, trimming, parts, usage and retries.

## Keep-alives

A stream is easy: send the headers, then comments. The headers wait for 5 s, so that a busy network's refusal is still a 429, which OpenAI's client retries by itself. A later error is an event.

A whole reply is not, since its status is not known until its end.

| Option | Fault |
|---|---|
| 200, then spaces before the JSON | OpenAI's client raises only by the status, so it would take an error for an answer |
| The same, and break the connection on an error | The program loses the reason and `Retry-After`, and its library retries a question that is out of credit |
| `102 Processing` for all | Python's `http.client`, and so `requests`, takes it for the final status |
| `100 Continue` for all | Node's `fetch` fails on one that it did not ask for |
| **The one that the caller is known to bear, by its `User-Agent`** | Any other caller hears nothing, as before |

The first two were weighed on paper. The next two were run against a server of a few lines.

## Parameters

What OpenAI would call invalid is refused, with its code. So is what a program would rely on, such as a tool's call. Anything else is named as ignored, even if we have never heard of it, so that a library's new default cannot break us. The price is that a misspelt name is ignored too.
We did not take 93834844's `echo`, its repeatable temperature 0, or its cutting of too great a `max_tokens`, which OpenAI refuses too.

## `/health`

It says what the agent knows already: the roster, the model, its gateway's last word, and the wallet. To try a question or a draw would cost a credit, or tell an issuer when the member is about to ask. So a group that has just run out is healthy until a draw fails.

## Real clients

[clients.py](serve/clients.py) ran against `up` with four volunteers. Each library was told to give up after 8 s of silence, and not to retry. `llm`, `curl` and Node kept their own limits. Those that can stream ran both ways.

| Client | The agent stopped after 44 s, or the answer failed after 92 s: whole | The same, streamed | Another model | Too long a prompt |
|---|---|---|---|---|
| openai 3.80.0, chat and responses | `InternalServerError` | `APIError` | `NotFoundError` | `BadRequestError` |
| langchain-openai 1.8.11, chat and responses | `OpenAIAPIError` | `OpenAIStreamServerError` | `OpenAIModelNotFoundError` | `OpenAIContextOverflowError` |
| LiteLLM 1.117.1 | `BadGatewayError` | `MidStreamFallbackError` | `NotFoundError` | `ContextWindowExceededError` |
| `llm` 0.38 | exit 1 | exit 1 | exit 1 | exit 1 |
| requests 2.34.2, `curl`, Node 24.19 | 502 | | 404 | 400 |

None timed out, and each library gave our own words. The failures after 92 s were not planned: we had asked fifteen answers of 200 tokens at once, on six cores that were already full.

With 32 tokens, all fifteen ways gave the reference's answer, in 18 to 37 s. Five streams then went at once to a `serve` whose questions wait: OpenAI's chat and responses, LangChain, LiteLLM and `llm`. All were exact, after 99 to 280 s, of which 100 s were the wait of a session that has just begun.
`/health` took about 0.1 s. It was 503 when asked 7 s after the gateways were paused, and 200 when asked 8 s after they went on.
