"""The printed summary of a history."""

import collections
from collections.abc import Iterator

from tgfs_history.events import Event, History, Violation
from tgfs_history.rank_sets import count_ranks

COLUMNS = ("time_s", "opens", "reads", "writes", "partial", "errors")
COLUMNS_OF_MAXIMA = ("failed", "timed_out", "unknown", "missing")
MAX_PRINTED_VIOLATION_COUNT = 8


def _format_cells(*cells: object) -> str:
    return " ".join(f"{cell:>9}" for cell in cells)


def _format_row(label: str, events: list[Event]) -> str:
    kinds = collections.Counter(event.kind for event in events)
    reports = [event.report for event in events if event.report]
    outcomes = [report["members"] | {"missing": report["missing_members"]} for report in reports]
    latencies_ms = sorted(1000 * (event.end - event.start) for event in events if event.timeout_s) or [0]
    return _format_cells(
        label,
        kinds["open"] + kinds["select"],
        kinds["read"],
        kinds["write"],
        sum(report["status"] == "partial" for report in reports),
        sum(event.error not in ("", "EIO", "ENOENT", "EISDIR") for event in events),
        *(max((count_ranks(ranks[name]) for ranks in outcomes), default=0) for name in COLUMNS_OF_MAXIMA),
        f"{latencies_ms[len(latencies_ms) // 2]:.1f}",
        f"{latencies_ms[-1]:.1f}",
    )


def format_timeline(history: History, period_s: float) -> Iterator[str]:
    """Yield one row for the calls that started in each `period_s`, and one for all calls."""
    periods = collections.defaultdict(list)
    for event in history.events:
        periods[(event.start - history.events[0].start) // period_s].append(event)
    yield _format_cells(*COLUMNS, *COLUMNS_OF_MAXIMA, "p50_ms", "max_ms")
    for index, events in periods.items():
        yield _format_row(f"{index * period_s:g}", events)
    yield _format_row("all", history.events)


def format_verdict(history: History, violations: list[Violation]) -> Iterator[str]:
    if faults := collections.Counter(f"{fault.kind} {fault.role}" for fault in history.faults):
        yield "faults: " + ", ".join(f"{count} {name}" for name, count in sorted(faults.items()))
    probes = [event for event in history.events if event.kind == "probe"]
    undecided_count = sum(event.is_partial or event.error == "EHOSTUNREACH" for event in probes)
    yield f"probes: {len(probes)}, of which {undecided_count} were undecided"
    for promise in sorted({violation.promise for violation in violations}):
        messages = [violation.message for violation in violations if violation.promise == promise]
        yield f"{promise}: {len(messages)} violations"
        yield from (f"  {message}" for message in messages[:MAX_PRINTED_VIOLATION_COUNT])
    operation_count = sum(bool(event.timeout_s) for event in history.events)
    verdict = "FAILED" if violations else "PASSED"
    yield f"{verdict}: {len(violations)} violations in {operation_count} operations"
