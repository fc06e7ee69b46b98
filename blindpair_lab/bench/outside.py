"""Plays a trial in another process, so that any release's program can be measured alike."""

import asyncio
import contextlib
import json
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from blindpair.base.errors import BadInput, BlindpairError
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.processes import Process
from blindpair_lab.trial.history import Record
from blindpair_lab.workloads.workload import Workload, render


def layout_in(folder: Path) -> Layout:
    return Layout(folder / "trial")


async def play(
    folder: Path,
    workload: Workload,
    program: Sequence[str],
    options: Sequence[str],
    on_playing: Callable[[Process], None] = lambda _: None,
) -> None:
    """`program` runs some release's `blindpair`, and `options` are for its `trial`."""
    out, file = layout_in(folder).root, folder / "workload.jsonl"
    if out.exists():
        raise BadInput(f"{folder} holds an earlier run")
    out.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(b"".join(map(render, workload.events)))
    command = [*program, "trial", str(file), f"--out={out}", *options]
    trial = await asyncio.create_subprocess_exec(
        *command, stdout=asyncio.subprocess.DEVNULL, stderr=asyncio.subprocess.PIPE
    )
    launcher = Process.of(trial.pid)
    assert trial.stderr
    try:
        async for line in trial.stderr:
            sys.stderr.write(line.decode(errors="replace"))
            if line.startswith(b"Playing"):
                on_playing(launcher)
    finally:
        with contextlib.suppress(ProcessLookupError):
            trial.terminate()
        await trial.wait()


def report_of(trial: Path) -> dict[str, Any]:
    """As plain JSON, since its fields differ between releases."""
    if not (trial / "report.json").exists():
        raise BlindpairError("the trial broke off")
    report: dict[str, Any] = json.loads((trial / "report.json").read_bytes())
    return report


def records_of(trial: Path) -> list[Record]:
    return msgspec.json.Decoder(Record).decode_lines((trial / "history.jsonl").read_bytes())
