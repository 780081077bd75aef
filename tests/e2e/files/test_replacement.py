"""`tgfs write` and `tgfs cp` replace a file whole or not at all, and keep who has access."""

import os
import subprocess

import pytest

import tgfs
from tgfs_testing import wait_until
from tgfs_testing.processes import run_in_pid_namespace

FILE_PATH = "nodes/sim0/files/data/file"


@pytest.fixture
def directory(session, tmp_path):
    path = tmp_path / "data"
    path.mkdir()
    (path / "file").write_text("old")
    session.start("--simulate", 1, "--export", f"data={path}:rw", mount=False)
    return path


def start_large_write(session):
    """Return `tgfs write`, which has sent a part of its input and waits for more."""
    process = subprocess.Popen(
        [session.program, "write", FILE_PATH], env=session.environment, stdin=subprocess.PIPE
    )
    process.stdin.write(bytes(4 << 20))
    process.stdin.flush()
    return process


def read_acl(path):
    return subprocess.check_output(["getfacl", "--absolute-names", path], text=True)


def test_killed_write_keeps_the_old_content(session, directory):
    with start_large_write(session) as process:
        assert (directory / "file").read_text() == "old"
        process.kill()
    wait_until(lambda: session.count_open_groups() == 0, "the close of the file")
    assert (directory / "file").read_text() == "old"
    with start_large_write(session) as process:
        (directory / "file").chmod(0o600)
    assert process.returncode == 0
    assert (directory / "file").read_bytes() == bytes(4 << 20)
    assert (directory / "file").stat().st_mode & 0o777 == 0o600


@run_in_pid_namespace
def test_full_disk_keeps_the_old_content(session, directory):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", directory], check=True)
    (directory / "file").write_text("old")
    assert "No space" in session.run("write", FILE_PATH, stdin="x" * (2 << 20), check=False).stderr
    with tgfs.Session(session.session_directory) as client, pytest.raises(OSError, match="No space"):
        client.write_bytes(FILE_PATH, bytes(2 << 20))
    assert {path.name: path.read_text() for path in directory.iterdir()} == {"file": "old"}


@run_in_pid_namespace
def test_down_removes_a_named_temporary_file(session, directory, tmp_path):
    """bindfs has no O_TMPFILE, like NFS."""
    storage = tmp_path / "storage"
    storage.mkdir()
    (directory / "file").unlink()
    subprocess.run(["bindfs", storage, directory], check=True)
    with start_large_write(session) as process:
        wait_until(lambda: list(storage.glob(".tgfs-*")), "the temporary file")
        session.run("down")
        process.kill()
    assert not list(storage.glob(".tgfs-*"))


@pytest.mark.parametrize("option", ["--modify=user:daemon:rw", "--remove-all"])
def test_replacement_keeps_the_acl_and_inherits_none(session, directory, option):
    path = directory / "file"
    path.chmod(0o640)
    subprocess.run(["setfacl", option, path], check=True)
    subprocess.run(["setfacl", "--default", "--modify=user:nobody:rw", directory], check=True)
    os.setxattr(path, "user.origin", b"job")
    expected_acl = read_acl(path)
    session.run("write", FILE_PATH, "new")
    assert (path.read_text(), read_acl(path)) == ("new\n", expected_acl)
    assert os.getxattr(path, "user.origin") == b"job"


def test_tail_sees_rotations_while_its_output_is_blocked(session, directory):
    path = directory / "file"
    path.write_text("backlog\n" * 30_000)
    node_pid = session.get_topology()["sim0"].pid

    def is_pinned():
        links = subprocess.run(
            ["find", f"/proc/{node_pid}/fd", "-lname", path], capture_output=True, check=False
        )
        return bool(links.stdout)

    command = [session.program, "tail", "-f", "-n30000", "--interval", "20ms", "data/file"]
    with subprocess.Popen(command, env=session.environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "sim0: backlog\n"
            for line in ("second", "third"):
                path.unlink()
                path.write_text(f"{line}\n")
                wait_until(is_pinned, "a poll")
            lines = [process.stdout.readline() for _ in range(30_001)]
            assert lines[-3:] == ["sim0: backlog\n", "sim0: second\n", "sim0: third\n"]
        finally:
            process.kill()
