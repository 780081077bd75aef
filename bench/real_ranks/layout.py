"""Where each rank and daemon runs, and the stack of each rank. All machines derive the same layout."""

import argparse
import functools
import random
from dataclasses import dataclass, fields
from pathlib import Path

JOB_NAME = "ocean"
# As in hung_rank.cpp.
LEVEL_COUNT, LEVELS_PER_BRANCH = 18, 3
CULPRIT_FRAME = "ocean::solve_density()"


@dataclass(frozen=True)
class Layout:
    hosts: list[str]
    port: int
    key_file: Path
    build_directory: Path
    directory: Path
    nodes_per_machine: int
    ranks_per_node: int
    spinning_per_machine: int
    machines_per_relay: int
    stack_count: int
    seed: int

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument
        add("--hostfile", type=Path, required=True, help="one machine a line; the first has the front end")
        add("--key-file", type=Path, required=True, help="the session key, the same on every machine")
        add("--directory", type=Path, required=True, help="for this machine's logs, PID files and mount")
        add("--port", type=int, default=7000, help="of the front end; the floor uses the ports after it")
        add("--build-directory", type=Path, default=Path(__file__).parents[2] / "build", help="to measure")
        add("--nodes-per-machine", type=int, default=16, help="node servers, each in its own PID namespace")
        add("--ranks-per-node", type=int, default=32, help="real processes")
        add("--spinning-per-machine", type=int, default=1, help="ranks that spin; the others sleep")
        add("--machines-per-relay", type=int, default=32, help="more machines get upper relays")
        add("--stack-count", type=int, default=40, choices=range(1, 65), metavar="N", help="up to 64")
        add("--seed", type=int, default=1, help="for the stacks and the culprit")

    @classmethod
    def from_arguments(cls, arguments: argparse.Namespace) -> "Layout":
        values = vars(arguments) | {"hosts": arguments.hostfile.read_text().split()}
        return cls(**{field.name: values[field.name] for field in fields(cls)})

    @property
    def ranks_per_machine(self) -> int:
        return self.nodes_per_machine * self.ranks_per_node

    @property
    def node_count(self) -> int:
        return len(self.hosts) * self.nodes_per_machine

    @property
    def rank_count(self) -> int:
        return self.node_count * self.ranks_per_node

    @property
    def rank_program(self) -> Path:
        return self.build_directory / "bench/tgfs_hung_rank"

    @functools.cached_property
    def machine_groups(self) -> list[range]:
        """The machines below each upper relay, which runs on the first of them. Empty without such relays."""
        machines, size = range(len(self.hosts)), self.machines_per_relay
        return [machines[first : first + size] for first in machines[::size]] if len(machines) > size else []

    @functools.cached_property
    def stack_indexes(self) -> list[int]:
        """By rank. The stacks have Zipf frequencies, and are scattered over the ranks."""
        weights = [1 / number for number in range(1, self.stack_count + 1)]
        return random.Random(self.seed).choices(range(self.stack_count), weights, k=self.rank_count)

    @functools.cached_property
    def culprit(self) -> int:
        return random.Random(self.seed).randrange(self.rank_count)

    def get_wait_mode(self, rank: int) -> str:
        """The spinning ranks of a machine are spread evenly over its nodes."""
        if rank == self.culprit:
            return "culprit"
        node, local_rank = divmod(rank % self.ranks_per_machine, self.ranks_per_node)
        return "spin" if local_rank * self.nodes_per_machine + node < self.spinning_per_machine else "sleep"


def list_frames(stack_index: int, is_culprit: bool) -> list[str]:
    """Return the frames from `main` to the default cut."""
    frames, path = ["main"], 0
    for level in range(LEVEL_COUNT + 1):
        frames.append(f"void ocean::run_stage<{level}, {path}>(int, char const*)")
        if level % LEVELS_PER_BRANCH == 0:
            stack_index, bit = divmod(stack_index, 2)
            path = 2 * path + bit
    return [*frames, CULPRIT_FRAME if is_culprit else "MPI_Allreduce"]
