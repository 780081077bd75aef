"""`--slurm-job` selects the ranks of that job and no other's, in a real Slurm."""

import json

import pytest

from tgfs_testing import wait_until
from tgfs_testing.conda import get_conda_prefix


@pytest.fixture(scope="module", autouse=True)
def start_slurm(module_network):
    module_network.start_slurm()


def count_tasks(network):
    return int(
        network.run_command("pgrep", "--count", "--full", "^/usr/bin/sleep 600", expected_status=None).stdout
    )


@pytest.fixture
def submit_job(network):
    """A function that submits a script, and returns the job's ID once `task_count` more tasks run."""
    job_ids = []

    def submit(task_count, *lines):
        expected_count = count_tasks(network) + task_count
        script = network.write_file(f"job_script{len(job_ids)}", "\n".join(["#!/bin/sh", *lines, ""]))
        job_ids.append(network.run_command("sbatch", "--parsable", "--chdir=/tmp", script).stdout.strip())
        wait_until(lambda: count_tasks(network) == expected_count, f"the start of {task_count} tasks")
        return job_ids[-1]

    yield submit
    network.run_command("tgfs", "down", expected_status=None)
    network.run_command("scancel", *job_ids)
    wait_until(lambda: not network.run_command("squeue", "--noheader").stdout, "the end of the jobs")


def read_stacks(network, job_id):
    report = json.loads(
        network.run_command("tgfs", "stacks", "--slurm-job", job_id, "--format", "json").stdout
    )
    return report["job"], [entry["members"] for entry in report["classes"]]


def test_each_task_of_an_array_is_its_own_job(network, submit_job):
    job_id = submit_job(2, "#SBATCH --array=0-1 --ntasks=1 --nodelist=cn5", "srun sleep 600")
    assert read_stacks(network, job_id) == read_stacks(network, f"{job_id}_1") == (f"{job_id}.0", ["0"])
    assert read_stacks(network, f"{job_id}_0") == (f"{int(job_id) + 1}.0", ["0"])


def test_heterogeneous_job_has_the_ranks_of_all_components(network, submit_job):
    components = ["#SBATCH -N1 -n2", "#SBATCH hetjob", "#SBATCH -N2 -n4"]
    job_id = submit_job(6, *components, "srun sleep 600 : sleep 600")
    assert read_stacks(network, job_id) == (f"{job_id}.0", ["0-5"])


def test_other_job_on_the_node_is_left_out(network, submit_job):
    idle_job_id = submit_job(1, "#SBATCH --ntasks=1 --nodelist=cn5", "exec /usr/bin/sleep 600")
    other_job_id = submit_job(1, "#SBATCH --ntasks=1 --nodelist=cn5", "srun sleep 600")
    network.run_command("tgfs", "up", "--slurm-job", idle_job_id)
    assert network.run_command("tgfs", "ls", "jobs").stdout == ""
    assert read_stacks(network, other_job_id) == (f"{other_job_id}.0", ["0"])


@pytest.mark.parametrize("prefix", ["mpich-", "impi-"])
def test_mpi_job_is_listed_once_and_has_the_slurm_job_as_an_alias(network, submit_job, prefix):
    launcher = "mpiexec.mpich"
    if prefix == "impi-":
        root = get_conda_prefix("impi_rt=2021.17")
        launcher = f"I_MPI_ROOT={root} PATH={root}/bin:$PATH I_MPI_PIN=0 mpiexec.hydra"
    job_id = submit_job(4, "#SBATCH -N2 -n4", f"{launcher} -n 4 /usr/bin/sleep 600")
    network.run_command("tgfs", "up", "--slurm-job", job_id)
    [job] = network.run_command("tgfs", "ls", "jobs").stdout.split()
    assert job.startswith(prefix)
    assert "4 ranks in 1 class" in network.run_command("tgfs", "stacks", job_id).stdout
