"""A reference model that computes the expected results of a job from its workload alone."""

from collections import Counter
from collections.abc import Iterable
from typing import Any

import numpy as np

from tgfs_testing.ranges import Integers, expand_ranges, fold_ranges, to_array

Json = dict[str, Any]
ABSENT_OUTCOMES = ("failed", "timed_out", "unknown", "omitted")


class WrongAnswerError(AssertionError):
    """A result differs from the reference model."""


def check_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongAnswerError(f"{subject} is {actual!r:.300}, expected {expected!r:.300}")


def check_ranks(subject: str, actual: Integers, expected: Integers) -> None:
    """Check that `actual` has each rank of `expected` exactly once, and no other."""
    if not np.array_equal(np.sort(actual, kind="stable"), np.sort(expected, kind="stable")):
        ranks, counts = np.unique(actual, return_counts=True)
        raise WrongAnswerError(
            f"{subject}: missing ranks [{fold_ranges(np.setdiff1d(expected, actual)):.100}], "
            f"unexpected ranks [{fold_ranges(np.setdiff1d(actual, expected)):.100}], "
            f"repeated ranks [{fold_ranges(ranks[counts > 1]):.100}]"
        )


def expand_all(range_lists: Iterable[str]) -> Integers:
    return expand_ranges(",".join(filter(None, range_lists)))


def convert_tree_to_classes(tree: list[Json]) -> list[Json]:
    """Check the structure of a `tree` result, and return the equivalent `classes` result."""
    check_equal("the number of tree nodes", len(tree), len({(n["parent"], n["frame"]) for n in tree}))
    prefixes: list[str] = []
    own_counts: list[int] = []
    for node in tree:
        if node["parent"] is not None:
            own_counts[node["parent"]] -= node["count"]
        prefixes.append(("" if node["parent"] is None else prefixes[node["parent"]]) + node["frame"] + "\n")
        own_counts.append(node["count"])
    classes = [
        {"content": prefix, "count": count, "members": node["members"]}
        for node, prefix, count in zip(tree, prefixes, own_counts, strict=True)
        if count or node["members"]
    ]
    return sorted(classes, key=lambda entry: -int(entry["count"]))


def expand_classes(classes: list[Json], ok_ranks: Integers) -> dict[str, Integers]:
    """Check that `classes` partition `ok_ranks`, largest first, and return the ranks of each content."""
    ranks = [expand_ranges(entry["members"]) for entry in classes]
    sizes = [len(class_ranks) for class_ranks in ranks]
    check_equal("the list of class counts", [entry["count"] for entry in classes], sizes)
    check_equal("the order of class sizes", sizes, sorted(sizes, reverse=True))
    check_equal("the number of classes", len(classes), len({entry["content"] for entry in classes}))
    check_ranks("the members of all classes", np.concatenate([to_array([]), *ranks]), ok_ranks)
    return dict(zip((entry["content"] for entry in classes), ranks, strict=True))


