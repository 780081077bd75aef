"""Exported files through the mount and the command line: open flags, offsets and large files."""

import errno
import os
import random
import shutil
import subprocess

import pytest

import tgfs
from tgfs_testing import generate_workload, raises_errno

NODES = ("sim0", "sim1", "sim2")
GROUP_PATH = "@all/files/data/file"
SINGLE_PATH = "sim1/files/data/file"


@pytest.fixture
def cluster(start_cluster, tmp_path):
    for node in NODES:
        (tmp_path / node).mkdir()
    return start_cluster(generate_workload(len(NODES), 1), "--export", f"data={tmp_path}/{{node}}:rw")


@pytest.fixture(params=["nodes", "groups/hosts"])
def root(request, cluster):
    """Return a directory with an entry for each node."""
    cluster.run("mkdir", "groups/hosts")
    cluster.run("write", "groups/hosts/select", "nodes/@all")
    return request.param


@pytest.fixture
def read_copies(tmp_path):
    return lambda: {(tmp_path / node / "file").read_bytes() for node in NODES}


def test_shell_redirections(cluster, root, tmp_path, read_copies):
    (tmp_path / "sim1/file").write_text("only on one node\n")
    steps = {
        'echo one > "$0"': b"one\n",
        'echo two >> "$0"': b"one\ntwo\n",
        'printf "a\\nb\\n" > "$0"': b"a\nb\n",
        ': > "$0"; stat "$0"': b"",
    }
    for script, expected in steps.items():
        subprocess.run(["bash", "-ec", script, cluster.mount / root / GROUP_PATH], check=True)
        assert read_copies() == {expected}


def test_touch_and_truncate(cluster, root, read_copies):
    path = cluster.mount / root / GROUP_PATH
    assert subprocess.run(["touch", path], check=False).returncode == 1
    path.write_text("content")
    subprocess.run(["touch", path], check=True)
    assert read_copies() == {b"content"}
    os.truncate(path, 0)
    assert read_copies() == {b""}


def test_offset_option_is_the_origin_of_the_writes(cluster, root, tmp_path, read_copies):
    (cluster.mount / root / GROUP_PATH).write_text("0123456789")
    with (cluster.mount / root / "@all:offset=4/files/data/file").open("r+b", buffering=0) as file:
        file.write(b"ab")
        assert read_copies() == {b"0123ab6789"}
        os.pwrite(file.fileno(), b"c", 3)
        os.posix_fallocate(file.fileno(), 0, 7)
        with raises_errno(errno.ESPIPE):
            file.seek(0, os.SEEK_END)
    assert read_copies() == {b"0123ab6c89\0"}
    assert subprocess.run(["truncate", "-s+1", file.name], check=False).returncode == 1
    assert read_copies() == {b"0123ab6c89\0"}


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_CREAT])
def test_open_without_a_position_is_refused(cluster, root, tmp_path, flags):
    (tmp_path / "sim1/file").write_text("old")
    with raises_errno(errno.ESPIPE):
        os.open(cluster.mount / root / GROUP_PATH, flags)
    assert [path.read_text() for path in tmp_path.glob("sim*/*")] == ["old"]


@pytest.mark.parametrize("flag", [os.O_TRUNC, os.O_APPEND])
def test_truncation_and_append_imply_creation(cluster, root, tmp_path, read_copies, flag):
    (tmp_path / "sim1/file").touch()
    os.close(os.open(cluster.mount / root / GROUP_PATH, os.O_WRONLY | flag))
    assert read_copies() == {b""}


