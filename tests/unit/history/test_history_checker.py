"""The history checker accepts legal histories and rejects forged ones."""

import itertools

import pytest

from tgfs_history.checker import check_history
from tgfs_history.events import SUPERVISED_ROLE, Event, Fault, History, Stall
from tgfs_history.mark_encoder import MarkEncoder
from tgfs_history.rank_sets import count_ranks


class ForgedHistory(History):
    """Sequential calls on the ranks 0-7. The groups `a` and `b` are open, and all ranks have `mark 0`."""

    def __init__(self):
        super().__init__([])
        self.numbers, self.encoder = itertools.count(1), MarkEncoder("0", "mark")
        self.add_event("connect")
        self.open_group("a")
        self.open_group("b")
        self.write_mark("a", 0)
        self.read_marks("a", {"0-7": "0"})

    def add_event(self, kind, group="", **fields):
        start = 100 * next(self.numbers)
        self.events.append(Event(kind, 0, start, start + 1, 5, group, group, **fields))
        return self.events[-1]

    def create_report(self, ok="0-7", missing="", **absent):
        members = {"ok": ok, "failed": "", "timed_out": "", "unknown": "", "omitted": ""} | absent
        return {
            "operation": next(self.numbers),
            "status": "partial" if absent or missing else "complete",
            "member_count": sum(map(count_ranks, members.values())),
            "members": members,
            "errors": [
                {"members": ranks, "nodes": "sim1", "error": "EIO", "message": ""}
                for ranks in absent.values()
            ],
            "missing_nodes": "",
            "missing_members": missing,
        }

    def open_group(self, group):
        return self.add_event("open", group, selection="0-7", quorum=1)

    def write_mark(self, group, mark, **outcomes):
        report = self.create_report(**outcomes)
        error = "EIO" if report["status"] == "partial" else ""
        return self.add_event("write", group, command=f"mark {mark}", report=report, error=error)

    def read_sum(self, group, value, **outcomes):
        report = self.create_report(**outcomes) | {"filter": "sum", "result": {"value": value}}
        return self.add_event("read", group, report=report)

    def read_marks(self, group, marks_by_ranks):
        """Each character of a value of `marks_by_ranks` is one mark."""
        classes = [
            {
                "members": ranks,
                "count": count_ranks(ranks),
                "content": "".join(f"mark {mark}\n" for mark in marks),
            }
            for ranks, marks in marks_by_ranks.items()
        ]
        report = self.create_report() | {"filter": "classes", "result": classes}
        new_contents = self.encoder.encode_classes(classes)
        return self.add_event("read", group, path="/history", report=report, new_contents=new_contents)

    def expect_violation(self, promise, text):
        violations = check_history(self)
        assert any(item.promise == promise and text in item.message for item in violations), violations


@pytest.fixture
def history():
    history = ForgedHistory()
    assert check_history(history) == []
    return history


@pytest.mark.parametrize(
    ("value", "outcomes", "promise", "text"),
    [
        (35, {}, "promise 1", "the sum is 35, expected 28"),
        (28, {"ok": "0-6", "timed_out": "7"}, "promise 1", "the sum is 28, expected 21"),
        (28, {"failed": "7"}, "promise 1", "two outcomes"),
        (35, {"ok": "0-7,7"}, "promise 1", "two outcomes"),
        (12, {"ok": "0-6/2"}, "promise 1", "differ from the selection at rank 1"),
        (36, {"ok": "0-8"}, "promise 1", "differ from the selection at rank 8"),
    ],
)
def test_wrong_accounting_is_rejected(history, value, outcomes, promise, text):
    history.read_sum("b", value, **outcomes)
    history.expect_violation(promise, text)


@pytest.mark.parametrize(
    ("key", "value", "promise"),
    [
        ("status", "complete", "promise 5"),
        ("member_count", 7, "promise 1"),
        ("errors", [], "promise 1"),
        ("operation", 1, "promise 4"),
    ],
)
def test_wrong_envelope_is_rejected(history, key, value, promise):
    report = history.read_sum("a", 21, ok="0-6", timed_out="7").report
    assert check_history(history) == []
    report[key] = value
    history.expect_violation(promise, key)


def test_changed_membership_is_rejected(history):
    history.read_sum("b", 21, ok="0-6", missing="7")
    assert check_history(history) == []
    history.read_sum("b", 28)
    history.expect_violation("promise 3", "previous result")


def test_file_outside_its_named_group_is_rejected(history):
    history.add_event("select", "named", selection="0-7", members="0-6")
    history.open_group("named")
    history.read_sum("named", 28)
    history.expect_violation("promise 3", "named group")


def test_open_without_its_quorum_is_rejected(history):
    history.open_group("c").quorum = 8
    history.read_sum("c", 21, ok="0-6", missing="7")
    history.expect_violation("promise 5", "quorum=8")


