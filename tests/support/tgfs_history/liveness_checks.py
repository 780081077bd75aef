"""Checks that healthy members contribute. A system that names every member as absent keeps all promises."""

from collections.abc import Iterator

from tgfs_history.events import SUPERVISED_ROLE, Event, Fault, History, Violation
from tgfs_testing import expand_names

MIN_TIMEOUT_S = 4
NODE_RECOVERY_S = 3
NETWORK_RECOVERY_S = 15
# stragglers=skip gives up a node that has been silent for 0.12 s, which can have begun before the call.
MIN_SKIPPED_STALL_S = 0.1
STRAGGLER_MEMORY_S = 1


def _may_skip_healthy_node(history: History, call: Event) -> bool:
    """A node server that the host does not schedule is a straggler, like a paused one."""
    return (
        ":stragglers=skip" in call.path
        and history.sum_stalls("daemon", call.start - STRAGGLER_MEMORY_S, call.end) >= MIN_SKIPPED_STALL_S
    )


def _find_opens(history: History) -> dict[str, Event]:
    """Return the open of each group and of each descriptor. They differ only in a named group."""
    return {
        event.descriptor or event.group: event for event in history.events if event.kind in ("select", "open")
    }


def _iterate_absences(
    history: History, event: Event, opens: dict[str, Event]
) -> Iterator[tuple[list[Event], str, str]]:
    """Yield the calls that can have lost a node, the node and the cause, unless a stall explains it."""
    missing_nodes = set(expand_names(event.report["missing_nodes"]))
    unexplained_nodes = set(missing_nodes)
    for error in event.report["errors"]:
        for node in expand_names(error["nodes"]):
            calls, may_be_skipped = [event], error["error"] == "EINPROGRESS"
            if node in missing_nodes and not error["members"]:
                unexplained_nodes.discard(node)
                calls = [opens[event.group]]
            elif error["error"] == "ESTALE" and "missed or refused the open" in error["message"]:
                calls, may_be_skipped = [opens[event.descriptor], event], True
            if not (may_be_skipped and _may_skip_healthy_node(history, calls[0])):
                yield calls, node, error["message"]
    for node in unexplained_nodes:
        yield [opens[event.group]], node, "missing"


def check_completeness(history: History) -> Iterator[Violation]:
    opens = _find_opens(history)
    for event in history.events:
        if event.is_partial:
            yield Violation("liveness", f"{event}: the answer is partial: missing {event.missing_nodes}")
        elif event.error == "EHOSTUNREACH" and not _may_skip_healthy_node(history, event):
            yield Violation("liveness", f"{event}: a member is absent: {event.message}")
        elif event.report.get("status") == "partial":
            is_early = any(error["error"] == "EINPROGRESS" for error in event.report["errors"])
            if not is_early or any(_iterate_absences(history, event, opens)):
                cause = event.report["errors"] or f"missing {event.report['missing_nodes']}"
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
    opens = _find_opens(history)
    for event in history.events:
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
        for calls, node, cause in _iterate_absences(history, event, opens):
            if not any(
                call.timeout_s < MIN_TIMEOUT_S
                or _is_absence_explained(history.faults, node, call, opens[event.group])
                for call in calls
            ):
                yield Violation("liveness", f"{calls[0]}: the healthy node {node} is absent: {cause}")
