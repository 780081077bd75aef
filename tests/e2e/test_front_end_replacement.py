"""The supervisor replaces a front end that crashes or hangs, and clients continue at the successor."""

import contextlib
import copy
import errno
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import tgfs
from tgfs_testing import generate_workload, raises_errno, wait_until
from tgfs_testing.exports import NodeDirectories
from tgfs_testing.session import is_process_alive

TIMEOUT = "60s"  # No call of these tests may reach its deadline.


def replace_front_end(cluster, signal_number=signal.SIGKILL):
    [front_end] = cluster.get_daemons("front_end")
    os.kill(front_end.pid, signal_number)
    wait_until(lambda: not is_process_alive(front_end.pid), "the end of the front end")


@pytest.fixture
def client(cluster):
    with tgfs.Session(cluster.session_directory) as session:
        yield session


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_pending_reads_continue_at_the_successor(cluster, client, signal_number):
    stacks = cluster.open_job_file("stack", timeout=TIMEOUT)
    group = client.open("jobs/sim/@all/stack", timeout=TIMEOUT)
    for _ in range(2):
        [front_end] = cluster.get_daemons("front_end")
        os.kill(front_end.pid, signal_number)
        with ThreadPoolExecutor() as executor:
            reads = [
                executor.submit(lambda file=file: json.loads(file.read_bytes())) for file in (stacks, group)
            ]
        for read in reads:
            cluster.model.check_stacks(read.result())
        assert not is_process_alive(front_end.pid)
    assert f"the front end with PID {front_end.pid}" in (cluster.mount / "log").read_text()
    stacks.close()
    group.close()
    wait_until(lambda: cluster.count_open_groups() == 0, "the release of the groups")


def test_close_that_is_lost_with_the_front_end_releases_its_group(cluster, client):
    with tgfs.Session(cluster.session_directory) as idle_client:
        idle_file = idle_client.open("jobs/sim/@0/stack", timeout=TIMEOUT)
        kept_file = client.open("jobs/sim/@1/stack", timeout=TIMEOUT)
        closed_file = client.open("jobs/sim/@2/stack", timeout=TIMEOUT)
        [front_end] = cluster.get_daemons("front_end")
        os.kill(front_end.pid, signal.SIGSTOP)
        closed_file.close()
        assert kept_file.read().members.ok == {1}
        wait_until(lambda: cluster.count_open_groups() == 2, "the release of the closed group")
        assert idle_file.read().members.ok == {0}


def test_groups_keep_their_membership(cluster, client):
    cluster.kill_daemons("sim15")
    (cluster.mount / "groups/early").mkdir()
    (cluster.mount / "groups/early/select").write_text("jobs/sim/@all\n")
    (cluster.mount / "groups/empty").mkdir()
    files = [cluster.open_job_file("stack"), cluster.open_group("groups/early/@all:format=json/stack")]
    with client.create_group("jobs/sim/@0-3") as temporary_path:
        cluster.start_daemons("sim15")
        cluster.kill_daemons("sim14")
        replace_front_end(cluster)
        for file in (*files, cluster.open_group("groups/early/@all:format=json/stack")):
            report = file.read_json()
            assert (report["members"]["ok"], report["members"]["failed"]) == ("0-447", "448-479")
            assert (report["missing_members"], report["missing_nodes"]) == ("480-511", "sim15")
        assert client.read(f"{temporary_path}/@all/stack").members.ok == set(range(4))
    assert sorted(os.listdir(cluster.mount / "groups")) == ["early", "empty"]


def is_write_applied(cluster, ranks, mark):
    result = json.loads((cluster.mount / f"jobs/sim/@{ranks}:format=json/history").read_text())
    return [item["members"] for item in result["result"] if mark in item["content"]] == [ranks]


def test_write_that_no_node_has_received_has_failed(cluster, client):
    control = client.open("jobs/sim/@all/ctl", os.O_RDWR, timeout=TIMEOUT)
    [front_end] = cluster.get_daemons("front_end")
    os.kill(front_end.pid, signal.SIGSTOP)
    with pytest.raises(tgfs.WriteError) as raised:
        control.write("mark lost")
    assert raised.value.report.members.failed == set(range(512))
    assert control.write("mark last").is_complete
    assert [item["content"] for item in cluster.read_job_file("history")["result"]] == ["mark last\n"]


