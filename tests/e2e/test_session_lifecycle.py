"""`tgfs up`, `down`, `sim`, `status`, `topology` and `remove` on one machine."""

import fcntl
import hashlib
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from tgfs_testing import Session, generate_workload, wait_until

SIMULATION = ("--simulate", 16, "--fan-out", 4)


def list_session_processes(session):
    return [
        process
        for process in psutil.process_iter(["name"])
        if process.info["name"].startswith("tgfs")
        and get_session_variable(process) == str(session.session_directory)
    ]


def get_session_variable(process):
    try:
        return process.environ().get("TGFS_SESSION")
    except (psutil.Error, OSError):
        return None


def assert_nothing_remains(session):
    assert list_session_processes(session) == []
    assert str(session.mount) not in Path("/proc/mounts").read_text()


def read_group(session, path="jobs/sim/@all:format=json/stack"):
    return session.run_json("read", path)


@pytest.fixture
def sleeping_process():
    with psutil.Popen(["sleep", "300"]) as process:
        yield process
        process.kill()


@pytest.mark.parametrize(
    ("arguments", "exit_status", "message"),
    [
        (["--simulate", 0], 2, "--simulate"),
        (["--simulate", 4, "--fan-out", 1], 2, "--fan-out"),
        (["--simulate", 4, "--hosts", "localhost"], 2, "excludes"),
        (["--hosts", ""], 2, "empty"),
        (["--launcher", "ssh"], 1, "needs --hosts"),
        (["--hosts", "localhost[1-"], 1, "--hosts"),
        (["--workload", "/missing.json"], 1, "/missing.json"),
        (["--workload", __file__], 1, __file__),
        (["--export", "logs"], 1, "logs"),
        (["--views", "/missing.toml"], 1, "/missing.toml"),
        (["--plugin-directory", "/missing"], 1, "--plugin-directory /missing"),
        (["--mount", __file__], 1, "Not a directory"),
        (["--key-file", "/missing.key"], 1, "/missing.key"),
        (["--network", "loopback"], 1, "CIDR"),
    ],
)
def test_bad_option_is_named_and_starts_nothing(session, arguments, exit_status, message):
    process = session.run("up", *arguments, check=False)
    assert process.returncode == exit_status
    assert message in process.stderr
    assert_nothing_remains(session)


def test_oversized_workload_is_refused_by_its_size(session):
    path = session.directory / "workload.json"
    path.touch()
    os.truncate(path, 2**30 + 1)
    assert "the limit is 1073741824" in session.run("up", "--workload", path, check=False).stderr


def test_up_returns_when_every_started_daemon_is_up(start_cluster):
    cluster = start_cluster({**generate_workload(node_count=16), "initial_node_count": 6}, mount=False)
    topology = cluster.get_topology()
    assert {daemon.state for daemon in topology.values()} == {"up"}
    assert set(topology) == {"front_end", "relay0", "relay1", *(f"sim{index}" for index in range(6))}
    assert topology["front_end"].parent is None


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.usefixtures("disable_restart")
def test_second_up_is_refused_even_if_the_front_end_is_paused(session):
    session.start(*SIMULATION)
    session.pause_daemons("front_end")
    process = session.run("up", "--mount", session.mount, check=False)
    assert process.returncode == 1
    assert "already running" in process.stderr
    session.resume_daemons()
    assert read_group(session)["status"] == "complete"


@pytest.mark.usefixtures("require_fuse")
def test_interrupted_up_leaves_nothing(session):
    session.mount.mkdir()
    # The simulation blocks when it opens its log, so `up` cannot finish before the signal.
    session.session_directory.mkdir(mode=0o700)
    (session.session_directory / "logs").mkdir()
    os.mkfifo(session.session_directory / "logs/simulation.log")
    command = [session.program, "up", "--simulate", "16", "--mount", session.mount]
    with subprocess.Popen(command, env=session.environment, stderr=subprocess.PIPE, text=True) as process:
        wait_until(session.mount.is_mount)
        process.terminate()
        assert "interrupted by SIGTERM" in process.stderr.read()
    (session.session_directory / "logs/simulation.log").unlink()
    assert process.returncode == 1
    assert_nothing_remains(session)


