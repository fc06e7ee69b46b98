"""People with folders and agents of their own, who ask by `ask`, the library and `serve`."""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "record"))
from harness import PROGRAM, send, until, words_of

import blindpair
from blindpair.client.purse import Purse
from blindpair.ledger import backup, records
from blindpair.protocol.tickets import decode_record


def found_mixed(net, lends=("--memory-mb", 200), rules=(), workers=0):
    """Twelve volunteers lend the default, and six lend that."""

    def start(*names, start=net.start):
        for name in {f"v{n}" for n in range(8, 14)}.intersection(names) - net.processes.keys():
            net.commands[name] += lends
        start(*names)

    net.start = start
    net.found(18, (), ["epoch_s=60", *rules], workers)


def wallet(net, name):
    return Purse(net.dir / name / "wallet").read()


async def books(store):
    return {key: decode_record(value) for key, value in (await backup.read(store, records.TOKENS)).items()}


def agent_pids(net, name):
    """The script has a process namespace of its own, so all these are its children."""
    pids = (int(it) for it in os.listdir("/proc") if it.isdigit())
    return [pid for pid in pids if f"agent_process\0{net.dir / name}\0" in words_of(pid)]


class Person:
    """Each way of asking returns the outcome, the text, a hint in seconds, and what else was said."""

    def __init__(self, net, name):
        self.net, self.name, self.folder, self._server = net, name, net.dir / name, None
        self._lock = threading.Lock()

    def kill_agent(self):
        send(signal.SIGKILL, agent_pids(self.net, self.name))

    def by_library(self, prompt, options, patience_s=None):
        notes, text, began = [], "", time.monotonic()
        try:
            with blindpair.connect(self.folder, lambda it: notes.append(f"{time.monotonic() - began:.0f}s {it.strip()}")) as network:
                if patience_s:
                    threading.Timer(patience_s, network.idle).start()
                if "seed" in options:
                    for piece in network.stream(prompt, now=True, in_parts=True, **options):
                        text += piece
                else:
                    text = network.ask(prompt, now=True, in_parts=True, **options)
            return "answered", text, 0, notes
        except blindpair.BlindpairError as error:
            kinds = (blindpair.Refused, "refused"), (blindpair.BadInput, "bad"), (Exception, "left" if "thrown" in str(error) else "failed")
            return next(word for kind, word in kinds if isinstance(error, kind)), text, getattr(error, "retry_after_s", 0), [*notes, repr(error)]

    def by_command(self, prompt, options, patience_s=None):
        words = [it for key, value in options.items() for it in ["--" + key.replace("_", "-"), *[str(value)] * (value is not True)]]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        process, has_left = subprocess.Popen([*PROGRAM, "ask", "--dir", self.folder, "--now", "--parts", *words, "-"], **pipes), False
        try:
            out, err = process.communicate(prompt.encode(), patience_s)
        except subprocess.TimeoutExpired:
            process.terminate()
            out, err = process.communicate()
            if not (has_left := len(out) != options["max_tokens"]):  # It was only closing.
                return "answered", out.decode(), 0, err.decode().splitlines()
        hint = re.findall(r"again in (\d+)", err.decode())
        outcome = {0: "answered", 75: "refused", 2: "bad"}.get(process.returncode, "left" if has_left else "failed")
        return outcome, out.decode(), int(hint[-1]) if hint else 0, err.decode().splitlines()

    def by_serve(self, prompt, options, patience_s=None):
        with self._lock:
            if not self._server:
                self._server = subprocess.Popen([*PROGRAM, "serve", "--dir", self.folder, "--now", "--parts", "--socket"], stderr=subprocess.DEVNULL)
                until((self.folder / "serve.socket").exists, 60, "serve")
        text, facts, is_streamed = "", {}, options["max_tokens"] % 2 == 0
        with contextlib.closing(http.client.HTTPConnection("localhost")) as line:
            line.sock = socket.socket(socket.AF_UNIX)
            line.sock.settimeout(patience_s)
            line.sock.connect(str(self.folder / "serve.socket"))
            try:
                line.request("POST", "/v1/completions", json.dumps({"prompt": prompt, "stream": is_streamed, **options}), {"Content-Type": "application/json"})
                if (reply := line.getresponse()).status != 200:
                    said = reply.read().decode()
                    outcome = "refused" if reply.status == 429 or "max_tokens_too_large" in said else "bad" if reply.status in (400, 404) else "failed"
                    return outcome, "", int(reply.getheader("Retry-After", 0)), [f"{reply.status} {said}"]
                for part in reply if is_streamed else [reply.read()]:
                    if (part := part.removeprefix(b"data: ")).startswith(b"{"):
                        if "error" in (event := json.loads(part)):
                            return "failed", text, 10, [part.decode()]
                        text += "".join(it["text"] for it in event["choices"])
                        facts |= event.get("blindpair", {})
                return "answered", text, 0, [f" {key} {value}" for key, value in facts.items()]
            except TimeoutError:
                return "left", text, 0, ["timed out"]
