"""`tgfsd` started by hand: readiness, keys, peers without the key, restarts and self-termination."""

import contextlib
import os
import shutil
import signal
import socket
import ssl
import subprocess

import psutil
import pytest

import tgfs
from tgfs_testing import TGFSD_PROGRAM, wait_until
from tgfs_testing.processes import run_target

TIMEOUT_S = 60
SIMULATION = ("--simulate", 8, "--fan-out", 2)


class DaemonProcess(subprocess.Popen):
    def read_address(self):
        line = self.stdout.readline()
        assert line.startswith("ready "), self.stderr.read()
        return line.split()[1]

    def read_failure(self):
        assert self.wait(TIMEOUT_S) == 1
        return self.stderr.read()

    def list_descendants(self):
        return psutil.Process(self.pid).children(recursive=True)


@pytest.fixture
def start_daemon(session):
    with contextlib.ExitStack() as stack:

        def start(role, *arguments, stdin=""):
            command = ["env", "--default-signal=HUP", TGFSD_PROGRAM, "--role", role, *map(str, arguments)]
            pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
            process = stack.enter_context(DaemonProcess(command, env=session.environment, text=True, **pipes))
            stack.callback(process.kill)
            process.stdin.write(stdin)
            process.stdin.close()
            return process

        yield start


@pytest.fixture
def front_end(start_daemon, session):
    process = start_daemon("front_end")
    process.address = process.read_address()
    process.key_file = session.session_directory / "key"
    process.join_options = ("--join", process.address, "--key-file", process.key_file)
    return process


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def read_answering_nodes(session):
    session.wait_until_healthy()
    return session.run_json("read", "nodes/@all:format=json/system/loadavg")["members"]["ok"]


def test_daemons_started_by_hand_form_a_tree(session, start_daemon, front_end):
    start_daemon("relay", "--name", "rack", *front_end.join_options).read_address()
    options = ("--join", front_end.address, "--key-file", "-", "--parent", "rack")
    start_daemon("node", "--name", "n1", *options, stdin=front_end.key_file.read_text()).read_address()
    detached = start_daemon("node", "--name", "n2", "--parent", "rack", "--detach")
    assert detached.wait(TIMEOUT_S) == 0
    assert detached.stdout.read().startswith("ready 127.0.0.1:")
    assert read_answering_nodes(session) == "n[1-2]"
    assert {node.parent for node in session.get_daemons("node")} == {"rack"}


def test_node_joins_through_a_relay_or_without_it(session, start_daemon, front_end):
    relay = start_daemon("relay", "--name", "rack")
    relay_option = ("--join-relay", relay.read_address())
    with socket.socket() as unused_port:
        unused_port.bind(("127.0.0.1", 0))
        options = ("--join", f"127.0.0.1:{unused_port.getsockname()[1]}", "--key-file", front_end.key_file)
        start_daemon("node", "--name", "n1", *options, *relay_option).read_address()
    assert "another role" in start_daemon("node", "--name", "rack", *relay_option).read_failure()
    relay.kill()
    start_daemon("node", "--name", "n2", *relay_option).read_address()
    wait_until(lambda: [node.state for node in session.get_daemons("node")] == ["up", "up"])


def test_front_end_without_its_roster_is_partial_until_its_nodes_return(session, start_daemon, front_end):
    nodes = [start_daemon("node", "--name", name, *front_end.join_options) for name in ("n1", "n2")]
    for node in nodes:
        node.read_address()
    assert read_answering_nodes(session) == "n[1-2]"
    paused_node = psutil.Process(session.get_topology()["n2"].pid)
    paused_node.suspend()
    front_end.kill()
    front_end.wait(TIMEOUT_S)
    (session.session_directory / "roster").unlink()
    start_daemon("front_end").read_address()
    wait_until(lambda: any(node.state == "up" for node in session.get_daemons("node")))
    with tgfs.Session(session.session_directory) as client:
        result = client.read("nodes/@all/system/loadavg", filter="count")
    assert (result.is_complete, result.member_count) == (False, 1)
    assert session.get_topology()["unknown_nodes"].state == "down"
    paused_node.resume()
    assert read_answering_nodes(session) == "n[1-2]"


def test_local_session_is_private(session, start_daemon, front_end):
    start_daemon("simulation", *SIMULATION).read_address()
    assert session.session_directory.stat().st_mode & 0o777 == 0o700
    assert front_end.key_file.stat().st_mode & 0o777 == 0o600
    for daemon in session.get_topology().values():
        hosts = [connection.laddr.ip for connection in psutil.Process(daemon.pid).connections("tcp")]
        assert {host.split(".")[0] for host in hosts} == {"127"}