def test_daemons_inherit_no_descriptor(session):
    lock_path = session.directory / "lock"
    with lock_path.open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        subprocess.run(
            [session.program, "up"], env=session.environment, pass_fds=[lock_file.fileno()], check=True
        )
    with lock_path.open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert {process.cwd() for process in list_session_processes(session)} == {"/"}


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize("front_end_signal", [signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL])
@pytest.mark.usefixtures("disable_restart")
def test_down_frees_every_pid(session, front_end_signal):
    session.start(*SIMULATION)
    topology = session.get_topology()
    session.pause_daemons("sim3", "relay2")
    os.kill(topology["front_end"].pid, front_end_signal)
    assert session.run("down").returncode == 0
    assert [daemon for daemon in topology.values() if psutil.pid_exists(daemon.pid)] == []
    assert_nothing_remains(session)
    assert session.run("down").returncode == 0


@pytest.mark.parametrize(
    ("has_crashed", "options", "is_left_stopped"),
    [(False, [], False), (True, [], False), (False, ["--leave-stopped"], True)],
)
@pytest.mark.usefixtures("disable_restart")
def test_down_resumes_stopped_processes(session, sleeping_process, has_crashed, options, is_left_stopped):
    session.start(mount=False)
    session.run("write", f"nodes/@all/proc/{sleeping_process.pid}/ctl", stdin="stop\n")
    wait_until(lambda: sleeping_process.status() == psutil.STATUS_STOPPED)
    if has_crashed:
        session.kill_daemons("front_end")
    assert session.run("down", *options).returncode == 0
    assert (sleeping_process.status() == psutil.STATUS_STOPPED) == is_left_stopped


@pytest.mark.parametrize(("recovery", "expected_status"), [("none", 3), ("remove", 3), ("up", 0)])
@pytest.mark.usefixtures("disable_restart")
def test_down_resumes_what_a_killed_node_stopped(session, sleeping_process, recovery, expected_status):
    session.start(mount=False)
    [node] = session.get_daemons("node")
    session.run("write", f"nodes/@all/proc/{sleeping_process.pid}/ctl", stdin="stop\n")
    session.kill_daemons(node)
    wait_until(lambda: session.get_topology()[node.name].state == "down")
    if recovery == "remove":
        session.run("remove", node.name)
    if recovery == "up":
        session.kill_daemons("front_end")
        session.start(mount=False)
    assert sleeping_process.status() == psutil.STATUS_STOPPED
    process = session.run("down")
    assert (process.returncode, node.name in process.stderr) == (expected_status, expected_status == 3)
    assert sleeping_process.status() != psutil.STATUS_STOPPED


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize("arguments", [SIMULATION, ()])
@pytest.mark.usefixtures("disable_restart")
def test_up_takes_back_the_daemons_of_a_crashed_front_end(session, arguments):
    session.start(*SIMULATION)
    pids = {node.name: node.pid for node in session.get_daemons("node")}
    session.kill_daemons("front_end")
    assert "tgfs down" in session.run("up", "--simulate", 8, check=False).stderr
    assert session.start(*arguments, mount=bool(arguments)).returncode == 0
    assert {node.name: node.pid for node in session.get_daemons("node")} == pids
    assert session.read_json("jobs/sim/@all:format=json/stack")["status"] == "complete"


@pytest.mark.usefixtures("disable_restart")
def test_up_starts_a_new_session_if_no_daemon_survived(session):
    session.start(mount=False)
    session.kill_daemons(*session.get_topology())
    session.start(*SIMULATION, mount=False)
    assert read_group(session)["status"] == "complete"


