"""Compares seeded random writes, commits, reads and changes of names with a model of the nodes' disks."""

import contextlib
import dataclasses
import errno
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tgfs
from tgfs_testing import generate_workload, wait_until
from tgfs_testing.exports import describe_tree
from tgfs_testing.processes import run_in_pid_namespace
from tgfs_testing.session import is_process_alive

NODES = ("sim0", "sim1", "sim2")
FILE_NAMES = ("first", "second")
DISK_BYTES = 16 << 20
MAX_FILE_BYTES = 2 << 20
MAX_OPERATION_BYTES = 512 << 10
STEP_COUNT = 120


def apply_write(content, data, offset):
    """Return `content` after a write at `offset`, or after an append if that is None."""
    offset = len(content) if offset is None else offset
    return content[:offset].ljust(offset, b"\0") + data + content[offset + len(data) :] if data else content


class MountDescriptor:
    """A descriptor of the mount that is open for writing, with a model of what its calls do."""

    def __init__(self, run, descriptor, keys, flag, has_quorum):
        self.run, self.descriptor, self.flag = run, descriptor, flag
        self.is_partial = any(node in run.dead_nodes for node, _ in keys)
        self.must_fail = self.is_partial and not has_quorum
        self.has_quorum = has_quorum
        self.is_group = len(keys) > 1
        self.keys = {key for key in keys if key[0] not in run.dead_nodes}
        self.lost_keys = set()  # Their node server has died since the open.
        self.is_replacing = flag == os.O_TRUNC
        self.staged_writes = []
        self.is_used = self.has_failed = self.has_new_append = False

    def call(self, function, *arguments):
        """Return the errno, or 0."""
        try:
            function(self.descriptor, *arguments)
        except OSError as error:
            return error.errno
        return 0

    def read_report(self):
        members = json.loads((self.run.cluster.mount / "results/last").read_text())["members"]
        return set(tgfs.NameSet(members["ok"])), set(tgfs.NameSet(members["unknown"]))

    def write_data(self, data, offset):
        error_code = self.call(os.pwrite, data, offset or 0)
        self.is_used, self.has_new_append = True, self.flag == os.O_APPEND
        if self.has_failed:
            assert error_code
            return
        self.has_failed = error_code != 0
        assert self.has_failed or not (self.lost_keys or self.must_fail)
        assert not self.has_failed or self.must_fail or self.lost_keys or self.run.full_nodes
        if not self.is_group:
            self.apply_staged_writes(self.keys)  # The data differs from the old content.
            self.run.check_write(min(self.keys), (data, offset), not error_code, error_code == errno.ENOSPC)
        elif self.is_replacing:
            self.staged_writes.append((data, offset))
            assert not self.has_failed or not self.read_report()[0]
        elif error_code == errno.EHOSTUNREACH:
            assert self.flag == os.O_APPEND
            assert not self.has_quorum
            assert not self.read_report()[0]
        else:
            ok_nodes, unknown_nodes = self.read_report()
            assert not ok_nodes & {node for node, _ in self.lost_keys}
            if self.flag == os.O_APPEND:
                assert not self.must_fail
                if not ok_nodes and len(data) > MAX_OPERATION_BYTES:
                    return  # A member has failed before the last part.
            for key in self.keys - self.lost_keys:
                self.run.check_write(key, (data, offset), key[0] in ok_nodes, key[0] in unknown_nodes)

    def apply_staged_writes(self, keys):
        for key in keys:
            content = b"" if self.is_replacing else self.run.contents[key]
            for write in self.staged_writes:
                content = apply_write(content, *write)
            self.run.contents[key] = content
        self.is_replacing, self.staged_writes = False, []

    def commit_writes(self, function):
        """`function` is os.fsync, os.close or close_duplicate."""
        error_code = self.call(function)
        is_first_close, self.is_used = not self.is_used and function is not os.fsync, True
        if self.has_failed:
            assert error_code or not (self.is_group or self.flag or function is os.fsync)
        elif not is_first_close:
            has_work = self.is_replacing or (self.is_group and self.has_new_append)
            keys = set() if self.is_replacing and self.lost_keys else self.keys - self.lost_keys
            self.apply_staged_writes(keys)
            self.has_new_append = False
            if has_work and self.is_group:
                assert self.read_report()[0] == {node for node, _ in keys}
            self.has_failed = bool(has_work and self.lost_keys)
            assert bool(error_code) == bool(
                self.is_partial or (self.lost_keys and (has_work or function is os.fsync))
            )


