"""Compares seeded random opens, writes, appends, replacements and reads with a model of the nodes' disks."""

import contextlib
import errno
import json
import os
import random
import subprocess

import pytest

import tgfs
from tgfs_testing import generate_workload
from tgfs_testing.processes import run_in_pid_namespace

NODES = ("sim0", "sim1", "sim2")
FILE_NAMES = ("first", "second")
DISK_BYTES = 16 << 20
MAX_FILE_BYTES = 2 << 20
STEP_COUNT = 120


def apply_write(content, data, offset):
    """Return `content` after a write at `offset`, or after an append if that is None."""
    offset = len(content) if offset is None else offset
    return content[:offset].ljust(offset, b"\0") + data + content[offset + len(data) :] if data else content


class MountFile:
    def __init__(self, cluster, path, flags):
        self.descriptor = os.open(cluster.mount / path, flags)

    def write(self, data, offset):
        assert os.pwrite(self.descriptor, data, offset or 0) == len(data)

    def read(self):
        return b"".join(iter(lambda: os.read(self.descriptor, 1 << 20), b""))

    def close(self):
        os.close(self.descriptor)


class LibraryFile:
    def __init__(self, session, path, flags):
        self.file = session.open_file(path, flags)
        self.read, self.close = self.file.read_bytes, self.file.close

    def write(self, data, offset):
        self.file.write_bytes(data, offset or 0)