@pytest.mark.parametrize(
    ("marks_by_ranks", "promise", "text"),
    [
        ({"0-4": "012", "5": "0112", "6-7": "02"}, "promise 2", "applied twice"),
        ({"0-4": "012", "5-7": "02"}, "promise 2", "lack a write that is ok"),
        ({"0-7": "012"}, "promise 2", "neither ok nor unknown"),
        ({"0-5": "012", "6-7": "029"}, "promise 2", "no client wrote"),
        ({"0-5": "012", "6": "021", "7": "02"}, "promise 4", "after the later `mark 2`"),
        ({"0-5": "012", "6-7": "023"}, "promise 4", "have a later write"),
        ({"0-6": "012", "6-7": "02"}, "promise 1", "do not partition"),
        ({"0-6": "012"}, "promise 1", "do not partition"),
    ],
)
def test_wrong_effects_are_rejected(history, marks_by_ranks, promise, text):
    history.write_mark("a", 1, ok="0-5", unknown="6", failed="7")
    history.write_mark("b", 2)
    history.read_marks("b", marks_by_ranks)
    history.write_mark("b", 3)
    history.expect_violation(promise, text)


def test_unknown_write_may_apply_late_but_not_disappear(history):
    history.write_mark("a", 1, ok="", unknown="0-7")
    history.read_marks("b", {"0-7": "0"})
    history.read_marks("b", {"0-6": "0", "7": "01"})
    assert check_history(history) == []
    history.read_marks("b", {"0-7": "0"})
    history.expect_violation("promise 4", "rank 7 applied it")


def test_write_after_a_later_read_of_its_group_is_rejected(history):
    history.write_mark("a", 1, ok="", unknown="0-7")
    history.read_marks("a", {"0-7": "0"})
    history.read_marks("b", {"0-6": "0", "7": "01"})
    history.expect_violation("promise 4", "rank 7 applied it")


def test_concurrent_writes_are_ordered_only_within_a_group(history):
    first, second = history.write_mark("a", 1), history.write_mark("b", 2)
    second.start, second.end = first.start, first.end
    history.read_marks("a", {"0-3": "012", "4-7": "021"})
    assert check_history(history) == []
    second.group = "a"
    history.expect_violation("promise 4", "after the later `mark 2`")


def test_restarted_process_is_only_in_new_groups(history):
    history.open_group("c")
    history.write_mark("c", 1)
    history.read_marks("c", {"0-6": "01", "7": "1"})
    assert check_history(history) == []
    history.write_mark("a", 2)
    history.read_marks("c", {"0-6": "012", "7": "12"})
    history.expect_violation("promise 2", "lack a write that is ok")


def test_success_of_a_partial_write_is_rejected(history):
    history.write_mark("a", 1, ok="0-6", unknown="7").error = ""
    history.expect_violation("promise 2", "return value")


def test_only_a_paused_front_end_extends_a_deadline(history):
    read = history.read_sum("a", 28)
    read.end = read.start + 6
    history.faults = [Fault("pause", "relay", "relay0", read.start, read.start + 2)]
    history.expect_violation("promise 5", "returned after 6.000 s")
    history.faults[0].role = "front_end"
    history.expect_violation("promise 5", "returned after 6.000 s")
    read.end = read.start + 5.3
    assert check_history(history) == []


def test_only_a_front_end_crash_loses_a_report(history):
    write = history.add_event("write", "a", command="mark 1", error="ENOTCONN")
    history.read_marks("b", {"0-6": "0", "7": "01"})
    history.expect_violation("promise 5", "ENOTCONN")
    history.faults = [Fault("kill", "front_end", "front_end", write.start, write.end)]
    assert check_history(history) == []


def test_call_times_out_only_if_the_front_end_is_paused_past_its_deadline(history):
    read = history.add_event("read", "a", error="ETIMEDOUT")
    read.end = read.start + 5.3
    history.faults = [Fault("pause", "front_end", "front_end", read.start, read.start + 3)]
    history.expect_violation("promise 5", "ETIMEDOUT")
    history.faults[0].end = read.end
    assert check_history(history) == []


@pytest.mark.parametrize(("call_duration_s", "pause_duration_s"), [(4, 4), (5, 5), (5.3, 0.02)])
def test_pause_does_not_explain_an_early_timeout_or_a_hang(history, call_duration_s, pause_duration_s):
    read = history.add_event("read", "a", error="ETIMEDOUT")
    read.end = read.start + call_duration_s
    history.faults = [Fault("pause", "front_end", "front_end", read.end - pause_duration_s, read.end)]
    history.expect_violation("promise 5", "ETIMEDOUT")


