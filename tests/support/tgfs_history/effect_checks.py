"""Compares the reports of writes with their effects: marks in `history` files, and counted signals."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from tgfs_history.events import Event, History, Violation
from tgfs_history.rank_sets import RankMasks, count_occurrences
from tgfs_testing import expand_ranges


def _list_write_outcomes(events: list[Event]) -> list[tuple[Event, str, str]]:
    """Return each write with its ok and its unknown ranks. Without a report, all selected are unknown."""
    selections = {event.descriptor or event.group: event.selection for event in events if event.selection}
    return [
        (event, event.report["members"]["ok"], event.report["members"]["unknown"])
        if event.report
        else (event, "", selections.get(event.descriptor) or selections[event.group])
        for event in events
        if event.kind == "write"
    ]


def check_signal_counts(history: History) -> Iterator[Violation]:
    outcomes_by_command = collections.defaultdict(list)
    for write, ok_ranks, unknown_ranks in _list_write_outcomes(history.events):
        outcomes_by_command[write.command].append((ok_ranks, unknown_ranks))
    classes = [(expand_ranges(ranks), counts) for ranks, counts in history.signal_counts.items()]
    ranks = np.concatenate([class_ranks for class_ranks, _ in classes])
    for command in sorted(set(outcomes_by_command).union(*history.signal_counts.values())):
        outcomes = outcomes_by_command[command]
        minima = count_occurrences(ranks, [ok_ranks for ok_ranks, _ in outcomes])
        maxima = minima + count_occurrences(ranks, [unknown_ranks for _, unknown_ranks in outcomes])
        counts = np.concatenate(
            [np.full(len(members), values.get(command, 0)) for members, values in classes]
        )
        for index in np.flatnonzero((counts < minima) | (counts > maxima)):
            message = f"rank {ranks[index]} received `{command}` {counts[index]} times"
            yield Violation("promise 2", f"{message}, expected {minima[index]} to {maxima[index]}")


def _iterate_bits(mask: int) -> Iterator[int]:
    while mask:
        yield (mask & -mask).bit_length() - 1
        mask &= mask - 1


@dataclass(frozen=True)
class Content:
    """The writes in one `history` file, and the earliest time at which one of their groups was open."""

    writes: int = 0
    pin_time: float = math.inf


@dataclass
class WritesByOutcome:
    """For a set of ranks, the writes that report each outcome for at least one of them."""

    ok: int = 0
    unknown: int = 0
    excluded: int = 0  # The rank is `failed`, or is not a member.


class MarkChecker:
    """A set of writes is a bit mask, indexed in the order of their starts.

    A restarted node has new processes with empty histories, and the checker is not told of restarts. But a
    group pins its processes: one that answers a group, or has a mark written through it, has existed since
    that group's open. It must therefore have each later write that is ok for its rank.
    """

    def __init__(self, events: list[Event], masks: RankMasks) -> None:
        self._events, self._masks = events, masks
        self._writes: list[Event] = []
        self._writes_by_report: dict[tuple[int, int], int] = collections.defaultdict(int)
        self._writes_by_group: dict[str, int] = collections.defaultdict(int)
        for index, (write, ok_ranks, unknown_ranks) in enumerate(_list_write_outcomes(events)):
            self._writes.append(write)
            self._writes_by_report[masks.get_union(ok_ranks), masks.get_union(unknown_ranks)] |= 1 << index
            self._writes_by_group[write.group] |= 1 << index
        self._write_indexes = {write.command: index for index, write in enumerate(self._writes)}
        self._ends = sorted((write.end, 1 << index) for index, write in enumerate(self._writes))
        self._ended_writes: list[int] = [0, *itertools.accumulate(bit for _, bit in self._ends)]
        self._successors = [self._find_successors(write) for write in self._writes]
        self._open_times: dict[str, float] = {}
        for event in events:
            if event.kind in ("open", "select") and not event.error:
                self._open_times[event.group] = min(event.end, self._open_times.get(event.group, math.inf))
        self._contents = {"": Content()}
        self._outcomes: dict[str, WritesByOutcome] = {}
        # By unknown write and set of ranks: the earliest time with the mark, and the latest without it.
        self._present_times: dict[int, dict[str, float]] = collections.defaultdict(dict)
        self._absent_times: dict[int, dict[str, float]] = collections.defaultdict(dict)

    def check_marks(self) -> Iterator[Violation]:
        for event in self._events:
            if event.report and event.path.endswith("/history"):
                for identifier, (prefix, marks) in event.new_contents.items():
                    yield from self._add_content(event, identifier, self._contents[prefix], marks)
                for item in event.report["result"]:
                    yield from self._check_class(event, item["members"], self._contents[item["content"]])
        yield from self._check_unknown_writes()

    def _get_writes_after(self, time: float) -> int:
        index = bisect.bisect_right(self._writes, time, key=lambda write: write.start)
        return (1 << len(self._writes)) - (1 << index)

    def _get_writes_before(self, time: float) -> int:
        return self._ended_writes[bisect.bisect_left(self._ends, (time, 0))]

    def _get_first_write(self, writes: int) -> Event:
        return self._writes[next(_iterate_bits(writes))]

    def _find_successors(self, write: Event) -> int:
        """Return the writes that started after `write` returned, or have a higher number in its group."""
        successors = self._get_writes_after(write.end)
        concurrent = self._writes_by_group[write.group] & ~successors & ~self._get_writes_before(write.start)
        for index in _iterate_bits(concurrent):
            if self._writes[index].report.get("operation", 0) > (write.report.get("operation") or math.inf):
                successors |= 1 << index
        return successors

    def _add_content(
        self, read: Event, identifier: str, prefix: Content, marks: list[str]
    ) -> Iterator[Violation]:
        writes, pin_time = prefix.writes, prefix.pin_time
        for mark in marks:
            if (index := self._write_indexes.get(mark)) is None:
                yield Violation("promise 2", f"{read}: no client wrote `{mark}`")
                continue
            if writes >> index & 1:
                yield Violation("promise 2", f"{read}: `{mark}` was applied twice")
            elif later_writes := writes & self._successors[index]:
                later_mark = self._get_first_write(later_writes).command
                yield Violation("promise 4", f"{read}: `{mark}` was applied after the later `{later_mark}`")
            writes |= 1 << index
            pin_time = min(pin_time, self._open_times[self._writes[index].group])
        self._contents[identifier] = Content(writes, pin_time)

    def _get_outcomes(self, ranks: str) -> WritesByOutcome:
        if ranks not in self._outcomes:
            mask, outcomes = self._masks.get_union(ranks), WritesByOutcome()
            for (ok_mask, unknown_mask), writes in self._writes_by_report.items():
                outcomes.ok |= writes if mask & ok_mask else 0
                outcomes.unknown |= writes if mask & unknown_mask else 0
                outcomes.excluded |= writes if mask & (ok_mask | unknown_mask) != mask else 0
            self._outcomes[ranks] = outcomes
        return self._outcomes[ranks]

    def _check_class(self, read: Event, ranks: str, content: Content) -> Iterator[Violation]:
        outcomes = self._get_outcomes(ranks)
        pin_time = min(content.pin_time, self._open_times[read.group])
        absent = self._get_writes_after(pin_time) & self._get_writes_before(read.start) & ~content.writes
        for promise, writes, problem in (
            ("promise 2", absent & outcomes.ok, "lack a write that is ok"),
            ("promise 2", content.writes & outcomes.excluded, "have a write that is neither ok nor unknown"),
            ("promise 4", content.writes & self._get_writes_after(read.end), "have a later write"),
        ):
            if writes:
                write = self._get_first_write(writes)
                yield Violation(promise, f"{read}: ranks among {ranks[:80]} {problem} ({write})")
        for index in _iterate_bits(content.writes & outcomes.unknown):
            times = self._present_times[index]
            times[ranks] = min(read.end, times.get(ranks, math.inf))
        for index in _iterate_bits(absent & outcomes.unknown):
            # A later read of the write's own group rules the write out permanently.
            time = math.inf if self._writes[index].group == read.group else read.start
            self._absent_times[index][ranks] = max(time, self._absent_times[index].get(ranks, 0))

    def _check_unknown_writes(self) -> Iterator[Violation]:
        for index, absent_times in self._absent_times.items():
            observations = [(time, False, ranks) for ranks, time in absent_times.items()]
            observations += [(time, True, ranks) for ranks, time in self._present_times[index].items()]
            applied = 0
            for _, is_present, ranks in sorted(observations):
                if is_present:
                    applied |= self._masks.get_union(ranks)
                elif conflict := applied & self._masks.get_union(ranks):
                    rank = self._masks.get_first_rank(conflict)
                    message = f"rank {rank} applied it, but a read that is ordered after it lacks it"
                    yield Violation("promise 4", f"{self._writes[index]}: {message}")
