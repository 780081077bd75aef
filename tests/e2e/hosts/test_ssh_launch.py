"""Launch through a real sshd, as a user who is not root and has no shared home directory."""

import collections
import re
import time

from host_network import HOSTS, SHARED_DIRECTORY, USER_ID

from tgfs_testing import wait_until

# With fan-out 3, HOSTS[0] and HOSTS[3] each launch the next two hosts.
UP_COMMAND = ["tgfs", "up", "--hosts", ",".join(HOSTS), "--fan-out", 3]


def start_and_list_ssh_callers(network):
    """Run `tgfs up`, and return the host of each call of ssh."""
    log_file = network.write_file("ssh_calls", "")
    wrapper = network.write_file("ssh_wrapper", f'#!/bin/sh\nhostname >>{log_file}\nexec ssh "$@"\n', 0o755)
    network.run_command(*UP_COMMAND, "--ssh-command", wrapper)
    return network.get_path("ssh_calls").read_text().split()


def test_hosts_start_through_the_tree(network):
    callers = start_and_list_ssh_callers(network)
    assert len(callers) == len(HOSTS)
    assert set(callers) == {"login", HOSTS[0], HOSTS[3]}

    daemons = network.get_daemons()
    assert [daemons[host]["host"] for host in HOSTS] == HOSTS
    assert {daemon["host"] for daemon in daemons.values() if daemon["role"] == "relay"} == {
        HOSTS[0],
        HOSTS[3],
    }
    assert {daemon["state"] for daemon in daemons.values()} == {"up"}
    assert network.get_responding_nodes() == set(HOSTS)
    wait_until(lambda: all(network.get_daemons()[host]["parent"].startswith("relay-") for host in HOSTS))
    for host in HOSTS:
        assert (
            "joined through the relay"
            in network.run_command("tgfs", "read", f"nodes/{host}/system/log").stdout
        )


def test_loopback_is_never_advertised_and_the_network_can_be_chosen(network):
    for options, prefix in [([], "192.0.2."), (["--network", "198.51.100.0/24"], "198.51.100.")]:
        network.run_command(*UP_COMMAND, *options)
        assert all(daemon["address"].startswith(prefix) for daemon in network.get_daemons().values())
        network.run_command("tgfs", "down")


def test_key_is_on_no_command_line_and_in_no_environment(network):
    network.run_command(*UP_COMMAND)
    key = network.get_path("home/session/key").read_text().strip()
    processes = network.run_command("ps", "axeww", as_root=True).stdout
    assert processes.count("tgfsd") > len(HOSTS)
    assert key not in processes


def test_shell_characters_views_and_login_output_pass_through(network):
    name = 'it\'s a "$name" `with` ; *'
    program = network.write_file(
        f"{name}.sh", '#!/bin/sh\nprintf "Welcome\\nto "\nexec /run/cluster/bin/tgfs "$@"\n', 0o755
    )
    network.get_path(name).mkdir()
    network.write_file(f"{name}/note", "text\n")
    views_file = network.write_file("home/views.toml", '[views.notes]\nsubtree = "files/data"\n')
    network.run_command(
        *UP_COMMAND,
        "--remote-tgfs",
        program,
        "--export",
        f"data={SHARED_DIRECTORY}/{name}",
        "--views",
        views_file,
    )
    [group] = network.read_group("views/notes/note/@all:format=json")["result"]
    assert (group["count"], group["content"]) == (len(HOSTS), "text\n")


def test_dead_relay_hosts_are_named_and_cost_one_timeout(network):
    dead_hosts, timeout_s = [HOSTS[0], HOSTS[1], HOSTS[3]], 6
    with network.drop_packets(dead_hosts):
        start_time = time.monotonic()
        process = network.run_command(*UP_COMMAND, "--timeout", f"{timeout_s}s", expected_status=3)
        assert time.monotonic() - start_time < 2 * timeout_s
        [named_hosts] = re.findall(r"(\S+): no answer", process.stderr)
        assert network.get_responding_nodes() == set(HOSTS) - set(dead_hosts)
        assert network.read_group("nodes/@all:format=json/system/loadavg")["status"] == "partial"
        network.run_command("tgfs", "remove", named_hosts)
        assert network.read_group("nodes/@all:format=json/system/loadavg")["status"] == "complete"


