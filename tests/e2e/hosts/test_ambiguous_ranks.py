"""Two hosts that claim one rank of a job."""

import json

from host_network import HOSTS


def start_rank(network, host, variables):
    script = f"{variables} setsid sleep 300 >&- 2>&- & echo $!"
    return host, int(network.run_command("sh", "-c", script, host=host).stdout)


def test_rank_that_two_hosts_claim_is_ambiguous(network):
    processes = [
        start_rank(network, HOSTS[host_index], f"PMI_JOBID=twice PMI_RANK={rank} PMI_SIZE=2")
        for host_index, rank in [(0, 0), (1, 0), (1, 1)]
    ]
    try:
        network.run_command("tgfs", "up", "--hosts", ",".join(HOSTS[:2]))
        process = network.run_command("tgfs", "stacks", "twice", "--format", "json", expected_status=3)
        report = json.loads(process.stdout)
        assert (report["members"]["ok"], report["missing_members"]) == ("1", "0")
        [error] = report["errors"]
        for host, pid in processes[:2]:
            assert f"rank 0 as PID {pid} on {host}" in error["message"]
        network.run_command("tgfs", "write", "jobs/twice/@all/ctl", "kill", expected_status=3)
        survivors = network.read_group("nodes/@all:format=json/jobs/twice/@0/status")
        assert survivors["member_count"] == 2
    finally:
        for host, pid in processes:
            network.run_command("kill", pid, host=host, expected_status=None)


def test_alias_never_joins_jobs_with_complementary_ranks(network):
    step = "SLURM_JOB_ID=881 SLURM_NTASKS=2 SLURM_STEP_ID=0 SLURM_PROCID={}"
    inner_job = "MASTER_ADDR=inner MASTER_PORT=1 RANK=1 WORLD_SIZE=2"
    processes = [
        start_rank(network, HOSTS[0], step.format(0)),
        start_rank(network, HOSTS[1], f"{step.format(1)} {inner_job}"),
    ]
    try:
        network.run_command("tgfs", "up", "--hosts", ",".join(HOSTS[:2]))
        for arguments in [
            ["read", "jobs/881/@all/cmdline"],
            ["read", "jobs/881/1/cmdline"],
            ["ls", "jobs/881"],
            ["write", "jobs/881/@all/ctl", "kill"],
        ]:
            process = network.run_command("tgfs", *arguments, expected_status=1)
            assert "'881' names several jobs: 881.0, torch-inner-1" in process.stderr
        # On the second host, the name of the first job is an alias.
        assert network.run_command("tgfs", "ls", "jobs/881.0").stdout.split() == ["0"]
        process = network.run_command("tgfs", "stacks", "881.0", "--format", "json", expected_status=3)
        report = json.loads(process.stdout)
        assert (report["members"]["ok"], report["missing_members"]) == ("0", "1")
        assert [entry["members"] for entry in report["classes"]] == ["0"]
        assert "names several jobs" in report["errors"][0]["message"]
    finally:
        for host, pid in processes:
            network.run_command("kill", pid, host=host, expected_status=None)