def close_duplicate(descriptor):
    os.close(os.dup(descriptor))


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

    def read_file(self):
        node, name = self.generator.choice(list(self.contents))
        path = f"nodes/{node}/files/data/{name}"
        try:
            if self.generator.random() < 0.5:
                content = (self.cluster.mount / path).read_bytes()
            else:
                with self.session.open_file(path) as file:
                    content = file.read_bytes()
        except OSError:
            assert node in self.dead_nodes
            return
        is_equal = content == self.contents[node, name]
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
            name, flag = (
                self.generator.choice(FILE_NAMES),
                self.generator.choice([0, os.O_APPEND, os.O_TRUNC]),
            )
            if any(len(self.contents[node, name]) > MAX_FILE_BYTES for node in nodes):
                flag = os.O_TRUNC
            write = self.generator.choice([self.write_on_mount, self.write_with_library])
            print(f"  {write.__name__} {directory} {name}: flag={flag:#o}")
            write(directory, name, nodes, flag)

    def write_on_mount(self, directory, name, nodes, flag):
        is_group = len(nodes) > 1
        has_quorum = is_group and self.generator.random() < 0.5
        options = (":quorum=1" if has_quorum else "") + (":offset=0" if is_group and not flag else "")
        is_refused = nodes <= self.dead_nodes or (
            nodes & self.dead_nodes and flag == os.O_TRUNC and not has_quorum
        )
        # A child process would close a duplicate of the descriptor, and so commit.
        topology = self.cluster.get_topology()
        try:
            descriptor = os.open(
                self.cluster.mount / f"{directory}{options}/files/data/{name}", os.O_WRONLY | flag
            )
        except OSError:
            assert is_refused
            return
        assert not is_refused
        file = MountDescriptor(self, descriptor, {(node, name) for node in nodes}, flag, has_quorum)
        end = 0
        for _ in range(self.generator.randint(1, 4)):
            self.check_disks()
            if self.generator.random() < 0.3:
                file.commit_writes(self.generator.choice([os.fsync, close_duplicate]))
                self.check_disks()
            data = b"data" + self.generate_data(900_000)
            offset = (
                None
                if flag == os.O_APPEND
                else self.generator.choice([0, end, self.generator.randrange(30_000)])
            )
            end = (offset or 0) + len(data)
            print(f"    {len(data)} bytes at {offset}")
            file.write_data(data, offset)
            if self.generator.random() < 0.1:
                self.toggle_disk()
            if is_group and not self.dead_nodes and self.generator.random() < 0.2:
                node = self.generator.choice(NODES)
                self.cluster.kill_daemons(topology[node])
                self.dead_nodes.add(node)
                file.lost_keys.add((node, name))
        self.check_disks()
        file.commit_writes(os.close)

    def write_with_library(self, directory, name, nodes, flag):
        is_group = len(nodes) > 1
        members = nodes - self.dead_nodes
        try:
            file = self.session.open_file(f"{directory}/files/data/{name}", os.O_RDWR | os.O_CREAT | flag)
        except OSError:
            assert not members
            return
        assert members
        # These keep their old file until a write replaces it.
        unreplaced_nodes = set(members) if flag == os.O_TRUNC else set()
        written_end = 0
        with contextlib.closing(file):
            for _ in range(self.generator.randint(1, 4)):
                self.check_disks()
                data = self.generate_data(500_000 if is_group else 900_000)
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
            file.write_bytes(write[0], write[1] or 0)
        except OSError as error:
            error_code = error.errno
        if len(nodes) == 1:
            return (set() if error_code else nodes), (nodes if error_code == errno.EINPROGRESS else set())
        members = json.loads(file.read_bytes())["members"]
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


