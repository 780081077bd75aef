"""The Python package, and through it the C library."""

import errno
import os
import pickle
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import tgfs
from tgfs import NameSet
from tgfs_testing import SOURCE_DIRECTORY, raises_errno, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(mount=False)


@pytest.fixture
def client(cluster):
    with tgfs.Session(cluster.session_directory) as session:
        yield session


def check_stacks(result, model):
    assert result.is_complete
    stacks = {rank: entry.text for entry in result.classes for rank in entry.members}
    assert stacks == {rank: model.get_stack(rank) for rank in range(model.rank_count)}


def test_name_set_behaves_as_a_set():
    names = NameSet("0-3,cn[01-02],007")
    assert names == {0, 1, 2, 3, "cn01", "cn02", "007"}
    assert (2 in names, "2" in names, 7 in names) == (True, True, False)
    assert str(NameSet("0-15") - {3}) == "0-2,4-15"
    assert {1, 9} & names == NameSet([1])
    assert hash(NameSet("1-2")) == hash(frozenset({1, 2}))
    assert not NameSet()
    assert list(NameSet("08-11,20-30/5")) == ["08", "09", 10, 11, 20, 25, 30]
    for numbers in (set(), {0, 5, 6, 2**63 - 1}, {1, 2**70}):
        assert NameSet(str(NameSet(numbers))) == numbers
    unusual_names = {"a,b", "c:d/e", "100%", "é", "all"}
    assert pickle.loads(pickle.dumps(NameSet(unusual_names))) == unusual_names
    assert len(repr(NameSet(number**2 for number in range(1000)))) < 100
    with raises_errno(errno.EINVAL):
        len(NameSet("cn[1-"))


@pytest.mark.parametrize(
    ("text", "expected"),
    [("", []), ("0,2-4,9", [0, 2, 3, 4, 9]), ("9,2-4,3,0", [0, 2, 3, 4, 9]), ("1-9/4", [1, 5, 9])],
)
def test_set_of_ranks_has_each_rank_once_and_in_order(text, expected):
    ranks = NameSet(text)
    assert (list(ranks), len(ranks)) == (expected, len(expected))
    assert [rank for rank in range(-2, 12) if rank in ranks] == expected
    assert [rank for rank in range(12) if str(rank) in ranks] == expected
    assert not any(name in ranks for name in (None, "02", 2.5, 2**70))
    assert hash(ranks) == hash(frozenset(expected))


def test_group_survives_a_relay_crash(cluster, client):
    with client.open("jobs/sim/@all/stack") as stacks, client.open("jobs/sim/@all/ctl", os.O_RDWR) as control:
        check_stacks(stacks.read(), cluster.model)
        cluster.kill_daemons(cluster.get_ancestor_relays("sim3")[0])
        assert control.write("step").members.ok == set(range(512))
        cluster.model.step()
        check_stacks(stacks.read(), cluster.model)


def test_results_are_objects_that_pickle_and_print(client):
    tree = client.read("jobs/sim/@all/stack", filter="tree", cut="::stage_1:|/")
    assert (tree.tree[0].frame, tree.tree[0].parent, tree.tree[0].count) == ("main", None, 512)
    assert tree.tree[2].members == set(range(512))
    maximum = client.read("jobs/sim/@0-99/status", filter="max", field="rank")
    assert (maximum.value, maximum.data["members"]) == (99, {99})
    assert str(maximum) == "complete: 100 members; ok: 0-99"
    for result in (tree, maximum, client.read("jobs/sim/@all/stack"), client.list_directory("jobs")):
        assert pickle.loads(pickle.dumps(result)) == result
    with pytest.raises(TypeError, match="one connection"):
        pickle.dumps(client)


def test_failed_write_raises_with_its_report(client):
    with client.create_group("jobs/sim/@0-9") as group:
        client.write_bytes(f"{group}/5/ctl", b"kill")
        with pytest.raises(tgfs.WriteError, match="failed: 5") as raised:
            client.write(f"{group}/@all/ctl", "stop")
    report = pickle.loads(pickle.dumps(raised.value)).report
    assert [(error.members, error.nodes, error.error) for error in report.errors] == [
        ({5}, {"sim0"}, "ESRCH")
    ]
    assert client.list_directory("groups").names == []


