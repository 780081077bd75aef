"""Compares seeded random writes, commits, reads and changes of names with a model of the nodes' disks."""

import contextlib
import errno
import json
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import tgfs
from tgfs_testing import generate_workload
from tgfs_testing.exports import describe_tree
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


class MountDescriptor:
    """A descriptor of the mount that is open for writing, with a model of what its calls do."""

    def __init__(self, run, descriptor, keys, flag, has_quorum):
        self.run, self.descriptor, self.flag = run, descriptor, flag
        self.is_partial = any(node in run.dead_nodes for node, _ in keys)
        self.must_fail = self.is_partial and not has_quorum
        self.is_group = len(keys) > 1
        self.keys = {key for key in keys if key[0] not in run.dead_nodes}
        self.lost_keys = set()  # Their node server has died since the open.
        self.is_replacing = flag == os.O_TRUNC
        self.staged_writes = []
        self.is_used = self.has_failed = False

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
        self.is_used = True
        if self.has_failed:
            assert error_code
            return
        self.has_failed = error_code != 0
        assert self.has_failed or not (self.lost_keys or self.must_fail)
        assert not self.has_failed or self.must_fail or self.lost_keys or self.run.full_nodes
        if not self.is_group:
            self.apply_staged_writes(self.keys)  # The data differs from the old content.
            self.run.check_write(
                min(self.keys), (data, offset), not error_code, error_code == errno.EINPROGRESS
            )
        elif self.is_replacing or self.flag == os.O_APPEND:
            self.staged_writes.append((data, offset))
            if self.must_fail and (self.read_report()[0] or not self.run.full_nodes):
                self.apply_staged_writes(self.keys)
            else:
                assert not self.has_failed or not self.read_report()[0]
                if self.has_failed and not self.is_replacing:
                    self.staged_writes.pop()
                    assert not self.staged_writes or self.read_report()[1] >= {
                        node for node, _ in self.keys - self.lost_keys
                    }
                    self.apply_staged_writes(self.keys - self.lost_keys)
        else:
            ok_nodes, unknown_nodes = self.read_report()
            assert not ok_nodes & {node for node, _ in self.lost_keys}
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
            has_work = self.is_replacing or self.staged_writes
            self.apply_staged_writes(self.keys - self.lost_keys)
            if has_work and self.is_group:
                assert self.read_report()[0] == {node for node, _ in self.keys - self.lost_keys}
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