@dataclasses.dataclass(eq=False)
class Replacement:
    """What an O_TRUNC descriptor has staged for one inode."""

    content: bytes = b""  # That of a local file, without `job_bytes`.
    job_bytes: bytes = b""
    write_index: int = 0
    is_superseded: bool = False
    has_old_content: bool = False  # Without it, another node recognizes a rewrite only by the file's name.
    name: str = ""


@dataclasses.dataclass(eq=False)
class Writer:
    descriptor: int
    flag: int
    is_group: bool
    files: list  # (node, descriptor of the local file) for each member.
    replacements: dict  # By inode number, until the commit.
    lost_nodes: set = dataclasses.field(default_factory=set)
    position: int = 0
    has_failed: bool = False
    must_close: bool = False
    has_foreign_rewrite: bool = False


@dataclasses.dataclass(eq=False)
class Reader:
    descriptor: int
    node: str
    local_file: int
    position: int = 0
    is_lost: bool = False


def read_whole_file(descriptor):
    return os.pread(descriptor, os.fstat(descriptor).st_size, 0)


def get_inode_number(descriptor):
    return os.fstat(descriptor).st_ino


class InterleavedRun:
    """Several descriptors of the mount are open at once. The model is a tree of local files, with the same
    links and shared directories, which gets each change when the nodes should apply it."""

    DIRECTORIES = ("own/sim0", "own/sim1", "own/sim2", "shared")

    def __init__(self, cluster, root, seed):
        self.cluster, self.roots, self.generator = (
            cluster,
            (root / "nodes", root / "model"),
            random.Random(seed),
        )
        self.writers, self.readers, self.write_index = [], [], 0
        self.writers_beside_readers = set()  # Those beside which a reader may have been left unfinished.
        self.names = {"own": ["a", "b", "hard"], "shared": ["a", "b", "hard"]}
        for tree, directory in itertools.product(self.roots, self.DIRECTORIES):
            for path in (tree / directory).glob("*"):
                path.unlink()
            (tree / directory).mkdir(parents=True, exist_ok=True)
            for name in "ab":
                (tree / directory / name).write_text(f"{name} of {directory}\n")
            (tree / directory / "hard").hardlink_to(tree / directory / "a")
            (tree / directory / "soft").symlink_to("a")
        self.record_pids()

    def record_pids(self):
        # No step starts a child process while a writer is open: it would close a duplicate, and so commit.
        self.daemons = self.cluster.get_topology()
        self.mount_pid = self.cluster.find_mount_pid()

    def get_local_path(self, tree_index, export, node, name):
        return self.roots[tree_index] / ("shared" if export == "shared" else f"own/{node}") / name

    def get_mount_path(self, export, nodes, name):
        selector = nodes[0] if len(nodes) == 1 else "@all:timeout=60s"
        return self.cluster.mount / f"nodes/{selector}/files/{export}/{name}"

    def choose_file(self):
        export = self.generator.choice(["own", "shared"])
        return export, self.generator.choice([*self.names[export], "soft"])

    def generate_data(self):
        max_size = self.generator.choices([40, 20_000, 700_000], weights=[12, 6, 1])[0]
        return self.generator.randbytes(self.generator.randint(8, max_size))

    def check_disks(self):
        for directory in self.DIRECTORIES:
            names = sorted(os.listdir(self.roots[1] / directory))
            assert sorted(os.listdir(self.roots[0] / directory)) == names
            for name in names:
                actual, expected = ((tree / directory / name).read_bytes() for tree in self.roots)
                is_equal = actual == expected
                assert is_equal, f"{directory}/{name}: expected {len(expected)} bytes, got {len(actual)}"

    def count_shared_bytes(self, tree_index):
        return sum(path.stat().st_size for path in (self.roots[tree_index] / "shared").iterdir())

    def list_replacements(self, file):
        number = get_inode_number(file)
        return [writer.replacements[number] for writer in self.writers if number in writer.replacements]

    def has_shared_replacement(self, files):
        """Only its own node sees a change of a shared file as that of tgfs."""
        shared_numbers = {path.stat().st_ino for path in (self.roots[1] / "shared").iterdir()}
        return any(
            get_inode_number(file) in shared_numbers and self.list_replacements(file) for _, file in files
        )

    def open_writer(self):
        export, name = self.choose_file()
        nodes = self.generator.choice([NODES, NODES, [self.generator.choice(NODES)]])
        flag = self.generator.choice([os.O_APPEND, os.O_TRUNC])
        if len(self.writers) >= 4:
            return
        files = [(node, os.open(self.get_local_path(1, export, node, name), os.O_RDWR)) for node in nodes]
        is_foreign = len(nodes) == 1 and export == "shared" and flag == os.O_TRUNC
        if is_foreign and not all(
            entry.has_old_content or entry.name == name != "soft"
            for entry in self.list_replacements(files[0][1])
        ):
            os.close(files[0][1])
            return
        print(f"  {export}/{name} on {nodes}, flag={flag:#o}")
        descriptor = os.open(self.get_mount_path(export, nodes, name), os.O_WRONLY | flag)
        os.fstat(descriptor)  # Makes the close synchronous.
        self.write_index += 1
        replacements = {
            get_inode_number(file): Replacement(
                write_index=self.write_index, name=name, has_old_content=os.fstat(file).st_size > 0
            )
            for _, file in files
            if flag == os.O_TRUNC
        }
        writer = Writer(descriptor, flag, len(nodes) > 1, files, replacements)
        others = [other for other in self.writers if replacements.keys() & other.replacements.keys()]
        self.writers.append(writer)
        if is_foreign:
            # The other nodes see only that the file has been rewritten.
            self.write_data(writer, b"rewritten" + self.generate_data()[:40])
            self.close_writer(writer)
            for other in others:
                other.has_foreign_rewrite = True

    def apply_change(self, file, data, offset):
        """Write to a local file, and to the replacements of it."""
        os.pwrite(file, data, os.fstat(file).st_size if offset is None else offset)
        for replacement in self.list_replacements(file):
            if offset is None and (replacement.job_bytes or replacement.is_superseded):
                replacement.job_bytes += data
            elif not replacement.is_superseded:
                replacement.content = apply_write(replacement.content, data, offset)

    def commit_replacements(self, writer):
        replacements, writer.replacements = writer.replacements, {}
        for number, file in {get_inode_number(file): file for _, file in writer.files}.items():
            if number not in replacements or replacements[number].is_superseded:
                continue
            replacement = replacements[number]
            os.ftruncate(file, 0)
            os.pwrite(file, replacement.content + replacement.job_bytes, 0)
            for other in self.list_replacements(file):
                other.is_superseded = other.write_index < replacement.write_index
                other.has_old_content = bool(replacement.content)
                other.job_bytes = min(other.job_bytes, replacement.job_bytes, key=len)

    def write_data(self, writer, data):
        is_append = writer.flag == os.O_APPEND
        print(f"  {len(data)} bytes to {writer.descriptor}")
        error_code = get_error_code(os.write, writer.descriptor, data)
        assert bool(error_code) == bool(writer.has_failed or writer.lost_nodes), os.strerror(error_code)
        had_failed, writer.has_failed = writer.has_failed, bool(error_code)
        if error_code and (had_failed or writer.replacements or not writer.is_group):
            writer.replacements = {}
            return
        if error_code and "0 of 3 members ok" in (self.cluster.mount / "results/last").read_text():
            # No member knows whether the one that appends to a shared file has done so.
            is_unknown = is_append and "unknown" in (self.cluster.mount / "results/last").read_text()
            if not is_unknown or self.count_shared_bytes(0) == self.count_shared_bytes(1):
                return
        offset = None if is_append else writer.position
        writer.position += len(data)
        self.write_index += 1
        if not writer.is_group and any(entry.is_superseded for entry in writer.replacements.values()):
            writer.replacements = {}
        for replacement in writer.replacements.values():
            replacement.content = apply_write(replacement.content, data, offset)
            replacement.write_index, replacement.is_superseded = self.write_index, False
        if not writer.replacements:
            files = {
                get_inode_number(file): file for node, file in writer.files if node not in writer.lost_nodes
            }
            for file in files.values():
                self.apply_change(file, data, offset)
        elif not writer.is_group:
            self.commit_replacements(writer)

    def write_to_any(self):
        writer = self.generator.choice(self.writers or [None])
        if writer is None or writer.must_close:
            return
        if writer.has_foreign_rewrite and any(entry.job_bytes for entry in writer.replacements.values()):
            return  # The other nodes cannot tell where that rewrite ends and the appended bytes start.
        others = [
            other
            for other in self.writers
            if other is not writer
            and any(get_inode_number(file) in other.replacements for _, file in writer.files)
        ]
        if writer.flag == os.O_APPEND or not writer.replacements:
            if writer.flag != os.O_APPEND and any(
                entry.job_bytes or entry.is_superseded or other.must_close
                for other in others
                for entry in other.replacements.values()
            ):
                return  # The write could overwrite appended bytes, whose offsets the model lacks.
            if writer.flag == os.O_APPEND and self.has_shared_replacement(writer.files):
                for other in others:
                    other.must_close = True
        self.write_data(writer, self.generate_data())

    def commit_writer(self, writer, function):
        print(f"  {function.__name__} of {writer.descriptor}")
        error_code = get_error_code(function, writer.descriptor)
        is_prefix = any(
            read_whole_file(file).startswith(replacement.content) and not replacement.is_superseded
            for _, file in writer.files
            if (replacement := writer.replacements.get(get_inode_number(file)))
        )
        may_be_refused = is_prefix and (self.readers or writer in self.writers_beside_readers)
        assert not error_code or writer.has_failed or writer.lost_nodes or may_be_refused, os.strerror(
            error_code
        )
        assert error_code or not (writer.has_failed or (writer.lost_nodes and writer.replacements))
        if error_code:
            writer.has_failed |= bool(writer.replacements)
            writer.must_close, writer.replacements = True, {}
        self.commit_replacements(writer)

    def close_writer(self, writer):
        self.commit_writer(writer, os.close)
        self.writers.remove(writer)
        for _, file in writer.files:
            os.close(file)

    def close_any(self):
        if self.writers:
            self.close_writer(self.generator.choice(self.writers))

    def sync_any(self):
        if self.writers:
            self.commit_writer(
                self.generator.choice(self.writers), self.generator.choice([os.fsync, close_duplicate])
            )

    def append_as_job(self):
        (export, name), node, data = self.choose_file(), self.generator.choice(NODES), self.generate_data()
        print(f"  {len(data)} bytes to {export}/{name} on {node}")
        for tree_index in (0, 1):
            with self.get_local_path(tree_index, export, node, name).open("ab") as file:
                file.write(data)
                for replacement in self.list_replacements(file.fileno()):
                    replacement.job_bytes += data

    def open_reader(self):
        (export, name), node = self.choose_file(), self.generator.choice(NODES)
        if len(self.readers) < 3:
            descriptor = os.open(self.get_mount_path(export, [node], name), os.O_RDONLY)
            local_file = os.open(self.get_local_path(1, export, node, name), os.O_RDONLY)
            self.readers.append(Reader(descriptor, node, local_file))

    def read_from_any(self):
        if not self.readers:
            return
        reader, size = self.generator.choice(self.readers), self.generator.choice([5, 5000, 100_000])
        self.writers_beside_readers.update(self.writers)
        try:
            data = os.read(reader.descriptor, size)
        except OSError:
            assert reader.is_lost
        else:
            is_equal = data == os.pread(reader.local_file, size, reader.position)
            assert is_equal
            reader.position += len(data)
        if self.generator.random() < 0.4:
            self.close_reader(reader)

    def close_reader(self, reader):
        self.writers_beside_readers.update(self.writers)
        self.readers.remove(reader)
        assert not get_error_code(os.close, reader.descriptor) or reader.is_lost
        os.close(reader.local_file)

    def copy_member(self):
        """Copy a member to its group as cp does, which a signal may interrupt."""
        (export, name), node = self.choose_file(), self.generator.choice(NODES)
        files = [(node, os.open(self.get_local_path(1, export, node, name), os.O_RDWR)) for node in NODES]
        content = self.get_local_path(1, export, node, name).read_bytes()
        size = self.generator.choice([len(content), self.generator.randint(0, len(content))])
        print(f"  {size} of {len(content)} bytes of {export}/{name} on {node}")
        if not any(self.list_replacements(file) for _, file in files):
            self.writers_beside_readers.update(self.writers)
            with self.get_mount_path(export, [node], name).open("rb", buffering=0) as source:
                destination = os.open(self.get_mount_path(export, NODES, name), os.O_WRONLY | os.O_TRUNC)
                os.fstat(destination)
                os.write(destination, source.read() if size == len(content) else source.read(size))
            assert get_error_code(os.close, destination) == (0 if size == len(content) else errno.EIO)
            for _, file in files if size == len(content) else []:
                os.ftruncate(file, 0)
                os.pwrite(file, content, 0)
        for _, file in files:
            os.close(file)

    def rename_file(self):
        export = self.generator.choice(["own", "shared"])
        index, new_name = self.generator.choice([1, 2]), f"name{self.generator.getrandbits(32)}"
        old_name, self.names[export][index] = self.names[export][index], new_name
        for tree_index, node in itertools.product((0, 1), NODES[:1] if export == "shared" else NODES):
            self.get_local_path(tree_index, export, node, old_name).rename(
                self.get_local_path(tree_index, export, node, new_name)
            )

    def pause_daemon(self):
        """The pause overlaps the next steps."""
        pid = self.generator.choice([self.mount_pid, *(daemon.pid for daemon in self.daemons.values())])
        os.kill(pid, signal.SIGSTOP)
        timer = threading.Timer(self.generator.uniform(0.001, 0.05), os.kill, (pid, signal.SIGCONT))
        timer.start()
        for step in self.generator.choices([self.write_to_any, self.close_any, self.read_from_any], k=2):
            step()
        timer.join()

    def kill_daemon(self):
        name = self.generator.choice(["mount", *self.daemons])
        print(f"  {name}")
        if name == "front_end" and any(
            writer.has_foreign_rewrite and writer.replacements for writer in self.writers
        ):
            return  # Its successor would not know of the rewrite through another node.
        pid = self.mount_pid if name == "mount" else self.daemons[name].pid
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_process_alive(pid), f"the exit of {name}")
        if name != "mount" and self.daemons[name].role == "front_end":
            self.wait_for_mount()  # A call that the crash interrupts has an unknown outcome.
        for reader in self.readers:
            reader.is_lost |= name in ("mount", reader.node)
        for writer in self.writers:
            writer.lost_nodes |= {node for node, _ in writer.files if name in ("mount", node)}
            writer.has_failed |= name == "mount"
        for step in self.generator.choices([self.write_to_any, self.sync_any], k=2):
            step()
            self.check_disks()
        self.close_descriptors()
        if name != "mount" and self.daemons[name].role != "front_end":
            self.cluster.start_daemons(name)
        self.cluster.wait_until_healthy()
        self.wait_for_mount()
        self.record_pids()

    def wait_for_mount(self):
        def is_complete():
            with contextlib.suppress(OSError):
                return self.get_mount_path("own", NODES, "a").read_bytes().startswith(b"complete: 3 of 3")
            return False

        wait_until(is_complete, "a complete read on the mount")

    def close_descriptors(self):
        while self.writers:
            self.close_any()
            self.check_disks()
        while self.readers:
            self.close_reader(self.readers[0])

    def run_steps(self):
        weights = {
            self.open_writer: 12,
            self.write_to_any: 25,
            self.close_any: 9,
            self.sync_any: 3,
            self.append_as_job: 6,
            self.open_reader: 3,
            self.read_from_any: 6,
            self.copy_member: 3,
            self.rename_file: 3,
            self.pause_daemon: 1.5,
            self.kill_daemon: 0.7,
        }
        for step in self.generator.choices(list(weights), weights=weights.values(), k=STEP_COUNT):
            print(step.__name__)
            step()
            self.check_disks()
        self.close_descriptors()


