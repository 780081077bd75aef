"""Checks a history against every promise."""

from collections.abc import Iterator

from tgfs_history.call_checks import check_deadlines, check_errors
from tgfs_history.effect_checks import MarkChecker, check_signal_counts
from tgfs_history.events import Event, History, Violation
from tgfs_history.liveness_checks import check_absences, check_completeness
from tgfs_history.probe_checks import check_probes
from tgfs_history.rank_sets import RankMasks
from tgfs_history.result_checks import check_memberships, check_result
from tgfs_history.stop_checks import check_stop_states


def _iterate_range_lists(events: list[Event]) -> Iterator[str]:
    for event in events:
        yield from (event.selection, event.members)
        if report := event.report:
            yield from (*report["members"].values(), report["missing_members"])
            classes = report["result"] if report.get("filter") == "classes" else []
            yield from (item["members"] for item in report["errors"] + classes)


def check_history(history: History, tolerance_s: float = 0, expect_complete: bool = False) -> list[Violation]:
    """A call may exceed its timeout by `tolerance_s`. With `expect_complete`, no member may be absent."""
    events = history.events
    if any(event.kind == "state" for event in events):
        return [*check_deadlines(history, tolerance_s), *check_stop_states(events)]
    masks = RankMasks(_iterate_range_lists(events))
    violations = [violation for event in events if event.report for violation in check_result(event, masks)]
    violations += check_memberships(events, masks)
    violations += check_deadlines(history, tolerance_s)
    violations += check_errors(history, tolerance_s)
    violations += check_probes(history, masks)
    violations += (
        check_signal_counts(history) if history.signal_counts else MarkChecker(events, masks).check_marks()
    )
    if history.faults:
        violations += dict.fromkeys(check_absences(history))
    if expect_complete:
        violations += check_completeness(history)
    has_signals = any(any(counts.values()) for counts in history.signal_counts.values())
    if not has_signals and not any(event.new_contents for event in events):
        violations.append(Violation("liveness", "the history shows no effect of any write"))
    return violations
