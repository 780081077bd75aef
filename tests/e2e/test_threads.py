"""The filter `threads` and `tgfs stacks --threads` against the stack files of single processes."""

import collections
import json
import re

import pytest

import tgfs
from tgfs_testing import SOURCE_DIRECTORY, parse_rank_set

STUCK_RANK = 13


def load_training_job():
    """Return the example's workload, with stacks that change only with `step`."""
    text = re.sub(r"(?m)^//.*", "", (SOURCE_DIRECTORY / "examples/training_job.json").read_text())
    return json.loads(re.sub(r'"period_ms": \d+,', "", text))


@pytest.fixture
def cluster(session, tmp_path):
    (tmp_path / "workload.json").write_text(json.dumps(load_training_job()))
    session.start("--workload", tmp_path / "workload.json", "--fan-out", "3", mount=False)
    return session


def read_json(cluster, path):
    return json.loads(cluster.run("read", path, check=False).stdout)


def split_threads(content):
    return [
        tuple(line[2:] for line in section.splitlines())
        for section in re.split(r"(?m)^thread \d+\n", content)[1:]
    ]


def read_reference(cluster):
    """Return the rank of each thread, by its role and frames."""
    ranks = collections.defaultdict(list)
    for entry in read_json(cluster, "jobs/train/@all:filter=concat:format=json/thread_stacks")["result"]:
        for index, frames in enumerate(split_threads(entry["content"])):
            ranks["[other threads]" if index else "[main thread]", *frames].append(int(entry["member"]))
    for entry in read_json(cluster, "jobs/train/@all:filter=concat:format=json/children/@all/thread_stacks")[
        "result"
    ]:
        for frames in split_threads(entry["content"]):
            ranks["[child process]", *frames].append(int(entry["member"].split("/")[0]))
    return ranks


def list_stacks(report):
    """Return the ranks and the thread count of each stack of a result of the filter."""
    paths, thread_counts = [], [node["thread_count"] for node in report["result"]]
    for node in report["result"]:
        paths.append((*(() if node["parent"] is None else paths[node["parent"]]), node["frame"]))
        if node["parent"] is not None:
            thread_counts[node["parent"]] -= node["thread_count"]
    return {
        path: (parse_rank_set(node["members"]), thread_count)
        for path, node, thread_count in zip(paths, report["result"], thread_counts, strict=True)
        if node["members"]
    }


def test_filter_has_each_thread_of_each_rank_and_child(cluster):
    options = "filter=threads:children=true:format=json"
    for _ in range(2):
        expected = {stack: (set(ranks), len(ranks)) for stack, ranks in read_reference(cluster).items()}
        assert sum(thread_count for _, thread_count in expected.values()) == 64 * 72
        report = read_json(cluster, f"jobs/train/@all:{options}/thread_stacks")
        assert report["status"] == "complete"
        assert list_stacks(report) == expected
        with (
            tgfs.Session(cluster.session_directory) as client,
            client.create_group("jobs/train/@all") as group,
        ):
            assert (
                list_stacks(json.loads(client.read_bytes(f"{group}/@all:{options}/thread_stacks")))
                == expected
            )
        cluster.run("write", "jobs/train/@all/ctl", "step")


def test_tool_finds_the_stuck_child_below_its_rank(cluster):
    reference = read_reference(cluster)
    expected = collections.defaultdict(set)
    for (role, *frames), ranks in reference.items():
        if role != "[child process]":
            expected[*frames].update(ranks)
            continue
        for (parent_role, *parent_frames), parent_ranks in reference.items():
            if parent_role == "[main thread]" and set(ranks) & set(parent_ranks):
                expected[*parent_frames, role, *frames] = set(ranks) & set(parent_ranks)
    report = json.loads(cluster.run("stacks", "--threads", "--children", "--no-cut", "--format=json").stdout)
    classes = {tuple(entry["frames"]): parse_rank_set(entry["members"]) for entry in report["classes"]}
    assert classes == expected
    assert [entry["count"] for entry in report["classes"]] == sorted(map(len, expected.values()))
    assert [ranks for frames, ranks in classes.items() if "read_shard" in frames] == [{STUCK_RANK}]


def test_cut_applies_to_each_thread(cluster):
    stacks = list_stacks(
        read_json(cluster, "jobs/train/@all:filter=threads:cut=@communication:format=json/thread_stacks")
    )
    assert stacks["[other threads]", "clone3", "start_thread", "ncclProxyProgress(void*)"] == (
        set(range(64)),
        128,
    )
    assert sum(thread_count for _, thread_count in stacks.values()) == 64 * 64


def test_rank_moves_if_only_another_thread_does(start_cluster):
    stacks = [
        {"ranks": "0-1", "frames": ["work"], "endings": [["a"], ["b"], ["c"]], "period_ms": 1},
        {"ranks": "2-3", "frames": ["work"]},
    ]
    job = {"name": "job", "rank_count": 4, "placement": "block", "threads": [{"stacks": stacks}]}
    cluster = start_cluster(
        {"node_count": 2, "jobs": [{**job, "stacks": [{"ranks": "0-3", "frames": ["main"]}]}]}
    )
    process = cluster.run(
        "stacks", "--threads", "-n", "30", "--interval", "2ms", "--format=json", check=False
    )
    assert json.loads(process.stdout)["samples"] == {"count": 30, "moved": "0-1", "unmoved": "2-3"}
