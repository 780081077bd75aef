import os
import random
import subprocess
import threading
import time
from pathlib import Path

import pytest

from tgfs_testing import generate_workload, run_docs_page, wait_until
from tgfs_testing.processes import run_in_pid_namespace


@pytest.fixture(params=["mount", "library"])
def read_json(request, cluster):
    if request.param == "mount":
        return cluster.read_json
    return lambda path: cluster.run_json("read", path)


def get_classes(report):
    return {entry["members"]: entry["content"] for entry in report["result"]}


def get_errors(report):
    return {entry["members"]: entry["error"] for entry in report["errors"]}


def test_ranges_and_tails(read_json, directories):
    directories.write_files("log", "0123456789")
    (directories.paths[7] / "log").write_text("012345")
    assert get_classes(read_json("nodes/@all:format=json:offset=2:length=3/files/ro/log")) == {
        "sim[0-7]": "234"
    }
    assert get_classes(read_json("nodes/@all:format=json:tail=2/files/ro/log")) == {
        "sim[0-6]": "89",
        "sim7": "45",
    }


def test_unreadable_files_fail_only_their_members(read_json, directories):
    directories.write_files("log", "text")
    paths = [path / "log" for path in directories.paths]
    paths[0].unlink()
    os.mkfifo(paths[0])
    paths[1].unlink()
    paths[1].symlink_to("../sim7/log")
    os.truncate(paths[2], 1 << 36)
    report = read_json("nodes/@all:format=json/files/ro/log")
    assert get_errors(report) == {"sim0": "EINVAL", "sim1": "EACCES", "sim2": "EFBIG"}
    assert get_classes(report) == {"sim[3-7]": "text"}


def test_views_survive_a_relay_crash(cluster, read_json, directories):
    directories.write_files("log", "text")
    cluster.kill_daemons(cluster.get_ancestor_relays("sim3")[0])
    assert get_classes(read_json("views/debug/log/@all:format=json")) == {"sim[0-7]": "text"}
    assert get_classes(read_json("views/debug/kernel/version/@sim[2-3]:format=json")) == {
        "sim[2-3]": Path("/proc/version").read_text()
    }
    cluster.model.check_stacks(read_json("views/debug/ranks/@all:format=json/stack"))


def test_view_shows_a_shared_name_as_a_directory_of_nodes(cluster, directories):
    directories.write_files("log", "{node}")
    directories.write_files("log.gz", "")
    (directories.paths[4] / "core").write_text("only here")
    view = cluster.mount / "views/debug"
    assert sorted(os.listdir(view)) == ["core", "kernel", "log", "ranks"]
    assert sorted(os.listdir(view / "log")) == [path.name for path in directories.paths]
    assert (view / "log/sim6").read_text() == "sim6"
    assert (view / "core").read_text() == "only here"


def test_single_file_has_its_own_size_and_bytes(cluster, directories):
    content = random.Random(1).randbytes(3_000_000)
    path = cluster.mount / "nodes/sim2/files/rw/data"
    path.write_bytes(content)
    assert path.stat().st_size == len(content)
    assert path.read_bytes() == (directories.paths[2] / "data").read_bytes() == content


def test_group_writes_apply_once_across_a_relay_crash(cluster, directories):
    path = cluster.mount / "nodes/@all/files/rw/log"
    path.write_text("replaced later\n")
    cluster.run("write", "nodes/@all/files/rw/log", "one")
    with path.open("ab", buffering=0) as group:
        group.write(b"two\n")
        cluster.kill_daemons(cluster.get_ancestor_relays("sim3")[-1])
        group.write(b"three\n")
    cluster.run("write", "--append", "views/debug/log/@all", "four")
    assert set(directories.read_files("log")) == {b"one\ntwo\nthree\nfour\n"}


def test_read_only_export_refuses_writes(cluster, directories):
    directories.write_files("log", "old")
    with pytest.raises(PermissionError):
        (cluster.mount / "nodes/@all/files/ro/log").write_text("new")
    process = cluster.run("cp", __file__, "ro/log", check=False)
    assert process.returncode == 1
    assert ":rw" in process.stderr
    assert set(directories.read_files("log")) == {b"old"}


