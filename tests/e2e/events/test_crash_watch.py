"""`tgfs watch` and `tgfs events` beside jobs that fail."""

import contextlib
import glob
import json
import os
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from tgfs_testing import BUILD_DIRECTORY, wait_until
from tgfs_testing.mpi import read_eu_stack, run_mpi_job
from tgfs_testing.processes import run_in_pid_namespace
from tgfs_testing.stepping_rank import run_line, run_stepping_job, send_line

EXIT_CRASHED = 6


@contextlib.contextmanager
def run_tool(session, *arguments):
    command = [session.program, *map(str, arguments)]
    with subprocess.Popen(
        command, env=session.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        except BaseException:
            print(f"exit status of {arguments[0]}: {process.poll()}")
            process.kill()
            print("" if process.stdout.closed else process.communicate(timeout=60)[0])
            raise
        finally:
            process.kill()


def count_descriptors(process, kind):
    count = 0
    for path in glob.glob(f"/proc/{process.pid}/fd/*"):
        with contextlib.suppress(OSError):
            count += kind in os.readlink(path)
    return count


def wait_until_monitored(session, rank_count):
    """The node server has a pidfd for each process whose `events` are open."""
    node = psutil.Process(session.get_daemons("node")[0].pid)
    wait_until(lambda: count_descriptors(node, "pidfd") >= rank_count, "the open of `events`")
    return node


def list_holders(node):
    with contextlib.suppress(psutil.Error):
        return [child for child in node.children() if child.name() == "tgfs-leases"]
    return []


def count_breakpoints(node):
    """Each address has a descriptor for each thread."""
    return sum(count_descriptors(holder, "perf_event") for holder in list_holders(node))


def wait_until_armed(session, pids, address_count=1):
    node = wait_until_monitored(session, len(pids))
    thread_count = sum(psutil.Process(pid).num_threads() for pid in pids)
    wait_until(lambda: count_breakpoints(node) >= thread_count * address_count, "the breakpoints")
    # The holder enables them before it sleeps.
    wait_until(lambda: all(holder.status() == psutil.STATUS_SLEEPING for holder in list_holders(node)))
    return node


@pytest.mark.parametrize(
    ("implementation", "failure", "summary"),
    [
        ("openmpi", "fault", "crashed with SIGSEGV"),
        ("openmpi", "abort", "called MPI_Abort"),
        ("mpich", "fault", "crashed with SIGSEGV"),
        ("mpich", "abort", "called MPI_Abort"),
    ],
)
@run_in_pid_namespace
def test_crash_of_an_mpi_rank_is_held_and_reported(session, tmp_path, implementation, failure, summary):
    program, trigger, report_path = tmp_path / "ring", tmp_path / "failure", tmp_path / "report.json"
    source = Path(__file__).with_name("crashing_ring.c")
    subprocess.run([f"mpicc.{implementation}", "-g", "-O1", "-o", program, source], check=True)
    session.start(mount=False)
    with run_mpi_job(implementation, 3, program, [str(program), str(trigger)]) as job:
        wait_until(lambda: all("PMPI_Barrier" in read_eu_stack(job.pids[rank]) for rank in (0, 2)))
        with run_tool(session, "watch", "--crash", "-o", report_path) as watch:
            pids = [job.pids[rank] for rank in range(3)]
            wait_until_armed(session, pids, address_count=2 if implementation == "openmpi" else 3)
            trigger.symlink_to(failure)
            output = watch.communicate(timeout=60)[0]
        assert watch.returncode == EXIT_CRASHED, output
        wait_until(lambda: not psutil.pid_exists(job.pids[1]), "the end of the released rank")
    report = json.loads(report_path.read_text())
    assert (report["status"], report["crash"]["member"]) == ("complete", "1")
    assert summary in report["crash"]["summary"]
    assert any(frame.startswith("update_halo at crashing_ring.c") for frame in report["crash"]["frames"])
    assert [item["members"] for item in report["classes"] if "MPI_Barrier" in item["frames"][-1]] == ["0,2"]
    assert session.run("stacks", "--load", report_path).stdout.startswith(report["crash"]["summary"])


@run_in_pid_namespace
def test_preloaded_handler_lets_a_fault_be_held_for_inspection(session, tmp_path, monkeypatch):
    session.start(mount=False)
    monkeypatch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "lib/libtgfs-crash.so"))
    with run_stepping_job(tmp_path, "steps", 2) as ranks:
        with run_tool(session, "watch", "--crash", "--hold", "1h", "-o", tmp_path / "report.json") as watch:
            wait_until_armed(session, [rank.pid for rank in ranks], address_count=2)
            send_line(ranks[1], "fault")
            output = watch.communicate(timeout=60)[0]
        assert watch.returncode == EXIT_CRASHED
        assert "write_to_null at stepping_rank.c" in output
        assert session.run("read", "jobs/steps/1/events").stdout == "crash SIGSEGV\n"
        session.run("write", "jobs/steps/1/ctl", "resume")
        assert ranks[1].wait() == -signal.SIGSEGV
        send_line(ranks[0], "abort")  # The watch has cleared its breakpoints.
        assert ranks[0].wait() == -signal.SIGABRT