def test_up_fails_if_no_host_starts(network):
    process = network.run_command("tgfs", "up", "--hosts", "missing[1-3]", expected_status=1)
    assert "missing[1-3]: ssh: Could not resolve hostname" in process.stderr
    assert network.list_tgfs_processes() == []


def test_hosts_that_accept_ssh_only_from_the_login_host_start(network):
    with network.drop_packets(HOSTS, "ip saddr != 192.0.2.1 tcp dport 22", verdict="reject"):
        assert start_and_list_ssh_callers(network).count("login") == len(HOSTS)
    assert network.get_responding_nodes() == set(HOSTS)


def test_fan_out_holds_when_the_launching_hosts_are_offline(network):
    with network.drop_packets(HOSTS[:1]):
        network.run_command(*UP_COMMAND, "--timeout", "4s", expected_status=3)
        daemons = [daemon for daemon in network.get_daemons().values() if daemon["state"] == "up"]
        assert max(collections.Counter(daemon["parent"] for daemon in daemons).values()) <= 3


def test_remote_daemons_have_logs(network):
    network.run_command(*UP_COMMAND)
    assert f"/tmp/tgfs-logs-{USER_ID}" in network.run_command("tgfs", "status").stdout
    for name in (HOSTS[0], f"relay-{HOSTS[0]}"):
        assert "joined" in network.run_command("tgfs", "read", f"nodes/{HOSTS[0]}/logs/{name}.log").stdout


def test_interrupted_up_leaves_no_daemon_on_any_host(network):
    with (
        network.drop_packets(["cn6"]),
        # The second host reaches neither the front end nor the relay through which it joins.
        network.drop_packets(["login", HOSTS[0]], "ip saddr 192.0.2.12 tcp sport != 22"),
    ):
        process = network.start_command(*UP_COMMAND, "--timeout", "2m")
        wait_until(
            lambda: "nodes_up: 4" in network.run_command("tgfs", "status", expected_status=None).stdout
        )
        pid = network.run_command("pgrep", "--full", "^tgfs up").stdout.strip()
        network.run_command("kill", pid)
        assert "interrupted" in process.communicate()[1]
        wait_until(lambda: not network.list_tgfs_processes(), timeout_s=10)


def test_down_ends_paused_daemons_without_a_front_end(network):
    network.run_command(*UP_COMMAND, "--no-restart")
    daemons = network.get_daemons()
    network.run_command("kill", "-KILL", daemons["front_end"]["pid"])
    assert network.run_command(*UP_COMMAND, "--no-restart").stdout.startswith("recovered")
    assert network.get_responding_nodes() == set(HOSTS)

    network.run_command("kill", "-STOP", daemons["cn6"]["pid"], host="cn6")
    network.run_command("kill", "-KILL", network.get_daemons()["front_end"]["pid"])
    assert "no confirmation from cn6" in network.run_command("tgfs", "down", expected_status=3).stderr
    assert network.list_tgfs_processes() == []


def test_host_with_two_names_counts_once(network):
    address = network.run_command("getent", "hosts", HOSTS[0]).stdout.split()[0]
    errors = network.run_command("tgfs", "up", "--hosts", f"{HOSTS[0]},{HOSTS[1]},{address}").stderr
    assert f"{address}: the same host as {HOSTS[0]}" in errors
    report = network.read_group("nodes/@all:format=json/system/loadavg")
    assert (report["status"], network.get_responding_nodes()) == ("complete", set(HOSTS[:2]))
