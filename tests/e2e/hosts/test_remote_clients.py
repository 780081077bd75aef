"""Clients on the login host, and a session on another host that they reach through a real sshd."""

import json
import signal
import subprocess
from contextlib import closing

import pytest
from host_network import HOME_DIRECTORY, HOSTS, SHARED_DIRECTORY

from tgfs_testing import wait_until
from tgfs_testing.python_client import PythonClient, install_python_client

HOST = HOSTS[0]
ADDRESS = f"ssh://{HOST}/~/remote"
SESSION_OPTION = f"--session={HOME_DIRECTORY}/remote"


@pytest.fixture
def network(network):
    """The host `HOST` runs a session of 8 simulated nodes, and exports its home directory."""
    arguments = ["--simulate", 8, "--ranks-per-node", 4, "--export", f"home={HOME_DIRECTORY}:rw"]
    network.run_command("tgfs", "up", SESSION_OPTION, *arguments, host=HOST)
    yield network
    network.run_command("tgfs", "down", SESSION_OPTION, host=HOST)


def start_client(network, address):
    install_python_client(network.get_path("python"))
    script = f"{SHARED_DIRECTORY}/python/client.py"
    return closing(PythonClient(network.start_command("python3", script, address, stdin=subprocess.PIPE)))


@pytest.fixture
def client(network):
    with start_client(network, ADDRESS) as python_client:
        yield python_client


def run_remote(network, *arguments, **options):
    return network.run_command("tgfs", "--connect", ADDRESS, *arguments, **options)


def find_pids(network, pattern):
    return network.run_command("pgrep", "--full", pattern, expected_status=None).stdout.split()


def signal_processes(network, pattern, number):
    network.run_command("kill", f"-{int(number)}", *wait_until(lambda: find_pids(network, pattern), pattern))


def read_front_end_pid(network):
    topology = network.run_command("tgfs", "topology", SESSION_OPTION, "--format=json", host=HOST).stdout
    return json.loads(topology)[0]["pid"]


def test_commands_print_what_they_print_on_the_host(network):
    for arguments in [
        ["ls", "jobs"],
        ["stacks"],
        ["topology"],
        ["read", "jobs/sim/3/stack"],
    ]:
        expected = network.run_command("tgfs", SESSION_OPTION, *arguments, host=HOST).stdout
        assert run_remote(network, *arguments).stdout == expected
    assert "status: healthy" in run_remote(network, "status").stdout
    assert "32 ranks" in run_remote(network, "stacks", "--stop").stdout
    assert "stopped" not in run_remote(network, "read", "jobs/sim/@all:field=state/status").stdout


def test_large_file_arrives_whole_in_both_directions(network):
    script = f"""
        head -c 9000000 /dev/urandom >sent && seq 1000000 >>sent
        tgfs --connect {ADDRESS} cp sent nodes/@sim0/files/home/copy
        tgfs --connect {ADDRESS} read nodes/sim0/files/home/copy | cmp - sent"""
    network.run_command("sh", "-ec", script)


def test_latest_report_is_that_of_the_callers_process_session(network):
    command = f"tgfs --connect {ADDRESS}"
    script = f"""
        {command} write jobs/sim/@1/ctl stop >own_report
        setsid {command} write jobs/sim/@2-3/ctl stop >/dev/null
        {command} read results/last | cmp - own_report"""
    network.run_command("setsid", "--wait", "sh", "-ec", script)


def test_small_reads_continue_one_result(network, client):
    client.evaluate("(file := session.open_file('jobs/sim/@all:filter=concat/stack', os.O_RDONLY))")
    size = client.evaluate("len(file.read_bytes())")
    text = client.evaluate(
        f"b''.join(file.read_range(offset, 100) for offset in range(0, {size + 300}, 100)).decode()"
    )
    path = "jobs/sim/@all:filter=concat/stack"
    assert text == network.run_command("tgfs", "read", SESSION_OPTION, path, host=HOST).stdout


def test_errors_name_their_cause(network):
    for address, arguments, cause in [
        (f"ssh://{HOST}/~/absent", ["stacks"], "no session is running in"),
        ("ssh://unknown", ["ls"], "Could not resolve hostname"),
        (f"ssh://{HOST}:23", ["ls"], "Connection refused"),
        ("ssh://-oProxyCommand=true", ["ls"], "expected [USER@]HOST"),
        ("http://n1", ["ls"], "expected ssh://"),
        (ADDRESS, ["down"], "on its host"),
        (ADDRESS, ["up"], "on its host"),
    ]:
        assert (
            cause in network.run_command("tgfs", "--connect", address, *arguments, expected_status=1).stderr
        )
    result = network.run_command(
        "env", "TGFS_REMOTE_TGFS=/absent/tgfs", "tgfs", "--connect", ADDRESS, "ls", expected_status=1
    )
    assert "TGFS_REMOTE_TGFS" in result.stderr


