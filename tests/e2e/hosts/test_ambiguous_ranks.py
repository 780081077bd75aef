"""Two hosts that claim one rank of a job."""

import json

from host_network import HOSTS


def test_rank_that_two_hosts_claim_is_ambiguous(network):
    def start_rank(host, rank):
        script = f"PMI_JOBID=twice PMI_RANK={rank} PMI_SIZE=2 setsid sleep 300 >&- 2>&- & echo $!"
        return host, int(network.run_command("sh", "-c", script, host=host).stdout)

    processes = [start_rank(HOSTS[0], 0), start_rank(HOSTS[1], 0), start_rank(HOSTS[1], 1)]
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
