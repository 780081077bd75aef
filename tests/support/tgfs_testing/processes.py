"""Real processes for the tests to examine."""

import contextlib
import functools
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import ParamSpec

import psutil
import pytest

from tgfs_testing.locations import BUILD_DIRECTORY, SOURCE_DIRECTORY
from tgfs_testing.waiting import wait_until

STACK_TARGET_PROGRAM = BUILD_DIRECTORY / "tests/bin/stack_target"
Parameters = ParamSpec("Parameters")


@contextlib.contextmanager
def run_target(*command: object, job: str = "", rank: int = 0) -> Iterator[psutil.Popen]:
    """Run `command`, as a rank if `job` is set, and wait for its first line of output."""
    variables = {"PMIX_NAMESPACE": job, "PMIX_RANK": str(rank)} if job else {}
    with psutil.Popen(
        list(map(str, command)),
        env=os.environ | variables,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    ) as process:
        try:
            assert process.stdout.readline(), f"{command} exited without output"
            yield process
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


def wait_until_blocked_in_mount(pid: int) -> None:
    wait_until(lambda: Path(f"/proc/{pid}/wchan").read_text() == "request_wait_answer", "a pending request")


def run_in_pid_namespace(test: Callable[Parameters, None]) -> Callable[Parameters, None]:
    """Make `test` run in new PID and mount namespaces, where it sees only its own processes."""

    @functools.wraps(test)
    def run_test(*arguments: Parameters.args, **fixtures: Parameters.kwargs) -> None:
        if "TGFS_TEST_PID_NAMESPACE" in os.environ:
            test(*arguments, **fixtures)
            return
        unshare = ["unshare", "--pid", "--kill-child", "--mount-proc"]
        if subprocess.run([*unshare, "true"], check=False).returncode != 0:
            pytest.skip("PID namespaces are not available")
        test_id = os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)")
        # Open MPI names its shared memory by PID, which repeats across namespaces. The shell reaps orphans.
        init = ["sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && "$@"; exit', "sh"]
        subprocess.run(
            [*unshare, *init, sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", test_id],
            cwd=SOURCE_DIRECTORY,
            env=os.environ | {"TGFS_TEST_PID_NAMESPACE": "1"},
            check=True,
        )

    return run_test
