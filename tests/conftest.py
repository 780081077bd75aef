"""Fixtures of the end-to-end tests. For example:

def test_read_survives_relay_crash(start_cluster):
    cluster = start_cluster(generate_workload(node_count=16), "--fan-out", 2)
    stacks = cluster.open_job_file("stack", filter="tree")
    cluster.kill_daemons(cluster.get_ancestor_relays("sim3")[0])
    cluster.model.check_stacks(stacks.read_json())
"""

import contextlib
import os

import pytest

from tgfs_testing import BUILD_DIRECTORY, Session, SimulatedCluster, generate_workload, is_fuse_available

os.environ.setdefault("TGFS_LIBRARY", str(BUILD_DIRECTORY / "lib/libtgfs.so"))  # For `import tgfs`.


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """With TGFS_FORBID_SKIPS, a test that lacks a prerequisite fails, unless it has the mark `may_skip`."""
    report = (yield).get_result()
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and "TGFS_FORBID_SKIPS" in os.environ and not item.get_closest_marker("may_skip"):
        report.outcome = "failed"
        report.longrepr = f"TGFS_FORBID_SKIPS is set: {report.longrepr[2]}"


@pytest.fixture
def register_session():
    """A function that registers a Session for clean-up. A failed test shows the session's logs."""
    with contextlib.ExitStack() as stack:

        def register(session):
            stack.callback(session.close)
            stack.callback(lambda: print(session.read_logs()))
            return session

        yield register


@pytest.fixture
def require_fuse():
    if not is_fuse_available():
        pytest.skip("FUSE is not available")


@pytest.fixture
def disable_restart(monkeypatch):
    """A front end that the test kills or pauses stays so. It precedes the fixtures that create sessions."""
    monkeypatch.setenv("TGFS_NO_RESTART", "1")


@pytest.fixture
def session(register_session):
    """A Session that has not been started. `session.start(*up_arguments)` runs `tgfs up`."""
    return register_session(Session())


@pytest.fixture
def start_cluster(register_session, request):
    """A function that starts a SimulatedCluster. The fan-out is 4 unless `up_arguments` give another."""

    def start(workload=None, *up_arguments, mount=True):
        if mount:
            request.getfixturevalue("require_fuse")
        cluster = register_session(SimulatedCluster(workload or generate_workload()))
        fan_out = [] if "--fan-out" in up_arguments else ["--fan-out", 4]
        cluster.start_workload(*fan_out, *up_arguments, mount=mount)
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster):
    """A mounted cluster of 16 nodes under 4 relays, with the job `sim`: 512 ranks and 40 stacks."""
    return start_cluster()
