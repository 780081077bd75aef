"""A file system that hangs while its server is suspended."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import psutil

from tgfs_testing.waiting import wait_until


@contextlib.contextmanager
def run_file_server(storage: Path, mount_point: Path) -> Iterator[psutil.Popen]:
    with psutil.Popen(["bindfs", "-f", "--no-allow-other", storage, mount_point]) as server:
        try:
            wait_until(mount_point.is_mount, "the mount")
            yield server
        finally:
            server.kill()
            subprocess.run(["fusermount3", "-uzq", mount_point], check=False)


def suspend_file_server(server: psutil.Process) -> None:
    def is_stopped() -> bool:
        return all(psutil.Process(thread.id).status() == psutil.STATUS_STOPPED for thread in server.threads())

    server.suspend()
    wait_until(is_stopped, "the stop of the file server")
