"""Ordinary programs and calls give on the mount what they give on the node's own files, or are refused."""

import errno
import fcntl
import mmap
import os
import random
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from tgfs_testing import generate_workload, raises_errno

# $1 is the file, and $2 a local path that does not exist yet.
FILE_READERS = [
    'cat "$1"',
    'cat "$1" > "$2" && cat "$2"',
    'cat /dev/stdin < "$1"',
    'cp "$1" "$2" && cat "$2"',
    'dd if="$1" bs=1000 skip=1 status=none',
    'grep -ac 1 "$1"',
    'head -n 2 "$1"',
    'tail -n 2 "$1"',
    'tail -c 100 "$1"',
    'tac "$1"',
    'wc -c < "$1"',
    'less -f "$1"',
    'gzip -c "$1" | zcat',
    'tar -cf - "$1" | tar -xOf -',
    'rsync "$1" "$2" && cat "$2"',
    'echo other > "$2" && git diff --no-index --text "$1" "$2" | tail -n +5',
    f'{sys.executable} -c "import shutil, sys; shutil.copyfile(*sys.argv[1:])" "$1" "$2" && cat "$2"',
]

# These run in the directory of the export.
TREE_READERS = [
    "find . -printf '%p %y %l\\n' | sort",
    "find . -type f -printf '%p %s %T@\\n' | sort",
    "find -L . -type f | sort",
    "grep -r data . | sort",
    "du -a | cut -f 2 | sort",
    "tar -cf - . | tar -tvf - | cut -d : -f 2 | cut -c 3- | sort",
    'rsync -rlt . "$2" && diff -r --no-dereference . "$2"',
    'cp -r . "$2" && diff -r --no-dereference . "$2"',
]


@pytest.fixture
def export(tmp_path):
    (tmp_path / "export").mkdir()
    return tmp_path / "export"


@pytest.fixture
def node(start_cluster, export):
    """The directory of a node on the mount."""
    cluster = start_cluster(
        generate_workload(1, 1), "--export", f"data={export}:rw", "--export", "proc=/proc"
    )
    return cluster.mount / "nodes/sim0"


@pytest.fixture
def mounted(node):
    return node / "files/data"


@pytest.fixture
def run_reader(tmp_path_factory):
    def run(command, directory, name=""):
        output_path = tmp_path_factory.mktemp("output") / "output"
        arguments = ["bash", "-o", "pipefail", "-c", command, "reader", name, output_path]
        process = subprocess.run(arguments, cwd=directory, stdout=subprocess.PIPE, check=False)
        return process.returncode, process.stdout

    return run


@pytest.mark.parametrize("size", [0, 1, 4096, 5000, 3_000_001])
def test_programs_read_an_exported_file(export, mounted, run_reader, size):
    (export / "file").write_text(random.Random(size).randbytes(size).hex("\n", 30)[:size])
    for command in FILE_READERS:
        assert run_reader(command, mounted, "file") == run_reader(command, export, "file"), command


@pytest.mark.parametrize("directory", ["files/proc", "system"])
def test_programs_read_a_file_without_a_size(node, run_reader, directory):
    for command in FILE_READERS:
        assert run_reader(command, node / directory, "version") == run_reader(command, "/proc", "version"), (
            command
        )


def test_programs_traverse_symbolic_links(export, mounted, run_reader):
    (export / "run/step").mkdir(parents=True)
    for name in ("result", "run/log"):
        (export / name).write_text("data\n")
    links = {
        "run/project": "..",
        "latest": "run/step",
        "run/step/log": "../log",
        "lost": "none",
        "loop": "loop",
    }
    for name, target in links.items():
        (export / name).symlink_to(target)
    for command in TREE_READERS:
        assert run_reader(command, mounted) == run_reader(command, export), command
    for path in ("run/project/run/project/result", "latest/log", "latest/../log"):
        assert (mounted / path).read_text() == "data\n"


def test_symbolic_links_stay_in_their_export(export, mounted):
    (export / "a/b").mkdir(parents=True)
    for path in (export / "file", export / "@all", export.parent / "secret"):
        path.write_text(path.name)
    (export / "a/root").symlink_to("..")
    targets = {
        f"{export}/file": "../file",
        "b/../../file": "../file",
        "root/a/../file": "../file",
        "../@all": "../@@all",
    }
    for index, (target, expected) in enumerate(targets.items()):
        (export / f"a/{index}").symlink_to(target)
        assert (mounted / f"a/{index}").readlink() == Path(expected)
        assert (mounted / f"a/{index}").read_text() == Path(target).name
    escapes = [
        export.parent / "secret",
        f"{export}/../secret",
        "../../secret",
        "root/../secret",
        "../" * 40 + "proc/version",
    ]
    for index, target in enumerate(escapes):
        (export / f"a/escape{index}").symlink_to(target)
        assert (mounted / f"a/escape{index}").is_symlink()
        for call in (Path.readlink, Path.read_text):
            with raises_errno(errno.EACCES):
                call(mounted / f"a/escape{index}")


def test_traversal_of_a_group_ends_at_a_cycle(export, node):
    (export / "run").mkdir()
    (export / "run/project").symlink_to("..")
    (export / "result").write_text("data\n")
    group = node.parent / "@all/files/data"
    assert subprocess.run(["find", group, "-name", "result"], stdout=subprocess.PIPE).stdout.count(b"\n") == 1
    with raises_errno(errno.ELOOP):
        os.listdir(group / "run/project")
    assert "data" in (group / "run/project/result").read_text()