def test_hung_mount_does_not_block_a_node_server(start_cluster):
    server = start_cluster(generate_workload(1, 1))
    cluster = start_cluster(generate_workload(2, 4), "--export", f"remote={server.mount}/jobs/sim/0")
    remote_file = cluster.open_group("nodes/@all:format=json:timeout=1s/files/remote/cmdline")
    server.pause_mount()
    try:
        assert remote_file.read_json()["members"]["timed_out"] == "sim[0-1]"
        assert cluster.run("ls", "nodes/@all:timeout=300ms/files/remote", check=False).returncode != 0
        cluster.model.check_stacks(cluster.read_job_file("stack"))
    finally:
        server.resume_daemons()
    wait_until(lambda: remote_file.read_json()["status"] == "complete", "the mount's recovery")


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize(
    ("page", "expected"),
    [
        ("workloads", "write_tile_63"),
        ("files", "sim3: booted"),
        ("tools", "--- sim[0-1,3-7] (7 of 8)\n+++ sim2 (1 of 8)"),
    ],
)
def test_documented_commands(session, page, expected):
    assert expected in run_docs_page(f"docs/{page}.md", session)


@pytest.mark.parametrize("flags", [os.O_EXCL, os.O_TRUNC, os.O_APPEND])
def test_new_file_gets_the_requested_mode(cluster, directories, flags):
    descriptor = os.open(
        cluster.mount / "nodes/@all/files/rw/private", os.O_WRONLY | os.O_CREAT | flags, 0o700
    )
    os.write(descriptor, b"secret")
    os.close(descriptor)
    assert {(path / "private").stat().st_mode & 0o777 for path in directories.paths} == {0o700}


@pytest.mark.may_skip
@run_in_pid_namespace
def test_lookup_triggers_an_automount(session, tmp_path):
    """debugfs mounts tracefs on `tracing` on demand, as autofs mounts a home directory."""
    subprocess.run(["mount", "-t", "debugfs", "none", tmp_path], check=False)
    if tmp_path / "tracing" not in tmp_path.iterdir():
        pytest.skip("debugfs has no automount point")
    session.start("--simulate", 1, "--export", f"debug={tmp_path}", mount=False)
    assert "README" in session.run("ls", "nodes/sim0/files/debug/tracing").stdout.split()


def test_truncated_log_keeps_the_later_output_of_its_writer(cluster, directories):
    directories.write_files("log", "old\n")
    with (directories.paths[0] / "log").open("a") as log:
        os.truncate(cluster.mount / "nodes/@all/files/rw/log", 0)
        log.write("new\n")
    assert [(path / "log").read_text() for path in directories.paths] == ["new\n"] + 7 * [""]


def test_single_file_of_a_view_is_refused_in_time_while_nodes_hang(start_cluster, directories, tmp_path):
    server = start_cluster(generate_workload(1, 1))
    (directories.paths[0] / "core").write_text("only here")
    directories.paths[1].rmdir()
    directories.paths[1].symlink_to(server.mount / "jobs/sim/0")
    (tmp_path / "views.toml").write_text('[views.dumps]\nsubtree = "files/data"\n')
    options = ("--export", f"data={directories.template}", "--views", tmp_path / "views.toml")
    cluster = start_cluster(generate_workload(3, 1), *options)
    late_pause = threading.Timer(4, cluster.pause_daemons, [cluster.get_topology()["sim2"]])
    server.pause_mount()
    try:
        start = time.monotonic()
        late_pause.start()
        process = cluster.run("read", "views/dumps/core", check=False)
        assert (process.returncode, process.stdout) == (1, "")
        assert "missing nodes: sim1" in process.stderr
        assert time.monotonic() - start < 6  # The stat and the open share one timeout of 5 s.
    finally:
        late_pause.join()
        server.resume_daemons()


def test_long_sequential_read_sees_its_own_writes_and_growth(cluster, directories):
    content = random.Random(1).randbytes(12 << 20)
    real_path = directories.paths[2] / "data"
    real_path.write_bytes(content)
    with (cluster.mount / "nodes/sim2/files/rw/data").open("r+b", buffering=0) as file:
        prefix = b"".join(file.read(100_000) for _ in range(60))
        os.pwrite(file.fileno(), b"new", len(prefix))
        assert prefix + file.readall() == content[: len(prefix)] + b"new" + content[len(prefix) + 3 :]
        with real_path.open("ab") as real_file:
            real_file.write(b"appended")
        assert file.readall() == b"appended"


def test_long_listing_has_each_size_and_leaves_no_stale_one(cluster, directories):
    for size in range(10, 30):
        (directories.paths[1] / str(size)).write_bytes(bytes(size))
    directory = cluster.mount / "nodes/sim1/files/ro"
    rows = subprocess.check_output(["ls", "-l", directory], text=True).splitlines()[1:]
    assert [int(row.split()[4]) for row in rows] == list(range(10, 30))
    for size in range(5):
        os.truncate(directories.paths[1] / "29", size)
        assert (directory / "29").stat().st_size == size
