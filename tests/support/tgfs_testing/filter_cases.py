"""For each built-in filter, one read of a generated job and the check of its result."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from tgfs_testing.model import JobModel, Json, check_equal, check_ranks, expand_classes
from tgfs_testing.ranges import to_array

FIELD = "rss_kb"
GREP_PATTERN = "stage_63:"  # The innermost frame of every generated stack.


def check_stats(model: JobModel, report: Json, **accounting: Any) -> None:
    values, result = (
        model.get_field_values(FIELD, model.check_accounting(report, **accounting)),
        report["result"],
    )
    expected = {"count": len(values), "sum": sum(values.tolist()), "min": values.min(), "max": values.max()}
    check_equal("stats", {key: result[key] for key in expected}, expected)
    for key, value in (("mean", values.mean()), ("stddev", values.std())):
        if not math.isclose(result[key], value):
            check_equal(key, result[key], value)


def check_histogram(model: JobModel, report: Json, **accounting: Any) -> None:
    values = model.get_field_values(FIELD, model.check_accounting(report, **accounting))
    check_equal("the total of the buckets", sum(bucket["count"] for bucket in report["result"]), len(values))
    for bucket in report["result"]:
        expected_count = np.count_nonzero((values >= bucket["lower"]) & (values < bucket["upper"]))
        check_equal(f"the count from {bucket['lower']}", bucket["count"], expected_count)


def check_top(model: JobModel, report: Json, **accounting: Any) -> None:
    ok_ranks = model.check_accounting(report, **accounting)
    ranks = to_array(int(entry["member"]) for entry in report["result"])
    values = [entry["value"] for entry in report["result"]]
    check_ranks("the top members", ranks, np.intersect1d(ranks, ok_ranks))
    check_equal("the top list", values, np.sort(model.get_field_values(FIELD, ok_ranks))[:-11:-1].tolist())
    check_equal("the top members' list", values, model.get_field_values(FIELD, ranks).tolist())


def check_count(model: JobModel, report: Json, **accounting: Any) -> None:
    stack_counts = model.count_stacks(model.check_accounting(report, **accounting))
    expected = {
        "count": sum(stack_counts.values()),
        "line_count": sum(stack.count("\n") * count for stack, count in stack_counts.items()),
        "byte_count": sum(len(stack.encode()) * count for stack, count in stack_counts.items()),
    }
    check_equal("count", report["result"], expected)


def check_grep(model: JobModel, report: Json, **accounting: Any) -> None:
    for content, ranks in expand_classes(
        report["result"], model.check_accounting(report, **accounting)
    ).items():
        for stack in model.count_stacks(ranks):
            expected_lines = [line for line in stack.splitlines() if GREP_PATTERN in line]
            check_equal(f"the output of rank {ranks[0]}", content.splitlines(), expected_lines)


def check_concat(model: JobModel, report: Json, **accounting: Any) -> None:
    ranks = np.sort(model.check_accounting(report, **accounting))
    expected = list(zip(ranks.tolist(), model.get_field_values(FIELD, ranks).tolist(), strict=True))
    check_equal(
        "concat", [(int(entry["member"]), int(entry["content"])) for entry in report["result"]], expected
    )


@dataclass(frozen=True)
class FilterCase:
    """`check` takes the model, the parsed result and the keyword arguments of JobModel.check_accounting."""

    file_name: str
    options: Json
    check: Callable[..., None]


FILTER_CASES = {
    "classes": FilterCase("stack", {}, JobModel.check_stacks),
    "tree": FilterCase("stack", {}, JobModel.check_stacks),
    "sum": FilterCase("status", {"field": FIELD}, JobModel.check_number),
    "min": FilterCase("status", {"field": FIELD}, JobModel.check_number),
    "max": FilterCase("status", {"field": FIELD}, JobModel.check_number),
    "stats": FilterCase("status", {"field": FIELD}, check_stats),
    "histogram": FilterCase("status", {"field": FIELD}, check_histogram),
    "top": FilterCase("status", {"field": FIELD}, check_top),
    "count": FilterCase("stack", {}, check_count),
    "grep": FilterCase("stack", {"pattern": GREP_PATTERN.replace(":", "%3A")}, check_grep),
    "concat": FilterCase("status", {"field": FIELD}, check_concat),
}