def test_write_in_flight_has_its_true_outcomes_and_is_not_repeated(cluster):
    control = cluster.open_job_file("ctl", timeout=TIMEOUT)
    first_report = control.write_command("mark first")
    cluster.pause_daemons("sim15")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(control.write_command, "mark lost")
        wait_until(lambda: is_write_applied(cluster, "0-479", "lost"), "the write's effect")
        replace_front_end(cluster)
    report = write.result()
    assert (report["members"]["ok"], report["members"]["unknown"]) == ("0-479", "480-511")
    assert json.loads((cluster.mount / "results/last").read_text()) == report
    assert json.loads((cluster.mount / f"results/{first_report['operation']}").read_text()) == first_report
    cluster.resume_daemons()
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.read_job_file("status")["status"] == "complete", "the recovery of sim15")
    assert control.write_command("mark last")["status"] == "complete"
    histories = {item["content"] for item in cluster.read_job_file("history")["result"]}
    assert histories - {"mark first\nmark last\n"} == {"mark first\nmark lost\nmark last\n"}


def list_events(result):
    return [(event["kind"], event["members"]) for event in result["result"]]


def test_events_arrive_once_across_replacements(cluster, client):
    group = client.open("jobs/sim/@all/events", timeout=TIMEOUT)
    with (cluster.mount / f"jobs/sim/@all:format=json:timeout={TIMEOUT}/events").open("rb", 0) as stream:
        for index, signal_number in enumerate((signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL)):
            client.write(f"jobs/sim/@{index}/ctl", "stop")
            # The mount has the rest of this result, and the library's event is still on its node.
            text = stream.read(1)
            replace_front_end(cluster, signal_number)
            assert list_events(json.loads(text + stream.read(1 << 20))) == [("stopped", str(index))]
            assert list_events(json.loads(group.read_bytes())) == [("stopped", str(index))]


def test_events_read_that_times_out_loses_nothing(start_cluster):
    cluster = start_cluster(generate_workload(4, 4), "--no-restart", mount=False)
    [front_end] = cluster.get_daemons("front_end")
    with tgfs.Session(cluster.session_directory) as client, ThreadPoolExecutor() as executor:
        group = client.open("jobs/sim/@all/events", timeout="2s")
        cluster.run("write", "jobs/sim/@15/ctl", "stop")
        cluster.pause_daemons("sim0")
        read = executor.submit(group.read)
        wait_until(
            lambda: (
                read.done()
                or cluster.run_json("status", "--format", "json")["counters"]["pending_operations"]
            ),
            "the read's operation",
        )
        cluster.pause_daemons(front_end)
        # On a loaded host, the result can precede the pause.
        events = [] if isinstance(read.exception(), TimeoutError) else read.result().events
        cluster.resume_daemons()
        events = events or wait_until(lambda: group.read().events, "the event")
        assert [(event.kind, event.members) for event in events] == [("stopped", {15})]
        assert group.read().events == []


def test_leases_keep_their_owners(cluster, client):
    # This client is idle until its `release`, so the successor has not heard of it before.
    owner = client.open("jobs/sim/@0-3/ctl", os.O_RDWR)
    owner.write("stop_for 10m")
    replace_front_end(cluster)
    report = cluster.open_job_file("ctl", "0-3").write_command("release")
    assert [error["error"] for error in report["errors"]] == ["ENOLCK"]
    assert "state: stopped" in (cluster.mount / "jobs/sim/0/status").read_text()
    owner.write("release")
    assert "state: stopped" not in (cluster.mount / "jobs/sim/0/status").read_text()


def test_writes_of_exported_files_continue(start_cluster, tmp_path):
    directories = NodeDirectories(tmp_path, 4)
    directories.write_files("file", "old\n")
    cluster = start_cluster(generate_workload(4, 1), "--export", f"data={directories.template}:rw")
    # A child process would inherit the descriptor, and its close would commit.
    [front_end] = cluster.get_daemons("front_end")
    with (cluster.mount / "nodes/@all/files/data/file").open("wb", buffering=0) as file:
        file.write(b"first\n")
        os.kill(front_end.pid, signal.SIGKILL)
        assert "replaces it" in (cluster.mount / "log").read_text()
        file.write(b"second\n")
        assert set(directories.read_files("file")) == {b"old\n"}
    assert set(directories.read_files("file")) == {b"first\nsecond\n"}


