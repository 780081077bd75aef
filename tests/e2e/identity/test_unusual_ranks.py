"""Processes that stay ranks, and processes that never are."""

import os
import re
import signal
import textwrap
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


@pytest.fixture
def start_script(start_process, job, tmp_path):
    """A function that runs Python code as the only task, and returns its PID and the PID in wait_forever."""

    def start(code):
        (tmp_path / "program.py").write_text(PREAMBLE + "wait_forever()")
        imports = (
            "import asyncio, multiprocessing, select, time\nCOMMAND = ['/usr/bin/python3', 'program.py']"
        )
        body = textwrap.indent(code, "    ")
        (tmp_path / "task.py").write_text(f"{PREAMBLE}{imports}\nif __name__ == '__main__':\n{body}")
        task = start_process("/usr/bin/python3", "task.py", PMI_JOBID=job, PMI_RANK=0, PMI_SIZE=1)
        return task.pid, int(task.stdout.readline())

    return start


@pytest.mark.parametrize(
    "code",
    [
        "os.wait() if os.fork() else wait_forever()",
        "os.fork() or wait_forever()\nwhile True: time.sleep(0.05)",
        "os.wait() if os.fork() or os.fork() else wait_forever()",
        *(
            f"worker = multiprocessing.get_context('{method}').Process(target=wait_forever)\n"
            "worker.start(); worker.join()"
            for method in ["fork", "spawn", "forkserver"]
        ),
    ],
)
def test_rank_that_waits_for_its_worker_is_the_rank(code, job, start_script, find_rank):
    rank_pid, worker_pid = start_script(code)
    assert (find_rank(rank_pid), find_rank(worker_pid)) == ((job, 0), None)


@pytest.mark.parametrize(
    "code",
    [
        "subprocess.run(COMMAND)",
        "child = subprocess.Popen(COMMAND)\nwhile child.poll() is None: time.sleep(5)",
        "select.select([os.pidfd_open(subprocess.Popen(COMMAND).pid)], [], [])",
        "signal.signal(signal.SIGCHLD, print); subprocess.Popen(COMMAND); signal.pause()",
        "threading.Thread(target=subprocess.run, args=[COMMAND]).start()",
        "async def run(): await (await asyncio.create_subprocess_exec(*COMMAND)).wait()\nasyncio.run(run())",
    ],
)
def test_parent_that_may_be_a_wrapper_makes_the_rank_ambiguous(code, job, session, start_script):
    pids = start_script(code)
    session.start(mount=False)
    process = session.run("stacks", job, check=False)
    assert (process.returncode, process.stdout) == (1, "")
    assert "ambiguous: it can be PID {} (python3), PID {} (python3)".format(*pids) in process.stderr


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
