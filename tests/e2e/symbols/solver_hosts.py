"""Hosts in PID and mount namespaces, each with a real node server and ranks of solver.c."""

import json
import shutil
import subprocess
from pathlib import Path

import psutil

from tgfs_testing import TGFSD_PROGRAM, wait_until

COMPILE = "gcc -O2 -g -o solver solver.c"
STRIP = "objcopy --only-keep-debug solver solver.debug; strip solver"
LINK_DEBUG_FILE = f"{STRIP}; objcopy --add-gnu-debuglink=solver.debug solver"
NAMED_CLASSES = {"0,2-5": ["main", "wait_in_barrier"], "1": ["main", "wait_for_lock"]}
UNSHARE = ["unshare", "--pid", "--kill-child", "--mount-proc"]


def build_solver(directory, script=COMPILE):
    directory.mkdir(exist_ok=True)
    shutil.copy(Path(__file__).with_name("solver.c"), directory)
    subprocess.run(["sh", "-ec", script], cwd=directory, check=True)
    return directory / "solver"


class SolverHosts:
    """Host N has the ranks 2N and 2N+1."""

    def __init__(self, session):
        self.session = session
        self._hosts = []
        subprocess.run(
            [TGFSD_PROGRAM, "--role", "front_end", "--detach"],
            env=session.environment,
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def start_hosts(self, programs, setup="", variables=None):
        """Start a host for each of `programs`. `{host}` in the values of `variables` becomes its index."""
        for index, program in enumerate(programs):
            environment = {name: value.format(host=index) for name, value in (variables or {}).items()}
            script = f"""{setup}
                for rank in {2 * index} {2 * index + 1}; do
                  PMI_JOBID=solver PMI_SIZE={2 * len(programs)} PMI_RANK=$rank {program} &
                done
                {TGFSD_PROGRAM} --role node --name host{index} & wait"""
            environment = self.session.environment | {"DEBUGINFOD_URLS": ""} | environment
            self._hosts.append(psutil.Popen([*UNSHARE, "sh", "-c", script], env=environment))
        wait_until(
            lambda: [node.state for node in self.session.get_daemons("node")] == ["up"] * len(programs),
            "the node servers",
        )
        wait_until(lambda: self._count_waiting_ranks() == 2 * len(programs), "the ranks")

    def _count_waiting_ranks(self):
        ranks = [rank for index in range(len(self._hosts)) for rank in self.find_processes(index, "solver")]
        return sum(Path(f"/proc/{rank.pid}/wchan").read_text().endswith("pause") for rank in ranks)

    def find_processes(self, index, name):
        return [process for process in self._hosts[index].children(recursive=True) if process.name() == name]

    def read_classes(self, *options):
        """Return the frames of solver.c in each class, by the class's ranks."""
        self.last_process = self.session.run("stacks", "solver", "--format", "json", *options)
        classes = json.loads(self.last_process.stdout)["classes"]
        return {entry["members"]: entry["frames"][3:-1] for entry in classes}

    def get_counter(self, name):
        return self.session.run_json("status", "--format", "json")["counters"][name]

    def close(self):
        for host in self._hosts:
            host.kill()
            host.wait()
