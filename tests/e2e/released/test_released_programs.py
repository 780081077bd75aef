"""Programs and files for a release give the output that they gave with it.

Each directory is one release. `sources.tar.gz` is `git archive` of its examples, headers and Python package,
and the files in `expected/` and `stacks.json` are its output. None of them may change.
"""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tgfs_testing import BUILD_DIRECTORY
from tgfs_testing.exports import NodeDirectories

COMMANDS = {
    "c_example": ["./snapshot", "ocean"],
    "python_example": [sys.executable, "examples/tools/outliers.py", "ocean"],
    "python_package": ["env", "PYTHONPATH=python", sys.executable, "examples/tools/outliers.py", "ocean"],
    "plugin": ["tgfs", "read", "jobs/ocean/@all:filter=deep:depth=4/stack"],
    "workload_fields": ["tgfs", "read", "jobs/ocean/@all:filter=max:field=rss_kb/status"],
    "workload_placement": ["tgfs", "read", "jobs/land/@all:field=node/status"],
    "view_files": ["tgfs", "read", "views/debug/app.log/@all"],
    "view_listing": ["tgfs", "ls", "views/debug"],
    "view_ranks": ["tgfs", "read", "views/debug/ranks/@all/stack"],
}


@pytest.fixture(params=["0.1.0"])
def release_directory(request):
    return Path(__file__).with_name(request.param)


@pytest.fixture
def run_command(release_directory, session, tmp_path):
    """A function that runs a command in the release's sources, with a session on its files."""
    library_directory = BUILD_DIRECTORY / "lib"
    environment = session.environment | {"PYTHONPATH": str(Path(__file__).parents[3] / "python")}

    def run(*command):
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    run("tar", "-xf", release_directory / "sources.tar.gz")
    run("cc", "-Iinclude", "-shared", "-fPIC", "-o", "deep.so", "examples/filter/deep.c")
    # A program that was linked with the release names this file.
    library_options = [f"-L{library_directory}", "-l:libtgfs.so.0", f"-Wl,-rpath,{library_directory}"]
    run("cc", "-Iinclude", "-o", "snapshot", "examples/tools/snapshot.c", *library_options)
    directories = NodeDirectories(tmp_path, 4)
    for name in ("app.log", "old.gz"):
        directories.write_files(name, "started on {node}\n")
    session.start(
        *("--workload", release_directory / "workload.json", "--views", release_directory / "views.toml"),
        *("--export", f"logs={directories.template}", "--plugin-directory", tmp_path),
        mount=False,
    )
    return run


def test_programs_give_the_released_output(release_directory, run_command):
    for name, command in COMMANDS.items():
        assert run_command(*command) == (release_directory / f"expected/{name}.txt").read_text(), name


def test_report_keeps_its_keys_and_loads(release_directory, run_command):
    report_path = release_directory / "stacks.json"
    expected = json.loads(report_path.read_text())
    for arguments in (["ocean"], ["--load", report_path]):
        report = json.loads(run_command("tgfs", "stacks", "--format", "json", *arguments))
        assert {key: report[key] for key in expected} == expected
