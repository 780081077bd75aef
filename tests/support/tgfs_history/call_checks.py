"""Checks of each call's duration and error."""

import statistics
from collections.abc import Iterator

from tgfs_history.events import Event, Fault, History, Violation

REPLY_MARGIN_S = 2  # The library waits this long after a call's deadline.
MIN_PAUSE_S = 1  # The library tolerates a shorter pause.
MIN_MEDIAN_CALL_COUNT = 8
MAX_MEDIAN_EXCESS_S = 0.1


def _compute_overlap(faults: list[Fault], kind: str, start: float, end: float) -> float:
    """Return for how long the front end had a fault of `kind` between `start` and `end`."""
    matching = (fault for fault in faults if (fault.role, fault.kind) == ("front_end", kind))
    return sum(max(0, min(end, fault.end) - max(start, fault.start)) for fault in matching)


def check_deadlines(history: History, tolerance_s: float) -> Iterator[Violation]:
    """The front end enforces deadlines, so the time for which it was paused does not count.

    `tolerance_s` is for single calls that were not scheduled. Most calls that wait must not need it.
    """
    excesses_s = []
    for event in history.events:
        if not event.timeout_s:
            continue
        pause_s = _compute_overlap(history.faults, "pause", event.start, event.end)
        excess_s = event.end - event.start - event.timeout_s - pause_s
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


def _is_pause_timeout(event: Event, faults: list[Fault]) -> bool:
    """Return whether the library timed out on a front end that was paused past the deadline.

    Pauses must account for at least half of the reply margin; scheduling delays may account for the rest.
    """
    deadline = event.start + event.timeout_s
    if event.error == "ETIMEDOUT" and "is stopped" in event.message:
        # The library has seen the pause, possibly since an earlier call, and skips the margin.
        pause_s = _compute_overlap(faults, "pause", deadline - MIN_PAUSE_S, event.end)
        return event.end >= deadline and pause_s >= MIN_PAUSE_S / 2
    return (
        event.error == "ETIMEDOUT"
        and event.end >= deadline + REPLY_MARGIN_S
        and _compute_overlap(faults, "pause", deadline, event.end) > 0
        and _compute_overlap(faults, "pause", event.start, event.end) >= REPLY_MARGIN_S / 2
    )


def check_errors(history: History) -> Iterator[Violation]:
    """Only a front end that hangs, or has crashed since the client connected, gives no result."""
    connection_times: dict[int, float] = {}
    for event in history.events:
        if event.kind == "connect":
            connection_times[event.client] = event.start
        if not event.error or _is_documented_error(event) or _is_pause_timeout(event, history.faults):
            continue
        if not _compute_overlap(history.faults, "kill", connection_times[event.client], event.end):
            yield Violation("promise 5", f"{event}: failed with {event.error}: {event.message}")