def test_sim_start_replaces_killed_paused_and_running_daemons(session):
    session.start(*SIMULATION, mount=False)
    before = session.get_topology()
    os.kill(before["sim9"].pid, signal.SIGSTOP)
    for name in ("relay0", "sim1"):
        os.kill(before[name].pid, signal.SIGKILL)
    assert session.run("sim", "start", "sim1,relay0,sim[1,9-10]").returncode == 0
    after = session.get_topology()
    restarted_names = {name for name in before if before[name].pid != after[name].pid}
    assert restarted_names == {"relay0", "sim1", "sim9", "sim10"}
    assert {after[name].state for name in restarted_names} == {"up"}
    assert not psutil.pid_exists(before["sim9"].pid)
    assert read_group(session)["status"] == "complete"
    assert "sim16" in session.run("sim", "start", "sim16", check=False).stderr


def test_children_rejoin_a_restarted_parent(session):
    session.start(*SIMULATION, mount=False)
    session.kill_daemons("relay0")
    session.run("sim", "start", "relay0")
    wait_until(lambda: session.get_topology()["sim0"].parent == "relay0")
    session.wait_until_healthy()
    assert read_group(session)["status"] == "complete"


def test_status_names_a_dead_node_until_it_is_removed(session):
    session.start(*SIMULATION, mount=False)
    assert session.run("status").stdout.startswith("status: healthy\n")
    session.kill_daemons("sim5")
    wait_until(lambda: "sim5: down: " in session.run("status").stdout)
    process = session.run("status", "--format", "json")
    status = json.loads(process.stdout)
    assert (process.returncode, status["status"], status["counters"]["nodes_down"]) == (3, "degraded", 1)
    assert [daemon["name"] for daemon in status["unhealthy_daemons"] if daemon["reason"]] == ["sim5"]
    assert session.run("remove", "sim[5-6]", check=False).returncode == 1
    session.run("remove", "sim5")
    assert session.run("status").returncode == 0


@pytest.mark.usefixtures("disable_restart")
def test_diagnostics_time_out_on_a_hung_front_end(session):
    session.start(*SIMULATION, mount=False)
    session.pause_daemons("front_end")
    commands = [["status"], ["topology"], ["remove", "sim0"], ["sim", "start", "sim0"]]
    with ThreadPoolExecutor(len(commands)) as executor:
        for process in executor.map(lambda command: session.run(*command, check=False), commands):
            assert process.returncode == 1
            assert "did not answer" in process.stderr


def test_host_names_that_do_not_fold_are_all_in_the_roster(session):
    hosts = [hashlib.sha256(str(index).encode()).hexdigest()[:20] + "x.invalid" for index in range(16000)]
    hostfile = session.directory / "hosts"
    hostfile.write_text("\r\n".join(hosts), encoding="utf-8-sig")
    session.start("--front-end-only", "--listen", "127.0.0.1", "--hostfile", hostfile, mount=False)
    assert {node.name for node in session.get_daemons("node")} == set(hosts)
    assert session.run("down").returncode == 0


def test_missing_or_wrong_key_is_named(session, register_session):
    session.start("--front-end-only", "--listen", "127.0.0.1", *SIMULATION, mount=False)
    address = session.run_json("status", "--format", "json")["address"]
    machine = register_session(Session())
    key_file = machine.directory / "other"
    command = ["sim", "join", "sim[0-3]", *SIMULATION, "--join", address, "--key-file", key_file]
    assert f"{key_file}: No such file" in machine.run(*command, check=False).stderr
    key_file.touch(mode=0o600)
    key_file.write_text("ab" * 32)
    assert "key" in machine.run(*command, check=False, timeout_s=30).stderr
    assert {node.state for node in session.get_daemons("node")} == {"down"}


@pytest.mark.parametrize("command", ["up", "down"])
def test_files_of_a_directory_that_is_not_a_session_are_kept(session, tmp_path, command):
    (tmp_path / "key").write_text("the user's own")
    process = session.run(command, "--session", tmp_path, check=False)
    assert process.returncode == 1
    assert "not a session directory" in process.stderr
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"key": "the user's own"}
