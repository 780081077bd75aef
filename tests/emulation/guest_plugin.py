"""The pytest plug-in of an emulated machine. It claims tests, isolates them, and logs their durations."""

import contextlib
import os
import subprocess
from pathlib import Path

import psutil
import pytest

KTHREADD_PID = 2
# A PID namespace needs another pytest, which takes 8 s to start here. These tests use one only to hide
# other jobs and to end their processes, which clean_up_machine does too.
FILES_WITHOUT_NAMESPACE = ("test_communication.py", "test_scenarios.py")


def pytest_runtestloop(session):
    """Run each test that no other machine has claimed."""
    if session.testsfailed:  # pytest's own loop reports the errors of the collection.
        return None
    for index, item in enumerate(session.items):
        try:
            Path(f"/claims/pytest.{index}").mkdir()
        except FileExistsError:
            continue
        item.config.hook.pytest_runtest_protocol(item=item, nextitem=None)
    return True


def pytest_report_teststatus(report):
    if report.when != "call" or hasattr(report, "wasxfail"):
        return None
    return (
        report.outcome,
        f"\n{report.duration:6.1f} s {report.outcome} {report.nodeid} ",
        report.outcome.upper(),
    )


def pytest_exception_interact(node: pytest.Item, report: pytest.TestReport) -> None:
    """Log a failure at once, because the machine can run for hours or be ended before pytest's summary."""
    node.config.get_terminal_writer().line(f"\n{report.longreprtext}\n{report.capstdout}")


def list_user_processes():
    return {
        process
        for process in psutil.process_iter(["ppid", "status"])
        if process.info["ppid"] != KTHREADD_PID and process.info["status"] != psutil.STATUS_ZOMBIE
    }


def list_mount_points():
    return [line.split()[1] for line in Path("/proc/mounts").read_text().splitlines()]


@pytest.fixture(autouse=True)
def clean_up_machine(request, monkeypatch):
    """Remove the processes and mounts that the test has left. The machine runs nothing else."""
    assert "TGFS_TEST_GUEST" in os.environ, "this plug-in needs scripts/run-in-guest"
    monkeypatch.delenv("PYTEST_ADDOPTS")  # With this plug-in, a nested pytest would find its test claimed.
    if request.path.name in FILES_WITHOUT_NAMESPACE:
        monkeypatch.setenv("TGFS_TEST_PID_NAMESPACE", "1")
    earlier_processes, earlier_mount_points = list_user_processes(), list_mount_points()
    yield
    while processes := list_user_processes() - earlier_processes:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    for mount_point in reversed(list_mount_points()):
        if mount_point not in earlier_mount_points:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", mount_point], check=True)
