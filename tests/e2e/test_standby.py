"""A standby takes over when the front end and its supervisor are lost. hosts/ has the tests of cut links."""

import contextlib
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import tgfs
from tgfs_testing import Session, generate_workload, wait_until
from tgfs_testing.exports import NodeDirectories
from tgfs_testing.standby import (
    find_front_end_processes,
    get_counter,
    run_standby,
    signal_processes,
    start_standby,
    wait_until_protected,
)

TIMEOUT = "60s"  # No call of these tests may reach its deadline.


@pytest.fixture
def create_session():
    with contextlib.ExitStack() as stack:

        def create():
            session = stack.enter_context(contextlib.closing(Session()))
            stack.callback(lambda: signal_processes(find_front_end_processes(session), signal.SIGCONT))
            return session

        yield create


@pytest.fixture
def standby(cluster, create_session):
    session = create_session()
    start_standby(session, cluster)
    yield session
    signal_processes(find_front_end_processes(cluster), signal.SIGCONT)


def wait_until_ended(*sessions):
    wait_until(lambda: not any(map(find_front_end_processes, sessions)), "the exit of the front ends")


def test_open_files_groups_leases_and_events_survive_the_primary(cluster, standby):
    cluster.kill_daemons("sim15")
    cluster.run("mkdir", "groups/early")
    cluster.run("write", "groups/early/select", "jobs/sim/@all")
    cluster.start_daemons("sim15")
    stacks = standby.open_group(cluster.get_job_path("stack", timeout=TIMEOUT))
    with tgfs.Session(standby.session_directory) as client, client.create_group("jobs/sim/@4-5") as pair:
        events = client.open("jobs/sim/@all/events", timeout=TIMEOUT)
        owner = client.open("jobs/sim/@0-3/ctl", os.O_RDWR, timeout=TIMEOUT)
        first_report = owner.write("stop_for 10m")
        signal_processes(find_front_end_processes(cluster), signal.SIGKILL)

        cluster.model.check_stacks(stacks.read_json())
        assert get_counter(standby, "takeovers") == 1
        assert [(event.kind, event.members) for event in events.read().events] == [("stopped", {0, 1, 2, 3})]
        assert client.read("groups/early/@all/stack").missing_nodes == {"sim15"}
        assert client.read(f"{pair}/@all/stack").members.ok == {4, 5}
        assert (standby.mount / f"results/{first_report.operation}").exists()
        with pytest.raises(tgfs.WriteError) as raised:
            client.write("jobs/sim/@0-3/ctl", "release")
        assert raised.value.report.members.failed == {0, 1, 2, 3}
        assert owner.write("release").operation > first_report.operation
    daemon_pids = [daemon.pid for daemon in standby.get_topology().values()]
    assert standby.run("down").returncode == 0
    wait_until(
        lambda: not any(os.path.exists(f"/proc/{pid}/exe") for pid in daemon_pids), "the daemons' exit"
    )


def test_open_files_groups_leases_and_events_survive_a_crash_of_the_standby(cluster, standby):
    def crash_standby():
        process = wait_until(lambda: find_front_end_processes(standby)[1:], "the standby")[0]
        process.kill()
        wait_until(lambda: not process.is_running(), "the standby's exit")

    stacks = standby.open_group(cluster.get_job_path("stack", timeout=TIMEOUT))
    with tgfs.Session(standby.session_directory) as client, client.create_group("jobs/sim/@4-5") as pair:
        events = client.open("jobs/sim/@all/events", timeout=TIMEOUT)
        owner = client.open("jobs/sim/@0-3/ctl", os.O_RDWR, timeout=TIMEOUT)
        closed_file = client.open("jobs/sim/@6/stack", timeout=TIMEOUT)
        owner.write("stop_for 10m")
        crash_standby()
        closed_file.close()
        assert [(event.kind, event.members) for event in events.read().events] == [("stopped", {0, 1, 2, 3})]
        crash_standby()
        assert owner.write("release").is_complete
        assert [(event.kind, event.members) for event in events.read().events] == [
            ("continued", {0, 1, 2, 3})
        ]
        assert client.read(f"{pair}/@all/stack").members.ok == {4, 5}
    cluster.model.check_stacks(stacks.read_json())
    stacks.close()
    wait_until(lambda: get_counter(cluster, "open_groups") == 0, "the release of every group")
    assert get_counter(cluster, "takeovers") == 0


def test_writes_take_effect_once_across_crashes_of_the_standby(cluster, standby):
    control = standby.open_group(cluster.get_job_path("ctl", ranks="0", timeout=TIMEOUT), is_writable=True)
    reports = []

    def write_marks(first_index):
        for index in range(first_index, first_index + 100):
            reports.append(control.write_command(f"mark {index}")["members"])

    with ThreadPoolExecutor(1) as executor:
        for first_index in range(0, 300, 100):
            writes = executor.submit(write_marks, first_index)
            wait_until(lambda: len(reports) > first_index, "a write")  # noqa: B023
            wait_until(lambda: find_front_end_processes(standby)[1:], "the standby")[0].kill()
            writes.result()
    assert not any(members["unknown"] for members in reports)
    expected = "".join(f"mark {index}\n" for index, members in enumerate(reports) if members["ok"])
    assert (cluster.mount / "jobs/sim/0/history").read_text() == expected


