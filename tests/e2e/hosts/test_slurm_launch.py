"""Launch through a real Slurm, as a user who is not root."""

import base64

import pytest
from host_network import HOSTS, SHARED_DIRECTORY

from tgfs_testing import wait_until

RANK_COUNT = 2 * len(HOSTS)


@pytest.fixture(scope="module")
def slurm_network(module_network):
    module_network.start_slurm()
    return module_network


@pytest.fixture
def job_id(slurm_network):
    """A running job whose ranks occupy every CPU of the cluster. Tests share it until one ends it."""
    if running_id := slurm_network.run_command("squeue", "--noheader", "--states=R", "--format=%A").stdout:
        return running_id.strip()
    command = [
        "sbatch",
        "--parsable",
        f"--ntasks={RANK_COUNT}",
        "--output=/dev/null",
        "--wrap=srun sleep 600",
    ]
    job_id = slurm_network.run_command(*command).stdout.strip()
    count_command = ["pgrep", "--count", "--full", "^/usr/bin/sleep 600"]
    wait_until(
        lambda: int(slurm_network.run_command(*count_command, expected_status=None).stdout) == RANK_COUNT
    )
    return job_id


def list_steps(network):
    return network.run_command("squeue", "--steps", "--noheader", "--format=%j").stdout.split()


def test_daemons_run_inside_the_job_and_see_its_ranks(network, job_id):
    network.run_command("tgfs", "up", "--slurm-job", job_id, "--fan-out", 3)
    assert "tgfs" in list_steps(network)
    assert network.get_responding_nodes() == set(HOSTS)
    assert sum(daemon["role"] == "relay" for daemon in network.get_daemons().values()) == 2
    for host in HOSTS:
        assert (
            "joined through the relay"
            in network.run_command("tgfs", "read", f"nodes/{host}/system/log").stdout
        )

    [job] = network.run_command("tgfs", "ls", "jobs").stdout.replace("/", "").split()
    report = network.read_group(f"jobs/{job}/@all:format=json/stack")
    assert (report["status"], report["members"]["ok"]) == ("complete", f"0-{RANK_COUNT - 1}")
    assert "nanosleep" in report["result"][0]["content"]

    network.run_command("kill", "-STOP", network.get_daemons()["cn6"]["pid"], host="cn6")
    network.run_command("tgfs", "down", expected_status=3)
    wait_until(lambda: "tgfs" not in list_steps(network))
    assert "sleep" in list_steps(network)


def test_srun_launcher_uses_the_current_allocation(network, job_id):
    network.run_command(f"SLURM_JOB_ID={job_id}", "tgfs", "up", "--launcher", "srun", "--hosts", "cn[5-6]")
    assert network.get_responding_nodes() == {"cn5", "cn6"}


def test_ssh_launcher_takes_the_hosts_of_a_job(network, job_id):
    network.run_command("tgfs", "up", "--slurm-job", job_id, "--launcher", "ssh")
    assert network.get_responding_nodes() == set(HOSTS)


def test_dead_node_and_missing_installation_are_named(network, job_id):
    with network.drop_packets(["cn6"]), network.hide_directory("n01", f"{SHARED_DIRECTORY}/bin"):
        errors = network.run_command("tgfs", "up", "--slurm-job", job_id, expected_status=3).stderr
    assert "cn6: no answer" in errors
    assert "n01: " in errors
    assert network.get_responding_nodes() == set(HOSTS) - {"cn6", "n01"}


def test_unknown_job_and_foreign_host_are_refused(network, job_id):
    assert "job 999" in network.run_command("tgfs", "up", "--slurm-job", 999, expected_status=1).stderr
    process = network.run_command(
        "tgfs", "up", "--slurm-job", job_id, "--hosts", "cn[5-7]", expected_status=1
    )
    assert "and not cn7" in process.stderr


def test_srun_options_in_the_environment_of_a_job_are_ignored(network, job_id):
    variables = ["SLURM_GPUS_PER_TASK=1", "SRUN_CPUS_PER_TASK=99", "SLURM_EXACT=1", "SLURM_LABELIO=1"]
    network.run_command(*variables, "tgfs", "up", "--slurm-job", job_id)
    assert network.get_responding_nodes() == set(HOSTS)


def test_key_is_not_on_the_standard_input_of_srun(network, job_id):
    input_file = network.write_file("srun_input", "")
    script = f"#!/bin/bash\nexec {SHARED_DIRECTORY}/bin/tgfs agent < <(head -n1 | tee -a {input_file})\n"
    agent = network.write_file("agent_wrapper", script, 0o755)
    network.run_command("tgfs", "up", "--slurm-job", job_id, "--hosts", "cn5", "--remote-tgfs", agent)
    key = network.get_path("home/session/key").read_text().strip()
    request = base64.b64decode(network.get_path("srun_input").read_text().split()[-1])
    assert b"--role" in request
    assert key.encode() not in request
    assert bytes.fromhex(key) not in request
    assert not network.get_path("home/session/key_grants").exists()


def test_signals_for_the_job_do_not_end_the_session(network, job_id):
    network.run_command("tgfs", "up", "--slurm-job", job_id, "--fan-out", 3)
    steps = network.run_command("squeue", "--steps", "--noheader", "--format=%j %i").stdout.split()
    for name in ("USR1", "QUIT", "ABRT", "HUP", "TERM"):
        network.run_command("scancel", f"--signal={name}", steps[steps.index("tgfs") + 1])

    def has_every_node_ignored_sigterm():
        report = network.read_group("nodes/@all:format=json/system/log")
        return sum("ignored signal 15" in entry["content"] for entry in report["result"]) == len(HOSTS)

    wait_until(has_every_node_ignored_sigterm)
    assert "tgfs" in list_steps(network)
    network.run_command("tgfs", "status")


def test_session_does_not_hold_the_nodes_of_an_ended_job(network, job_id):
    network.run_command("tgfs", "up", "--slurm-job", job_id)
    network.run_command("scancel", job_id)
    wait_until(
        lambda: job_id not in network.run_command("squeue", "--noheader", "--format=%A").stdout.split()
    )