def test_errors_have_an_errno_and_a_cause(client):
    with pytest.raises(FileNotFoundError, match="other"), client.create_group("jobs/other/@all"):
        pass
    assert client.list_directory("groups").names == []
    with pytest.raises(OSError, match="stpo"):
        client.write("jobs/sim/@all/ctl", "stpo")
    with pytest.raises(ValueError, match="no selector"):
        client.read("jobs/sim/0/stack")
    with client.open("jobs/sim/@all/stack") as stacks:
        client.close()
        with raises_errno(errno.ENOTCONN):
            stacks.read()
    with pytest.raises(ValueError, match="closed"):
        stacks.read()


def test_listing_names_missing_nodes(cluster, client):
    assert client.stat("jobs/sim/0/ctl") == tgfs.Status(is_directory=False, is_writable=True, size=None)
    assert client.list_directory("jobs/sim").is_complete
    cluster.kill_daemons("sim15")
    listing = client.list_directory("jobs/sim")
    assert (listing.is_complete, listing.missing_nodes, len(listing.entries)) == (False, {"sim15"}, 480)


def test_threads_share_a_session(cluster, client):
    with ThreadPoolExecutor(8) as executor:
        stacks = executor.map(lambda rank: client.read_bytes(f"jobs/sim/{rank}/stack").decode(), range(64))
    assert list(stacks) == [cluster.model.get_stack(rank) for rank in range(64)]


@pytest.mark.usefixtures("disable_restart")
def test_write_that_timed_out_at_a_paused_front_end_never_runs(cluster, client):
    control = client.open("jobs/sim/@all/ctl", os.O_RDWR, timeout="1s")
    cluster.pause_daemons(*cluster.get_daemons("front_end"))
    with pytest.raises(TimeoutError):
        control.write("step")
    cluster.resume_daemons()
    with tgfs.Session(cluster.session_directory) as session:
        check_stacks(session.read("jobs/sim/@all/stack"), cluster.model)


@pytest.mark.usefixtures("disable_restart")
def test_session_outlasts_timeouts_at_a_paused_front_end(cluster, client):
    controls = [client.open("jobs/sim/@all/ctl", os.O_RDWR, timeout="1s") for _ in range(2)]
    stacks = client.open("jobs/sim/@all/stack", timeout="30s")
    cluster.pause_daemons(*cluster.get_daemons("front_end"))
    for control in controls:
        with pytest.raises(TimeoutError) as raised:
            control.write("step")
        assert isinstance(raised.value, tgfs.WriteTimeoutError)
        assert raised.value.report.members.unknown == set(range(512))
        control.close()
    cluster.resume_daemons()
    check_stacks(stacks.read(), cluster.model)


def test_killed_client_releases_its_groups(cluster, client):
    script = """
import tgfs
session = tgfs.Session()
with session.create_group("jobs/sim/@all"), session.open("jobs/sim/@all/stack"):
    input("ready\\n")
"""
    with subprocess.Popen(
        [sys.executable, "-c", script],
        env=cluster.environment,
        cwd=SOURCE_DIRECTORY / "python",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as tool:
        assert tool.stdout.readline() == b"ready\n"
        assert cluster.count_open_groups() == 2
        tool.kill()
    wait_until(lambda: cluster.count_open_groups() == 0, "the release of the groups")
    assert client.list_directory("groups").names == []


def test_package_installs_with_pip(session, tmp_path):
    source = shutil.copytree(SOURCE_DIRECTORY / "python", tmp_path / "source")
    pip_options = ["--quiet", "--no-index", "--no-build-isolation", "--target", tmp_path / "site"]
    subprocess.run([sys.executable, "-m", "pip", "install", *pip_options, source], check=True)
    assert (tmp_path / "site/tgfs/py.typed").exists()
    command = [sys.executable, "-c", "import tgfs; print(tgfs.NameSet([1, 2, 3]))"]
    environment = {"PATH": session.environment["PATH"]}
    assert subprocess.check_output(command, cwd=tmp_path / "site", env=environment) == b"1-3\n"
