"""With stragglers=skip, a silent node holds back no other node's result. The tools use it on a terminal."""

import contextlib
import os
import pty
import subprocess

import pytest

import tgfs
from tgfs_testing import expand_names, parse_rank_set

EARLY_NOTICE = "waiting for the remaining nodes"


def get_skipped_nodes(report):
    errors = [error for error in report["errors"] if error["error"] == "EINPROGRESS"]
    return [name for error in errors for name in expand_names(error["nodes"])]


def test_open_and_read_on_the_mount_name_the_straggler(cluster):
    stacks = cluster.open_job_file("stack", stragglers="skip", timeout="400s")
    stacks.read_json()  # It may return the sample of the open.
    cluster.pause_daemons("sim2")
    report = stacks.read_json()
    assert "sim2" in get_skipped_nodes(report)
    cluster.model.check_stacks(report, absent=cluster.model.get_node_ranks(*get_skipped_nodes(report)))
    later_stacks = cluster.open_job_file("stack", stragglers="skip", timeout="400s")
    cluster.resume_daemons()
    cluster.wait_until_healthy()
    report = later_stacks.read_json()
    assert "sim2" in expand_names(report["missing_nodes"])
    assert cluster.model.get_node_ranks("sim2") <= parse_rank_set(report["missing_members"])


def test_library_takes_the_option(cluster):
    with tgfs.Session(cluster.session_directory) as session:
        cluster.pause_daemons("sim2")
        with session.open("jobs/sim/@all/stack", stragglers="skip", timeout="400s") as group:
            result = group.read()
    assert not result.is_complete
    assert "sim2" in result.missing_nodes
    assert "EINPROGRESS" in str(result.errors)


@contextlib.contextmanager
def run_on_terminal(cluster, *arguments):
    """Yield the process, and a function that returns the output up to a text, or else to its end."""
    terminal, device = pty.openpty()
    command = [cluster.program, *arguments]
    with subprocess.Popen(command, env=cluster.environment, stdout=device, stderr=device) as process:
        os.close(device)

        def read_output(end_text=None):
            output = ""
            with contextlib.suppress(OSError):  # EIO follows the exit.
                while end_text is None or end_text not in output:
                    output += os.read(terminal, 1).decode(errors="replace")
            return output

        yield process, read_output
    os.close(terminal)


@pytest.mark.parametrize(
    "arguments", [("stacks", "--timeout", "400s"), ("read", "jobs/sim/@all:timeout=400s:filter=count/status")]
)
def test_tool_shows_the_early_result_and_then_the_complete_one(cluster, arguments):
    cluster.pause_daemons("sim0")
    with run_on_terminal(cluster, *arguments) as (process, read_output):
        early_output = read_output(EARLY_NOTICE)
        cluster.resume_daemons()
        final_output = read_output()
    assert EARLY_NOTICE in early_output
    assert "EINPROGRESS" in early_output
    assert "sim0" in early_output or "sim[0" in early_output
    assert "the final result" in final_output
    assert "EINPROGRESS" not in final_output
    assert process.returncode == 0


def test_only_a_terminal_gets_the_early_result(cluster):
    cluster.pause_daemons("sim0")
    result = cluster.run("read", "jobs/sim/@all:filter=count/status", check=False)
    assert (result.returncode, result.stdout.count("partial: ")) == (3, 1)
    assert "EINPROGRESS" not in result.stdout
