"""Real clients against a real `serve`: `python clients.py URL MODEL TOKENS [NAME ...]`.

Run it where openai, langchain-openai, litellm, llm and requests are installed, with node and curl
on the path. Every client gives up after 8 s of silence, if it can be told to. All ask at once.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HOME = Path(tempfile.mkdtemp())
os.environ |= {
    "LITELLM_LOCAL_MODEL_COST_MAP": "True",
    "LITELLM_TELEMETRY": "False",
    "LANGSMITH_TRACING": "false",
    "LLM_USER_PATH": str(HOME),
}

import litellm
import openai
import requests
from langchain_openai import ChatOpenAI

URL, MODEL, TOKENS = sys.argv[1], sys.argv[2], int(sys.argv[3])
SILENCE_S, PROMPT = 8, os.environ.get("PROMPT", "May my landlord change the locks?")
CHAT = {"model": MODEL, "messages": [{"role": "user", "content": PROMPT}], "max_tokens": TOKENS}
WAY = {"base_url": URL, "api_key": "any", "timeout": SILENCE_S, "max_retries": 0}
litellm.telemetry, litellm.suppress_debug_info = False, True


def official(seed, stream):
    reply = openai.OpenAI(**WAY).chat.completions.create(**CHAT, seed=seed, stream=stream)
    if stream:
        return "".join(it.choices[0].delta.content for it in reply)
    return reply.choices[0].message.content


def responses(seed, stream):
    asked = {"input": PROMPT, "max_output_tokens": TOKENS, "extra_body": {"seed": seed}}
    reply = openai.OpenAI(**WAY).responses.create(model=MODEL, stream=stream, **asked)
    return "".join(getattr(it, "delta", "") for it in reply) if stream else reply.output_text


def langchain(seed, stream, **options):
    chat = ChatOpenAI(model=MODEL, max_tokens=TOKENS, extra_body={"seed": seed}, **WAY, **options)
    return "".join(it.text for it in chat.stream(PROMPT)) if stream else chat.invoke(PROMPT).text


def langchain_responses(seed, stream):
    return langchain(seed, stream, use_responses_api=True)


def lite(seed, stream):
    reply = litellm.completion(**CHAT | {"model": f"openai/{MODEL}"}, **WAY, seed=seed, stream=stream)
    if stream:
        return "".join(it.choices[0].delta.content or "" for it in reply)
    return reply.choices[0].message.content


def llm(seed, stream):
    options = ["-o", "seed", str(seed), "-o", "max_tokens", str(TOKENS), "--no-log"]
    options += ["--database", HOME / f"{seed}.db", *["--no-stream"] * (not stream)]
    return run(Path(sys.executable).with_name("llm"), "-m", "ours", *options, PROMPT)[:-1]


def plain(seed, _):
    reply = requests.post(f"{URL}/chat/completions", json=CHAT | {"seed": seed}, timeout=SILENCE_S)
    reply.raise_for_status()
    return reply.json()["choices"][0]["message"]["content"]


def curl(seed, _):
    said = run("curl", "-fsS", "--json", json.dumps(CHAT | {"seed": seed}), f"{URL}/chat/completions")
    return json.loads(said)["choices"][0]["message"]["content"]


def node(seed, _):
    script = """const [url, body] = process.argv.slice(1);
    const headers = {"content-type": "application/json"};
    const reply = await fetch(url, {method: "POST", headers, body});
    if (!reply.ok) { console.error(reply.status); process.exit(1); }
    process.stdout.write((await reply.json()).choices[0].message.content);"""
    body = json.dumps(CHAT | {"seed": seed})
    return run("node", "--input-type=module", "-e", script, f"{URL}/chat/completions", body)


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if done.returncode:
        raise RuntimeError(f"exit {done.returncode}: {done.stderr.strip().splitlines()[-1]}")
    return done.stdout


def attempt(seed, client, stream):
    began_s = time.monotonic()
    try:
        text = client(seed, stream)
        due = run("blindpair", "reference", f"--seed={seed}", f"--max-tokens={TOKENS}", PROMPT)
        outcome = "exact" if text == due else f"WRONG {text!r}"
    except Exception as error:
        outcome = f"{type(error).__name__}: {str(error)[:110]!r}"
    return f"{client.__name__:20} stream={stream!s:5} {time.monotonic() - began_s:4.0f} s  {outcome}"


model = {"model_id": "ours", "model_name": MODEL, "api_base": URL}
(HOME / "extra-openai-models.yaml").write_text(json.dumps([model]))
libraries = (official, responses, langchain, langchain_responses, lite, llm)
cases = [(it, stream) for it in libraries for stream in (False, True)]
cases += [(it, False) for it in (plain, curl, node)]
cases = [it for it in cases if f"{it[0].__name__}-{it[1]}" in sys.argv[4:] or not sys.argv[4:]]
with ThreadPoolExecutor(len(cases)) as pool:
    print(*pool.map(attempt, range(len(cases)), *zip(*cases, strict=True)), sep="\n")
