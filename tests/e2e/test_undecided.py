"""Every interface names what an operation could not decide, and none calls such a result complete."""

import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import tgfs
from tgfs_testing import generate_workload, raises_errno, wait_until
from tgfs_testing.exports import NodeDirectories

VIEWS = """
[views.logs]
subtree = "files/logs"

[views.ranks]
subtree = "jobs/sim"
"""


@pytest.fixture
def directories(tmp_path):
    return NodeDirectories(tmp_path, 4)


@pytest.fixture
def cluster(start_cluster, directories, tmp_path):
    """Node N has the ranks 2N and 2N+1."""
    (tmp_path / "views.toml").write_text(VIEWS)
    options = ("--export", f"logs={directories.template}:rw", "--views", tmp_path / "views.toml")
    return start_cluster(generate_workload(4, 2, placement="block"), *options)


@pytest.fixture
def library(cluster):
    with tgfs.Session(cluster.session_directory) as session:
        yield session


def kill_node(cluster, name):
    cluster.kill_daemons(name)
    wait_until(lambda: cluster.get_topology()[name].state != "up", f"the failure of {name}")


def expect_refusal(cluster, text, *arguments):
    process = cluster.run(*arguments, check=False)
    assert (process.returncode, process.stdout) == (1, "")
    assert text in process.stderr


def test_partial_listing_has_an_entry_that_names_the_nodes(cluster):
    job = cluster.mount / "jobs/sim"
    assert "@:partial" not in os.listdir(job)
    assert not (job / "@:partial").exists()
    kill_node(cluster, "sim2")
    cluster.run("mkdir", "groups/all")
    cluster.run("write", "groups/all/select", "jobs/sim/@all")
    assert sorted(os.listdir(job)) == ["0", "1", "2", "3", "6", "7", "@:partial"]
    for directory in ("jobs", "jobs/sim", "views/logs", "nodes/@all/proc", "groups/all"):
        assert "@:partial" in os.listdir(cluster.mount / directory)
        assert (cluster.mount / directory / "@:partial").read_text() == "missing_nodes: sim2\n"
    assert "@:partial" not in os.listdir(cluster.mount / "nodes/sim0/proc")
    subprocess.run(["ls", "-l", job], check=True)


def test_not_found_needs_the_answer_of_every_node(cluster, library):
    paths = ("jobs/sim/9/status", "jobs/other/@all/status", "views/logs/x", "nodes/@all/files/logs/x")

    def expect_errno(code, paths):
        for path in paths:
            for call in (library.stat, library.read_bytes, library.list_directory):
                with raises_errno(code):
                    call(path)
            for call in (os.stat, open):
                with raises_errno(code):
                    call(cluster.mount / path)

    expect_errno(errno.ENOENT, paths)
    kill_node(cluster, "sim2")
    expect_errno(errno.EHOSTUNREACH, paths)
    expect_errno(errno.ENOENT, ["nodes/sim0/files/logs/x", "nodes/@sim[0-1]/files/logs/x"])
    with library.create_group("jobs/sim/@all") as group:
        for member in ("4", "@4-5"):
            with raises_errno(errno.EHOSTUNREACH):
                library.read_bytes(f"{group}/{member}/status")


def test_view_does_not_take_one_node_for_all(cluster, library, directories):
    (directories.paths[0] / "syslog").write_text("fine")
    (directories.paths[2] / "syslog").write_text("ERROR")
    kill_node(cluster, "sim2")
    expect_refusal(cluster, "sim2", "read", "views/logs/syslog")
    expect_refusal(cluster, "sim2", "write", "views/logs/syslog", "new")
    with raises_errno(errno.EHOSTUNREACH):
        library.stat("views/logs/syslog")
    with raises_errno(errno.EHOSTUNREACH):
        (cluster.mount / "views/logs/syslog").read_text()
    assert (cluster.mount / "views/logs/syslog/sim0").read_text() == "fine"
    assert cluster.read_json("views/logs/syslog/@all:format=json")["missing_nodes"] == "sim2"
    assert "rank: 1\n" in (cluster.mount / "views/ranks/1/status").read_text()


def test_view_of_a_job_knows_its_size(cluster):
    cluster.run("write", "jobs/sim/7/ctl", "kill")
    assert cluster.read_json("views/ranks/@all:format=json/status")["missing_members"] == "7"


@pytest.mark.parametrize("command", [("grep", "ERROR"), ("tail",), ("diff",)])
def test_tools_name_a_dead_node(cluster, directories, command):
    (directories.paths[2] / "log").write_text("ERROR\n")
    kill_node(cluster, "sim2")
    expect_refusal(cluster, "sim2", *command, "logs/log")
    (directories.paths[0] / "log").write_text("ERROR\n")
    process = cluster.run(*command, "logs/log")
    assert process.returncode == 3
    assert "sim2: missing" in process.stderr