class ModelRun:
    def __init__(self, cluster, session, root, seed):
        self.cluster, self.session, self.root = cluster, session, root
        self.generator = random.Random(seed)
        self.contents = {(node, name): b"" for node in NODES for name in FILE_NAMES}
        for node, name in self.contents:
            (root / node / name).touch()
        self.dead_nodes, self.full_nodes = set(), set()

    def read_disk(self, node, name):
        return (self.root / node / name).read_bytes()

    def check_disks(self):
        for (node, name), expected in self.contents.items():
            actual = self.read_disk(node, name)
            is_equal = actual == expected
            assert is_equal, f"{node}/{name}: expected {len(expected)} bytes, got {len(actual)}"
        for node in NODES:
            assert set(os.listdir(self.root / node)) - {"filler"} == set(FILE_NAMES)

    def toggle_node(self):
        if self.dead_nodes:
            self.cluster.start_daemons(self.dead_nodes.pop())
            self.cluster.wait_until_healthy()
        else:
            self.dead_nodes.add(self.generator.choice(NODES))
            self.cluster.kill_daemons(*self.dead_nodes)

    def toggle_disk(self):
        if self.full_nodes:
            (self.root / self.full_nodes.pop() / "filler").unlink()
            return
        node = self.generator.choice(NODES)
        self.full_nodes.add(node)
        with contextlib.suppress(OSError):
            (self.root / node / "filler").write_bytes(bytes(DISK_BYTES))

    def generate_data(self, max_size):
        return self.generator.randbytes(
            self.generator.randint(1, self.generator.choice([50, 20_000, max_size]))
        )

    def open_file(self, is_mount, path, flags):
        return MountFile(self.cluster, path, flags) if is_mount else LibraryFile(self.session, path, flags)

    def read_file(self):
        node, name = self.generator.choice(list(self.contents))
        try:
            file = self.open_file(
                self.generator.random() < 0.5, f"nodes/{node}/files/data/{name}", os.O_RDONLY
            )
        except OSError:
            assert node in self.dead_nodes
            return
        with contextlib.closing(file):
            is_equal = file.read() == self.contents[node, name]
        assert is_equal

    def copy_file(self):
        name, data = self.generator.choice(FILE_NAMES), self.generate_data(1_200_000)
        (self.root / "source").write_bytes(data)
        process = self.cluster.run("cp", self.root / "source", f"data/{name}", check=False)
        for node in set(NODES) - self.dead_nodes:
            if node not in self.full_nodes or self.read_disk(node, name) == data:
                self.contents[node, name] = data
        is_complete = not self.dead_nodes and all(self.contents[node, name] == data for node in NODES)
        assert process.returncode == (0 if is_complete else 3), process.stderr

    def write_file(self):
        kind = self.generator.choice(["single", "group", "named"])
        nodes = {self.generator.choice(NODES)} if kind == "single" else set(NODES)
        with contextlib.ExitStack() as stack:
            directory = f"nodes/{min(nodes)}" if kind == "single" else "nodes/@all:format=json"
            if kind == "named":
                directory = stack.enter_context(self.session.create_group("nodes/@all")) + "/@all:format=json"
            self.write_members(directory, nodes)

    def write_members(self, directory, nodes):
        name, is_mount = self.generator.choice(FILE_NAMES), self.generator.random() < 0.5
        is_group = len(nodes) > 1
        flag = self.generator.choice([0, os.O_APPEND, os.O_TRUNC])
        if any(len(self.contents[node, name]) > MAX_FILE_BYTES for node in nodes):
            flag = os.O_TRUNC
        print(f"  {directory} {name}: is_mount={is_mount} flag={flag:#o}")
        members = nodes - self.dead_nodes
        must_fail = not members or (is_mount and flag == os.O_TRUNC and members != nodes)
        try:
            file = self.open_file(is_mount, f"{directory}/files/data/{name}", os.O_RDWR | os.O_CREAT | flag)
        except OSError:
            assert must_fail
            return
        assert not must_fail
        if is_mount and flag == os.O_TRUNC:
            self.contents.update({(node, name): b"" for node in members})
        # These keep their old file until a write replaces it.
        unreplaced_nodes = set(members) if flag == os.O_TRUNC and not is_mount else set()
        written_end = 0
        with contextlib.closing(file):
            for _ in range(self.generator.randint(1, 4)):
                self.check_disks()
                data = self.generate_data(500_000 if is_group and not is_mount else 900_000)
                offset = self.generator.choice([0, written_end, self.generator.randrange(30_000)])
                can_replace = written_end == 0 or (offset == 0 and len(data) >= written_end)
                written_end = max(written_end, offset + len(data))
                write = (data, None if flag == os.O_APPEND else offset)
                print(f"    {len(data)} bytes at {write[1]}")
                ok_nodes, unknown_nodes = self.send_write(file, nodes, write)
                assert ok_nodes <= members
                for node in members:
                    if node not in unreplaced_nodes:
                        self.check_write((node, name), write, node in ok_nodes, node in unknown_nodes)
                    elif node in ok_nodes:
                        assert can_replace
                        self.contents[node, name] = apply_write(b"", *write)
                        unreplaced_nodes.remove(node)
                    else:
                        assert node in self.full_nodes or not can_replace
                if not is_group and not ok_nodes:
                    break  # The descriptor refuses further writes.
                if self.generator.random() < 0.1:
                    self.toggle_disk()
                if is_group and self.generator.random() < 0.1:
                    self.toggle_node()
                    members -= self.dead_nodes  # For good: a restarted node server has left the group.

    @staticmethod
    def send_write(file, nodes, write):
        """Return the nodes that have confirmed the write, and those that may have applied a part."""
        error_code = 0
        try:
            file.write(*write)
        except OSError as error:
            error_code = error.errno
        if len(nodes) == 1:
            return (set() if error_code else nodes), (nodes if error_code == errno.EINPROGRESS else set())
        members = json.loads(file.read())["members"]
        ok_nodes = set(tgfs.NameSet(members["ok"]))
        assert error_code == (0 if ok_nodes == nodes else errno.EIO)
        return ok_nodes, set(tgfs.NameSet(members["unknown"]))

    def check_write(self, key, write, is_ok, is_unknown):
        """Apply a write in place to the model. Only a full disk may fail it, or apply its start."""
        data, offset = write
        assert is_ok or key[0] in self.full_nodes
        old_content = self.contents[key]
        if is_ok:
            self.contents[key] = apply_write(old_content, data, offset)
        elif is_unknown:
            start = len(old_content) if offset is None else offset
            size = len(os.path.commonprefix([self.read_disk(*key)[start:], data]))
            self.contents[key] = apply_write(old_content, data[:size], offset)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TGFS_MODEL_SEED_COUNT", "4"))))
@run_in_pid_namespace
def test_disks_match_the_model(start_cluster, tmp_path, seed):
    for node in NODES:
        (tmp_path / node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", f"-osize={DISK_BYTES}", "none", tmp_path / node], check=True)
    cluster = start_cluster(generate_workload(len(NODES), 1), "--export", f"data={tmp_path}/{{node}}:rw")
    with tgfs.Session(cluster.session_directory) as session:
        run = ModelRun(cluster, session, tmp_path, seed)
        steps = [run.write_file, run.read_file, run.copy_file, run.toggle_node, run.toggle_disk]
        for step in run.generator.choices(steps, weights=[12, 4, 2, 1, 2], k=STEP_COUNT):
            print(step.__name__, f"dead={run.dead_nodes} full={run.full_nodes}")
            step()
            run.check_disks()
