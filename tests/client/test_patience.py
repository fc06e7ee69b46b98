from pathlib import Path

from typer.testing import CliRunner

from blindpair.ops.commands.main import app


def test_endless_patience_is_refused_as_out_of_range(tmp_path: Path) -> None:
    result = CliRunner().invoke(app, ["ask", f"--dir={tmp_path}", "--patience-s=inf", "why"])
    assert "Invalid value" in result.output