def test_copy_names_a_dead_node(cluster, directories, tmp_path):
    (tmp_path / "source").write_bytes(content := bytes(1 << 21))
    kill_node(cluster, "sim2")
    process = cluster.run("cp", tmp_path / "source", "logs/copy")
    assert (process.returncode, process.stdout) == (3, f"copied {len(content)} bytes to sim[0-1,3]\n")
    assert "sim2: missing" in process.stderr
    assert (directories.paths[3] / "copy").read_bytes() == content


def test_top_of_a_job_names_its_missing_ranks(cluster):
    kill_node(cluster, "sim2")
    cluster.run("remove", "sim2")
    cluster.run("write", "jobs/sim/0/ctl", "kill")
    process = cluster.run("top", "sim")
    assert (process.returncode, process.stdout[:8]) == (3, "partial:")
    assert "0,4-5: not found" in process.stderr


def test_ranks_of_a_dead_node_are_not_reported_as_not_found(cluster):
    kill_node(cluster, "sim2")
    for tool in ("top", "stacks"):
        process = cluster.run(tool, "sim")
        assert process.returncode == 3
        assert "on no node that answered" in process.stdout + process.stderr
        assert "not found" not in process.stdout + process.stderr


def test_write_succeeds_only_with_a_complete_report(cluster, library):
    kill_node(cluster, "sim2")
    for ranks in ("all", "0,4"):
        with raises_errno(errno.EIO):
            (cluster.mount / f"jobs/sim/@{ranks}/ctl").write_text("step")
    with pytest.raises(tgfs.WriteError) as raised:
        library.write("jobs/sim/@all/ctl", "step")
    assert raised.value.report.missing_members == {4, 5}
    assert cluster.run("write", "jobs/sim/@all/ctl", "step").returncode == 3
    (cluster.mount / "jobs/sim/0/ctl").write_text("step")
    assert cluster.run("read", "results/last").stdout.startswith("complete")
    assert library.read_bytes("jobs/sim/0/history") == b"step\n" * 5


def test_read_of_the_results_by_another_client_does_not_allow_a_resend(cluster):
    control = (cluster.mount / "jobs/sim/@all/ctl").open("w")
    cluster.run("write", "jobs/sim/3/ctl", "kill")
    control.write("step\n")
    with raises_errno(errno.EIO):
        control.flush()
    cluster.run("read", "results/last")
    with raises_errno(errno.EIO):
        control.close()
    assert cluster.run("read", "jobs/sim/0/history").stdout == "step\n"


def test_dead_and_removed_nodes_count_against_the_quorum(cluster, library):
    kill_node(cluster, "sim2")
    with library.create_group("nodes/@all") as group:
        expect_refusal(cluster, "3 of 4 nodes", "read", f"{group}/@all:quorum=100%/system/version")
        cluster.run("read", f"{group}/@all:quorum=75%/system/version")
    cluster.run("remove", "sim2")
    expect_refusal(cluster, "3 of 4 nodes", "read", "nodes/@sim[0-3]:quorum=76%/proc/@all/status")
    assert cluster.run("read", "nodes/@all:quorum=100%/system/version").returncode == 0


def test_member_with_an_undecided_predicate_is_named(start_cluster):
    cluster = start_cluster(generate_workload(2, 4, delays_ms={7: 600_000}), mount=False)
    selector = "@all:timeout=2s:where=state="
    cause = "7 on sim1: where= could not be evaluated"
    expect_refusal(cluster, cause, "read", f"jobs/sim/{selector}stopped/status")
    assert cause in cluster.run("read", f"jobs/sim/{selector}running/cmdline").stdout
    for path in (f"jobs/sim/{selector}running:quorum=100%", f"nodes/{selector}running:quorum=100%/proc/@all"):
        expect_refusal(cluster, "reached 7 of 8", "write", f"{path}/ctl", "step")
    assert cluster.run("read", "jobs/sim/0/history").stdout == ""


def test_stacks_shows_the_ranks_that_were_stopped_before(cluster):
    cluster.run("write", "jobs/sim/@2,5/ctl", "stop")
    for options in ([], ["--stop"]):
        process = cluster.run("stacks", "sim", *options)
        assert process.returncode == 0
        assert "stopped by a signal or a debugger: [2 ranks: 2,5]" in process.stdout
    assert cluster.run_json("stacks", "sim", "--format", "json")["stopped"] == "2,5"


def test_stop_option_is_partial_if_a_rank_was_read_while_running(start_cluster):
    # Each call on rank 0 takes 2 s, so sim1 can return between the stop's open and the sample's.
    cluster = start_cluster(generate_workload(2, 2, placement="block", delays_ms={0: 2000}), mount=False)
    cluster.pause_daemons("sim1")
    wait_until(lambda: cluster.get_topology()["sim1"].state != "up", "the failure of sim1")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_json, "stacks", "sim", "--stop", "--format", "json")
        path = "nodes/sim0/jobs/sim/1/status"
        wait_until(lambda: "state: stopped" in cluster.run("read", path).stdout, "the stop of rank 1")
        cluster.resume_daemons()
        report = result.result()
    assert report["status"] == "partial"
    assert tgfs.NameSet(report["unstopped"]) >= {2, 3}
