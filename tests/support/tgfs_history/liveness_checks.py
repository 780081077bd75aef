"""Checks that healthy members contribute. A system that names every member as absent keeps all promises."""

from collections.abc import Iterator
from itertools import filterfalse

from tgfs_history.events import SUPERVISED_ROLE, Event, Fault, History, Violation
from tgfs_testing import expand_names

MIN_TIMEOUT_S = 4
NODE_RECOVERY_S = 3
NETWORK_RECOVERY_S = 15


def _may_have_skipped_stragglers(event: Event) -> bool:
    """A busy host can make a healthy node a straggler. The promises hold for such a call too."""
    has_straggler = any(error["error"] == "EINPROGRESS" for error in event.report.get("errors", ()))
    return ":stragglers=skip" in event.path and (has_straggler or not event.report)


def check_completeness(history: History) -> Iterator[Violation]:
    for event in filterfalse(_may_have_skipped_stragglers, history.events):
        if event.is_partial:
            yield Violation("liveness", f"{event}: the answer is partial: missing {event.missing_nodes}")
        elif event.error == "EHOSTUNREACH" or event.report.get("status") == "partial":
            cause = event.message or event.report["errors"] or f"missing {event.report['missing_nodes']}"
            yield Violation("liveness", f"{event}: a member is absent: {str(cause)[:300]}")


def _is_absence_explained(faults: list[Fault], node: str, event: Event, group_open: Event) -> bool:
    recent_faults = [fault for fault in faults if fault.start <= event.end]
    # The attempts of a daemon to join back off while the front end is away.
    may_need_join = any(
        fault.role == "front_end" and fault.end + NETWORK_RECOVERY_S > event.start for fault in recent_faults
    )
    for fault in recent_faults:
        if fault.role != "front_end" and fault.target != node:
            continue
        is_own_fault = fault.role != "front_end"
        is_slow = fault.kind not in ("kill", "pause") or (is_own_fault and may_need_join)
        start = group_open.start if is_own_fault and fault.kind == "kill" else event.start
        if fault.end + (NETWORK_RECOVERY_S if is_slow else NODE_RECOVERY_S) > start:
            return True
    return False


def check_absences(history: History) -> Iterator[Violation]:
    """Each absent node needs a fault of its own or of the front end; never of a relay or of another node."""
    group_opens: dict[str, Event] = {}
    for event in history.events:
        if event.kind == "select" or (event.kind == "open" and event.descriptor == event.group):
            group_opens[event.group] = event
    for event in filterfalse(_may_have_skipped_stragglers, history.events):
        for node in expand_names(event.missing_nodes):
            if not _is_absence_explained(history.faults, node, event, event):
                yield Violation("liveness", f"{event}: the healthy node {node} is missing")
        if not event.report:
            continue
        if event.is_lost_write():
            # Only the end of a front end gives EIO. A pause gives ETIMEDOUT, which check_errors evaluates.
            faults = (
                fault
                for fault in history.faults
                if fault.role == SUPERVISED_ROLE or (fault.role, fault.kind) == ("front_end", "kill")
            )
            if not any(fault.start < event.end and event.start < fault.end for fault in faults):
                yield Violation("liveness", f"{event}: a healthy front end has not responded")
            continue
        group_open = group_opens[event.group]
        absences = [(event, error["nodes"], error["message"]) for error in event.report["errors"]]
        for call, nodes, cause in (*absences, (group_open, event.report["missing_nodes"], "missing")):
            for node in expand_names(nodes) if call.timeout_s >= MIN_TIMEOUT_S else ():
                if not _is_absence_explained(history.faults, node, call, group_open):
                    yield Violation("liveness", f"{call}: the healthy node {node} is absent: {cause}")
