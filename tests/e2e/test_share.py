"""What a credential of `tgfs share` gives the user `nobody`, and that it ends."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tgfs_testing import TGFS_PROGRAM, TGFSD_PROGRAM, generate_workload, wait_until
from tgfs_testing.processes import run_in_pid_namespace, run_target
from tgfs_testing.python_client import PythonClient, install_python_client
from tgfs_testing.unprivileged import AS_NOBODY, NOBODY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a second user needs root")

SLEEPER = [sys.executable, "-c", "import time; secret = 42; print(flush=True); time.sleep(600)"]
FILES_BY_PERMISSION = {
    "variables": [
        "variables",
        "registers",
        "globals/secret",
        "threads/0/variables",
        "threads/@all/registers",
    ],
    "environment": ["environment", "cmdline", "descriptors"],
    "memory": ["core"],
    "control": ["ctl"],
}


class Guest:
    """The user `nobody`, with its own copy of the programs."""

    def __init__(self, directory, stack):
        self.credential = directory / "credential"
        self._directory = directory
        self._stack = stack
        self._environment = {"PATH": f"{directory}:/usr/bin:/bin"}
        for program in (TGFS_PROGRAM, TGFSD_PROGRAM):
            shutil.copy(program, directory)
        install_python_client(directory / "python")
        os.chown(directory, NOBODY, NOBODY)

    def get_credential(self, session, job, *options, expires="10m"):
        self.credential.unlink(missing_ok=True)
        session.run("share", "--job", job, "--expires", expires, "--output", self.credential, *options)
        os.chown(self.credential, NOBODY, NOBODY)

    def run(self, *arguments, option=None):
        command = [*AS_NOBODY, "tgfs", option or f"--connect={self.credential}", *arguments]
        return subprocess.run(
            command, env=self._environment, cwd="/", capture_output=True, text=True, timeout=60
        )

    def start_client(self):
        command = [*AS_NOBODY, sys.executable, self._directory / "python/client.py", self.credential]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        process = subprocess.Popen(command, env=self._environment, cwd="/", text=True, **pipes)
        return self._stack.enter_context(contextlib.closing(PythonClient(process)))


@pytest.fixture
def guest():
    with contextlib.ExitStack() as stack:
        yield Guest(Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tgfs-guest-"))), stack)


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """The jobs `sim` and `sim2`, and the writable exports `logs` and `keys`."""
    exports = []
    for name in ("logs", "keys"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(f"{name}\n")
        exports += ["--export", f"{name}={tmp_path / name}:rw"]
    return start_cluster(generate_workload(4, 4, job_count=2, stack_count=3), *exports, mount=False)


def list_share_names(session):
    return [line.split()[0] for line in session.run("share", "--list").stdout.splitlines()[1:]]


def test_nothing_is_shared_by_default(cluster, guest):
    assert list_share_names(cluster) == []
    cluster.directory.chmod(0o755)
    assert guest.run("ls", option=f"--session={cluster.session_directory}").returncode == 1


def test_guest_sees_one_job_as_its_owner_does(cluster, guest):
    guest.get_credential(cluster, "sim2")
    assert (cluster.session_directory / "key").read_text().strip() not in guest.credential.read_text()
    assert guest.run("stacks").stdout == cluster.run("stacks", "sim2").stdout
    assert guest.run("ls").stdout.split() == ["jobs", "nodes"]
    for directory in ("jobs", "nodes/@all/jobs", "nodes/sim0/jobs"):
        assert guest.run("ls", directory).stdout == "sim2\n"
    for arguments in (
        ["top", "sim2", "--iterations=1"],
        ["read", "jobs/sim2/@all:where=rank<3:filter=count/stack"],
    ):
        assert guest.run(*arguments).returncode == 0, guest.run(*arguments).stderr


def test_everything_else_is_refused(cluster, guest):
    cluster.run("mkdir", "groups/mine")
    cluster.run("write", "groups/mine/select", "jobs/sim/@all")
    guest.get_credential(cluster, "sim", "--export", "logs")
    client = guest.start_client()
    assert client.evaluate("session.read_bytes('nodes/sim1/files/logs/file').decode()") == "logs\n"
    for path in [
        *("jobs/sim2/0/stack", "jobs/absent/0/stack", "jobs/@all/@all/stack", "jobs/@sim/0/stack"),
        *("jobs/sim/0/@all", "jobs/sim/0/@stack", "jobs/sim/0/cmdline", "jobs/sim/0/children/0/cmdline"),
        *("nodes/@all/proc/@all/stack", "nodes/sim0/jobs/sim2/0/stack", "nodes/sim0/@all/sim/0/stack"),
        *("nodes/sim0/system/log", "nodes/sim0/files/keys/file", "nodes/sim0/files/@all/file", "views/any/x"),
        *("log", "results/last", "groups/mine/members", "groups/mine/@all/stack", "jobs/sim2/@:partial"),
        *("jobs/sim/@all:filter=plugin/stack", "jobs/sim/@all:new_option=1/stack"),
        "jobs/sim/@all:max_bytes=60000000/stack",
    ]:
        for method in ("read_bytes", "stat", "list_directory"):
            assert client.evaluate(f"session.{method}({path!r})") == "EACCES", (method, path)
    for path in (
        "jobs/sim/../sim2/0/stack",
        "nodes/sim0/files/logs/@..%2Fkeys/file",
        "jobs/sim/@0%2F..%2Fx/stack",
    ):
        assert client.evaluate(f"session.read_bytes({path!r})") in ("EINVAL", "ENOENT"), path
    for expression in [
        "session.write('jobs/sim/@all/ctl', 'stop')",
        "session.write_bytes('nodes/sim0/files/logs/file', b'changed')",
        "session.open_file('nodes/sim0/files/logs/file', os.O_RDONLY | os.O_TRUNC)",
        "session.mkdir('groups/theirs')",
        "session.rmdir('groups/mine')",
        "session.create_group('jobs/sim2/@all').__enter__()",
        "session.create_group('jobs/@all/@all').__enter__()",
        "session.create_group('jobs/sim/@all/children/@all').__enter__()",
        "session.create_group('nodes/@all/proc/@all').__enter__()",
    ]:
        assert client.evaluate(expression) == "EACCES", expression
    for arguments in (["status"], ["topology"], ["down"], ["remove", "sim0"], ["share", "--list"]):
        assert guest.run(*arguments).returncode == 1
    assert cluster.run("read", "nodes/sim0/files/logs/file").stdout == "logs\n"
    assert "stopped" not in cluster.run("read", "jobs/sim/@all:field=state/status").stdout


@pytest.mark.usefixtures("require_fuse")
def test_mount_has_the_same_rights_and_ends_with_the_credential(cluster, guest):
    guest.get_credential(cluster, "sim", "--export", "logs", "--allow", "control")
    cluster.run("--connect", guest.credential, "mount", cluster.mount)
    assert os.listdir(cluster.mount / "jobs") == ["sim"]
    assert [path.read_text() for path in cluster.mount.glob("nodes/sim0/files/*/*")] == ["logs\n"]
    (cluster.mount / "jobs/sim/@all/ctl").write_text("stop\n")
    for path in ("jobs/sim2/@all/ctl", "nodes/sim0/files/logs/file", "nodes/sim0/files/logs/new"):
        with pytest.raises(PermissionError):
            (cluster.mount / path).write_text("stop\n")
    with pytest.raises(PermissionError):
        (cluster.mount / "nodes/sim0/files/logs/file").unlink()
    cluster.run("share", "--revoke", "all")
    wait_until(lambda: str(cluster.mount) not in Path("/proc/mounts").read_text(), "the end of the mount")


@run_in_pid_namespace
def test_each_permission_adds_only_its_files_of_a_real_job(session, guest):
    session.start(mount=False)
    with run_target(*SLEEPER, job="job", rank=0):
        for permission in ("", *FILES_BY_PERMISSION):
            guest.get_credential(session, "job", *(["--allow", permission] if permission else []))
            client = guest.start_client()
            listed_names = guest.run("ls", "jobs/job/0").stdout.split()
            for needed_permission, files in FILES_BY_PERMISSION.items():
                for file in files:
                    outcome = client.evaluate(f"session.open_file('jobs/job/0/{file}').close()")
                    assert (outcome == "EACCES") == (needed_permission != permission), (permission, file)
                assert (files[0] in listed_names) == (needed_permission == permission)
        assert client.evaluate("session.write('jobs/job/@all/ctl', 'stop').is_complete") is True
        assert "state: stopped" in guest.run("read", "jobs/job/0/status").stdout
        session.run("write", "jobs/job/0/ctl", "resume")

        guest.get_credential(session, "job")
        result = guest.run("diagnose", "--threads", "--samples=2", "--interval=50ms", "--format=json")
        assert (result.returncode, result.stderr) == (0, "")
        assert "could not" not in json.loads(result.stdout)["diagnosis"]["summary"]


def test_temporary_group_has_the_rules_of_the_job(cluster, guest):
    guest.get_credential(cluster, "sim", "--allow", "control")
    assert guest.run("stacks", "--stop").stdout == cluster.run("stacks", "sim", "--stop").stdout
    client = guest.start_client()
    group = client.evaluate("(context := session.create_group('jobs/sim/@1-2')).__enter__()")
    assert client.evaluate(f"session.read_bytes('{group}/members').decode()") == "1-2\n"
    assert client.evaluate(f"session.read('{group}/@all/stack').member_count") == 2
    for path in (f"{group}/1/cmdline", f"{group}/@all/@all", f"{group}0/members", "groups"):
        assert client.evaluate(f"session.read_bytes('{path}')") == "EACCES", path
    client.evaluate("context.__exit__(None, None, None)")
    cluster.run("mkdir", group)
    assert client.evaluate(f"session.read_bytes('{group}/members')") == "EACCES"


def test_revocation_ends_open_files_and_no_other_credential(cluster, guest):
    guest.get_credential(cluster, "sim", "--name", "kept")
    kept_client = guest.start_client()
    assert kept_client.evaluate("session.read('jobs/sim/@all/stack').is_complete") is True
    guest.get_credential(cluster, "sim", "--name", "revoked", "--allow", "control")
    client = guest.start_client()
    client.evaluate("(stacks := session.open('jobs/sim/@all/stack'))")
    client.evaluate("(control := session.open('jobs/sim/@all/ctl', os.O_RDWR))")
    assert list_share_names(cluster) == ["kept", "revoked"]
    cluster.run("share", "--revoke", "revoked")
    assert client.evaluate("stacks.read()") == "EKEYREJECTED"
    assert client.evaluate("control.write('stop')") == "EKEYREJECTED"
    assert "revoked" in guest.run("stacks").stderr
    wait_until(lambda: cluster.count_open_groups() == 0)
    assert list_share_names(cluster) == ["kept"]
    assert kept_client.evaluate("session.read('jobs/sim/@all/stack').is_complete") is True


def test_credential_expires(cluster, guest):
    guest.get_credential(cluster, "sim", expires="1s")
    guest.credential.write_text(guest.credential.read_text().replace("expires: 2", "expires: 3"))
    wait_until(lambda: list_share_names(cluster) == [])
    result = guest.run("stacks")
    assert result.returncode == 1
    assert "expired" in result.stderr


def test_credential_outlives_the_front_end_but_not_the_session(cluster, guest):
    guest.get_credential(cluster, "sim")
    client = guest.start_client()
    client.evaluate("(stacks := session.open('jobs/sim/@all/stack', timeout='60s'))")
    cluster.kill_daemons(*cluster.get_daemons("front_end"))
    wait_until(lambda: client.evaluate("stacks.read().is_complete") is True)
    cluster.run("down")
    cluster.start_workload(mount=False)
    assert guest.run("stacks").returncode == 1
    assert client.evaluate("stacks.read()") in ("EKEYREJECTED", "ENOTCONN")


def test_open_files_are_limited_across_connections(cluster, guest):
    guest.get_credential(cluster, "sim")
    first, second = guest.start_client(), guest.start_client()
    assert first.evaluate("len(files := [session.open('jobs/sim/@all/stack') for _ in range(16)])") == 16
    assert second.evaluate("session.read('jobs/sim/@all/stack')") == "EMFILE"
    first.evaluate("files.pop().close()")
    wait_until(lambda: second.evaluate("session.read('jobs/sim/@all/stack').is_complete") is True)


def test_credential_file_is_checked(cluster, guest):
    guest.get_credential(cluster, "sim")
    text = guest.credential.read_text()
    guest.credential.write_bytes(b"\xef\xbb\xbf" + text.strip().replace("\n", "\r\n").encode())
    assert guest.run("ls", "jobs").stdout == "sim\n"
    other_digit = "1" if text[-2] == "0" else "0"
    for content, mode, cause in [
        (text, 0o644, "chmod 600"),
        (text[:-9], 0o600, "whole credential"),
        (text[:-2] + other_digit, 0o600, "is refused"),
    ]:
        guest.credential.write_text(content)
        guest.credential.chmod(mode)
        assert cause in guest.run("ls").stderr


def test_bad_options_share_nothing(cluster):
    cluster.run("share", "--job=sim", "--expires=1h", "--name=first")
    for arguments, cause in [
        (["--job=sim"], "--expires"),
        (["--job=absent", "--expires=1h"], "lists sim, sim2"),
        (["--job=sim", "--expires=0s"], "at least 1s"),
        (["--job=sim", "--expires=1h", "--allow=everything"], "everything"),
        (["--job=sim", "--expires=1h", "--export=absent"], "lists keys, logs"),
        (["--job=sim", "--expires=1h", "--name=../x"], "letters"),
        (["--job=sim", "--expires=1h", "--name=first"], "exists"),
        (["--job=sim", "--expires=1h", "--output=/absent/file"], "/absent"),
        (["--job=sim", "--expires=1h", f"--output={cluster.workload_path}"], "exists"),
        (["--revoke=second"], "no valid credential"),
    ]:
        result = cluster.run("share", *arguments, check=False)
        assert result.returncode in (1, 2)
        assert cause in result.stderr
    assert list_share_names(cluster) == ["first"]
    cluster.run("share", "--revoke=all")
    assert list_share_names(cluster) == []