def test_old_primary_returns_as_the_standby_and_repeats_no_write(cluster, standby):
    old_control = cluster.open_job_file("ctl", timeout=TIMEOUT)
    control = standby.open_group(cluster.get_job_path("ctl", timeout=TIMEOUT), is_writable=True)
    old_processes = find_front_end_processes(cluster)
    signal_processes(old_processes, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        # The old primary finds both writes in its sockets when it returns.
        old_write = executor.submit(old_control.write_command, "mark old")
        assert control.write_command("mark lost")["members"]["failed"] == "0-511"
        assert control.write_command("mark new")["status"] == "complete"
        signal_processes(old_processes, signal.SIGCONT)
    assert old_write.result()["members"]["failed"] == "0-511"
    wait_until_protected(standby)
    assert old_control.write_command("mark forwarded")["status"] == "complete"

    signal_processes(find_front_end_processes(standby), signal.SIGKILL)
    wait_until(lambda: get_counter(cluster, "takeovers") == 2, "the second takeover")
    assert old_control.write_command("mark last")["status"] == "complete"
    histories = [item["content"] for item in cluster.read_job_file("history")["result"]]
    assert histories == ["mark new\nmark forwarded\nmark last\n"]


def test_standby_with_an_old_roster_is_partial_until_it_has_every_node(start_cluster, create_session):
    workload = generate_workload(4, 1) | {"node_count": 5, "initial_node_count": 4}
    cluster, standby = start_cluster(workload, mount=False), create_session()
    start_standby(standby, cluster, mount=False)
    standby_processes = find_front_end_processes(standby)
    [standby_process] = standby_processes[1:]
    # A link that the primary closes takes its unread updates with it.
    signal_processes(standby_processes, signal.SIGSTOP)
    os.kill(cluster.get_daemons("front_end")[0].pid, signal.SIGKILL)
    cluster.start_daemons("sim4")
    assert cluster.run("read", "nodes/@all/system/loadavg").returncode == 0
    signal_processes(find_front_end_processes(cluster), signal.SIGKILL)
    signal_processes(standby_processes, signal.SIGCONT)
    wait_until(lambda: not standby_process.is_running(), "the takeover")

    def read_complete_members():
        output = standby.run("read", "nodes/@all:format=json:timeout=1s/system/loadavg", check=False).stdout
        return output and json.loads(output)["status"] == "complete" and json.loads(output)["members"]["ok"]

    assert wait_until(read_complete_members, "a complete result") == "sim[0-4]"


def test_forwarded_clients_get_large_results_and_outlast_a_replacement(start_cluster, create_session):
    cluster, standby = start_cluster(generate_workload(4, 16000, placement="cyclic")), create_session()
    start_standby(standby, cluster)
    path = cluster.get_job_path("status", ranks="0-19999", timeout=TIMEOUT, filter="concat", format="text")
    file = standby.open_group(path)
    expected = (cluster.mount / path).read_bytes()
    assert len(expected) > 2 << 20
    assert file.read_bytes() == expected
    os.kill(cluster.get_daemons("front_end")[0].pid, signal.SIGKILL)
    assert file.read_bytes() == expected


def test_commands_on_the_host_of_the_standby_carry_on(start_cluster, create_session, tmp_path):
    directories = NodeDirectories(tmp_path, 4)
    directories.write_files("log", "before\n")
    cluster = start_cluster(generate_workload(4, 4), "--export", f"data={directories.template}", mount=False)
    standby = create_session()
    start_standby(standby, cluster, mount=False)
    cluster.run("write", "jobs/sim/@0/ctl", "stop")
    with contextlib.ExitStack() as stack:
        for name, *arguments in (["tail", "-f", "--interval", "20ms", "data/log"], ["events", "sim"]):
            output = stack.enter_context((tmp_path / name).open("w"))
            process = subprocess.Popen(
                [standby.program, name, *arguments], env=standby.environment, stdout=output
            )
            stack.enter_context(process)
            stack.callback(process.kill)
        wait_until(
            lambda: all((tmp_path / name).read_text() for name in ("tail", "events")), "the first lines"
        )
        signal_processes(find_front_end_processes(cluster), signal.SIGKILL)
        with (directories.paths[0] / "log").open("a") as log:
            log.write("after\n")
        wait_until(lambda: "after" in (tmp_path / "tail").read_text(), "the line after the takeover")
        standby.run("write", "jobs/sim/@0/ctl", "resume")
        wait_until(lambda: "continued" in (tmp_path / "events").read_text(), "the event after the takeover")
    assert [line.split()[-1] for line in (tmp_path / "tail").read_text().splitlines()] == ["before", "after"]
    assert (tmp_path / "events").read_text() == "0: stopped\n0: continued\n"


def test_down_on_the_primary_ends_the_standby(cluster, standby):
    assert cluster.run("down").returncode == 0
    wait_until_ended(cluster, standby)
    assert not (standby.session_directory / "key").exists()
    assert not os.path.ismount(standby.mount)


def test_down_on_the_standby_ends_the_primary(cluster, standby):
    assert standby.run("down").returncode == 0
    wait_until_ended(cluster, standby)


def test_second_standby_is_refused_while_the_first_runs(cluster, standby, create_session):
    second = create_session()
    refusal = run_standby(second, cluster)
    assert (refusal.returncode, "already has a standby" in refusal.stderr) == (1, True)
    signal_processes(find_front_end_processes(standby), signal.SIGKILL)
    wait_until(lambda: get_counter(cluster, "standbys") == 0, "the loss of the standby")
    start_standby(second, cluster, mount=False)
