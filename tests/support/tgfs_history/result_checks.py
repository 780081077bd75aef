"""Checks of each result's accounting, and of the membership across the results of a group."""

from collections.abc import Iterator

from tgfs_history.events import Event, Violation
from tgfs_history.rank_sets import RankMasks, count_ranks, sum_ranks


def check_result(event: Event, masks: RankMasks) -> Iterator[Violation]:
    report, outcomes = event.report, event.report["members"]
    absent = masks.get_union(*outcomes.values()) & ~masks.get_union(outcomes["ok"])
    if masks.has_duplicates(*outcomes.values(), report["missing_members"]):
        yield Violation("promise 1", f"{event}: a rank has two outcomes")
    if sum(map(count_ranks, outcomes.values())) != report["member_count"]:
        yield Violation("promise 1", f"{event}: the outcomes do not add up to member_count")
    explained = masks.get_union(*(error["members"] for error in report["errors"]))
    if explained & ~masks.get_union(report["missing_members"]) != absent:
        yield Violation("promise 1", f"{event}: `errors` does not name exactly the members that are not ok")
    is_partial = absent or report["missing_members"] or report["missing_nodes"]
    if report["status"] != ("partial" if is_partial else "complete"):
        yield Violation("promise 5", f"{event}: the status `{report['status']}` contradicts the outcomes")
    if event.kind == "read":
        yield from _check_filter_output(event, masks)
    elif bool(is_partial) != (event.error == "EIO"):
        yield Violation("promise 2", f"{event}: the return value contradicts the report")
    elif event.has_client_report() and (outcomes["ok"] or outcomes["failed"]):
        yield Violation("promise 2", f"{event}: a write without a response has a known outcome")
    elif outcomes["timed_out"] or outcomes["omitted"]:
        yield Violation("promise 2", f"{event}: an outcome is none of ok, failed and unknown")


def _check_filter_output(event: Event, masks: RankMasks) -> Iterator[Violation]:
    result, ok_ranks = event.report["result"], event.report["members"]["ok"]
    if event.report["filter"] == "sum":
        if result["value"] != (expected := sum_ranks(ok_ranks)):
            yield Violation("promise 1", f"{event}: the sum is {result['value']}, expected {expected}")
        return
    class_ranks = [item["members"] for item in result]
    if masks.has_duplicates(*class_ranks) or masks.get_union(*class_ranks) != masks.get_union(ok_ranks):
        yield Violation("promise 1", f"{event}: the classes do not partition the ok members")
    if any(item["count"] != count_ranks(item["members"]) for item in result):
        yield Violation("promise 1", f"{event}: a class's count differs from its members")


def check_memberships(events: list[Event], masks: RankMasks) -> Iterator[Violation]:
    selects = {event.group: event for event in events if event.kind == "select"}
    opens = {event.descriptor: event for event in events if event.kind == "open"}
    previous_results: dict[str, Event] = {}
    for event in events:
        if not event.report:
            continue
        if previous := previous_results.get(event.descriptor):
            if _get_membership(event, masks) != _get_membership(previous, masks):
                yield Violation("promise 3", f"{event}: the membership differs from the previous result's")
            if not event.has_client_report() and event.report["operation"] <= previous.report["operation"]:
                yield Violation("promise 4", f"{event}: the operation number did not increase")
        else:
            yield from _check_first_result(event, opens[event.descriptor], selects.get(event.group), masks)
        if not event.has_client_report():
            previous_results[event.descriptor] = event


def _get_membership(event: Event, masks: RankMasks) -> tuple[int, int, str]:
    members = masks.get_union(*event.report["members"].values())
    return members, masks.get_union(event.report["missing_members"]), event.report["missing_nodes"]


def _check_first_result(
    event: Event, open_event: Event, select: Event | None, masks: RankMasks
) -> Iterator[Violation]:
    members, missing, _ = _get_membership(event, masks)
    selected = masks.get_union(open_event.selection or (select.selection if select else ""))
    if difference := (members | missing) ^ selected:
        rank = masks.get_first_rank(difference)
        yield Violation("promise 1", f"{event}: the named ranks differ from the selection at rank {rank}")
    if select and not select.error and members != masks.get_union(select.members) & selected:
        yield Violation("promise 3", f"{event}: the membership differs from that of the named group")
    if event.report["member_count"] < open_event.quorum:
        yield Violation("promise 5", f"{event}: the open succeeded without quorum={open_event.quorum}")
