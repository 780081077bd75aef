"""Jobs whose rank sets stay compact in the front end and unparsed in `tgfs stacks`, and several clients."""

import concurrent.futures
import json
import os
import re
import threading

import pytest

import tgfs
from tgfs_testing import generate_workload, parse_rank_set


@pytest.fixture(params=["block", "cyclic", "uneven"])
def large_cluster(request, start_cluster):
    return start_cluster(generate_workload(9, 8000, placement=request.param), "--fan-out", 3)


def count_operations(cluster):
    return cluster.run_json("status", "--format", "json")["counters"]["operations"]


def test_every_interface_returns_the_same_sets(large_cluster):
    path = "jobs/sim/@all:format=json:timeout=60s/stack"
    report = large_cluster.read_json(path)
    large_cluster.model.check_stacks(report)
    assert large_cluster.run_json("read", path)["result"] == report["result"]
    with tgfs.Session(large_cluster.session_directory) as session:
        assert json.loads(session.read_bytes(path))["result"] == report["result"]
        classes = session.read("jobs/sim/@all/stack", timeout="60s").classes
    assert [(str(entry.members), len(entry.members), entry.text) for entry in classes] == [
        (entry["members"], entry["count"], entry["content"]) for entry in report["result"]
    ]
    with open(large_cluster.mount / path, "rb", buffering=0) as file:
        text = file.read()
        for offset in range(len(text) - 1, 0, -10007):
            assert os.pread(file.fileno(), 100, offset) == text[offset : offset + 100]


def test_read_does_not_depend_on_the_placement_of_the_previous_one(start_cluster):
    workload = generate_workload(9, 8000, job_count=2, placement="uneven")
    cluster = start_cluster(workload, "--fan-out", 3)
    assert cluster.run("read", "jobs/absent/@all/stack", check=False).returncode == 1
    assert cluster.run("read", "jobs/absent/@all/stack", check=False).returncode == 1
    for job in (workload["jobs"][index] for index in (0, 0, 1, 1, 0, 1, 0, 0)):
        report = cluster.read_json(f"jobs/{job['name']}/@all:format=json:timeout=60s/stack")
        assert sorted(sorted(parse_rank_set(entry["members"])) for entry in report["result"]) == sorted(
            sorted(parse_rank_set(stack["ranks"])) for stack in job["stacks"]
        )


def test_concurrent_clients_see_each_write(large_cluster):
    barrier = threading.Barrier(8)

    def read_stacks(_):
        barrier.wait()
        return large_cluster.read_job_file("stack")

    control = large_cluster.open_job_file("ctl")
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        for _ in range(3):
            for report in executor.map(read_stacks, range(8)):
                large_cluster.model.check_stacks(report)
            control.write_command("step")
            large_cluster.model.step()


def test_text_has_each_set_once_and_right_abbreviations(start_cluster):
    stacks = {
        "0-19998/2": ["main", "low", "even"],
        "1-19999/2": ["main", "low", "odd"],
        "20000-39998/3": ["main", "high", "most", "first"],
        "20001-39999/3": ["main", "high", "most", "second"],
        "20002-29998/3,30004-39997/3": ["main", "high", "third"],
        "30001": ["main", "culprit"],
    }
    rules = [{"ranks": ranks, "frames": frames} for ranks, frames in stacks.items()]
    job = {"name": "sim", "rank_count": 40000, "placement": "cyclic", "stacks": rules}
    output = start_cluster({"node_count": 7, "jobs": [job]}, mount=False).run("stacks").stdout
    tree, classes = (
        dict(re.findall(r"(\w+)  \[(.*)\]", part)) for part in output.split("Classes, smallest first")
    )
    assert tree["main"] == "40000 ranks: 0-39999"
    assert tree["low"] == "20000 ranks: 0-19999"
    assert tree["high"] == "19999 ranks: 20000-30000,30002-39999"
    assert tree["most"] == "13334 ranks: 20000-20001,20003-20004,20006-20007,20009-20010,..."
    assert max(map(len, tree.values())) < 80
    assert parse_rank_set(classes["odd"].split()[-1]) == set(range(1, 20000, 2))
    assert re.search(rf"rank 30001 is PID \d+ on sim{30001 % 7}\n", output)


def test_stacks_finds_stopped_ranks_without_a_further_trip(large_cluster):
    large_cluster.run("write", "jobs/sim/@5,9000-40000/ctl", "stop")
    initial_count = count_operations(large_cluster)
    assert large_cluster.run_json("stacks", "--format", "json")["stopped"] == "5,9000-40000"
    # One node's jobs, then an open with its first read for the stacks, and another for the representatives.
    assert count_operations(large_cluster) - initial_count == 5


@pytest.mark.parametrize("placement", [["0-1", ""], ["", "0-1"]])
def test_stacks_considers_the_jobs_of_every_node(start_cluster, placement):
    job = {"rank_count": 2, "stacks": [{"ranks": "0-1", "frames": ["main"]}]}
    jobs = [job | {"name": "a", "placement": placement}, job | {"name": "b", "placement": ["", "0-1"]}]
    process = start_cluster({"node_count": 2, "jobs": jobs}, mount=False).run("stacks", check=False)
    assert (process.returncode, process.stdout) == (1, "")
    assert "2 jobs are running" in process.stderr
