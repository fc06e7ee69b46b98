"""Runs the web client's code outside a browser."""

import os
import subprocess
import sys
from pathlib import Path

WEB = Path(__file__).parents[2] / "web"


def node(*arguments: object, **environment: str) -> str:
    command = [str(Path(sys.executable).with_name("node")), *map(str, arguments)]
    result = subprocess.run(
        command, cwd=WEB, env=os.environ | environment, capture_output=True, text=True, timeout=300
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout
