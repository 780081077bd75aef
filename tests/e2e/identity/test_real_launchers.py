"""Jobs of real launchers give exactly their classes. tests/e2e/hosts has those of Slurm."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tgfs_testing import SOURCE_DIRECTORY, is_fuse_available, wait_until
from tgfs_testing.conda import PYTORCH_SPECS, get_conda_prefix

INTEL_VARIABLES = {"I_MPI_PIN": 0, "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "lo"}
# The conda-forge package, or None for Debian's; the launcher with its options; and the suffix of `mpicc`.
MPI_IMPLEMENTATIONS = {
    "openmpi4": (None, ["mpirun.openmpi"], "openmpi"),
    "openmpi5": ("openmpi=5", ["mpirun", "--map-by", ":OVERSUBSCRIBE", "--bind-to", "none"], "openmpi"),
    "mpich4": (None, ["mpiexec.mpich", "-iface", "lo"], "mpich"),
    "mpich5": ("mpich=5", ["mpiexec.hydra", "-iface", "lo"], "mpich"),
    "intel": ("impi_rt=2021.17", ["mpiexec.hydra", "-localhost", "127.0.0.1"], "mpich"),
}

SPAWNING_PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  MPI_Comm parent, children;
  int rank;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_get_parent(&parent);
  for (int group = 0; parent == MPI_COMM_NULL && group < 2; ++group)
    MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children,
                   MPI_ERRCODES_IGNORE);
  dprintf(1, "%d %d\n", rank, getpid());
  for (;;) pause();
}
"""

# In attempt 0 each rank leaves a forked worker behind, and fails.
TRAINING_SCRIPT = """
import os, signal
def load_batches(): signal.pause()
def save_checkpoint(): signal.pause()
def wait_in_collective(): signal.pause()
if os.fork() == 0:
    os.setpgid(0, 0)
    signal.alarm(120)
    load_batches()
if os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
    os._exit(1)
os.write(1, f"{os.environ['RANK']} {os.getpid()}\\n".encode())
save_checkpoint() if os.environ["RANK"] == "1" else wait_in_collective()
"""

SPAWNING_SCRIPT = """
import os, signal, torch.multiprocessing
def train(rank, port):
    os.environ.update(MASTER_ADDR="localhost", MASTER_PORT=port, RANK=str(rank), WORLD_SIZE="2")
    os.write(1, f"{rank} {os.getpid()}\\n".encode())
    signal.pause()
if __name__ == "__main__":
    torch.multiprocessing.spawn(train, args=(str(os.getpid()),), nprocs=2)
"""


def start_mpi_job(start_process, implementation, source, program, rank_count, wrapper=()):
    package, launcher, compiler_suffix = MPI_IMPLEMENTATIONS[implementation]
    compile_command = [f"mpicc.{compiler_suffix}", "-O2", "-o", program, source]
    # Open MPI 4 has no shared memory transport between groups.
    variables = {"OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"}
    if package:
        prefix = get_conda_prefix(package)
        launcher = [prefix / "bin" / launcher[0], *launcher[1:]]
        library = "-lmpi"
        # Intel's runtime package has no headers, but the interface of MPICH.
        include_options = [f"-I{prefix}/include"]
        if implementation == "intel":
            library = "-l:libmpi.so.12"
            include_options = [f"-I{next(Path('/usr/include').glob('*/mpich'))}"]
            variables = INTEL_VARIABLES | {"I_MPI_ROOT": prefix}
        link_options = [f"-L{prefix}/lib", library, f"-Wl,-rpath,{prefix}/lib"]
        compile_command = ["cc", "-O2", "-o", program, source, *include_options, *link_options]
    subprocess.run(compile_command, check=True)
    return start_process(*launcher, "-n", rank_count, *wrapper, program, **variables)


def read_rank_pids(launcher, count):
    return [tuple(map(int, launcher.stdout.readline().split())) for _ in range(count)]


def wait_for_classes(session, job, expected_ranks):
    """Wait until `tgfs stacks` is complete with these classes."""

    def has_classes():
        report = session.run_json("stacks", job, "--format", "json")
        ranks = sorted(entry["members"] for entry in report["classes"])
        return report["status"] == "complete" and ranks == expected_ranks

    wait_until(has_classes, f"the classes {expected_ranks} of {job}")


@pytest.mark.parametrize("implementation", MPI_IMPLEMENTATIONS)
def test_wrapped_ring_has_its_three_classes(implementation, session, find_rank, start_process, tmp_path):
    wrapper = ["bash", "-c", '(sleep 120 > /dev/null 2>&1 &); "$0" | cat; true']
    source = SOURCE_DIRECTORY / "examples/ring.c"
    launcher = start_mpi_job(start_process, implementation, source, tmp_path / "ring", 4, wrapper)
    assert "4 ranks started" in launcher.stdout.readline()
    identities = [
        find_rank(child.pid) for child in launcher.children(recursive=True) if child.name() == "ring"
    ]
    job = identities[0][0]
    assert sorted(identities) == [(job, rank) for rank in range(4)]
    wait_for_classes(session, job, ["0,2", "1", "3"])

    if is_fuse_available():
        session.run("down")
        session.start()
        report = session.read_json(f"jobs/{job}/@all:cut=@communication:format=json/stack")
        assert (report["status"], len(report["result"])) == ("complete", 3)


