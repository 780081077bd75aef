"""The lookups that precede a path's `timeout` on the mount, while the front end is paused."""

import contextlib
import errno
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tgfs_testing import generate_workload, raises_errno, wait_until


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "views.toml").write_text('[views.job]\nsubtree = "jobs/sim"\n')
    return start_cluster(generate_workload(2, 2), "--no-restart", "--views", tmp_path / "views.toml")


@contextlib.contextmanager
def pause_front_end(cluster):
    [front_end] = cluster.get_daemons("front_end")
    os.kill(front_end.pid, signal.SIGSTOP)
    try:
        wait_until(lambda: ") T " in Path(f"/proc/{front_end.pid}/stat").read_text(), "the pause")
        yield
    finally:
        os.kill(front_end.pid, signal.SIGCONT)


def test_open_of_a_view_ends_by_the_timeout_of_its_path(cluster):
    path = cluster.mount / "views/job/@all:timeout=200ms/stack"
    with ThreadPoolExecutor() as executor, pause_front_end(cluster), raises_errno(errno.ETIMEDOUT):
        executor.submit(path.read_bytes).result(
            timeout=4
        )  # A lookup with the default timeout takes over 5 s.


def test_undefined_view_does_not_exist(cluster):
    assert (cluster.mount / "views/job/@all/stack").read_text().startswith("complete")
    with raises_errno(errno.ENOENT):
        (cluster.mount / "views/missing/@all/stack").read_text()
    assert not (cluster.mount / "views/missing").exists()