@pytest.mark.parametrize("first_seed", range(0, int(os.environ.get("TGFS_MODEL_SEED_COUNT", "20")), 5))
def test_interleaved_descriptors_match_local_files(start_cluster, tmp_path, first_seed):
    exports = [f"own={tmp_path}/nodes/own/{{node}}:rw", f"shared={tmp_path}/nodes/shared:rw"]
    cluster = start_cluster(
        generate_workload(len(NODES), 1), "--fan-out", 2, *(f"--export={export}" for export in exports)
    )
    for seed in range(first_seed, first_seed + 5):
        print(f"seed {seed}")
        InterleavedRun(cluster, tmp_path, seed).run_steps()


def remove_tree(path):
    (shutil.rmtree if os.path.isdir(path) else os.unlink)(path)


def get_error_code(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


class NameRun(ModelRun):
    """The model of each node is a local directory, which gets the system call that the node should apply."""

    def __init__(self, cluster, session, root, seed):
        super().__init__(cluster, session, root, seed)
        for node in NODES:
            shutil.copytree(root / node, root / "model" / node)

    def check_disks(self):
        for node in NODES:
            assert describe_tree(self.root / node) == describe_tree(self.root / "model" / node), node

    def generate_path(self):
        """Return a path that some node has, or one beside or below that."""
        paths = sorted(describe_tree(self.root / "model" / self.generator.choice(NODES)))
        path = self.generator.choice(paths or ["a"])
        if self.generator.random() < 0.6:
            return path
        directory = self.generator.choice([path, path.rpartition("/")[0]])
        return f"{directory}/{self.generator.choice('ab')}".lstrip("/")

    def create_files(self):
        path = self.generate_path() + self.generator.choice(["", "/a"])
        for node in self.generator.choice([NODES, NODES[1:]]):
            data = self.generator.randbytes(8)
            for root in (self.root, self.root / "model"):
                with contextlib.suppress(OSError):
                    (root / node / path).write_bytes(data)

    def predict_outcome(self, node, function, paths, arguments):
        """Return "change", "no work" or "failure"."""
        trial = self.root / "trial"
        shutil.rmtree(trial, ignore_errors=True)
        shutil.copytree(self.root / "model" / node, trial)
        error_code = get_error_code(function, *(trial / path for path in paths), *arguments)
        if function in (os.mkdir, os.makedirs):
            has_no_work = error_code == errno.EEXIST and (trial / paths[0]).is_dir()
        else:
            has_no_work = function is not os.rename and not (self.root / "model" / node / paths[0]).exists()
        return "no work" if has_no_work else "failure" if error_code else "change"

    def change_name(self):
        name = self.generator.choice(
            ["mkdir", "makedirs", "rmdir", "unlink", "rmtree", "rename", "rename", "chmod"]
        )
        function = remove_tree if name == "rmtree" else getattr(os, name)
        paths = [self.generate_path() for _ in range(2 if name == "rename" else 1)]
        if len(set(paths)) < len(paths):
            return
        arguments = [self.generator.choice([0o700, 0o750, 0o755])] if name == "chmod" else []
        is_on_mount = name not in ("makedirs", "rmtree") and self.generator.random() < 0.5
        kind = self.generator.choice(["single", "group", "group", "quorum", "named"])
        nodes = {self.generator.choice(NODES)} if kind == "single" else set(NODES)
        has_parent = any((self.root / node / paths[0]).parent.is_dir() for node in nodes - self.dead_nodes)
        if is_on_mount and name == "mkdir" and has_parent:
            function = os.makedirs
        outcomes = {
            node: self.predict_outcome(node, function, paths, arguments) for node in nodes - self.dead_nodes
        }
        print(f"  {name} {paths} {kind} mount={is_on_mount}: {outcomes}")
        with contextlib.ExitStack() as stack:
            options = ":format=json" + (":quorum=1" if kind == "quorum" else "")
            directory = f"nodes/{min(nodes)}" if kind == "single" else f"nodes/@all{options}"
            if kind == "named":
                directory = stack.enter_context(self.session.create_group("nodes/@all")) + f"/@all{options}"
            targets = [f"{directory}/files/data/{path}" for path in paths]
            old_reports = self.list_reports()
            if is_on_mount:
                # The mount remembers which members a thread has looked up.
                with ThreadPoolExecutor() as executor:
                    mount_paths = [self.cluster.mount / path for path in targets]
                    error_code = executor.submit(
                        get_error_code, getattr(os, name), *mount_paths, *arguments
                    ).result()
            else:
                error_code = get_error_code(getattr(self.session, name), *targets, *arguments)
        has_report = self.list_reports() != old_reports
        report = self.session.read_bytes("results/last") if has_report else ""
        changed_nodes = {node for node, outcome in outcomes.items() if outcome == "change"}
        able_nodes = {node for node, outcome in outcomes.items() if outcome != "failure"}
        if not (able_nodes if name == "makedirs" else changed_nodes):
            ok_nodes = set()
        elif not has_report:
            # The kernel has refused the call for a type or name that it has seen on one member.
            assert is_on_mount
            assert changed_nodes != nodes or len({self.describe_paths(node, paths) for node in nodes}) > 1
            ok_nodes = set()
        elif (
            is_on_mount
            and name == "chmod"
            and len({self.describe_paths(node, paths) for node in changed_nodes}) > 1
        ):
            ok_nodes = set(tgfs.NameSet(json.loads(report)["members"]["ok"]))
            assert ok_nodes <= able_nodes
            assert ok_nodes in (nodes, set()) or kind == "quorum"
        else:
            ok_nodes = able_nodes if able_nodes == nodes or not is_on_mount or kind == "quorum" else set()
        assert (error_code == 0) == (ok_nodes == nodes)
        if has_report and kind != "single":
            members = json.loads(report)["members"]
            assert (set(tgfs.NameSet(members["ok"])), members["unknown"]) == (ok_nodes, "")
        for node in ok_nodes & changed_nodes:
            function(*(self.root / "model" / node / path for path in paths), *arguments)

    def describe_paths(self, node, paths):
        tree = describe_tree(self.root / "model" / node)
        return tuple(tree.get(path, [None])[0] for path in paths)

    def list_reports(self):
        return {entry.name for entry in self.session.list_directory("results").entries}


@pytest.mark.parametrize("seed", range(int(os.environ.get("TGFS_MODEL_SEED_COUNT", "4"))))
def test_names_match_the_model(start_cluster, tmp_path, seed):
    for node in NODES:
        (tmp_path / node).mkdir()
    cluster = start_cluster(
        generate_workload(len(NODES), 1), "--export", f"data={tmp_path}/{{node}}:rw,unlink"
    )
    with tgfs.Session(cluster.session_directory) as session:
        run = NameRun(cluster, session, tmp_path, seed)
        for _ in range(3 * STEP_COUNT):
            steps = [run.change_name, run.create_files, run.toggle_node]
            step = run.generator.choices(steps, weights=[40, 10, 3 if run.dead_nodes else 1])[0]
            print(step.__name__, f"dead={run.dead_nodes}")
            step()
            run.check_disks()
