"""Checks that only writes change a rank's stop state, and that no client's timeout costs another a result."""

from collections.abc import Iterator

import tgfs
from tgfs_history.events import Event, Violation
from tgfs_history.liveness_checks import MIN_TIMEOUT_S
from tgfs_history.stop_client import EXTERNALLY_STOPPED_RANKS


def _get_possible_states(rank: int, observation: Event, changes: list[Event]) -> set[bool]:
    """Return whether `rank` may be stopped, running or both. `changes` are its sequential writes."""
    states = {rank in EXTERNALLY_STOPPED_RANKS}
    for change in changes:
        if change.start > observation.end:
            break
        if change.end < observation.start and not change.error and not change.is_partial:
            states.clear()
        states.add(change.command == "stop")
    return states


def check_stop_states(events: list[Event]) -> Iterator[Violation]:
    """A `down` event has in `members` the ranks that the kernel shows stopped after `tgfs down`."""
    changes: dict[int, list[Event]] = {}
    for event in events:
        if event.kind == "write":
            changes.setdefault(int(event.selection), []).append(event)
    snapshots = [event for event in events if event.kind == "snapshot"]
    for event in events:
        if event.timeout_s >= MIN_TIMEOUT_S and (event.error or event.is_partial):
            yield Violation("liveness", f"{event}: the result is not complete: {event.message}")
        stopped_ranks = set(map(int, tgfs.NameSet(event.members)))
        if event.kind == "down" and stopped_ranks != set(EXTERNALLY_STOPPED_RANKS):
            yield Violation("stop state", f"the ranks {sorted(stopped_ranks)} are stopped after `tgfs down`")
        if event.kind != "state":
            continue
        is_leased = any(other.start < event.end and event.start < other.end for other in snapshots)
        for rank in map(int, tgfs.NameSet(event.selection)):
            states = _get_possible_states(rank, event, changes.get(rank, [])) | (
                {True} if is_leased else set()
            )
            if (rank in stopped_ranks) not in states:
                state_name = "stopped" if rank in stopped_ranks else "running"
                yield Violation("stop state", f"{event}: no write explains that rank {rank} is {state_name}")
