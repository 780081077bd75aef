"""Several machines form one simulated cluster."""

import secrets

import pytest
from host_network import HOSTS

from tgfs_testing import expand_names, wait_until


@pytest.fixture
def session_key():
    """A key and an address identify a session, also in /var/tmp, which all networks of this machine share."""
    return secrets.token_hex(32)


def test_machines_join_a_front_end(network, session_key):
    key_file = network.write_file("session_key", session_key, 0o600)
    options = ["--simulate", 3 * len(HOSTS), "--fan-out", 3, "--key-file", key_file]
    output = network.run_command(
        "tgfs", "up", "--front-end-only", "--listen", "0.0.0.0:7000", *options
    ).stdout
    assert "address: 192.0.2.1:7000" in output
    network.run_command("tgfs", "status", expected_status=3)
    for index, host in enumerate(HOSTS):
        nodes = f"sim[{3 * index}-{3 * index + 2}]"
        network.run_command("tgfs", "sim", "join", nodes, "--join", "192.0.2.1:7000", *options, host=host)
    network.run_command("tgfs", "status", "--wait", "60s")

    daemons = network.get_daemons()
    assert (daemons["sim4"]["host"], daemons["sim4"]["parent"]) == (HOSTS[1], "relay-sim3")
    assert sum(daemon["role"] == "relay" for daemon in daemons.values()) == len(HOSTS) + 2
    report = network.read_group("jobs/sim/@all:format=json/stack")
    assert (report["status"], report["member_count"]) == ("complete", 32 * 3 * len(HOSTS))


def test_machine_that_is_cut_off_costs_only_its_own_nodes(network, session_key):
    key_file = network.write_file("session_key", session_key, 0o600)
    options = ["--simulate", 27, "--fan-out", 3, "--key-file", key_file]
    network.run_command("tgfs", "up", "--front-end-only", "--listen", "0.0.0.0:7000", *options)
    options += ["--role", "simulation", "--join", "192.0.2.1:7000", "--detach"]
    network.run_command("tgfsd", *options, "--daemons", "relay[0,3-4],sim[0-3]", host=HOSTS[0])
    network.run_command("tgfsd", *options, "--daemons", "relay[1-2,5-11],sim[4-26]", host=HOSTS[1])
    network.run_command("tgfs", "status", "--wait", "60s")

    def read_missing_nodes():
        report = network.read_group("jobs/sim/@all:format=json:timeout=60s/stack")
        missing_nodes = set(expand_names(report["missing_nodes"]))
        assert missing_nodes <= set(expand_names("sim[0-3]"))
        return missing_nodes

    with network.drop_packets(HOSTS[:1], "iifname != lo"):
        assert len(read_missing_nodes()) == 4
        assert "its host" in network.get_daemons()["relay0"]["reason"]
    wait_until(lambda: not read_missing_nodes())
    network.run_command("tgfs", "status", "--wait", "60s")


def test_daemons_that_are_cut_off_during_down_end_when_they_return(network, session_key):
    options = [
        "--simulate",
        9,
        "--fan-out",
        3,
        "--key-file",
        network.write_file("session_key", session_key, 0o600),
    ]
    network.run_command("tgfs", "up", "--front-end-only", "--listen", "0.0.0.0:7000", *options)
    options += ["--role", "simulation", "--join", "192.0.2.1:7000", "--detach"]
    network.run_command("tgfsd", *options, "--daemons", "relay0,sim[0-3]", host=HOSTS[0])
    network.run_command("tgfsd", *options, "--daemons", "relay[1-2],sim[4-8]", host=HOSTS[1])
    network.run_command("tgfs", "status", "--wait", "60s")
    with network.drop_packets(HOSTS[:1], "iifname != lo"):
        assert (
            "cannot reach relay0,sim[0-3];" in network.run_command("tgfs", "down", expected_status=3).stderr
        )
    wait_until(lambda: not network.list_tgfs_processes(), timeout_s=30)


def test_front_end_without_its_directory_notices_daemons_that_are_all_silent(network, session_key):
    key = ["--key-file", network.write_file("home/session_key", session_key, 0o600)]
    start_front_end = ["tgfs", "up", "--no-restart", "--front-end-only", "--listen", "0.0.0.0:7000", *key]
    key = ["--key-file", network.write_file("session_key", session_key, 0o600)]  # Each host has its own home.
    start_nodes = ["tgfsd", "--role=simulation", "--simulate=4", "--join=192.0.2.1:7000", "--detach", *key]
    network.run_command(*start_front_end)
    network.run_command(*start_nodes, "--daemons=sim[0-2]", host=HOSTS[0])
    wait_until(lambda: network.run_command("tgfs", "status", expected_status=None).returncode == 0)
    wait_until(lambda: list(network.get_path("home").glob(".session_key.session-*")))

    def read_versions():
        report = network.read_group("nodes/@all:format=json/system/version")
        return report["members"]["ok"], report["missing_nodes"]

    with network.drop_packets(HOSTS[:1], "iifname != lo"):
        network.run_command("kill", "-KILL", network.get_daemons()["front_end"]["pid"])
        network.run_command("rm", "-r", "session")
        network.run_command(*start_front_end)
        network.run_command(*start_nodes, "--daemons=sim3", host=HOSTS[1])
        wait_until(lambda: network.get_daemons()["sim3"]["state"] == "up")
        assert read_versions() == ("sim3", "unknown_nodes")
    wait_until(lambda: read_versions() == ("sim[0-3]", ""))
    network.run_command("tgfs", "down")
    assert not list(network.get_path("home").glob(".session_key.session-*"))


def test_front_end_only_refuses_an_invalid_job(network):
    workload_file = network.write_file("workload.json", '{"node_count": 2, "jobs": [{"name": "sim"}]}')
    result = network.run_command(
        "tgfs", "up", "--front-end-only", "--workload", workload_file, expected_status=1
    )
    assert 'jobs[0]: missing key "rank_count"' in result.stderr
    assert not network.list_tgfs_processes()