@pytest.mark.parametrize(
    ("role", "offset_s", "duration_s", "is_explained"),
    [
        ("front_end", 4.9, 0.3, True),
        ("host", 4.9, 0.3, True),
        ("front_end", 4.9, 0.05, False),
        ("front_end", 1, 0.3, False),
        ("daemon", 4.9, 0.3, False),
    ],
)
def test_only_a_measured_stall_excuses_a_timeout(history, role, offset_s, duration_s, is_explained):
    read = history.add_event("read", "a", error="ETIMEDOUT")
    read.end = read.start + 5.26
    assert check_history(history, tolerance_s=2) != []
    history.stalls = [Stall(role, 0, read.start + offset_s, read.start + offset_s + 0.4, duration_s)]
    assert (check_history(history, tolerance_s=2) == []) == is_explained
    history.expect_violation("promise 5", "ETIMEDOUT")  # Without a tolerance.
    other_read = history.read_sum("b", 28)
    other_read.start, other_read.end = read.start + 5.1, read.start + 5.15
    assert ["ETIMEDOUT" in violation.message for violation in check_history(history, tolerance_s=2)] == [True]


@pytest.mark.parametrize("expect_complete", [False, True])
def test_only_a_measured_stall_excuses_a_skipped_node(history, expect_complete):
    history.faults = [] if expect_complete else [Fault("pause", "relay", "relay0", 0, 1e6)]
    read = history.read_sum("a", 21, ok="0-6", timed_out="7")
    read.path = "jobs/sim/@all:stragglers=skip/status"
    error = read.report["errors"][0]
    error["error"] = "EINPROGRESS"
    assert check_history(history, expect_complete=expect_complete) != []
    history.stalls = [Stall("daemon", 1, read.start, read.end, 0.5)]
    assert check_history(history, expect_complete=expect_complete) == []
    read.report["errors"].append(error | {"nodes": "sim2", "error": "EHOSTDOWN"})
    assert any(item.promise == "liveness" for item in check_history(history, 0, expect_complete))


@pytest.mark.parametrize(
    ("target", "offset_s", "message", "is_explained"),
    [
        ("sim1", 0, "the node server missed or refused the open of this file", True),
        ("sim1", 0, "the node server restarted after the group was opened", False),
        ("sim1", -50, "the node server missed or refused the open of this file", False),
        ("sim1", 50, "the node server missed or refused the open of this file", False),
        ("sim2", 0, "the node server missed or refused the open of this file", False),
    ],
)
def test_only_a_fault_during_its_open_excuses_a_stale_file(history, target, offset_s, message, is_explained):
    history.add_event("select", "named", selection="0-7", members="0-7").descriptor = ""
    file_open = history.open_group("named")
    read = history.read_sum("named", 21, ok="0-6", failed="7")
    file_open.descriptor = read.descriptor = "file"
    read.report["errors"][0] |= {"error": "ESTALE", "message": message}
    history.faults = [Fault("pause", "node", target, file_open.start + offset_s, file_open.end + offset_s)]
    expected = [] if is_explained else ["liveness"]
    assert [violation.promise for violation in check_history(history)] == expected


@pytest.mark.parametrize(("kind", "is_explained"), [("kill", True), ("pause", False), ("cut_both", False)])
def test_only_the_end_of_a_front_end_loses_a_write(history, kind, is_explained):
    write = history.write_mark("a", 1, ok="", unknown="0-7")
    write.report["operation"] = 0
    history.faults = [Fault(kind, "front_end", "front_end", write.start, write.start + 0.02)]
    assert (check_history(history) == []) == is_explained


def test_replacement_of_the_front_end_excuses_only_the_outcome_of_a_write(history):
    write = history.write_mark("a", 1, ok="", unknown="0-7")
    write.report["operation"] = 0
    history.faults = [Fault("kill", SUPERVISED_ROLE, "front_end", write.start - 2, write.start - 1)]
    history.expect_violation("liveness", "a healthy front end has not responded")
    history.faults[0].end = write.end
    assert check_history(history) == []
    history.faults[0].end = history.read_sum("a", 21, ok="0-6", timed_out="7").end
    history.expect_violation("liveness", "sim1 is absent")
    history.faults[0].end = history.add_event("read", "b", error="ESTALE").end
    history.expect_violation("promise 5", "ESTALE")


def test_relay_fault_does_not_explain_an_absent_node(history):
    read = history.read_sum("a", 21, ok="0-6", timed_out="7")
    history.faults = [Fault("pause", "node", "sim1", read.start, read.end)]
    assert check_history(history) == []
    assert [violation.promise for violation in check_history(history, expect_complete=True)] == ["liveness"]
    history.faults = [Fault("pause", "relay", "relay0", read.start, read.end)]
    history.expect_violation("liveness", "sim1 is absent")


