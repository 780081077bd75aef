"""`tgfs up --standby` when the login host is cut off, with real stopped ranks and a remote client."""

import json
import subprocess

import pytest
from host_network import SHARED_DIRECTORY

from tgfs_testing import wait_until
from tgfs_testing.python_client import PythonClient, install_python_client

STANDBY_HOST, CLIENT_HOST, NODES = "n1", "n01", ("cn5", "cn6")


def read_counters(network, host):
    output = network.run_command("tgfs", "status", "--format=json", host=host, expected_status=None).stdout
    return json.loads(output)["counters"] if output else {}


def read_states(network, pids):
    commands = zip(NODES, pids, strict=True)
    return [
        network.run_command("ps", "-o", "state=", pid, host=host).stdout.strip() for host, pid in commands
    ]


@pytest.fixture
def rank_pids(network):
    script = "PMI_JOBID=job PMI_RANK=$0 PMI_SIZE=2 sleep 600 <&- >&- 2>&- & echo $!"
    pids = [
        network.run_command("sh", "-c", script, rank, host=host).stdout.strip()
        for rank, host in enumerate(NODES)
    ]
    yield pids
    for host, pid in zip(NODES, pids, strict=True):
        network.run_command("kill", "-KILL", pid, host=host)


@pytest.fixture
def client(network, rank_pids):
    network.run_command("tgfs", "up", "--hosts", ",".join(NODES), "--standby", STANDBY_HOST)
    wait_until(lambda: read_counters(network, "login")["standbys"] == 1, "the standby")
    install_python_client(network.get_path("python"))
    command = ["python3", f"{SHARED_DIRECTORY}/python/client.py", f"ssh://{STANDBY_HOST}/~/session"]
    python_client = PythonClient(network.start_command(*command, host=CLIENT_HOST, stdin=subprocess.PIPE))
    yield python_client
    python_client.close()


@pytest.mark.parametrize("down_host", ["login", STANDBY_HOST])
def test_stopped_ranks_keep_their_holders_across_a_partition(network, rank_pids, client, down_host):
    assert client.evaluate("(owner := session.open('jobs/job/@0/ctl', os.O_RDWR, timeout='60s')) and 0") == 0
    assert client.evaluate("owner.write('stop_for 10m').is_complete") is True
    network.run_command("tgfs", "write", "jobs/job/@1/ctl", "stop")

    with network.drop_packets(["login"], "iif != lo"):
        assert client.evaluate("owner.write('renew 10m').is_complete") in (True, "EIO")
        assert read_counters(network, STANDBY_HOST)["takeovers"] == 1
        # The old front end runs, and believes that it is the only one.
        resume = ["tgfs", "write", "nodes/@all:timeout=300ms/jobs/job/@all/ctl", "resume"]
        assert network.run_command(*resume, expected_status=None).returncode != 0
    wait_until(lambda: read_counters(network, "login").get("takeovers") == 1, "the old front end's return")
    assert read_states(network, rank_pids) == ["T", "T"]

    assert client.evaluate("owner.write('release').is_complete") is True
    wait_until(lambda: read_states(network, rank_pids) == ["S", "T"], "the release")
    network.run_command("tgfs", "down", host=down_host)
    wait_until(lambda: read_states(network, rank_pids) == ["S", "S"], "the resume")


def kill_front_end(network, host):
    """Kill the supervisor, and with it the front end, as a reboot does."""
    pid = network.get_daemons()["front_end"]["pid"]
    supervisor_pid = network.run_command("ps", "-o", "ppid=", pid, host=host).stdout.strip()
    network.run_command("kill", "-KILL", supervisor_pid, host=host)


def test_primary_that_is_started_again_before_the_takeover_loses_no_group(network, client):
    assert client.evaluate("(file := session.open('jobs/job/@all/status', timeout='60s')) and 0") == 0
    network.run_command("tgfs", "mkdir", "groups/kept", host=STANDBY_HOST)
    kill_front_end(network, "login")
    network.run_command("tgfs", "up")
    assert network.run_command("tgfs", "ls", "groups").stdout.split() == ["kept"]
    assert client.evaluate("file.read().is_complete") is True
    network.run_command("tgfs", "down")


@pytest.mark.parametrize("should_run_up", [False, True])
def test_rebooted_primary_can_end_the_session_or_become_the_standby(network, rank_pids, should_run_up):
    network.run_command("tgfs", "up", "--hosts", ",".join(NODES), "--standby", STANDBY_HOST)
    wait_until(lambda: read_counters(network, "login")["standbys"] == 1, "the standby")
    network.run_command("tgfs", "write", "jobs/job/@all/ctl", "stop")
    network.run_command("tgfs", "mkdir", "groups/kept", host=STANDBY_HOST)
    kill_front_end(network, "login")
    wait_until(lambda: read_counters(network, STANDBY_HOST).get("takeovers") == 1, "the takeover")
    assert network.run_command("tgfs", "read", "jobs/job/@all/status", host=STANDBY_HOST).stdout

    if should_run_up:
        network.run_command("tgfs", "up")
        wait_until(lambda: read_counters(network, STANDBY_HOST).get("standbys") == 1, "the new standby")
        assert network.run_command("tgfs", "ls", "groups").stdout.split() == ["kept"]
        assert read_states(network, rank_pids) == ["T", "T"]
    network.run_command("tgfs", "down")
    wait_until(lambda: read_states(network, rank_pids) == ["S", "S"], "the resume")
