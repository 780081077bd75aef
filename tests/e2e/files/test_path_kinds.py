"""Exported files, `follow/` and `ctl` act alike through `nodes/`, a named group and a view."""

import errno
import json
import os

import pytest

import tgfs
from tgfs_testing import raises_errno

PATHS = {
    "nodes": ("nodes/@all/files/rw/log", "nodes/sim1/files/rw/log", "nodes/@all/jobs/sim/@all/ctl"),
    "named_group": (
        "groups/hosts/@all/files/rw/log",
        "groups/hosts/sim1/files/rw/log",
        "groups/ranks/@all/ctl",
    ),
    "view": ("views/debug/log/@all", "views/debug/log/sim1", "views/debug/ranks/@all/ctl"),
    "named_group_of_view": (None, None, "groups/viewed_ranks/@all/ctl"),
}
FILE_KINDS = ("nodes", "named_group", "view")


@pytest.fixture
def client(cluster, directories):
    directories.write_files("log", "old\n")
    selections = {"hosts": "nodes/@all", "ranks": "jobs/sim/@all", "viewed_ranks": "views/debug/ranks/@all"}
    for name, selection in selections.items():
        cluster.run("mkdir", f"groups/{name}")
        cluster.run("write", f"groups/{name}/select", selection)
    with tgfs.Session(cluster.session_directory) as session:
        yield session


@pytest.mark.parametrize("kind", FILE_KINDS)
def test_descriptor_keeps_its_files_across_a_rename(client, directories, kind):
    with client.open(PATHS[kind][0], os.O_RDWR | os.O_APPEND) as group:
        for path in directories.paths:
            (path / "log").rename(path / "log.1")
        directories.write_files("log", "successor\n")
        assert group.write("more\n").is_complete
    assert set(directories.read_files("log.1")) == {b"old\nmore\n"}
    assert set(directories.read_files("log")) == {b"successor\n"}


@pytest.mark.parametrize("kind", FILE_KINDS)
def test_large_replacement_is_atomic(cluster, client, directories, kind):
    with client.open_file(PATHS[kind][1]) as old_file:
        cluster.run("write", PATHS[kind][1], stdin="x" * (2 << 20))
        assert old_file.read_bytes() == b"old\n"
    assert directories.read_files("log")[:2] == [b"old\n", b"x" * (2 << 20)]


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("kind", FILE_KINDS)
def test_truncation_is_refused_while_a_node_is_down(cluster, directories, kind):
    cluster.kill_daemons("sim3")
    with raises_errno(errno.EHOSTUNREACH):
        (cluster.mount / PATHS[kind][0]).write_text("new\n")
    assert set(directories.read_files("log")) == {b"old\n"}


@pytest.mark.parametrize("kind", PATHS)
def test_bad_command_reaches_no_member(client, kind):
    with client.open(PATHS[kind][2], os.O_RDWR) as control:
        with raises_errno(errno.EINVAL):
            control.write("resmue")
        assert control.write("resume").is_complete


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("kind", PATHS)
def test_redirection_to_ctl_reaches_the_live_nodes(cluster, kind):
    cluster.kill_daemons("sim3")
    with (cluster.mount / PATHS[kind][2]).open("wb", buffering=0) as control, raises_errno(errno.EIO):
        control.write(b"stop\n")
    assert "state: stopped" in cluster.run("read", "jobs/sim/0/status").stdout


@pytest.mark.parametrize("root", ["nodes", "groups/hosts"])
def test_acknowledgement_advances_the_cursor(client, directories, root):
    with client.open(f"{root}/@all/follow/ro/log", os.O_RDWR) as log:
        assert json.loads(log.read_bytes())["result"][0]["content"] == "0\nold\n"
        with (directories.paths[0] / "log").open("a") as file:
            file.write("new\n")
        log.write("1\n0 sim[0-7]\n")
        assert {entry["content"] for entry in json.loads(log.read_bytes())["result"]} == {"1\n", "1\nnew\n"}


def test_member_without_the_directory_fails_alone(cluster, client, directories):
    for path in directories.paths[1:]:
        (path / "run").mkdir()
    with pytest.raises(tgfs.WriteError) as error:
        client.write("groups/hosts/@all/files/rw/run/new", "text")
    members = error.value.report.members
    assert (str(members.ok), str(members.failed)) == ("sim[1-7]", "sim0")
    assert cluster.run("ls", "groups/hosts/@sim[0-1]/files/rw/run").stdout == "new\n"
    assert not (cluster.mount / "groups/hosts/@sim0/files/rw/run/new").exists()