def test_lost_content_is_not_mixed_with_a_new_one(cluster, client):
    with client.open_file("jobs/sim/@all/stack") as file:
        assert len(file.read_range(0, 10)) == 10
        replace_front_end(cluster)
        with raises_errno(errno.ESTALE):
            file.read_range(10, 10)
        assert file.read_bytes().startswith(b"complete")


def test_slow_readers_of_large_results_keep_their_own(start_cluster):
    """They are more than the slots of shared memory, and outlast the front end that has filled those."""
    cluster = start_cluster(generate_workload(4, 16000))
    control = cluster.open_job_file("ctl")
    files, models = [], []
    for _ in range(20):
        files.append(cluster.open_job_file("stack", timeout=TIMEOUT))
        assert os.read(files[-1].fileno(), 1) == b"{"
        models.append(copy.deepcopy(cluster.model))
        control.write_command("step")
        cluster.model.step()
    replace_front_end(cluster)
    cluster.model.check_stacks(cluster.read_job_file("stack"))
    for file, model in zip(files, models, strict=True):
        content = b"{" + b"".join(iter(lambda file=file: os.read(file.fileno(), 100_000), b""))
        assert len(content) > 256 << 10
        model.check_stacks(json.loads(content))


def test_commands_carry_on(start_cluster, tmp_path):
    directories = NodeDirectories(tmp_path, 4)
    directories.write_files("log", "before\n")
    cluster = start_cluster(generate_workload(4, 4), "--export", f"data={directories.template}", mount=False)
    commands = {
        "tail": ["-f", "--interval", "20ms", "data/log"],
        "top": ["sim", "-n", "0", "--interval", "20ms"],
        "watch": ["sim", "--after", "1h"],
    }
    with contextlib.ExitStack() as stack:
        processes = []
        for name, arguments in commands.items():
            output = stack.enter_context((tmp_path / name).open("w"))
            command = [cluster.program, name, *arguments]
            processes.append(subprocess.Popen(command, env=cluster.environment, stdout=output, cwd=tmp_path))
            stack.enter_context(processes[-1])
            stack.callback(processes[-1].kill)
        wait_until(lambda: "before" in (tmp_path / "tail").read_text(), "the first line of tail")
        wait_until(lambda: cluster.count_open_groups() >= 2, "the groups of tail and watch")
        for index, signal_number in enumerate((signal.SIGKILL, signal.SIGSTOP)):
            replace_front_end(cluster, signal_number)
            top_size = (tmp_path / "top").stat().st_size
            with (directories.paths[0] / "log").open("a") as log:
                log.write(f"after{index}\n")
            wait_until(lambda line=f"after{index}": line in (tmp_path / "tail").read_text(), "a line of tail")
            wait_until(lambda size=top_size: (tmp_path / "top").stat().st_size > size, "a sample of top")
        assert [process.poll() for process in processes] == [None] * 3
    lines = (tmp_path / "tail").read_text().splitlines()
    assert [line.split()[-1] for line in lines] == ["before", "after0", "after1"]


def test_crashed_mount_is_replaced(cluster):
    pid = cluster.find_mount_pid()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_alive(pid), "the end of the mount's process")
    wait_until(lambda: os.path.isdir(cluster.mount / "jobs"), "the new mount")
    cluster.model.check_stacks(cluster.read_job_file("stack"))


def test_up_reports_one_replacement(cluster):
    replace_front_end(cluster)
    cluster.wait_until_healthy()
    assert cluster.run("up").stdout.startswith("recovered session")
    assert "already running" in cluster.run("up", check=False).stderr


def test_up_continues_a_session_that_has_lost_its_supervisor(cluster, client):
    group = client.open("jobs/sim/@all/stack")
    [front_end] = cluster.get_daemons("front_end")
    psutil.Process(front_end.pid).parent().kill()
    wait_until(lambda: not is_process_alive(front_end.pid), "the end of the front end")
    cluster.start_workload()
    with raises_errno(errno.ENOTCONN):
        group.read()
    cluster.model.check_stacks(cluster.read_job_file("stack"))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_down_leaves_no_process_during_a_replacement(cluster, signal_number):
    [front_end] = cluster.get_daemons("front_end")
    supervisor = psutil.Process(front_end.pid).parent()
    os.kill(front_end.pid, signal_number)
    cluster.run("down")
    assert not is_process_alive(supervisor.pid)
    assert not os.path.ismount(cluster.mount)
    assert "no session is running" in cluster.run("status", check=False).stderr