class JobModel:
    """The state of one simulated job. Call `step` for each `step` command that is written.

    Each check takes a parsed JSON result and raises WrongAnswerError. Its keyword arguments are those of
    check_accounting; without any, it expects a complete result for the whole job.
    """

    def __init__(self, workload: Json, job_index: int = 0) -> None:
        job = workload["jobs"][job_index]
        self.name: str = job["name"]
        self.rank_count: int = job["rank_count"]
        self.ranks: Integers = np.arange(self.rank_count)
        self._fields = job.get("fields", {})
        self._step_counts = np.zeros_like(self.ranks)
        self._templates = ["".join(f"{frame}\n" for frame in rule["frames"]) for rule in job["stacks"]]
        self._template_indexes = self._label_ranks([rule["ranks"] for rule in job["stacks"]])
        self._has_placeholder = np.array(["{rank}" in template for template in self._templates])
        self.node_indexes = self._place_ranks(job["placement"], workload["node_count"])

    def _label_ranks(self, range_lists: list[str]) -> Integers:
        labels = np.zeros_like(self.ranks)
        for index, range_list in enumerate(range_lists):
            labels[expand_ranges(range_list)] = index
        return labels

    def _place_ranks(self, placement: str | list[str], node_count: int) -> Integers:
        if isinstance(placement, list):
            return self._label_ranks(placement)
        if placement == "cyclic":
            return self.ranks % node_count
        return self.ranks // ((self.rank_count + node_count - 1) // node_count)

    def get_node_ranks(self, *node_names: str) -> set[int]:
        """Return the ranks on the named nodes, such as "sim3"."""
        indexes = [int(name.removeprefix("sim")) for name in node_names]
        return set(self.ranks[np.isin(self.node_indexes, indexes)].tolist())

    def step(self, ranks: Iterable[int] | None = None, count: int = 1) -> None:
        """Record that `ranks` (default: all) applied `step` `count` times."""
        self._step_counts[slice(None) if ranks is None else to_array(ranks)] += count

    def get_stack(self, rank: int) -> str:
        source_rank = (rank + int(self._step_counts[rank])) % self.rank_count
        return self._templates[int(self._template_indexes[source_rank])].replace("{rank}", str(source_rank))

    def count_stacks(self, ranks: Integers) -> Counter[str]:
        source_ranks = (ranks + self._step_counts[ranks]) % self.rank_count
        indexes = self._template_indexes[source_ranks]
        # Ranks with equal keys have equal stacks.
        keys = np.where(self._has_placeholder[indexes], -1 - source_ranks, indexes)
        _, first_indexes, key_counts = np.unique(keys, return_index=True, return_counts=True)
        stack_counts: Counter[str] = Counter()
        for rank, count in zip(ranks[first_indexes].tolist(), key_counts.tolist(), strict=True):
            stack_counts[self.get_stack(rank)] += count
        return stack_counts

    def get_field_values(self, field: str, ranks: Integers) -> Integers:
        rule = self._fields[field]
        can_overflow = abs(rule["multiplier"]) * self.rank_count >= 2**63
        products = (ranks.astype(object) if can_overflow else ranks) * rule["multiplier"]
        return np.array(rule["base"] + products % rule["modulus"], dtype=np.int64)

    def check_accounting(
        self,
        report: Json,
        *,
        selected: Iterable[int] | None = None,
        missing: Iterable[int] = (),
        absent: Iterable[int] | None = (),
    ) -> Integers:
        """Check the member sets and status of a read result or write report, and return the `ok` ranks.

        `selected` are the ranks that the selector names (default: all), and `missing` those of them that no
        node had at the open. `absent` are the members expected not to be `ok`; None accepts any.
        """
        missing_ranks = to_array(missing)
        members = self.ranks if selected is None else to_array(selected)
        members = members[~np.isin(members, missing_ranks)]
        ok_ranks = expand_ranges(report["members"]["ok"])
        absent_ranks = expand_all(report["members"][outcome] for outcome in ABSENT_OUTCOMES)
        check_ranks("missing_members", expand_ranges(report["missing_members"]), missing_ranks)
        check_equal("member_count", report["member_count"], len(members))
        check_ranks("the five member sets", np.concatenate([ok_ranks, absent_ranks]), members)
        if absent is not None:
            check_ranks(f"the absent members ({report['errors']!s:.400})", absent_ranks, to_array(absent))
        is_partial = len(absent_ranks) or len(missing_ranks) or report["missing_nodes"]
        check_equal("status", report["status"], "partial" if is_partial else "complete")
        return ok_ranks

    def check_classes(self, report: Json, **accounting: Any) -> dict[str, set[int]]:
        """Check the structure of a `classes` result of any file, and return the ranks of each content."""
        classes = expand_classes(report["result"], self.check_accounting(report, **accounting))
        return {content: set(ranks.tolist()) for content, ranks in classes.items()}

    def check_stacks(self, report: Json, **accounting: Any) -> None:
        """Check a `classes` or `tree` result of `stack`."""
        ok_ranks = self.check_accounting(report, **accounting)
        is_tree = report["filter"] == "tree"
        classes = convert_tree_to_classes(report["result"]) if is_tree else report["result"]
        for content, ranks in expand_classes(classes, ok_ranks).items():
            if list(self.count_stacks(ranks)) != [content]:
                raise WrongAnswerError(f"wrong stack for the class of ranks {fold_ranges(ranks):.100}")

    def check_number(self, report: Json, field: str = "rss_kb", **accounting: Any) -> None:
        """Check a `sum`, `min` or `max` result of `field` in `status`."""
        ok_ranks = self.check_accounting(report, **accounting)
        values, filter_name = self.get_field_values(field, ok_ranks), report["filter"]
        if filter_name == "sum":
            expected = sum(values.tolist())
        else:
            expected = int(values.min() if filter_name == "min" else values.max())
            actual_ranks = expand_ranges(report["result"]["members"])
            check_ranks(f"the members of {filter_name}", actual_ranks, ok_ranks[values == expected])
        check_equal(f"the {filter_name} of {field}", report["result"]["value"], expected)