@pytest.mark.parametrize("implementation", ["openmpi4", "openmpi5", "mpich5", "intel"])
def test_each_spawned_group_is_a_job(implementation, find_rank, start_process, tmp_path):
    source = tmp_path / "spawn.c"
    source.write_text(SPAWNING_PROGRAM)
    launcher = start_mpi_job(start_process, implementation, source, tmp_path / "spawn", 1)
    rank_pids = read_rank_pids(launcher, 5)
    identities = [find_rank(pid) for _, pid in rank_pids]
    assert [rank for _, rank in identities] == [rank for rank, _ in rank_pids]
    jobs = [job for job, _ in identities]
    assert sorted(map(jobs.count, set(jobs))) == [1, 2, 2]


def test_torchrun_restart_in_a_kubeflow_pod(session, find_rank, start_process, tmp_path):
    (tmp_path / "train.py").write_text(TRAINING_SCRIPT)
    command = [get_conda_prefix(*PYTORCH_SPECS) / "bin/torchrun", "--standalone", "--local-addr=127.0.0.1"]
    pod_variables = {"RANK": 0, "WORLD_SIZE": 1, "MASTER_ADDR": "localhost", "MASTER_PORT": 23456}
    agent = start_process(*command, "--nproc-per-node=3", "--max-restarts=1", "train.py", **pod_variables)
    pids = dict(read_rank_pids(agent, 3))
    job, _ = find_rank(pids[0])
    assert [find_rank(pids[rank]) for rank in range(3)] == [(job, rank) for rank in range(3)]
    assert find_rank(agent.pid) is None
    wait_for_classes(session, job, ["0,2", "1"])


def test_workers_of_multiprocessing_spawn_are_the_ranks(session, find_rank, start_process, tmp_path):
    (tmp_path / "train.py").write_text(SPAWNING_SCRIPT)
    task_variables = {"SLURM_JOB_ID": tmp_path.stat().st_ino, "SLURM_STEP_ID": 0, "SLURM_PROCID": 0}
    parent = start_process(get_conda_prefix(*PYTORCH_SPECS) / "bin/python", "train.py", **task_variables)
    for rank, pid in read_rank_pids(parent, 2):
        expected = (f"torch-localhost-{parent.pid}.{session.get_daemons('node')[0].name}", rank)
        wait_until(lambda pid=pid, expected=expected: find_rank(pid) == expected)
    assert find_rank(parent.pid) is None


# It starts its program at SIGUSR1.
LATE_WRAPPERS = {
    "wrapper.sh": "trap 'go=1' USR1; echo $$; until [ $go ]; do sleep 0.05; done; python3 solver.py; true",
    "wrapper.py": """
import os, signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.write(1, b"%d\\n" % os.getpid())
signal.sigwait([signal.SIGUSR1])
subprocess.run([sys.executable, "solver.py"])
""",
}


@pytest.mark.parametrize("wrapper", ["sh wrapper.sh", "python3 wrapper.py solver.py", "python3 wrapper.py"])
@pytest.mark.parametrize("launcher_name", ["openmpi4", "mpich4", "torchrun"])
def test_wrapper_that_starts_late_does_not_stay_the_rank(
    launcher_name, wrapper, session, find_rank, start_process, tmp_path
):
    solver = "import os, signal; os.write(1, b'%d\\n' % os.getpid()); signal.pause()"
    for name, text in (LATE_WRAPPERS | {"solver.py": solver}).items():
        (tmp_path / name).write_text(text)
    if launcher_name == "torchrun":
        command = [
            get_conda_prefix(*PYTORCH_SPECS) / "bin/torchrun",
            "--standalone",
            "--local-addr=127.0.0.1",
        ]
        command += ["--nproc-per-node=2", "--no-python"]
    else:
        command = [*MPI_IMPLEMENTATIONS[launcher_name][1], "-n", 2]
    launcher = start_process(*command, *wrapper.split(), PATH="/usr/bin:/bin")
    wrapper_pids = [pid for [pid] in read_rank_pids(launcher, 2)]
    time.sleep(0.5)  # The wrapper's age must not matter.
    session.run("ls", "jobs")
    for pid in wrapper_pids:
        os.kill(pid, signal.SIGUSR1)
    identities = [find_rank(pid) for [pid] in read_rank_pids(launcher, 2)]
    assert [find_rank(pid) for pid in wrapper_pids] == [None, None]
    if wrapper == "python3 wrapper.py":
        assert identities == [None, None]
    else:
        assert sorted(rank for _, rank in identities) == [0, 1]
