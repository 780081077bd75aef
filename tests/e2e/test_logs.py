"""Every daemon's log: its events, its bound, and its independence of the file."""

import errno
import os
import subprocess

import tgfs
from tgfs_testing import generate_workload, raises_errno, wait_until

MAX_LOG_BYTES = 4 << 20


def test_logs_record_joins_suspicions_and_bypasses(start_cluster):
    cluster = start_cluster(generate_workload(8, 1), "--fan-out", 2)
    directory = cluster.session_directory / "logs"
    assert cluster.run_json("status", "--format", "json")["logs"] == str(directory)
    assert "joined the front end" in cluster.run("read", "nodes/sim3/system/log").stdout
    lower_relay, upper_relay = cluster.get_ancestor_relays("sim3")
    cluster.pause_daemons(lower_relay)
    cluster.read_job_file("stack")
    wait_until(
        lambda: f"{lower_relay.name} is suspect" in (directory / "front_end.log").read_text(), "the suspicion"
    )
    assert "sim3 joined from 127." in cluster.run("read", "nodes/sim0/logs/front_end.log").stdout
    relay_log = cluster.mount / f"nodes/sim0/logs/{upper_relay.name}.log"
    wait_until(lambda: "is suspect" in relay_log.read_text(), "the relay's suspicion")
    assert "bypassing the relay" in relay_log.read_text()


def send_refused_requests(session, count):
    with tgfs.Session(session.session_directory) as client:
        for index in range(count):
            with raises_errno(errno.EINVAL):
                client.read_bytes(f"nodes/@all:timeout={index}{'x' * 500}/system/log")


def test_log_of_refused_requests_is_bounded(session):
    session.start("--simulate", 1, mount=False)
    send_refused_requests(session, 20_000)
    text = session.run("read", "log").stdout
    assert len(text) <= MAX_LOG_BYTES
    assert "refused to open nodes/@all:timeout=19999x" in text
    session.run("down")
    paths = sorted(session.session_directory.glob("logs/front_end.log*"))
    assert [path.stat().st_size <= MAX_LOG_BYTES for path in paths] == [True, True]
    assert "timeout=19999x" in paths[0].read_text()


def test_blocked_log_file_delays_no_request(session, tmp_path):
    os.mkfifo(tmp_path / "log")
    with (tmp_path / "log").open("r+b", buffering=0):  # Never read, so the pipe fills.
        command = [
            session.program.with_name("tgfsd"),
            "--role=front_end",
            "--detach",
            f"--log-file={tmp_path}/log",
        ]
        subprocess.run(command, env=session.environment, check=True)
        send_refused_requests(session, 1000)
        assert "timeout=999x" in session.run("read", "log").stdout
        session.run("down")
