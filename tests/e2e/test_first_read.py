"""The read that travels with an open, and results with long sets of ranks."""

import json
import os
import signal
import threading
import time

import pytest

import tgfs
from tgfs_testing import generate_workload, parse_rank_set, wait_until

READ_AT_OPEN = 1 << 29


def test_read_at_open_returns_the_sample_of_the_open_and_then_fresh_ones(cluster):
    with (
        tgfs.Session(cluster.session_directory) as client,
        client.open_file(cluster.get_job_path("stack"), os.O_RDONLY | READ_AT_OPEN) as stacks,
    ):
        client.write("jobs/sim/@all/ctl", "step")
        cluster.model.check_stacks(json.loads(stacks.read_bytes()))
        cluster.model.step()
        cluster.model.check_stacks(json.loads(stacks.read_bytes()))


def test_first_read_shows_a_write_that_followed_the_open(cluster):
    control = cluster.open_job_file("ctl")
    for _ in range(20):
        with cluster.open_job_file("stack") as stacks:
            control.write_command("step")
            cluster.model.step()
            cluster.model.check_stacks(stacks.read_json())


@pytest.mark.parametrize("interface", ["mount", "library"])
def test_delay_of_the_front_end_does_not_cost_the_sample(cluster, interface):
    (front_end,) = cluster.get_daemons("front_end")
    path = cluster.get_job_path("stack")

    def has_read_sample():
        """Return False also if this process itself was too slow to call the read in time."""
        resume_timer = threading.Timer(0.05, os.kill, (front_end.pid, signal.SIGCONT))
        with client.open_file(path) if interface == "library" else cluster.open_group(path) as stacks:
            os.kill(front_end.pid, signal.SIGSTOP)
            resume_timer.start()
            first, second = (json.loads(stacks.read_bytes()) for _ in range(2))
        resume_timer.join()
        cluster.model.check_stacks(first)
        return second["operation"] > first["operation"] + 1  # The open's number follows that of its sample.

    with tgfs.Session(cluster.session_directory) as client:
        wait_until(has_read_sample, "a first read with the open's sample")


@pytest.mark.parametrize("interface", ["mount", "library"])
def test_late_first_read_is_fresh(cluster, interface):
    path = cluster.get_job_path("stack")
    with (
        tgfs.Session(cluster.session_directory) as client,
        client.open_file(path) if interface == "library" else cluster.open_group(path) as stacks,
    ):
        earlier_operation = cluster.read_job_file("status", ranks="0")["operation"]
        time.sleep(0.011)
        assert json.loads(stacks.read_bytes())["operation"] > earlier_operation


def test_counts_only_omits_nothing_but_the_members(cluster):
    classes = cluster.read_job_file("stack")["result"]
    expected = [{**entry, "members": ""} for entry in classes]
    assert cluster.read_job_file("stack", counts_only="true")["result"] == expected


def test_stacks_tool_shows_long_sets_of_ranks(start_cluster):
    cluster = start_cluster(generate_workload(4, 2048))
    classes = cluster.read_job_file("stack")["result"]
    assert len(classes[0]["members"]) > 1024 > len(classes[-1]["members"])
    shown = cluster.run_json("stacks", "sim", "--no-cut", "--format=json")["classes"]
    assert {"\n".join(entry["frames"]) + "\n": parse_rank_set(entry["members"]) for entry in shown} == {
        entry["content"]: parse_rank_set(entry["members"]) for entry in classes
    }
    folded = cluster.run("stacks", "sim", "--no-cut", "--format=folded").stdout.splitlines()
    assert folded == [f"{';'.join(entry['frames'])} {entry['count']}" for entry in shown]
