"""Several machines form one simulated cluster."""

from host_network import HOSTS

from tgfs_testing import expand_names, wait_until


def test_machines_join_a_front_end(network):
    key_file = network.write_file("session_key", "5a" * 32, 0o600)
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


def test_machine_that_is_cut_off_costs_only_its_own_nodes(network):
    key_file = network.write_file("session_key", "5a" * 32, 0o600)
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
