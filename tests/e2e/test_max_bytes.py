"""Contents that do not merge are kept up to `max_bytes`, and the other members are named as omitted."""

import json

import pytest

from tgfs_testing import generate_workload, parse_rank_set


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(generate_workload(has_distinct_stacks=True))


def test_result_fills_the_limit_and_names_the_rest(cluster):
    largest_stack_bytes = max(map(len, cluster.model.count_stacks(cluster.model.ranks)))
    for max_bytes in (1, 10_000, 500_000):
        report = cluster.read_job_file("stack", max_bytes=max_bytes)
        cluster.model.check_stacks(report, absent=parse_rank_set(report["members"]["omitted"]))
        content_bytes = sum(len(entry["content"]) for entry in report["result"])
        assert max_bytes - largest_stack_bytes < content_bytes <= max_bytes


def test_nothing_is_omitted_at_the_limit(cluster):
    total_bytes = sum(map(len, cluster.model.count_stacks(cluster.model.ranks)))
    cluster.model.check_stacks(cluster.read_job_file("stack", max_bytes=total_bytes))
    report = cluster.read_job_file("stack", max_bytes=total_bytes - 1)
    assert len(parse_rank_set(report["members"]["omitted"])) == 1


def test_tree_is_computed_from_exactly_the_kept_members(cluster):
    report = cluster.read_job_file("stack", filter="tree", max_bytes=20_000)
    omitted = parse_rank_set(report["members"]["omitted"])
    assert 0 < len(omitted) < 512
    cluster.model.check_stacks(report, absent=omitted)


def test_limit_of_a_tree_counts_each_common_prefix_once(start_cluster):
    prefix = [f"frame_{depth}_{'x' * 80}" for depth in range(45)]
    stacks = [
        {"ranks": "0-19899", "frames": [*prefix, "tile_{rank}"]},
        {"ranks": "19900-19999", "frames": [*prefix, "wait"]},
    ]
    job = {"name": "job", "rank_count": 20000, "placement": "block", "stacks": stacks}
    cluster = start_cluster({"node_count": 8, "jobs": [job]}, "--fan-out", "2")

    def read_tree(max_bytes):
        path = f"jobs/job/@all:filter=tree:format=json:timeout=60s:max_bytes={max_bytes}/stack"
        report = json.loads(cluster.run("read", path, check=False).stdout)
        return report["members"]["omitted"], [(node["frame"], node["members"]) for node in report["result"]]

    def build_tree(tile_count):
        tiles = sorted((f"tile_{rank}", str(rank)) for rank in range(tile_count))
        return [*((frame, "") for frame in prefix), ("wait", "19900-19999"), *tiles]

    for tile_count, omitted in ((19900, ""), (19899, "19899"), (100, "100-19899")):
        expected = build_tree(tile_count)
        assert read_tree(sum(len(frame) + 1 for frame, _ in expected)) == (omitted, expected)


def test_more_distinct_contents_than_the_cache_takes(start_cluster):
    cluster = start_cluster(generate_workload(8, 9000))
    for _ in range(2):
        classes = cluster.read_job_file("status")["result"]
        assert [entry["members"] for entry in classes] == [str(rank) for rank in range(72000)]
        assert all(f"\nrank: {entry['members']}\n" in entry["content"] for entry in classes)