@pytest.mark.parametrize("role", [("node",), ("simulation", *SIMULATION)], ids=["node", "simulation"])
@pytest.mark.parametrize(
    ("content", "mode", "message"),
    [
        (None, 0, "No such file"),
        ("ab" * 32, 0o600, "different session key"),
        ("ab" * 32, 0o644, "mode 0644"),
        ("secret", 0o600, "64 hexadecimal digits"),
    ],
    ids=["missing", "wrong", "public", "malformed"],
)
def test_bad_key_fails_without_retrying(session, start_daemon, front_end, role, content, mode, message):
    key_file = session.directory / "other_key"
    if content:
        key_file.write_text(content)
        key_file.chmod(mode)
    options = ("--join", front_end.address, "--key-file", key_file, "--join-timeout", "1h", "--detach")
    assert message in start_daemon(*role, *options).read_failure()
    assert list(session.get_topology()) == ["front_end"]


def test_unreachable_front_end_is_named(start_daemon, front_end):
    front_end.terminate()
    front_end.wait(TIMEOUT_S)
    message = start_daemon("node", *front_end.join_options, "--join-timeout", "1s").read_failure()
    assert front_end.address in message
    assert "Connection refused" in message


@pytest.mark.parametrize("role", ["front_end", "node"])
def test_peer_without_the_key_gets_no_data(session, start_daemon, front_end, role):
    node_address = start_daemon("node", "--name", "n1").read_address()
    address = split_address(node_address if role == "node" else front_end.address)
    with socket.create_connection(address, TIMEOUT_S) as connection:
        connection.sendall(b"GET /")
        assert connection.recv(1024)[:1] in (b"", b"\x15")  # At most a TLS alert.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with (
        socket.create_connection(address, TIMEOUT_S) as connection,
        pytest.raises(ssl.SSLError, match="alert"),
    ):
        context.wrap_socket(connection, server_hostname="localhost")
    assert read_answering_nodes(session) == "n1"


def test_stalled_handshakes_do_not_use_up_descriptors(session, start_daemon, front_end):
    psutil.Process(front_end.pid).rlimit(psutil.RLIMIT_NOFILE, (400, 400))
    with contextlib.ExitStack() as stack:
        for _ in range(600):
            stack.enter_context(socket.create_connection(split_address(front_end.address))).sendall(b"\x16")
        start_daemon("node", "--name", "n1").read_address()
        assert read_answering_nodes(session) == "n1"
        assert psutil.Process(front_end.pid).num_fds() < 320


def test_restarted_front_end_keeps_its_address_and_daemons(session, start_daemon, front_end):
    start_daemon("node", "--name", "n1", *front_end.join_options).read_address()
    session.wait_until_healthy()
    assert f"PID {front_end.pid}" in start_daemon("front_end").read_failure()
    front_end.terminate()
    assert front_end.wait(TIMEOUT_S) == 0
    assert start_daemon("front_end").read_address() == front_end.address
    assert read_answering_nodes(session) == "n1"
    assert session.run_json("status", "--format", "json")["counters"]["epoch"] == 2


@pytest.mark.parametrize("cause", ["signal", "hangup", "deleted_session", "orphan_timeout"])
def test_ending_node_ends_leases_and_keeps_stops(session, start_daemon, front_end, cause):
    node = start_daemon("node", "--name", "n1", *front_end.join_options, "--orphan-timeout", "5s")
    node.read_address()
    wait_until(lambda: session.get_daemons("node"), "the node's join")
    session.wait_until_healthy()
    with (
        run_target("sh", "-c", "echo; exec sleep 300") as target,
        run_target("sh", "-c", "echo; exec sleep 300") as leased,
    ):
        session.run("write", f"nodes/n1/proc/{target.pid}/ctl", stdin="stop\n")
        session.run("write", f"nodes/n1/proc/{leased.pid}/ctl", stdin="stop_for 1h\n")
        assert target.status() == leased.status() == psutil.STATUS_STOPPED
        if cause == "deleted_session":
            shutil.rmtree(session.session_directory)
        elif cause == "hangup":
            node.send_signal(signal.SIGHUP)
        else:
            (node if cause == "signal" else front_end).terminate()
        assert node.wait(TIMEOUT_S) == (1 if cause == "orphan_timeout" else 0)
        assert leased.status() != psutil.STATUS_STOPPED
        # Only the deletion of the directory ends the session.
        assert (target.status() == psutil.STATUS_STOPPED) == (cause != "deleted_session")


