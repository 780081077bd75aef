"""The supervisor replaces a crashed mount process, and the mount stays in place."""

import errno
import os
import select
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tgfs_testing import raises_errno, wait_until
from tgfs_testing.session import is_process_alive

TIMEOUT_SECONDS = 60


def kill_mount(cluster):
    pid = cluster.find_mount_pid()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_alive(pid), "the end of the mount's process")


def find_supervisor(cluster):
    return psutil.Process(cluster.find_mount_pid()).parent()


def is_mounted(cluster):
    with open("/proc/self/mountinfo") as table:
        return any(line.split()[4] == str(cluster.mount) for line in table)


def test_calls_wait_for_the_successor(cluster):
    device = cluster.mount.stat().st_dev
    supervisor = find_supervisor(cluster)
    for _ in range(3):
        cluster.model.check_stacks(cluster.read_job_file("stack"))  # The kernel caches the directories.
        with ThreadPoolExecutor() as executor:
            supervisor.suspend()
            try:
                kill_mount(cluster)
                result = executor.submit(cluster.read_job_file, "stack")
                with pytest.raises(TimeoutError):
                    result.result(timeout=0.2)
            finally:
                supervisor.resume()
            cluster.model.check_stacks(result.result(TIMEOUT_SECONDS))
        assert cluster.mount.stat().st_dev == device


def test_old_descriptors_never_reach_new_files(cluster):
    path = cluster.mount / "jobs/sim/0/status"
    old_file = os.open(path, os.O_RDONLY)
    old_directory = os.open(cluster.mount, os.O_RDONLY)
    kill_mount(cluster)
    new_files = [os.open(path, os.O_RDONLY) for _ in range(8)]
    with raises_errno(errno.ENOTCONN):
        os.read(old_file, 100)
    with raises_errno(errno.ENOTCONN):
        os.listdir(old_directory)
    with raises_errno(errno.ESTALE):
        os.fstat(old_file)
    with raises_errno(errno.ENOTCONN):
        os.close(old_file)
    os.close(old_directory)
    for descriptor in new_files:
        assert os.read(descriptor, 100)
        os.close(descriptor)


def test_pending_read_and_poll_end_with_the_crash(cluster):
    polled_file, read_file = (
        os.open(cluster.mount / "jobs/sim/@all:timeout=600s/events", os.O_RDONLY) for _ in range(2)
    )
    poller = select.poll()
    poller.register(polled_file, select.POLLIN)
    assert poller.poll(0) == []
    with ThreadPoolExecutor() as executor:
        events = executor.submit(poller.poll, TIMEOUT_SECONDS * 2000)
        content = executor.submit(os.read, read_file, 1 << 20)
        with pytest.raises(TimeoutError):
            content.result(timeout=0.5)
        kill_mount(cluster)
        assert events.result(TIMEOUT_SECONDS) == [(polled_file, select.POLLERR)]
        assert content.exception(TIMEOUT_SECONDS).errno in (errno.ECONNABORTED, errno.ENOTCONN)
    os.closerange(polled_file, polled_file + 1)
    os.closerange(read_file, read_file + 1)


def test_successor_unmounts_without_its_supervisor(cluster):
    kill_mount(cluster)
    cluster.mount.stat()
    supervisor = find_supervisor(cluster)
    supervisor.suspend()
    try:
        os.kill(cluster.find_mount_pid(), signal.SIGTERM)
        wait_until(lambda: not is_mounted(cluster), "the unmount")
    finally:
        supervisor.resume()


def test_down_removes_a_replaced_mount(cluster):
    kill_mount(cluster)
    cluster.run("down")
    assert not is_mounted(cluster)
