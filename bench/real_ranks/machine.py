"""The commands that run on every machine. They need only Python's standard library."""

import contextlib
import json
import os
import shlex
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

from real_ranks.layout import JOB_NAME, Layout

UNSHARE = ["unshare", "--pid", "--kill-child", "--mount-proc"]
# One counter for each signal that the history checker sends, and for SIGRTMIN.
SIGNAL_COUNTERS = ",".join(["00000"] * 30)
POLL_INTERVAL_S = 0.2


def format_daemon_command(layout: Layout, role: str, name: str, parent: str | None) -> list[str]:
    return [
        str(layout.build_directory / "bin/tgfsd"),
        f"--role={role}",
        f"--name={name}",
        f"--join={layout.hosts[0]}:{layout.port}",
        f"--key-file={layout.key_file}",
        f"--log-file={layout.directory / name}.log",
        *([f"--parent={parent}"] if parent else []),
    ]


def start_node(layout: Layout, node: int) -> "subprocess.Popen[bytes]":
    """Start the node's ranks. Its node server joins through the relay that standard input names."""
    lines = [f"export PMI_SIZE={layout.rank_count}"]
    for rank in range(node * layout.ranks_per_node, (node + 1) * layout.ranks_per_node):
        variables = f"STACK_INDEX={layout.stack_indexes[rank]} WAIT_MODE={layout.get_wait_mode(rank)}"
        command = shlex.join([str(layout.rank_program), SIGNAL_COUNTERS])
        lines.append(f"PMI_JOBID={JOB_NAME} PMI_RANK={rank} {variables} {command} &")
    server = format_daemon_command(layout, "node", f"cn{node}", f"relay{node // layout.nodes_per_machine}")
    lines += ["exec >/dev/null", "read relay || exit"]
    lines += [f'setsid {shlex.join(server)} --join-relay="$relay" &', "wait"]
    return subprocess.Popen(
        [*UNSHARE, "sh", "-c", "\n".join(lines)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )


def start_relay(layout: Layout, name: str, parent: str | None) -> "subprocess.Popen[bytes]":
    command = format_daemon_command(layout, "relay", name, parent)
    relay = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
    (layout.directory / f"{name}.pid").write_text(str(relay.pid))
    return relay


def wait_for_front_end(layout: Layout) -> None:
    while True:
        with contextlib.suppress(OSError), socket.create_connection((layout.hosts[0], layout.port), 5):
            return
        time.sleep(POLL_INTERVAL_S)


def count_cached_bytes(path: Path) -> int:
    return int(subprocess.check_output(["fincore", "--bytes", "--noheadings", "--output=RES", path]))


def evict_file(path: Path) -> None:
    """Drop the pages of `path` that no process maps from the page cache."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_machine(layout: Layout, machine: int) -> None:
    """Start the ranks, print `ready`, start the daemons when the front end listens, and run until SIGTERM."""
    with contextlib.ExitStack() as stack:

        def track_process(process: "subprocess.Popen[bytes]") -> "subprocess.Popen[bytes]":
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        first_node = machine * layout.nodes_per_machine
        nodes = [track_process(start_node(layout, first_node + i)) for i in range(layout.nodes_per_machine)]
        (layout.directory / f"machine{machine}.pids").write_text(" ".join(str(node.pid) for node in nodes))
        for node in nodes:
            assert node.stdout
            for _ in range(layout.ranks_per_node):
                if not node.stdout.read(1):
                    raise RuntimeError(f"the ranks of machine {machine} exited before they were ready")
        evict_file(layout.rank_program)
        (layout.directory / f"machine{machine}.cached").write_text(
            str(count_cached_bytes(layout.rank_program))
        )
        print("ready", flush=True)

        wait_for_front_end(layout)
        group, index_in_group = divmod(machine, layout.machines_per_relay)
        upper_relay = f"upper{group}" if layout.machine_groups else None
        if upper_relay and index_in_group == 0:
            track_process(start_relay(layout, upper_relay, None))
        relay = track_process(start_relay(layout, f"relay{machine}", upper_relay))
        assert relay.stdout
        address_line = relay.stdout.readline().removeprefix(b"ready ")
        if not address_line:
            raise RuntimeError(f"the relay of machine {machine} exited before it was ready")
        for node in nodes:
            assert node.stdin
            node.stdin.write(address_line)
        signal.pause()


def list_children(pid: str) -> list[str]:
    return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()


def measure_machine(layout: Layout, machine: int) -> dict[str, Any]:
    """The bytes of the executable that were read since `ready`, and the time to capture all local stacks."""
    initial_bytes = int((layout.directory / f"machine{machine}.cached").read_text())
    figures: dict[str, Any] = {
        "executable_read_bytes": count_cached_bytes(layout.rank_program) - initial_bytes
    }
    namespaces = (layout.directory / f"machine{machine}.pids").read_text().split()
    pids = [
        pid for namespace in namespaces for shell in list_children(namespace) for pid in list_children(shell)
    ]
    ranks = [pid for pid in pids if Path(f"/proc/{pid}/exe").samefile(layout.rank_program)]
    if len(ranks) != layout.ranks_per_machine:
        raise RuntimeError(f"machine {machine} has {len(ranks)} ranks, expected {layout.ranks_per_machine}")
    output = subprocess.check_output([layout.build_directory / "bench/tgfs_capture_bench", *ranks])
    return figures | dict(json.loads(output))


def run_floor(layout: Layout, machine: int, round_count: int) -> None:
    """Run this machine's part of the floor, a tree of the session's shape. Machine 0 prints the figures."""
    groups, group = layout.machine_groups, machine // layout.machines_per_relay
    root = parent = f"{layout.hosts[0]}:{layout.port + 1}"
    commands = []
    if machine == 0:
        child_count = len(groups or layout.hosts)
        commands.append([f"--listen={root}", f"--remote-children={child_count}", f"--rounds={round_count}"])
    if groups:
        parent = f"{layout.hosts[groups[group][0]]}:{layout.port + 2 + group}"
        if machine == groups[group][0]:
            commands.append(
                [f"--parent={root}", f"--listen={parent}", f"--remote-children={len(groups[group])}"]
            )
    commands.append(
        [
            f"--parent={parent}",
            f"--nodes={layout.nodes_per_machine}",
            f"--ranks-per-node={layout.ranks_per_node}",
        ]
    )
    # Like the daemons, the processes get sessions of their own, which the scheduler weighs against the job's.
    program = layout.build_directory / "bench/tgfs_floor"
    processes = [subprocess.Popen([program, *command], start_new_session=True) for command in commands]
    if any(process.wait() for process in processes):
        raise RuntimeError(f"tgfs_floor failed on machine {machine}")
