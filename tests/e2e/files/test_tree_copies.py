"""`tgfs cp -r`, `tgfs cp --gather`, and the transfers and digests of large files."""

import json
import os
import pty
import random
import subprocess

import pytest

import tgfs
from tgfs_testing.exports import describe_tree


@pytest.fixture
def source(tmp_path):
    root = tmp_path / "work/source"
    (root / "a/@b/empty").mkdir(parents=True)
    (root / "private").mkdir(mode=0o700)
    contents = {
        "a/@b/@all": b"text",
        "a/line\nbreak": b"",
        "large": random.Random(1).randbytes((4 << 20) + 1),
    }
    for name, content in contents.items():
        (root / name).write_bytes(content)
    (root / "large").chmod(0o700)
    (root / "link").symlink_to("a/@b/@all")
    return root


def test_recursive_copy_equals_its_source(cluster, directories, source):
    assert cluster.run("cp", "-r", source, "rw").stdout == "copied 4 files (4194309 bytes) to sim[0-7]\n"
    (source / "link").unlink()
    (source / "link").symlink_to("large")
    (source / "large").write_text("short")
    cluster.run("cp", "-r", source, "rw/")
    cluster.run("cp", "-r", source, "rw/new")
    for path in directories.paths:
        assert describe_tree(path / "source") == describe_tree(path / "new") == describe_tree(source)
    cluster.run("cp", "-r", f"{source}/a/.", "rw")
    assert (directories.paths[5] / "@b/@all").read_text() == "text"


def test_recursive_copy_names_each_incomplete_node(cluster, directories, source):
    os.mkfifo(source / "a/pipe")
    process = cluster.run("cp", "-r", source, "rw", check=False)
    assert (process.returncode, "a/pipe is not a regular file" in process.stderr) == (1, True)
    assert not any(map(describe_tree, directories.paths))
    (source / "a/pipe").unlink()
    (directories.paths[1] / "source").write_text("kept")
    (directories.paths[2] / "source/a/line\nbreak").mkdir(parents=True)
    cluster.kill_daemons("sim7")
    process = cluster.run("cp", "-r", source, "rw/", check=False)
    assert (process.returncode, process.stdout.split()[-1]) == (3, "sim[0,3-6]")
    assert all(f": {node}: " in process.stderr for node in ("sim1", "sim2", "sim7")), process.stderr
    assert (directories.paths[1] / "source").read_text() == "kept"
    assert describe_tree(directories.paths[6] / "source") == describe_tree(source)


def test_gather_copies_each_node_into_its_own_directory(cluster, directories, source, tmp_path):
    (source / "link").unlink()
    cluster.run("cp", "-r", "-w", "sim[0-6]", source, "rw")
    for path in directories.paths[:7]:
        (path / "source" / path.name).write_text(path.name)
    output_directory = tmp_path / "work/gathered"
    process = cluster.run("cp", "--gather", "ro/source", output_directory, check=False)
    assert (process.returncode, "sim[0-6]: is a directory; add -r" in process.stderr) == (1, True)
    cluster.kill_daemons("sim6")
    process = cluster.run("cp", "--gather", "-r", "ro/source", output_directory, check=False)
    assert (process.returncode, process.stdout.split()[-1]) == (3, "sim[0-5]")
    assert [line.count("sim6") + 2 * line.count("sim7") for line in process.stderr.splitlines()] == [1, 2]
    assert sorted(os.listdir(output_directory)) == [f"sim{index}" for index in range(6)]
    for path in directories.paths[:6]:
        assert describe_tree(output_directory / path.name) == describe_tree(path)
    cluster.run("cp", "--gather", "-w", "sim3", "ro/source/sim3", output_directory)
    assert (output_directory / "sim3/sim3").read_text() == "sim3"


def test_progress_bar_is_drawn_on_a_terminal_and_erased(cluster, source):
    controller, terminal = pty.openpty()
    subprocess.run(
        [cluster.program, "cp", "-r", source, "rw"], env=cluster.environment, stderr=terminal, check=True
    )
    os.write(terminal, b"end")
    output = b""
    while not output.endswith(b"end"):
        output += os.read(controller, 65536)
    os.close(controller)
    os.close(terminal)
    assert b"% of 4.0 MiB" in output
    assert output.endswith(b"\r\x1b[Kend")


def test_digests_compare_files_above_the_read_limit(cluster, directories):
    for path in directories.paths[:3]:
        with (path / "large").open("wb") as file:
            os.pwrite(file.fileno(), b"b" if path.name == "sim1" else b"a", 70 << 20)
    assert cluster.run("diff", "-q", "-w", "sim[0-2]", "ro/large").stdout == "differs: sim1 (1 of 3)\n"
    directories.write_files("empty", "")
    result = json.loads(cluster.run("read", "nodes/@all:filter=digest:format=json/files/ro/empty").stdout)[
        "result"
    ]
    # The XXH128 of no bytes.
    assert result == [{"count": 8, "members": "sim[0-7]", "content": "99aa06d3014798d86001c324468d497f 0\n"}]


@pytest.mark.parametrize("seed", range(3))
def test_read_ahead_returns_each_byte_and_each_write(cluster, directories, seed):
    generator = random.Random(seed)
    content = bytearray(generator.randbytes(30 << 20))
    (directories.paths[0] / "large").write_bytes(content)
    path = "nodes/sim0/files/rw/large"
    with tgfs.Session(cluster.session_directory) as session, session.open_file(path) as reader:
        offset = 0
        while data := reader.read_range(offset, generator.choice([100_001, 1 << 20, 1 << 20, 2_500_000])):
            is_equal = data == content[offset : offset + len(data)]
            assert is_equal, offset
            offset += len(data)
            step = generator.choices(["read", "write", "append", "seek"], weights=[30, 2, 2, 1])[0]
            if step == "write":
                start = min(offset + generator.randrange(6 << 20), len(content))
                content[start : start + 8] = new_data = generator.randbytes(8)
                with session.open_file(path, os.O_WRONLY) as writer:
                    writer.write_bytes(new_data, start)
            elif step == "append":
                content += b"appended"
                with (directories.paths[0] / "large").open("ab") as file:
                    file.write(b"appended")
            elif step == "seek":
                offset = max(offset - generator.randrange(4 << 20), 0)
    assert offset == len(content)


def test_shared_upload_keeps_the_old_file_without_every_part(cluster, directories):
    directories.write_files("file", "old")
    header = b"6 644 17\n"
    with tgfs.Session(cluster.session_directory) as session:
        first = session.open("nodes/@sim[0-1]/upload/rw/file", os.O_RDWR)
        second = session.open("nodes/@sim0/upload/rw/file", os.O_RDWR)
        first.write(header + b"ab")
        second.write(header)
        second.write(b"cd", len(header) + 2)
        second.close()
        assert directories.read_files("file")[:2] == [b"old", b"old"]
        with pytest.raises(tgfs.WriteError, match="sim1"):
            first.write(b"ef", len(header) + 4)
    assert directories.read_files("file")[:2] == [b"abcdef", b"old"]
