"""Processes that stay ranks, and processes that never are."""

import os
import re
import signal
import uuid

import pytest

from tgfs_testing import wait_until

PREAMBLE = """
import ctypes, os, signal, subprocess, threading
libc = ctypes.CDLL(None)
def wait_forever():
    os.write(1, b"%d\\n" % os.getpid())
    signal.pause()
"""


@pytest.fixture
def job():
    return f"job-{uuid.uuid4().hex[:8]}"


@pytest.fixture
def start_rank(start_process, job):
    """A function that runs Python code as one of two ranks, and returns the PID that calls wait_forever."""

    def start(rank, code="wait_forever()", wrapper=()):
        command = [*wrapper, "/usr/bin/python3", "-c", PREAMBLE + code]
        return int(start_process(*command, PMI_JOBID=job, PMI_RANK=rank, PMI_SIZE=2).stdout.readline())

    return start


@pytest.mark.parametrize(
    "code",
    [
        "import setproctitle; setproctitle.setproctitle('trainer'); wait_forever()",
        "os.environ.clear(); wait_forever()",
        "os.environ['PMI_RANK'] = '1'; wait_forever()",
        "threading.Thread(target=wait_forever).start(); libc.pthread_exit(0)",
        "os.system('sleep 120 &'); subprocess.Popen(['sleep', '120']); wait_forever()",
    ],
)
@pytest.mark.parametrize("wrapper", [(), ("sh", "-c", '"$@"; true', "sh"), ("unshare", "--fork")])
def test_program_is_the_rank(code, wrapper, job, start_rank, find_rank):
    pids = [start_rank(0, code, wrapper), start_rank(1, wrapper=wrapper)]
    assert [find_rank(pid) for pid in pids] == [(job, 0), (job, 1)]


@pytest.mark.parametrize("options", ["timeout=600", "timeout=600, stderr=subprocess.PIPE"])
def test_wrapper_that_polls_with_a_timeout_is_not_the_rank(options, job, start_process, find_rank, tmp_path):
    (tmp_path / "program.py").write_text(PREAMBLE + "wait_forever()")
    script = f"import subprocess; subprocess.run(['/usr/bin/python3', 'program.py'], {options})"
    wrappers = [
        start_process("/usr/bin/python3", "-c", script, PMI_JOBID=job, PMI_RANK=rank, PMI_SIZE=2)
        for rank in range(2)
    ]
    pids = [int(wrapper.stdout.readline()) for wrapper in wrappers]
    assert [find_rank(pid) for pid in pids] == [(job, 0), (job, 1)]


def test_first_scan_finds_ranks_that_run_subcommands(job, session, start_rank):
    code = "os.system('true'); os.write(1, b'%d\\n' % os.getpid())\nwhile True: os.system('sleep 0.002')"
    pids = [start_rank(rank, code) for rank in range(2)]
    for _ in range(10):
        session.start(mount=False)
        output = session.run("read", f"jobs/{job}/@all:field=pid/status").stdout
        assert re.findall(r"^ +(\d+)$", output, re.MULTILINE) == list(map(str, pids)), output
        session.run("down")


@pytest.mark.parametrize("worker", ["os.fork() or signal.pause()", "subprocess.Popen(['sleep', '120'])"])
def test_orphan_does_not_replace_a_killed_rank(worker, job, session, start_rank, find_rank):
    pids = [start_rank(rank, f"{worker}; wait_forever()") for rank in range(2)]
    assert find_rank(pids[1]) == (job, 1)
    os.kill(pids[1], signal.SIGKILL)
    for _ in ["the session that saw the rank", "a new session"]:
        wait_until(
            lambda: "remain only in PID" in session.run("stacks", job).stdout, "the cause of the absence"
        )
        report = session.run_json("read", f"jobs/{job}/@all:format=json/cmdline")
        assert (report["status"], report["members"]["ok"]) == ("partial", "0")
        session.run("down")
        session.start(mount=False)


def test_two_processes_for_one_rank_are_named(job, session, start_rank, find_rank):
    pids = [start_rank(0), start_rank(0), start_rank(1)]
    assert [find_rank(pid) for pid in pids] == [None, None, (job, 1)]
    process = session.run("stacks", job)
    assert process.returncode == 3
    assert all(f"PID {pid}" in process.stdout for pid in pids[:2])
