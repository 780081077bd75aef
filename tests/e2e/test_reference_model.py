"""The reference model accepts a correct result and rejects each kind of wrong one."""

import pytest

from tgfs_testing import (
    JobModel,
    WrongAnswerError,
    expand_names,
    expand_ranges,
    fold_ranges,
    generate_workload,
)

JOB = {
    "name": "sim",
    "rank_count": 4,
    "placement": "block",
    "stacks": [{"ranks": "0-2", "frames": ["main", "wait"]}, {"ranks": "3", "frames": ["main", "f{rank}"]}],
    "fields": {"rss_kb": {"base": 2**62, "multiplier": 2**62, "modulus": 3}},
}


@pytest.fixture
def model():
    return JobModel({"node_count": 2, "jobs": [JOB]})


def make_class(count, members, frame):
    return {"count": count, "members": members, "content": f"main\n{frame}\n"}


def make_report(ok="0-3", failed="", **overrides):
    return {
        "status": "complete",
        "member_count": 4,
        "members": {"ok": ok, "failed": failed, "timed_out": "", "unknown": "", "omitted": ""},
        "errors": [],
        "missing_nodes": "",
        "missing_members": "",
        "filter": "classes",
        "result": [make_class(3, "0-2", "wait"), make_class(1, "3", "f3")],
        **overrides,
    }


def test_sets_expand_and_fold():
    assert expand_ranges("7,0-0,2-4,10-15/2,7").tolist() == [7, 0, 2, 3, 4, 10, 12, 14, 7]
    assert fold_ranges([5, 0, 1, 2, 9, 8]) == "0-2,5,8-9"
    assert fold_ranges([]) == ""
    assert expand_names("n[08-10],a,s[1,3]/7,4-5") == ["n08", "n09", "n10", "a", "s1/7", "s3/7", "4", "5"]


def test_generated_workload_partitions_the_ranks():
    job = generate_workload(50, 4, placement="uneven")["jobs"][0]
    for range_lists in (job["placement"], [rule["ranks"] for rule in job["stacks"]]):
        assert sorted(rank for text in range_lists for rank in expand_ranges(text)) == list(range(200))
    assert "" in job["placement"]
    assert len({tuple(rule["frames"]) for rule in job["stacks"]}) == len(job["stacks"])


def test_step_rotates_the_expected_stacks(model):
    model.check_stacks(make_report())
    model.step()
    model.check_stacks(make_report(result=[make_class(3, "0-1,3", "wait"), make_class(1, "2", "f3")]))
    with pytest.raises(WrongAnswerError):
        model.check_stacks(make_report())


@pytest.mark.parametrize(
    "overrides",
    [
        {"status": "partial"},
        {"member_count": 3},
        {"ok": "0-2"},
        {"ok": "0-3,3"},
        {"failed": "3", "status": "partial"},
        {"missing_members": "4"},
        {"missing_nodes": "sim1"},
        {"result": [make_class(3, "0-2", "wait")]},
        {"result": [make_class(4, "0-3", "wait")]},
        {"result": [make_class(1, "3", "f3"), make_class(3, "0-2", "wait")]},
        {"result": [make_class(2, "0-2", "wait"), make_class(1, "3", "f3")]},
        {"result": [make_class(2, "0-1", "wait"), make_class(1, "2", "wait"), make_class(1, "3", "f3")]},
    ],
)
def test_wrong_result_is_rejected(model, overrides):
    with pytest.raises(WrongAnswerError):
        model.check_stacks(make_report(**overrides), absent=None)


def test_tree_counts_are_checked(model):
    tree = [
        {"frame": "main", "parent": None, "count": 4, "members": ""},
        {"frame": "wait", "parent": 0, "count": 3, "members": "0-2"},
        {"frame": "f3", "parent": 0, "count": 1, "members": "3"},
    ]
    model.check_stacks(make_report(filter="tree", result=tree))
    tree[0]["count"] = 5
    with pytest.raises(WrongAnswerError):
        model.check_stacks(make_report(filter="tree", result=tree))


def test_numbers_are_exact_beyond_64_bits(model):
    model.check_number(make_report(filter="sum", result={"value": 2**64 + 3}))
    model.check_number(make_report(filter="min", result={"value": 2**62, "members": "0,3"}))
    with pytest.raises(WrongAnswerError):
        model.check_number(make_report(filter="sum", result={"value": 2**64 + 4}))
    with pytest.raises(WrongAnswerError):
        model.check_number(make_report(filter="min", result={"value": 2**62, "members": "0"}))