def test_login_output_and_a_dead_first_host_do_no_harm(network):
    script = "#!/bin/sh\nprintf 'Welcome\\nno newline'\nexec ssh \"$@\"\n"
    wrapper = network.write_file("noisy_ssh", script, 0o755)
    variables = [f"TGFS_SSH_COMMAND={wrapper}", f"TGFS_SESSION=ssh://unknown,{HOST}/~/remote"]
    assert network.run_command("env", *variables, "tgfs", "ls", "jobs").stdout == "sim\n"


def test_dropped_connections_lose_and_repeat_no_write(network, client):
    network.run_command("touch", "log", host=HOST)
    client.evaluate("(group := session.open('jobs/sim/@all/stack', timeout='60s'))")
    client.evaluate(
        "(lines := session.open('nodes/@sim0/files/home/log', os.O_RDWR|os.O_APPEND, timeout='60s'))"
    )
    line_count = 0
    for _ in range(3):
        client.send(
            f"all(lines.write(f'{{n}}\\n').is_complete for n in range({line_count}, {line_count + 200}))"
        )
        signal_processes(network, "^ssh ", signal.SIGKILL)
        assert client.receive() is True
        line_count += 200
        assert client.evaluate("group.read().is_complete") is True
    content = network.run_command("cat", "log", host=HOST).stdout
    assert content.split() == [str(number) for number in range(line_count)]


def test_write_that_timed_out_in_an_outage_does_not_run_later(network, client):
    client.evaluate("(control := session.open('jobs/sim/@all/ctl', os.O_RDWR, timeout='2s'))")
    with network.drop_packets([HOST]):
        assert client.evaluate("control.write('stop')") == "ETIMEDOUT"
    states = client.evaluate("session.read_bytes('jobs/sim/@all:field=state:timeout=60s/status').decode()")
    assert "running" in states
    assert "stopped" not in states


def test_open_group_continues_at_the_next_front_end(network, client):
    client.evaluate("(group := session.open('jobs/sim/@all/stack', timeout='60s'))")
    network.run_command("kill", "-KILL", read_front_end_pid(network), host=HOST)
    assert wait_until(lambda: client.evaluate("group.read().is_complete") is True)
    network.run_command("tgfs", "down", SESSION_OPTION, host=HOST)
    assert client.evaluate("group.read()") == "ENOTCONN"


@pytest.mark.parametrize("match", ["", "tcp dport 22"], ids=["host", "ssh"])
def test_open_group_continues_at_the_standby_after_a_loss(network, match):
    primary, standby, *nodes = HOSTS[2:]
    network.run_command("tgfs", "up", "--hosts", ",".join(nodes), "--standby", standby, host=primary)
    try:
        with start_client(network, f"ssh://{primary},{standby}/~/session") as client:
            client.evaluate("(group := session.open('nodes/@all/system/version', timeout='60s'))")
            with network.drop_packets([primary], match):
                wait_until(lambda: client.evaluate("group.read().is_complete") is True)
    finally:
        for host in (standby, primary):
            network.run_command("tgfs", "down", host=host, expected_status=None)


def test_exit_of_a_client_releases_its_groups(network, client):
    def count_open_groups():
        return json.loads(run_remote(network, "status", "--format=json").stdout)["counters"]["open_groups"]

    client.evaluate("(group := session.open('jobs/sim/@all/stack'))")
    assert count_open_groups() == 1
    signal_processes(network, f"^python3 {SHARED_DIRECTORY}", signal.SIGKILL)
    wait_until(lambda: count_open_groups() == 0 and not find_pids(network, "tgfs (tunnel|gateway)"))


@pytest.mark.usefixtures("require_fuse")
def test_mount_outlives_its_connection_and_ends_with_the_session(network):
    # Only root may mount in these namespaces.
    variables = ["env", f"TGFS_SSH_COMMAND=ssh -l tgfs-test -i {SHARED_DIRECTORY}/user_key"]
    script = f"""
        mkdir -p /run/mnt && tgfs --connect {ADDRESS} mount /run/mnt
        exec 3</run/mnt/jobs/sim/@all:timeout=60s/stack
        kill -KILL $(pgrep --exact ssh)
        head -1 <&3
        echo stop >/run/mnt/jobs/sim/5/ctl && grep ^state /run/mnt/jobs/sim/5/status"""
    lines = network.run_command(*variables, "sh", "-ec", script, as_root=True).stdout.splitlines()
    assert lines[0].startswith("complete")
    assert lines[1] == "state: stopped"
    network.run_command("tgfs", "down", SESSION_OPTION, host=HOST)
    wait_until(lambda: "/run/mnt" not in network.run_command("cat", "/proc/mounts").stdout)


def test_guest_on_another_host_needs_no_login(network):
    arguments = ["share", SESSION_OPTION, "--job=sim", "--expires=10m", "--listen=0.0.0.0"]
    credential = network.write_file("guest", network.run_command("tgfs", *arguments, host=HOST).stdout, 0o600)
    expected = network.run_command("tgfs", "stacks", SESSION_OPTION, host=HOST).stdout
    guest_command = ["env", "TGFS_SSH_COMMAND=false", "tgfs", "--connect", credential, "stacks"]
    assert network.run_command(*guest_command, host=HOSTS[1]).stdout == expected
