"""`break` and `events` on real processes."""

import os
import signal
from dataclasses import dataclass

import psutil
import pytest

import tgfs
from tgfs_testing import Session, wait_until
from tgfs_testing.processes import run_in_pid_namespace
from tgfs_testing.stepping_rank import SOURCE_PATH, run_line, run_stepping_job, send_line

STEP_LINE = 1 + next(index for index, line in enumerate(SOURCE_PATH.open()) if "STEP_LINE" in line)


@dataclass
class Job:
    session: Session
    client: tgfs.Session
    ranks: list[psutil.Popen]
    events: tgfs.Group

    def write_command(self, command, ranks="all"):
        return self.client.write(f"jobs/steps/@{ranks}/ctl", command, timeout="30s")

    def get_refusal(self, command):
        with pytest.raises(tgfs.WriteError) as refusal:
            self.write_command(command)
        assert refusal.value.report.members.failed == {0, 1}
        (error,) = refusal.value.report.errors
        return f"{error.error}: {error.message}"

    def read_events(self, min_count):
        actual = []
        while len(actual) < min_count:
            events = self.events.read().events
            assert events, f"timeout after {actual}"
            actual += [
                f"{rank}: {item.kind} {item.detail}".strip() for item in events for rank in item.members
            ]
        return sorted(actual, key=lambda line: line[0])

    def expect_events(self, *expected):
        assert self.read_events(len(expected)) == list(expected)

    def list_helpers(self):
        node = psutil.Process(self.session.get_daemons("node")[0].pid)
        return node, [child for child in node.children() if child.name() == "tgfs-leases"]


@pytest.fixture
def job(session, tmp_path):
    if "TGFS_TEST_PID_NAMESPACE" not in os.environ:
        yield None
        return
    session.start(mount=False)
    client = tgfs.Session(session.session_directory)  # Some tests end the session before it.
    with run_stepping_job(tmp_path, "steps", 2) as ranks:
        yield Job(session, client, ranks, client.open("jobs/steps/@all/events", timeout="60s"))


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED


def wait_until_running_freely(process):
    """A breakpoint in the loop would stop it after microseconds."""
    start_time = process.cpu_times().user
    wait_until(lambda: process.cpu_times().user > start_time + 0.2, "CPU time of the loop")


@run_in_pid_namespace
def test_stops_and_exits_are_events_and_reads_are_not(job):
    send_line(job.ranks[1], "loop")
    for _ in range(50):
        assert job.client.read("jobs/steps/@all/registers").is_complete
    job.ranks[0].suspend()
    job.expect_events("0: stopped")
    job.ranks[0].resume()
    job.expect_events("0: continued")
    job.write_command("stop", ranks=1)
    job.write_command("resume", ranks=1)
    send_line(job.ranks[0], "fail")
    job.ranks[1].send_signal(signal.SIGBUS)
    job.expect_events("0: exited 7", "1: stopped", "1: continued", "1: killed SIGBUS")


@run_in_pid_namespace
def test_breakpoint_holds_each_hit_until_its_release(job):
    for location in ["take_step", f"stepping_rank.c:{STEP_LINE}"]:
        job.write_command(f"break {location}")
        for line in ["step", "thread", "step"]:
            count = job.client.read_bytes("jobs/steps/1/globals/step_count")
            send_line(job.ranks[1], line)
            job.expect_events(f"1: breakpoint {location}")
            wait_until(lambda: is_stopped(job.ranks[1]))
            assert job.client.read_bytes("jobs/steps/1/globals/step_count") == count
            assert b"take_step" in job.client.read_bytes("jobs/steps/1/thread_stacks")
            assert job.client.read_bytes("jobs/steps/1/events") == f"breakpoint {location}\n".encode()
            job.write_command("release", ranks=1)
            job.expect_events("1: continued")
            assert job.ranks[1].stdout.readline() == f"{line}\n".encode()
            wait_until(lambda count=count: job.client.read_bytes("jobs/steps/1/globals/step_count") != count)
        job.write_command(f"clear {location}")
        run_line(job.ranks[1], "step")


@run_in_pid_namespace
def test_new_thread_of_a_spinning_process_is_held(job):
    job.write_command("break take_step")
    send_line(job.ranks[1], "spin")
    job.expect_events("1: breakpoint take_step")


