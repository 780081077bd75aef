"""Checks of each call's duration and error."""

import statistics
from collections.abc import Iterator

from tgfs_history.events import SUPERVISED_ROLE, Event, Fault, History, Violation

DEADLINE_TOLERANCE_S = 0.25  # A client waits this long after a call's deadline.
MAX_STALL_ERROR_COUNT = 3
MIN_MEDIAN_CALL_COUNT = 8
MAX_MEDIAN_EXCESS_S = 0.1


def _compute_overlap(faults: list[Fault], kind: str, start: float, end: float) -> float:
    """Return for how long the front end had a fault of `kind` between `start` and `end`."""
    matching = (fault for fault in faults if (fault.role, fault.kind) == ("front_end", kind))
    return sum(max(0, min(end, fault.end) - max(start, fault.start)) for fault in matching)


def _compute_outage(faults: list[Fault], start: float, end: float) -> float:
    """Return for how long the front end was paused or being replaced between `start` and `end`."""
    replacements = (fault for fault in faults if fault.role == SUPERVISED_ROLE)
    replacement_s = sum(max(0, min(end, fault.end) - max(start, fault.start)) for fault in replacements)
    return replacement_s + _compute_overlap(faults, "pause", start, end)


def check_deadlines(history: History, tolerance_s: float) -> Iterator[Violation]:
    """Only an outage of the front end makes a call late, and by at most DEADLINE_TOLERANCE_S.

    `tolerance_s` is for single calls that were not scheduled. Most calls that wait must not need it.
    """
    excesses_s = []
    for event in history.events:
        if not event.timeout_s:
            continue
        outage_s = _compute_outage(history.faults, event.start, event.end)
        # The open of a named group's file, and a select, are several calls.
        is_one_call = event.kind in ("read", "write") or (
            event.path.startswith("jobs/") and event.kind == "open"
        )
        excused_s = min(outage_s, DEADLINE_TOLERANCE_S + MAX_MEDIAN_EXCESS_S) if is_one_call else outage_s
        excess_s = event.end - event.start - event.timeout_s - excused_s
        if excess_s > tolerance_s:
            yield Violation("promise 5", f"{event}: returned after {event.end - event.start:.3f} s")
        if excess_s > -event.timeout_s / 4:
            excesses_s.append(excess_s)
    if len(excesses_s) >= MIN_MEDIAN_CALL_COUNT and statistics.median(excesses_s) > MAX_MEDIAN_EXCESS_S:
        yield Violation(
            "promise 5", f"most of the {len(excesses_s)} calls that reached their deadline were late"
        )


def _is_documented_error(event: Event) -> bool:
    if event.kind == "probe":
        return True  # check_probes evaluates it.
    if event.kind == "write":
        return event.error == "EIO" and bool(event.report)
    if event.kind == "open" and event.path.startswith("groups/") and event.error == "ENOENT":
        return True  # The group is not selected yet, is removed, or has none of the ranks.
    return event.kind in ("open", "select") and event.error == "EHOSTUNREACH"


def _is_full_timeout(event: Event) -> bool:
    return event.error == "ETIMEDOUT" and event.end >= event.start + event.timeout_s + DEADLINE_TOLERANCE_S


def _is_outage_error(event: Event, faults: list[Fault]) -> bool:
    """Return whether an outage of the front end explains the error of `event`."""
    if _is_full_timeout(event):
        # An operation that starts late still gets a third of its timeout.
        outage_s = _compute_outage(faults, event.start, event.end)
        has_late_outage = _compute_outage(faults, event.start + event.timeout_s * 2 / 3, event.end) > 0
        return has_late_outage and outage_s >= DEADLINE_TOLERANCE_S / 2
    # These calls have effects, and so are not repeated at a successor.
    replacements = [fault for fault in faults if fault.role == SUPERVISED_ROLE]
    is_lost_change = event.kind in ("manage", "select") and event.error == "ECONNRESET"
    return is_lost_change and _compute_outage(replacements, event.start, event.end) > 0


def _has_served_another_call(timeout: Event, events: list[Event]) -> bool:
    """Return whether the front end ran a whole call while `timeout` was past its deadline."""
    start = timeout.end - DEADLINE_TOLERANCE_S
    end = timeout.start + timeout.timeout_s + DEADLINE_TOLERANCE_S * 0.8
    return any(
        event.report and not event.error and start <= event.start and event.end <= end for event in events
    )


def _is_stall_error(event: Event, history: History) -> bool:
    """Return whether the measured stalls of the front end and the clients explain the error of `event`."""
    if not _is_full_timeout(event) or _has_served_another_call(event, history.events):
        return False
    start = event.start + event.timeout_s * 2 / 3
    stall_s = sum(history.sum_stalls(role, start, event.end) for role in ("front_end", "client"))
    return stall_s >= DEADLINE_TOLERANCE_S / 2


def check_errors(history: History, tolerance_s: float) -> Iterator[Violation]:
    """Only a front end that hangs, or has crashed without a supervisor, gives no result.

    If `tolerance_s` allows it, a few calls may time out during a measured stall.
    """
    connection_times: dict[int, float] = {}
    excuse_count = MAX_STALL_ERROR_COUNT if tolerance_s > DEADLINE_TOLERANCE_S else 0
    for event in history.events:
        if event.kind == "connect":
            connection_times[event.client] = event.start
        if not event.error or _is_documented_error(event) or _is_outage_error(event, history.faults):
            continue
        if _compute_overlap(history.faults, "kill", connection_times[event.client], event.end):
            continue
        if excuse_count > 0 and _is_stall_error(event, history):
            excuse_count -= 1
        else:
            yield Violation("promise 5", f"{event}: failed with {event.error}: {event.message}")
