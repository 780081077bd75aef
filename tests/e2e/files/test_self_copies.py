"""Copies of a member onto its own group, beside other readers and writers of the mount."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tgfs_testing import generate_workload

CHUNK_BYTES = 8192
CONTENT = b"".join(b"%07d\n" % number for number in range(4 * CHUNK_BYTES // 8))


@pytest.fixture
def files(start_cluster, tmp_path):
    """Return the local paths of two members, the first one's path on the mount, and their group's."""
    local_paths = [tmp_path / f"sim{index}/log" for index in range(2)]
    for path in local_paths:
        path.parent.mkdir()
        path.write_bytes(CONTENT)
    mount = start_cluster(generate_workload(2, 1), "--export", f"data={tmp_path}/{{node}}:rw").mount
    return local_paths, mount / "nodes/sim0/files/data/log", mount / "nodes/@all/files/data/log"


def append_line(path):
    with path.open("ab") as file:
        file.write(b"line\n")


def copy_beside_appender(source_path, member, group):
    """Act as `cat SOURCE >> GROUP`, while another thread appends a line after each large write."""
    with (
        ThreadPoolExecutor(1) as executor,
        source_path.open("rb", buffering=0) as source,
        group.open("ab", buffering=0) as destination,
    ):
        for _ in range(100):
            chunk = source.read(CHUNK_BYTES)
            if not chunk:
                return
            destination.write(chunk)
            if len(chunk) == CHUNK_BYTES:
                executor.submit(append_line, member).result()
    pytest.fail("the copy does not reach the end of its source")


def test_append_of_a_member_beside_another_appender_adds_its_content_once(files):
    local_paths, member, group = files
    copy_beside_appender(member, member, group)
    copied = CONTENT + b"line\n" * 4
    assert [path.read_bytes() for path in local_paths] == [copied + copied, CONTENT + copied]


def test_copy_is_recognized_if_the_kernel_splits_its_reads(files):
    local_paths, member, group = files
    content = b"".join(b"%07d\n" % number for number in range(768 << 7))
    for path in local_paths:
        path.write_bytes(content)
    with (
        ThreadPoolExecutor(1) as executor,
        member.open("rb", buffering=0) as source,
        group.open("ab", buffering=0) as destination,
    ):
        for _ in range(2):
            destination.write(source.read(512 << 10))
        executor.submit(append_line, member).result()
        assert source.read() == b"line\n"


def test_append_of_a_member_by_its_local_path_ends_beside_another_appender(files):
    local_paths, member, group = files
    copy_beside_appender(local_paths[0], member, group)
    assert local_paths[1].read_bytes().startswith(CONTENT * 2)


def test_later_append_of_the_copying_thread_follows_the_copy(files):
    local_paths, member, group = files
    with member.open("rb", buffering=0) as source, group.open("ab", buffering=0) as destination:
        destination.write(source.read(CHUNK_BYTES))
        append_line(member)
    assert local_paths[0].read_bytes() == CONTENT + CONTENT[:CHUNK_BYTES] + b"line\n"


@pytest.mark.parametrize("is_group", [False, True])
@pytest.mark.parametrize("read_size", [0, CHUNK_BYTES])
def test_idle_reader_refuses_no_replacement_by_a_prefix(files, is_group, read_size):
    local_paths, member, group = files
    with member.open("rb", buffering=0) as reader:
        reader.read(read_size)
        (group if is_group else member).write_bytes(CONTENT[:8])
        assert local_paths[0].read_bytes() == CONTENT[:8]


@pytest.mark.parametrize("read_size", [0, CHUNK_BYTES])
def test_interrupted_copy_keeps_its_source_while_the_reader_is_open(files, read_size):
    local_paths, member, group = files
    with member.open("rb", buffering=0) as source:
        destination = os.open(group, os.O_WRONLY | os.O_TRUNC)
        os.fstat(destination)
        os.write(destination, source.read(read_size))
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            os.close(destination)
    assert [path.read_bytes() for path in local_paths] == [CONTENT] * 2