def test_listed_export_has_its_real_time(export, node):
    os.utime(export, (1000, 1000))
    os.listdir(node / "files")
    descriptor = os.open(node / "files/data", os.O_RDONLY)
    assert os.fstat(descriptor).st_mtime == 1000
    os.utime(export, (2000, 2000))
    assert (node / "files/data").stat().st_mtime == os.fstat(descriptor).st_mtime == 2000
    os.close(descriptor)


def test_each_walk_sees_the_current_type(export, mounted):
    for _ in range(2):
        (export / "entry").mkdir()
        descriptor = os.open(mounted / "entry", os.O_RDONLY)
        (export / "entry").rmdir()
        assert not (mounted / "entry").exists()
        (export / "entry").write_text("first ")
        with (mounted / "entry").open("a") as file:
            file.write("second")
        assert (mounted / "entry").read_text() == "first second"
        assert stat.S_ISDIR(os.fstat(descriptor).st_mode)
        os.close(descriptor)
        (export / "entry").unlink()


def send_to_pipe(source, pipe, offset):
    return os.sendfile(pipe, source, offset, 1 << 16)


def splice_to_pipe(source, pipe, offset):
    return os.splice(source, pipe, 1 << 16, offset)


def check_transfers(source, offset, expected):
    read_end, write_end = os.pipe()
    for transfer in (send_to_pipe, splice_to_pipe):
        try:
            size = transfer(source, write_end, offset)
        except OSError as error:
            assert error.errno == errno.EINVAL
        else:
            assert (os.read(read_end, size) if size else b"") == expected
    os.close(read_end)
    os.close(write_end)


@pytest.mark.parametrize("size", [0, 6, 4096, 9000])
@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_sendfile_and_splice_are_current_or_refused(export, mounted, size, mode):
    for prepare in (lambda _: None, os.fstat, lambda source: os.read(source, 1 << 16)):
        (export / "file").write_bytes(b"a" * size)
        with (mounted / "file").open(mode, buffering=0) as source:
            for content in (b"a" * size, b"b" * size, b"b" * size + b"appended", b"c"):
                prepare(source.fileno())
                (export / "file").write_bytes(content)
                for offset in (size, 0):
                    check_transfers(source.fileno(), offset, content[offset:])


def test_sendfile_of_a_result_is_current_or_refused(node):
    with (node.parent / "@all/files/proc/version").open("rb", buffering=0) as source:
        content = source.read()
        with raises_errno(errno.EINVAL):
            source.seek(0, os.SEEK_END)
        for offset in (1, 0):
            check_transfers(source.fileno(), offset, content[offset:])


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_private_mapping_has_the_content_at_its_call(export, mounted, mode):
    (export / "file").touch()
    with (mounted / "file").open(mode) as source:
        for content in (b"a" * 9000, b"b" * 9000, b"c" * 500_000, b"d"):
            (export / "file").write_bytes(content)
            with raises_errno(errno.ENODEV):
                mmap.mmap(source.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ)
            with mmap.mmap(source.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                assert mapping[:] == content


@pytest.mark.parametrize("mode", ["r+b", "w+b"])
def test_writable_descriptor_can_be_mapped_privately(export, mounted, mode):
    (export / "file").write_bytes(b"old")
    content = b"a" * 500_000
    with (mounted / "file").open(mode, buffering=0) as file:
        file.write(content)
        check_transfers(file.fileno(), len(content) - 9, content[-9:])
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            assert mapping[:1] == b"a"
            file.write(b"b")
            file.truncate(len(content))
            file.write(b"c")
            assert mapping[:] == content


def test_transfers_after_a_seek_to_the_end_are_current_after_each_fstat(export, mounted):
    (export / "file").touch()
    with (mounted / "file").open("rb", buffering=0) as source:
        assert source.seek(0, os.SEEK_END) == 0
        for time, content in enumerate((b"old", b"new", b"new and longer")):
            (export / "file").write_bytes(content)
            os.utime(export / "file", (time, time))
            os.fstat(source.fileno())
            check_transfers(source.fileno(), 0, content)


def test_locks_are_refused(export, mounted):
    (export / "file").touch()
    with (mounted / "file").open("r+") as file:
        for lock_file in (fcntl.flock, fcntl.lockf):
            for kind in (fcntl.LOCK_SH, fcntl.LOCK_EX):
                with raises_errno(errno.ENOLCK):
                    lock_file(file, kind)
            lock_file(file, fcntl.LOCK_UN)


@pytest.mark.parametrize("mode", ["r", "r+", "a"])
def test_open_without_a_lookup_opens_the_path_or_fails(export, mounted, mode):
    (export / "log").write_text("old")
    with (mounted / "log").open(mode) as file:
        reopened = Path(f"/dev/fd/{file.fileno()}")
        assert reopened.read_text() == "old"
        (export / "log").rename(export / "log.1")
        for _ in ("missing", "replaced"):
            for second_mode in ("r", "a", "w"):
                with raises_errno(errno.ESTALE):
                    reopened.open(second_mode)
            (export / "log").write_text("new")
    assert [(export / name).read_text() for name in ("log.1", "log")] == ["old", "new"]