def test_replaced_node_applies_no_write_after_a_later_one(session, start_daemon, front_end):
    def start_node():
        node = start_daemon("node", "--name", "n1", *front_end.join_options)
        node.read_address()
        wait_until(lambda: [daemon.pid for daemon in session.get_daemons("node")] == [node.pid], "the join")
        session.wait_until_healthy()
        return node

    old_node = start_node()
    with (
        run_target("sh", "-c", "echo; exec sleep 300") as target,
        tgfs.Session(session.session_directory) as client,
        client.open(f"nodes/n1/proc/@{target.pid}/ctl", os.O_RDWR) as control,
    ):
        old_node.send_signal(signal.SIGSTOP)
        wait_until(lambda: psutil.Process(old_node.pid).status() == psutil.STATUS_STOPPED, "the pause")
        with pytest.raises(tgfs.WriteError):
            control.write("stop")
        start_node()
        client.write(f"nodes/n1/proc/@{target.pid}/ctl", "resume")
        old_node.wait(TIMEOUT_S)  # While it exists, a SIGCONT would make it apply the stop.
        assert target.status() != psutil.STATUS_STOPPED


def test_daemons_without_a_front_end_end_with_their_directory(session, start_daemon, front_end):
    daemons = [start_daemon("node"), start_daemon("simulation", *SIMULATION)]
    for daemon in daemons:
        daemon.read_address()
    descendants = daemons[1].list_descendants()
    front_end.kill()
    front_end.wait(TIMEOUT_S)
    shutil.rmtree(session.session_directory)
    assert [daemon.wait(TIMEOUT_S) for daemon in daemons] == [0, 0]
    assert not any(process.is_running() for process in descendants)


@pytest.mark.usefixtures("front_end")
@pytest.mark.parametrize("node_count", [8, 1100])
def test_simulation_reaps_its_daemons_and_ends_them(start_daemon, node_count):
    simulation = start_daemon("simulation", "--simulate", node_count)
    simulation.read_address()
    descendants = simulation.list_descendants()
    assert len(descendants) >= node_count
    assert {process.num_threads() for process in descendants} == {1}
    descendants[-1].kill()
    wait_until(lambda: not descendants[-1].is_running(), "the reaping of a killed daemon")
    descendants[0].suspend()
    simulation.send_signal(signal.SIGINT)
    assert simulation.wait(TIMEOUT_S) == 0
    assert not any(process.is_running() for process in descendants)


def write_control_command(session, process, command):
    session.run("write", f"nodes/worker/proc/{process.pid}/ctl", stdin=command)


def start_worker_node(start_daemon, session):
    node = start_daemon("node", "--name", "worker")
    node.read_address()
    wait_until(lambda: [(item.pid, item.state) for item in session.get_daemons("node")] == [(node.pid, "up")])
    return node


@pytest.fixture
def sleeping_processes():
    with psutil.Popen(["sleep", "300"]) as first, psutil.Popen(["sleep", "300"]) as second:
        yield first, second
        first.kill()
        second.kill()


@pytest.mark.usefixtures("front_end")
def test_down_resumes_only_what_a_killed_node_server_left_stopped(start_daemon, session, sleeping_processes):
    stopped_by_session, stopped_by_user = sleeping_processes
    node = start_worker_node(start_daemon, session)
    for process in sleeping_processes:
        write_control_command(session, process, "stop")
    write_control_command(session, stopped_by_user, "resume")
    stopped_by_user.suspend()
    for _ in range(2):
        node.kill()
        node.wait()
        node = start_worker_node(start_daemon, session)
    assert stopped_by_session.status() == psutil.STATUS_STOPPED
    assert session.run("down").returncode == 0
    assert stopped_by_session.status() != psutil.STATUS_STOPPED
    assert stopped_by_user.status() == psutil.STATUS_STOPPED


def test_next_session_does_not_undo_leave_stopped(start_daemon, session, front_end, sleeping_processes):
    process = sleeping_processes[0]
    start_worker_node(start_daemon, session)
    write_control_command(session, process, "stop")
    session.run("down", "--leave-stopped")
    front_end.wait(TIMEOUT_S)
    assert start_daemon("front_end", "--listen", front_end.address).read_address() == front_end.address
    start_worker_node(start_daemon, session)
    assert session.run("down").returncode == 0
    assert process.status() == psutil.STATUS_STOPPED
