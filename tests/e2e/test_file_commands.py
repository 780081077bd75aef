"""`tgfs ls`, `read`, `write`, `mkdir` and `rmdir`, without a mount."""

import json

import pytest

from tgfs_testing import Session


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(mount=False)


def test_read_and_write_survive_a_relay_crash(cluster):
    cluster.kill_daemons(cluster.get_ancestor_relays("sim3")[0])
    for words, stdin in ((["step"], ""), ([], "step\n")):
        process = cluster.run("write", cluster.get_job_path("ctl"), *words, stdin=stdin)
        assert process.returncode == 0
        cluster.model.check_accounting(json.loads(process.stdout))
    cluster.model.step(count=2)
    cluster.model.check_stacks(cluster.run_json("read", cluster.get_job_path("stack")))
    assert cluster.run("read", "/jobs/sim/9/stack").stdout == cluster.model.get_stack(9)


def test_partial_outcomes_have_exit_status_3(cluster):
    cluster.run("mkdir", "groups/all")
    cluster.run("write", "groups/all/select", "jobs/sim/@all")
    assert cluster.run("ls", "jobs/sim").returncode == 0
    cluster.kill_daemons("sim15")
    listing = cluster.run("ls", "jobs/sim")
    assert (listing.returncode, listing.stdout.split()) == (3, [str(rank) for rank in range(480)])
    assert "sim15" in listing.stderr
    for arguments in (("read", "groups/all/@all/stack"), ("write", "groups/all/@all/ctl", "stop")):
        process = cluster.run(*arguments)
        assert (process.returncode, process.stdout[:7]) == (3, "partial")
    cluster.run("rmdir", "groups/all")
    assert cluster.run("ls", "groups").stdout == ""


def test_errors_name_the_cause(cluster):
    causes = {
        ("read", "jobs/sim/@all:filter=median/stack"): "median",
        ("read", "jobs/sim/@all:timeout=soon/stack"): "soon",
        ("read", "jobs/other/@all/stack"): "jobs/other",
        ("read", "jobs/sim"): "directory",
        ("read", "mnt/jobs"): "starts with",
        ("ls", "jobs/other"): "jobs/other",
        ("write", "jobs/sim/@all/ctl", "stpo"): "stpo",
        ("mkdir", "jobs/new"): "groups/NAME",
        ("ls", "--session", cluster.directory / "other"): "tgfs up",
    }
    for arguments, cause in causes.items():
        process = cluster.run(*arguments, check=False)
        assert (process.returncode, process.stdout) == (1, "")
        assert cause in process.stderr
    for arguments in ((), ("read",), ("other",), ("ls", "--other")):
        assert cluster.run(*arguments, check=False).returncode == 2


def test_session_path_may_exceed_a_socket_address(register_session, tmp_path):
    session = register_session(Session(session_directory=tmp_path / ("long" * 50)))
    session.start("--simulate", 1, mount=False)
    try:
        assert session.run("ls", "nodes").stdout == "sim0\n"
    finally:
        session.run("down")