@pytest.mark.parametrize("has_main_thread", [True, False])
@run_in_pid_namespace
def test_hits_of_several_threads_are_one_hold(job, has_main_thread):
    run_line(job.ranks[1], "crowd")
    if not has_main_thread:
        send_line(job.ranks[1], "leave")
        wait_until(lambda: job.ranks[1].status() == psutil.STATUS_ZOMBIE)
    job.write_command("break take_step 1h hit", ranks=1)
    job.expect_events("1: breakpoint take_step")
    for _ in range(300):
        job.write_command("release hit", ranks=1)
        job.expect_events("1: continued", "1: breakpoint take_step")
    job.write_command("clear", ranks=1)
    job.write_command("release hit", ranks=1)
    job.expect_events("1: continued")
    wait_until_running_freely(job.ranks[1])


@run_in_pid_namespace
def test_breakpoint_ends_after_its_lifetime_unless_it_is_repeated(job):
    job.write_command("break take_step 1h hit 1h")
    job.write_command("break take_step 1h hit 100ms", ranks=0)
    job.expect_events("0: cleared take_step")
    run_line(job.ranks[0], "step")
    send_line(job.ranks[1], "step")
    job.expect_events("1: breakpoint take_step")
    with pytest.raises(OSError, match="LIFETIME"):
        job.write_command("break take_step 1h hit 0s")


@run_in_pid_namespace
def test_bad_locations_are_refused_with_the_cause(job):
    assert job.get_refusal("break no_such_function").startswith(
        "ENOENT: no loaded native code has a function"
    )
    assert "compile it with -g" in job.get_refusal("break absent.c:3")
    assert f"the next line with code is {STEP_LINE - 1}" in job.get_refusal("break stepping_rank.c:2")
    assert job.get_refusal("break strlen").startswith("EOPNOTSUPP")
    for function in ["main", "wait_for_step", "raise_again", "getppid"]:
        job.write_command(f"break {function}")
    assert job.get_refusal("break take_step").startswith("ENOSPC")
    run_line(job.ranks[0], "step")


@run_in_pid_namespace
def test_expired_hold_clears_its_breakpoint(job):
    job.write_command("break take_step 500ms")
    send_line(job.ranks[0], "loop")
    texts = job.read_events(3)
    assert texts[0] == "0: breakpoint take_step"
    assert sorted(texts[1:]) == ["0: cleared take_step", "0: continued"]
    wait_until_running_freely(job.ranks[0])
    job.ranks[0].kill()
    job.expect_events("0: killed SIGKILL")


@run_in_pid_namespace
def test_exit_clears_no_breakpoint(job):
    job.write_command("break take_step")
    for index, rank in enumerate(job.ranks):
        rank.kill()
        (event,) = job.events.read().events
        assert event.kind != "cleared"
        assert list(event.members) == [index]


@run_in_pid_namespace
def test_hit_during_a_pause_of_the_node_server_expires(job):
    job.write_command("break take_step 500ms")
    job.session.pause_daemons(job.session.get_daemons("node")[0])
    send_line(job.ranks[0], "loop")
    wait_until_running_freely(job.ranks[0])


@pytest.mark.parametrize("fault", ["node", "node_and_helpers", "down"])
@run_in_pid_namespace
def test_job_runs_after_the_end_of_tgfs(job, fault):
    job.write_command("break take_step 1h")
    send_line(job.ranks[0], "loop")
    job.expect_events("0: breakpoint take_step")
    node, helpers = job.list_helpers()
    if fault == "down":
        job.session.run("down")
    else:
        for process in [*helpers, node] if fault == "node_and_helpers" else [node]:
            process.kill()
    send_line(job.ranks[1], "loop")
    for rank in job.ranks:
        wait_until_running_freely(rank)


@run_in_pid_namespace
def test_release_keeps_another_programs_stop(job):
    job.write_command("break take_step 1h")
    send_line(job.ranks[0], "step")
    job.expect_events("0: breakpoint take_step")
    job.write_command("stop_for 1h confirmation", ranks=0)
    job.ranks[0].suspend()
    job.write_command("release confirmation", ranks=0)
    job.write_command("release", ranks=0)
    job.session.run("down")
    assert is_stopped(job.ranks[0])


@run_in_pid_namespace
def test_crash_location_holds_faults_and_aborts_once(job):
    run_line(job.ranks[0], "handle")
    with pytest.raises(tgfs.WriteError) as partial:
        job.write_command("break @crash")
    assert partial.value.report.members.unknown == {1}
    assert "handler of SIGSEGV" in partial.value.report.errors[0].message
    run_line(job.ranks[0], "raise")
    send_line(job.ranks[0], "fault")
    send_line(job.ranks[1], "abort")
    job.expect_events("0: crash SIGSEGV", "1: crash SIGABRT")
    assert b"write_to_null" in job.client.read_bytes("jobs/steps/0/stack")
    job.write_command("release")
    job.expect_events("0: continued", "0: killed SIGSEGV", "1: continued", "1: killed SIGABRT")
