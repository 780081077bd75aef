"""The lookups that precede a path's `timeout` on the mount, while the front end is paused."""

import contextlib
import errno
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tgfs_testing import generate_workload, raises_errno, wait_until
from tgfs_testing.exports import NodeDirectories

VIEWS = '[views.job]\nsubtree = "jobs/sim"\n[views.data]\nsubtree = "files/data"\n'


@pytest.fixture
def cluster(start_cluster, tmp_path):
    directories = NodeDirectories(tmp_path, 2)
    for path in directories.paths:
        (path / "logs").mkdir()
    directories.write_files("logs/syslog", "booted\n")
    (tmp_path / "views.toml").write_text(VIEWS)
    options = ["--export", f"data={directories.template}", "--views", tmp_path / "views.toml"]
    cluster = start_cluster(generate_workload(2, 2), "--no-restart", *options)
    cluster.run("mkdir", "groups/all")
    cluster.run("write", "groups/all/select", "jobs/sim/@all")
    return cluster


@contextlib.contextmanager
def pause_front_end(cluster):
    [front_end] = cluster.get_daemons("front_end")
    os.kill(front_end.pid, signal.SIGSTOP)
    try:
        wait_until(lambda: ") T " in Path(f"/proc/{front_end.pid}/stat").read_text(), "the pause")
        yield
    finally:
        os.kill(front_end.pid, signal.SIGCONT)


def test_open_ends_by_the_timeout_of_its_path(cluster):
    paths = [
        "views/job/@all:timeout=200ms/stack",
        "views/data/logs/syslog/@all:timeout=200ms",
        "groups/all/@all:timeout=200ms/stack",
        "groups/missing/@all:timeout=200ms/stack",
        "nodes/sim0/files/data/logs/@all:timeout=200ms",
    ]
    with ThreadPoolExecutor() as executor, pause_front_end(cluster):
        for path in paths:
            with raises_errno(errno.ETIMEDOUT):
                # A lookup with the default timeout takes over 5 s.
                executor.submit((cluster.mount / path).read_bytes).result(timeout=4)


def test_skipped_lookups_change_no_result(cluster):
    def read_path(path):
        try:
            return (cluster.mount / path.replace("@all", "@all:timeout=60s")).read_text().split(":")[0]
        except OSError as error:
            return errno.errorcode[error.errno]

    expected_results = {
        "groups/all/@all/stack": "complete",
        "groups/missing/@all/stack": "ENOENT",
        "views/data/logs/syslog/@all": "complete",
        "views/data/logs/missing/@all": "ENOENT",
        "views/missing/@all/stack": "ENOENT",
    }
    with ThreadPoolExecutor(8) as executor:
        with pause_front_end(cluster):
            results = {path: executor.submit(read_path, path) for path in expected_results}
            # This one takes its whole timeout, so the others skip their lookups meanwhile.
            with raises_errno(errno.ETIMEDOUT):
                (cluster.mount / "jobs/sim/@all:timeout=200ms/stack").read_bytes()
        assert {path: result.result() for path, result in results.items()} == expected_results
    for path in ("groups/missing", "views/missing", "views/data/logs/missing"):
        assert not (cluster.mount / path).exists()
    (cluster.mount / "groups/missing").mkdir()
