"""Builds of solver.c, and hosts that run them."""

import json
import shutil
import subprocess
from pathlib import Path

from tgfs_testing import wait_until
from tgfs_testing.namespace_hosts import NamespaceHosts

COMPILE = "gcc -O2 -g -o solver solver.c"
STRIP = "objcopy --only-keep-debug solver solver.debug; strip solver"
LINK_DEBUG_FILE = f"{STRIP}; objcopy --add-gnu-debuglink=solver.debug solver"
NAMED_CLASSES = {"0,2-5": ["main", "wait_in_barrier"], "1": ["main", "wait_for_lock"]}


def build_solver(directory, script=COMPILE):
    directory.mkdir(exist_ok=True)
    shutil.copy(Path(__file__).with_name("solver.c"), directory)
    subprocess.run(["sh", "-ec", script], cwd=directory, check=True)
    return directory / "solver"


class SolverHosts(NamespaceHosts):
    """Host N has the ranks 2N and 2N+1."""

    def start_hosts(self, programs, setup="", variables=None):
        """Start a host for each of `programs`. `{host}` in the values of `variables` becomes its index."""
        for index, program in enumerate(programs):
            script = f"""{setup}
                for rank in {2 * index} {2 * index + 1}; do
                  PMI_JOBID=solver PMI_SIZE={2 * len(programs)} PMI_RANK=$rank {program} &
                done"""
            self.start_host(
                script, {name: value.format(host=index) for name, value in (variables or {}).items()}
            )
        self.wait_until_joined()
        wait_until(
            lambda: all(self._count_waiting_ranks(index) == 2 for index in range(len(programs))), "the ranks"
        )

    def _count_waiting_ranks(self, index):
        ranks = [rank for name in ("solver", "renamed") for rank in self.find_processes(index, name)]
        functions = [Path(f"/proc/{rank.pid}/wchan").read_text() for rank in ranks]
        return sum("pause" in name or "poll" in name for name in functions)  # On aarch64, `pause` is ppoll.

    def read_classes(self, *options):
        """Return the frames of solver.c in each class, by the class's ranks."""
        self.last_process = self.session.run("stacks", "solver", "--format", "json", *options)
        classes = json.loads(self.last_process.stdout)["classes"]
        return {entry["members"]: entry["frames"][3:-1] for entry in classes}
