"""A program reads the start of a stream from `serve`, hangs up, and asks for another, with no seed.

By 0.5.0's guide it gets a new answer. It now gets the same one, however often it asks.
`--control`: it reads each to its end.
"""

import sys
from pathlib import Path

import openai

sys.path.insert(0, str(Path(__file__).parents[1] / "devices"))
import harness as h


def opening(client):
    text, chat = "", [{"role": "user", "content": "Begin a letter to my landlord"}]
    with client.chat.completions.create(model="tiny", messages=chat, stream=True) as stream:
        for chunk in stream:
            text += chunk.choices[0].delta.content
            if len(text) >= 12 and not h.CONTROL:
                break
    return text[:12]


def scenario(folder):
    me = h.Network(folder / "net").sign_in(folder / "me")
    server, url = h.serve(me, "--now")
    try:
        client = openai.OpenAI(base_url=url, api_key="any")
        h.say(openings := [opening(client) for _ in range(4)])
    finally:
        server.terminate()
        h.run("stop", "--dir", me)
    return len(set(openings)) < len(openings)


h.main(scenario)