def test_appends_appear_at_once_unless_they_repeat_the_file(cluster, root, read_copies):
    with (cluster.mount / root / GROUP_PATH).open("ab", buffering=0) as file:
        file.write(b"a")
        assert read_copies() == {b"a"}
        file.write(b"b")
        assert read_copies() == {b"ab"}
    with (cluster.mount / root / GROUP_PATH).open("ab", buffering=0) as file:
        file.write(b"ab")
        assert read_copies() == {b"ab"}
        file.write(b"c")
        assert read_copies() == {b"ababc"}
    descriptor = os.open(file.name, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    os.write(descriptor, b"ababc")
    assert read_copies() == {b"ababc" * 2}
    os.close(descriptor)


def test_oversized_group_write_leaves_the_files_unchanged(cluster, root, read_copies):
    cluster.run("write", f"{root}/{GROUP_PATH}", "old")
    assert (
        "at most 524288 bytes"
        in cluster.run("write", f"{root}/{GROUP_PATH}", stdin="x" * 524289, check=False).stderr
    )
    with tgfs.Session(cluster.session_directory) as session, raises_errno(errno.EFBIG):
        session.write(f"{root}/{GROUP_PATH}", bytes(65 << 20))
    cluster.run("write", "--append", f"{root}/{GROUP_PATH}", stdin="new")
    assert read_copies() == {b"old\nnew"}


def test_large_group_write_through_the_mount_is_whole(cluster, root, read_copies):
    content = random.Random(1).randbytes(3 << 20)
    (cluster.mount / root / GROUP_PATH).write_bytes(content)
    assert read_copies() == {content}


@pytest.mark.parametrize("path", [SINGLE_PATH, GROUP_PATH])
def test_creation_is_immediate_and_a_replacement_keeps_the_inode(cluster, root, tmp_path, path):
    local_path = tmp_path / "sim1/file"
    with (cluster.mount / root / path).open("x"):
        assert local_path.exists()
        with pytest.raises(FileExistsError):
            (cluster.mount / root / path).open("x")
    with local_path.open("ab", buffering=0) as job_log:
        job_log.write(b"old content\n")
        with (cluster.mount / root / path).open("wb", buffering=0) as file:
            assert local_path.read_bytes() == b"old content\n"
            file.write(b"tool\n")
            assert local_path.read_bytes() == (b"tool\n" if path == SINGLE_PATH else b"old content\n")
        job_log.write(b"job\n")
    assert local_path.read_bytes() == b"tool\njob\n"
    subprocess.run(
        ["sh", "-c", '{ echo out; echo error >&2; } > "$0" 2>> "$0"', cluster.mount / root / path], check=True
    )
    assert local_path.read_bytes() == b"out\nerror\n"
    os.truncate(cluster.mount / root / path, 3)
    assert local_path.read_bytes() == b"out"


def test_flag_after_a_word_is_refused(cluster, root, read_copies):
    path = f"{root}/{GROUP_PATH}"
    cluster.run("write", path, "old")
    for words in (["ls", "-a"], ["df", "-h"], ["df", "--help"]):
        assert cluster.run("write", path, *words, check=False).returncode == 2
    cluster.run("write", path, "-a", "c", "++")
    cluster.run("write", "-a", path, "--", "ls", "-a")
    assert read_copies() == {b"old\nc ++\nls -a\n"}
    assert "--append" in cluster.run("write", "-h").stdout


def test_touch_creates_the_missing_members(cluster, root, tmp_path, read_copies):
    (tmp_path / "sim1/file").touch()
    subprocess.run(["touch", "--date=@1000000000", cluster.mount / root / GROUP_PATH], check=True)
    assert read_copies() == {b""}
    assert {(tmp_path / node / "file").stat().st_mtime for node in NODES} == {1_000_000_000}


def test_read_only_open_creates_a_lock_file(cluster, root, tmp_path):
    os.close(os.open(cluster.mount / root / SINGLE_PATH, os.O_RDONLY | os.O_CREAT))
    assert (tmp_path / "sim1/file").exists()


def test_only_a_quorum_accepts_an_unwritable_member(cluster, root, tmp_path):
    (tmp_path / "sim0/file").write_text("old")
    os.mkfifo(tmp_path / "sim2/file")
    with raises_errno(errno.EINVAL):
        (cluster.mount / root / GROUP_PATH).open("wb")
    assert (tmp_path / "sim0/file").read_text() == "old"
    assert not (tmp_path / "sim1/file").exists()
    assert "0 of 3 members ok" in (cluster.mount / "results/last").read_text()
    with raises_errno(errno.EIO):
        (cluster.mount / root / "@all:quorum=2/files/data/file").write_text("new")
    assert [(tmp_path / node / "file").read_text() for node in NODES[:2]] == ["new", "new"]
    assert "failed: sim2" in (cluster.mount / "results/last").read_text()


def test_large_files(cluster, root, tmp_path, read_copies):
    content, single = random.Random(1).randbytes(9_000_001), cluster.mount / root / SINGLE_PATH
    single.write_bytes(content)
    assert single.stat().st_size == len(content)
    assert subprocess.check_output(["tail", "-c10", single]) == content[-10:]
    assert shutil.copyfile(single, tmp_path / "copy").read_bytes() == content
    with (
        tgfs.Session(cluster.session_directory) as session,
        session.open_file(f"{root}/{SINGLE_PATH}") as file,
    ):
        assert file.read_range(5_000_000, 10) == content[5_000_000:][:10]
        assert file.read_bytes() == content
    subprocess.run(["cp", tmp_path / "copy", cluster.mount / root / GROUP_PATH], check=True)
    assert read_copies() == {content}
    cluster.run("write", f"{root}/{SINGLE_PATH}", stdin="line\n" * 300_000)
    assert cluster.run("read", f"{root}/{SINGLE_PATH}").stdout == "line\n" * 300_000


def test_single_file_shows_appended_and_written_bytes(cluster, root, tmp_path):
    with (cluster.mount / root / SINGLE_PATH).open("w+b", buffering=0) as file:
        file.write(b"one")
        assert file.read() == b""
        with (tmp_path / "sim1/file").open("ab") as original:
            original.write(b"two")
        assert file.read() == b"two"
        assert os.pread(file.fileno(), 100, 0) == b"onetwo"


def test_leading_at_sign_is_doubled(cluster, root, tmp_path):
    directory = cluster.mount / root / "sim1/files/data"
    (directory / "@@all").write_text("real name")
    assert (tmp_path / "sim1/@all").read_text() == "real name"
    assert {path.name: path.read_text() for path in directory.iterdir()} == {"@@all": "real name"}
