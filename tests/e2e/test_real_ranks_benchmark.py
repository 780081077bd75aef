"""The benchmark of real ranks runs on one machine that stands for three, and rejects wrong answers."""

import contextlib
import json
import socket
import subprocess

import pytest

from tgfs_testing import BUILD_DIRECTORY, SOURCE_DIRECTORY
from tgfs_testing.namespace_hosts import can_create_namespace_hosts

MACHINE_COUNT = 3


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@pytest.fixture
def format_command(session, require_fuse):
    """Start the machines, and yield a function that returns the command line of a benchmark command."""
    if not can_create_namespace_hosts():
        pytest.skip("PID namespaces are not available")
    hostfile, key_file = session.directory / "hosts", session.directory / "shared_key"
    hostfile.write_text("127.0.0.1\n" * MACHINE_COUNT)
    key_file.touch(0o600)
    key_file.write_text("5a" * 32)
    options = [f"--hostfile={hostfile}", f"--key-file={key_file}", f"--directory={session.directory}"]
    options += [f"--build-directory={BUILD_DIRECTORY}", f"--port={find_free_port()}"]
    options += ["--nodes-per-machine=2", "--ranks-per-node=8", "--machines-per-relay=2"]
    options += ["--spinning-per-machine=0"]

    def format_command(name, *arguments):
        return [SOURCE_DIRECTORY / "bench/real_ranks/run", name, *options, *arguments]

    with contextlib.ExitStack() as stack:
        for index in range(MACHINE_COUNT):
            command = format_command("start", f"--machine={index}")
            machine = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(machine.terminate)
            assert machine.stdout.readline() == b"ready\n"
        yield format_command


def test_real_ranks_benchmark_checks_its_answers(format_command):
    def run_command(*arguments):
        return json.loads(subprocess.check_output(format_command(*arguments)).splitlines()[-1])

    assert run_command("launch")["class_count"] > 10
    assert run_command("operations", "--samples=5", "--stop-samples=2")["partial_result_count"] == 0
    assert run_command("capture", "--machine=1")["capture_ms"] > 0
    assert "solve_density" in run_command("diagnose")["reason"]
    assert run_command("history", "--duration=2")["ranks_with_checked_counts"] == 48

    other_job = subprocess.run(format_command("operations", "--seed=2"), capture_output=True, text=True)
    assert "wrong stack for the class of ranks" in other_job.stderr