@run_in_pid_namespace
def test_crash_during_a_replacement_of_the_front_end_is_reported(session, tmp_path):
    session.start(mount=False)
    with (
        run_stepping_job(tmp_path, "steps", 2) as ranks,
        run_tool(session, "watch", "--crash", "-o", tmp_path / "report.json") as watch,
    ):
        wait_until_armed(session, [rank.pid for rank in ranks])
        os.kill(session.get_daemons("front_end")[0].pid, signal.SIGSTOP)
        send_line(ranks[1], "abort")
        output = watch.communicate(timeout=60)[0]
    assert watch.returncode == EXIT_CRASHED, output
    assert "rank 1 " in output


@run_in_pid_namespace
def test_terminated_watch_clears_its_breakpoints(session, tmp_path):
    session.start(mount=False)
    with run_stepping_job(tmp_path, "steps", 1) as (rank,):
        with run_tool(session, "watch", "--crash", "-o", tmp_path / "report.json") as watch:
            wait_until_armed(session, [rank.pid])
            watch.terminate()
            assert "interrupted by SIGTERM" in watch.communicate(timeout=60)[0]
        assert watch.returncode == 1
        send_line(rank, "abort")
        assert rank.wait(timeout=30) == -signal.SIGABRT


@pytest.mark.parametrize("selects_pids", [False, True])
@run_in_pid_namespace
def test_killed_watch_leaves_no_breakpoints(session, tmp_path, selects_pids):
    session.start(mount=False)
    with run_stepping_job(tmp_path, "" if selects_pids else "steps", 1) as (rank,):
        options = ["--pids", rank.pid] if selects_pids else []
        with run_tool(session, "watch", "--crash", "-o", tmp_path / "report.json", *options) as watch:
            node = wait_until_armed(session, [rank.pid])
            watch.kill()
            watch.communicate(timeout=60)  # The cleanup process has the pipe too.
        assert watch.returncode == -signal.SIGKILL
        assert count_breakpoints(node) == 0
        send_line(rank, "abort")
        assert rank.wait(timeout=30) == -signal.SIGABRT


@run_in_pid_namespace
def test_killed_rank_has_its_last_sample(session, tmp_path):
    session.start(mount=False)
    report_path = tmp_path / "report.json"
    with run_stepping_job(tmp_path, "steps", 2) as ranks:
        with run_tool(session, "watch", "--crash", "-o", report_path) as watch:
            wait_until_armed(session, [rank.pid for rank in ranks])
            session.run("write", "jobs/steps/@all/ctl", "clear")
            wait_until_armed(
                session, [rank.pid for rank in ranks]
            )  # The next `break` follows the first sample.
            ranks[1].kill()
            output = watch.communicate(timeout=60)[0]
        run_line(ranks[0], "step")
    assert watch.returncode == EXIT_CRASHED
    assert "was killed by SIGKILL. It could not be held, so the stacks are the last sample" in output
    assert json.loads(report_path.read_text())["crash"]["frames"][:1] == ["_start"]


@pytest.mark.parametrize(
    ("ending", "status", "message"),
    [
        (signal.SIGSEGV, EXIT_CRASHED, "was killed by SIGSEGV"),
        ("fail", EXIT_CRASHED, "exited with status 7"),
        (signal.SIGTERM, 0, "was killed by SIGTERM"),
    ],
)
@run_in_pid_namespace
def test_plain_watch_and_events_name_the_first_failure(session, tmp_path, ending, status, message):
    session.start(mount=False)
    with run_stepping_job(tmp_path, "steps", 2) as ranks, run_tool(session, "watch") as watch:
        wait_until_monitored(session, 2)
        with run_tool(session, "events", "--ranks", "0") as events:
            session.run("write", "jobs/steps/0/ctl", "stop")
            assert events.stdout.readline() == "0: stopped\n"
            send_line(ranks[1], ending) if ending == "fail" else ranks[1].send_signal(ending)
            wait_until(
                lambda: "zombie" in session.run("read", f"nodes/@all/proc/{ranks[1].pid}/status").stdout
            )
            ranks[0].kill()
            assert events.communicate(timeout=60)[0] == "0: killed SIGKILL\n"
        output = watch.communicate(timeout=60)[0]
    assert (watch.returncode, events.returncode) == (status, 0)
    assert output.startswith("tgfs: steps: rank 1 ") and message in output


@pytest.mark.parametrize(
    ("signals", "status", "message"),
    [
        ((signal.SIGTERM, signal.SIGKILL), 0, "rank 1 was killed by SIGTERM\n"),
        ((signal.SIGKILL, signal.SIGTERM), EXIT_CRASHED, " was killed by SIGKILL\n"),
    ],
)
@run_in_pid_namespace
def test_exits_during_a_pause_of_the_node_server_keep_their_order(
    session, tmp_path, signals, status, message
):
    session.start(mount=False)
    with run_stepping_job(tmp_path, "steps", 2) as ranks, run_tool(session, "watch") as watch:
        node = wait_until_monitored(session, 2)
        # The monitor takes this command's events only once it has registered each pidfd.
        session.run("write", "jobs/steps/@all/ctl", "resume")
        node.suspend()
        for rank, signal_number in zip(reversed(ranks), signals, strict=True):
            rank.send_signal(signal_number)
            os.waitid(os.P_PID, rank.pid, os.WEXITED | os.WNOWAIT)
        node.resume()
        output = watch.communicate(timeout=60)[0]
    assert watch.returncode == status, output
    assert output.startswith("tgfs: steps: rank 1 ") and output.endswith(message)
