"""Checks that a probe has the right answer, or says that it is undecided and names the nodes."""

from collections.abc import Iterator

from tgfs_history.events import SUPERVISED_ROLE, Event, History, Violation
from tgfs_history.rank_sets import RankMasks
from tgfs_testing import expand_names

# By probe, the errors that are answers.
_ANSWER_ERRORS = {"look_up_absent_rank": ("ENOENT",), "read_view": ("EISDIR",)}
# One node's answer decides these.
_PROBES_WITH_ONE_WITNESS = ("look_up_rank", "read_view")


def check_probes(history: History, masks: RankMasks) -> Iterator[Violation]:
    for event in history.events:
        if event.kind == "probe":
            for problem in _find_problems(event, history, masks):
                yield Violation("undecided", f"{event}: {problem}")


def _find_problems(event: Event, history: History, masks: RankMasks) -> Iterator[str]:
    is_undecided = event.is_partial or event.error == "EHOSTUNREACH"
    if event.error and not is_undecided and event.error not in _ANSWER_ERRORS.get(event.command, ()):
        has_front_end_fault = any(
            fault.role == "front_end" and fault.start < event.end for fault in history.faults
        )
        has_front_end_fault |= event.error == "ETIMEDOUT" and any(
            fault.role == SUPERVISED_ROLE and fault.start < event.end and event.start < fault.end
            for fault in history.faults
        )
        if event.error == "ENOENT" or not has_front_end_fault:
            yield f"failed with {event.error}: {event.message}"
        return
    if event.command == "read_view" and not event.error:
        yield "returned one node's bytes for a file that two nodes have"
    found, expected = masks.get_union(event.members), masks.get_union(event.selection)
    if extra := found & ~expected:
        yield f"returned {masks.get_first_rank(extra)}, which does not match"
    if not is_undecided and (absent := expected & ~found):
        yield f"left out {masks.get_first_rank(absent)} without being partial"
    if event.command in _PROBES_WITH_ONE_WITNESS or event.error == "EIO":
        return
    for fault in history.faults:
        if fault.role != "node" or not fault.is_silent_during(event):
            continue
        if not is_undecided:
            yield f"has a definite answer although {fault.target} gave none"
        elif event.missing_nodes and fault.target not in expand_names(event.missing_nodes):
            yield f"does not name {fault.target}, which gave no answer"