@pytest.mark.parametrize(
    ("kind", "role", "target", "age_s", "is_explained"),
    [
        ("cut_both", "node", "sim1", 10, True),
        ("cut_both", "node", "sim2", 0, False),
        ("cut_both", "relay", "relay0", 0, False),
        ("cut_both", "front_end", "front_end", 10, True),
        ("pause", "front_end", "front_end", 2, True),
        ("kill", "front_end", "front_end", 4, False),
    ],
)
def test_fault_explains_only_the_nodes_that_it_affects(history, kind, role, target, age_s, is_explained):
    read = history.read_sum("a", 21, ok="0-6", timed_out="7")
    history.faults = [Fault(kind, role, target, read.start - age_s - 1, read.start - age_s)]
    assert (check_history(history) == []) == is_explained


@pytest.mark.parametrize(("late_count", "is_accepted"), [(3, True), (7, False)])
def test_tolerance_does_not_cover_calls_that_are_usually_late(history, late_count, is_accepted):
    for index in range(10):
        read = history.read_sum("a", 28)
        read.end = read.start + read.timeout_s + (0.5 if index < late_count else -0.25)
    assert (check_history(history, tolerance_s=2) == []) == is_accepted


def test_history_without_effects_is_rejected():
    assert [violation.promise for violation in check_history(History([]))] == ["liveness"]


@pytest.mark.parametrize(("rank", "legal_counts"), [(5, [1]), (6, [0, 1]), (7, [0])])
def test_signal_counts_must_agree_with_the_reports(history, rank, legal_counts):
    history.events = history.events[:3]
    history.write_mark("a", 1, ok="0-5", unknown="6", failed="7").command = "signal RTMIN+1"
    history.signal_counts = {"0-4": {"signal RTMIN+1": 1}, "5": {"signal RTMIN+1": 1}, "6": {}, "7": {}}
    for count in range(3):
        history.signal_counts[str(rank)]["signal RTMIN+1"] = count
        assert (check_history(history) == []) == (count in legal_counts)


@pytest.mark.parametrize(
    ("command", "fields", "text"),
    [
        ("list_ranks", {"selection": "0-7", "members": "0-5"}, "left out 6"),
        ("read_where", {"selection": "3", "members": "3-4"}, "returned 4"),
        ("read_where", {"selection": "3", "error": "ENOENT"}, "failed with ENOENT"),
        ("look_up_rank", {"selection": "3", "error": "ENOENT"}, "failed with ENOENT"),
        ("read_view", {}, "one node's bytes"),
        ("look_up_absent_rank", {"error": "ENOENT"}, "although sim1 gave none"),
        ("run_top", {"is_partial": True, "missing_nodes": "sim2"}, "does not name sim1"),
    ],
)
def test_probe_that_hides_what_is_undecided_is_rejected(history, command, fields, text):
    probe = history.add_event("probe", command=command, **fields)
    start, end = probe.start - 1, probe.end + 1
    history.faults.append(Fault("pause", "node", "sim1", start, end, (start, end)))
    history.expect_violation("undecided", text)
    probe.members, probe.error, probe.missing_nodes = "", "EHOSTUNREACH", "sim1"
    assert check_history(history) == []


def test_successful_write_with_a_missing_rank_is_rejected(history):
    history.open_group("c")
    history.write_mark("c", 1, ok="0-6", missing="7").error = ""
    history.expect_violation("promise 2", "the return value contradicts the report")


@pytest.mark.parametrize(
    ("calls", "expected_promises"),
    [
        ([("state", {"members": "0-1,4"}), ("down", {"members": "0-1"})], []),
        (
            [("write", {"command": "resume", "error": "EIO", "timeout_s": 1}), ("state", {"members": "0-1"})],
            [],
        ),
        ([("snapshot", {"end": 100, "timeout_s": 100}), ("state", {"members": "0-5"})], []),
        ([("state", {"members": "0-1"})], ["stop state"]),
        ([("state", {"members": "0-2,4"})], ["stop state"]),
        ([("snapshot", {}), ("state", {"members": "1,4"})], ["stop state"]),
        ([("down", {"members": "0-1,4"})], ["stop state"]),
        ([("read", {"is_partial": True})], ["liveness"]),
    ],
)
def test_stop_states_need_writes(calls, expected_promises):
    events = []
    for index, (kind, fields) in enumerate(
        [("state", {"members": "0-1"}), ("write", {"command": "stop"}), *calls]
    ):
        defaults = {"end": index + 0.5, "timeout_s": 5, "selection": "4" if kind == "write" else "0-5"}
        events.append(Event(kind, 0, index, **defaults | fields))
    assert [violation.promise for violation in check_history(History(events))] == expected_promises
