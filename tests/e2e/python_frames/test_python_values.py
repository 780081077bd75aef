"""`values/` and `summaries/` of Python processes, against the interpreter's own results."""

import json
import sys

import pytest

from tgfs_testing.conda import get_conda_prefix
from tgfs_testing.processes import run_target


def check_target(python_program, script, read_process_file, tmp_path):
    """`script` writes the expected lines of each path as JSON. Further lines are allowed in a summary."""
    with run_target(python_program, script, tmp_path / "expected.json") as process:
        expected = json.loads((tmp_path / "expected.json").read_text())
        assert len(expected) > 20
        for path, lines in expected.items():
            try:
                actual = read_process_file(process.pid, path).splitlines()
            except OSError as error:
                actual = [f"errno {error.errno}"]
            if path.startswith("summaries/"):
                actual = [line for line in actual if line in lines or line.startswith("errno")]
            assert actual == lines, path


def test_containers(python_program, read_process_file, targets, tmp_path):
    check_target(python_program, targets / "containers.py", read_process_file, tmp_path)


@pytest.mark.parametrize("has_torch", [False, True])
def test_arrays(has_torch, read_process_file, targets, tmp_path):
    prefix = get_conda_prefix("numpy", "python=3.12", "pytorch-cpu") if has_torch else None
    program = prefix / "bin/python" if prefix else sys.executable
    check_target(program, targets / "arrays.py", read_process_file, tmp_path)
