"""`--group` and `--pids` of `tgfs stacks`, `diagnose` and `watch`."""

import json
import subprocess

import psutil
import pytest

import tgfs
from tgfs_testing import wait_until
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_target


@pytest.fixture
def sleepers(session):
    with (
        run_target(STACK_TARGET_PROGRAM, "sleep") as first,
        run_target(STACK_TARGET_PROGRAM, "sleep") as second,
    ):
        wait_until(
            lambda: first.status() == second.status() == psutil.STATUS_SLEEPING, "two sleeping targets"
        )
        session.start(mount=False)
        yield first, second


def format_pids(processes):
    return ",".join(str(process.pid) for process in processes)


def test_diagnosis_of_pids_names_the_stopped_process(session, sleepers):
    session.run("write", f"nodes/@all/proc/{sleepers[1].pid}/ctl", "stop")
    report = session.run_json("diagnose", "--pids", format_pids(sleepers), "--format", "json")
    assert (report["status"], report["stopped"]) == ("complete", str(sleepers[1].pid))
    assert report["diagnosis"]["verdict"] == "hung"
    assert report["diagnosis"]["suspects"][0]["representative"]["pid"] == sleepers[1].pid


def test_stop_option_resumes_pids(session, sleepers):
    report = session.run_json("stacks", "--pids", format_pids(sleepers), "--stop", "--format", "json")
    assert (report["status"], [entry["count"] for entry in report["classes"]]) == ("complete", [2])
    assert psutil.STATUS_STOPPED not in [process.status() for process in sleepers]


def test_watch_of_group_names_suspect_with_its_node(session, sleepers, tmp_path):
    session.run("write", f"nodes/@all/proc/{sleepers[1].pid}/ctl", "stop")
    with (
        tgfs.Session(session.session_directory) as client,
        client.create_group(f"nodes/@all/proc/@{format_pids(sleepers)}") as group,
    ):
        options = [
            "--group",
            str(group).removeprefix("groups/"),
            "--after",
            "1s",
            "-o",
            tmp_path / "report",
        ]
        assert session.run("watch", *options, check=False).returncode == 4
    suspect = json.loads((tmp_path / "report").read_text())["diagnosis"]["suspects"][0]
    assert suspect["members"] == f"{session.get_daemons('node')[0].name}/{sleepers[1].pid}"
    assert suspect["representative"]["pid"] == sleepers[1].pid


def test_watch_of_pids_ends_with_the_processes(session, sleepers):
    command = [session.program, "watch", "--pids", format_pids(sleepers), "--after", "20s"]
    with subprocess.Popen(command, env=session.environment, cwd=session.directory) as watch:
        wait_until(lambda: session.run("ls", "groups").stdout and session.count_open_groups(), "the group")
        group = session.run("ls", "groups").stdout.strip()
        wait_until(lambda: session.run("read", f"groups/{group}/members").stdout, "its members")
        for process in sleepers:
            process.terminate()
        assert watch.wait(60) == 0


def test_group_of_ranks_has_the_stacks_of_those_ranks(start_cluster):
    cluster = start_cluster(mount=False)
    with tgfs.Session(cluster.session_directory) as client, client.create_group("jobs/sim/@3-70") as group:
        report = cluster.run_json(
            "diagnose", "--group", str(group).removeprefix("groups/"), "--format", "json"
        )
    assert (
        report["classes"]
        == cluster.run_json("stacks", "-l", "--ranks", "3-70", "--format", "json")["classes"]
    )
    assert report["diagnosis"]["verdict"] == "undetermined"


def test_ranks_selected_by_pid_have_stacks_but_no_verdict(start_cluster):
    cluster = start_cluster(mount=False)
    with (
        tgfs.Session(cluster.session_directory) as client,
        client.create_group("nodes/@all/proc/@1000") as group,
    ):
        report = cluster.run_json(
            "diagnose", "--group", str(group).removeprefix("groups/"), "--format", "json"
        )
    assert sum(entry["count"] for entry in report["classes"]) == 16
    assert {entry["representative"]["pid"] for entry in report["classes"]} == {1000}
    assert report["diagnosis"]["verdict"] == "undetermined"
    assert "ranks of the job 'sim'" in report["diagnosis"]["summary"]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--group", "absent"], "groups/absent"),
        (["--pids", "1000"], "a session of one node"),
        (["--pids", "x"], "--pids"),
        (["sim", "--pids", "1000"], "excludes"),
    ],
)
def test_bad_selection_names_its_cause(start_cluster, arguments, message):
    process = start_cluster(mount=False).run("stacks", *arguments, check=False)
    assert process.returncode in (1, 2)
    assert message in process.stderr
