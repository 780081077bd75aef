"""Contents that do not merge are kept up to `max_bytes`, and the other members are named as omitted."""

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
    report = cluster.read_job_file("stack", filter="tree", max_bytes=100_000)
    omitted = parse_rank_set(report["members"]["omitted"])
    assert 0 < len(omitted) < 512
    cluster.model.check_stacks(report, absent=omitted)


def test_more_distinct_contents_than_the_cache_takes(start_cluster):
    cluster = start_cluster(generate_workload(8, 9000))
    for _ in range(2):
        classes = cluster.read_job_file("status")["result"]
        assert [entry["members"] for entry in classes] == [str(rank) for rank in range(72000)]
        assert all(f"\nrank: {entry['members']}\n" in entry["content"] for entry in classes)
