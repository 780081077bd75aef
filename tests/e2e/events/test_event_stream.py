"""The group file `events`, on simulated ranks."""

import errno
import json
import os
import random
from collections import defaultdict

import pytest

import tgfs
from tgfs_testing import generate_workload, raises_errno

EVENTS_PATH = "jobs/sim/@all/events"


@pytest.fixture
def cluster(start_cluster):
    """16 nodes with 4 ranks each, under three levels of relays."""
    return start_cluster(generate_workload(node_count=16, ranks_per_node=4), "--fan-out", 2, mount=False)


@pytest.fixture
def client(cluster):
    with tgfs.Session(cluster.session_directory) as session:
        yield session


def read_events(group, count):
    """Return the texts of the next `count` events, by rank."""
    texts = defaultdict(list)
    for _ in range(1000):
        for event in group.read().events:
            for rank in event.members:
                texts[rank].append(f"{event.kind} {event.detail}".strip())
        if sum(map(len, texts.values())) >= count:
            break
    return dict(texts)


def test_equal_events_are_merged_and_keep_each_members_order(client):
    client.write("jobs/sim/@9/ctl", "stop")
    with client.open(EVENTS_PATH, timeout="30s") as group:
        client.write("jobs/sim/@0-7,40/ctl", "stop")
        client.write("jobs/sim/@40/ctl", "resume")
        client.write("jobs/sim/@40/ctl", "kill")
        result = group.read()
    assert result.is_complete
    assert [(event.kind, event.detail, str(event.members)) for event in result.events] == [
        ("stopped", "", "0-7,9,40"),
        ("continued", "", "40"),
        ("killed", "SIGKILL", "40"),
    ]
    assert result.events[0].first_member == 9


def test_waiting_read_gets_an_event_without_asking_the_other_nodes(cluster, client):
    with client.open(EVENTS_PATH, timeout="1h") as group:
        client.write("jobs/sim/@0/ctl", "stop")
        assert read_events(group, 1) == {0: ["stopped"]}
        # The next round trip to all nodes is due in an hour.
        client.write("jobs/sim/@63/ctl", "stop")
        assert read_events(group, 1) == {63: ["stopped"]}
        assert cluster.run_json("status", "--format", "json")["counters"]["pending_operations"] == 0


def test_quiet_members_differ_from_unreachable_ones(cluster, client):
    with client.open(EVENTS_PATH, timeout="1s") as quiet_group:
        result = quiet_group.read()
    assert (result.events, result.members.ok | result.members.timed_out) == ([], set(range(64)))
    with client.open(EVENTS_PATH, timeout="1h") as group:
        client.write("jobs/sim/@0/ctl", "stop")
        assert group.read().is_complete
        cluster.kill_daemons("sim3")
        result = group.read()
    assert not result.is_complete
    assert result.events == []
    assert result.members.failed | result.members.timed_out == cluster.model.get_node_ranks("sim3")


def test_overflow_is_a_gap_that_counts_the_dropped_events(client):
    with client.open("jobs/sim/@5/events") as group, client.open("jobs/sim/@5/ctl", os.O_RDWR) as control:
        for _ in range(35):
            control.write("stop")
            control.write("resume")
        assert read_events(group, 65) == {5: ["gap 6", *["stopped", "continued"] * 32]}


def test_each_event_is_delivered_once_while_relays_crash(cluster, client):
    generator = random.Random(43)
    relays = cluster.get_daemons("relay")
    generator.shuffle(relays)
    with (
        client.open(EVENTS_PATH, timeout="1h") as group,
        client.open("jobs/sim/@all/ctl", os.O_RDWR, timeout="30s") as control,
    ):
        for index, relay in enumerate(relays[:8]):
            command, text = [("stop", "stopped"), ("resume", "continued")][index % 2]
            control.write(command)
            cluster.kill_daemons(relay)
            assert read_events(group, 64) == {rank: [text] for rank in range(64)}
        control.write("kill")
        assert read_events(group, 64) == {rank: ["killed SIGKILL"] for rank in range(64)}
        with raises_errno(errno.ESRCH):
            group.read()


def test_event_behind_a_paused_relay_is_delivered(cluster, client):
    rank = min(cluster.model.get_node_ranks("sim5"))
    with client.open(EVENTS_PATH, timeout="1h") as group:
        client.write(f"jobs/sim/@{rank}/ctl", "stop")
        assert read_events(group, 1) == {rank: ["stopped"]}
        cluster.pause_daemons(cluster.get_ancestor_relays("sim5")[1])
        client.write(f"jobs/sim/@{rank}/ctl", "resume", timeout="30s")
        assert read_events(group, 1) == {rank: ["continued"]}


def test_named_group_has_the_events_of_its_selected_members(client):
    with client.create_group("jobs/sim/@0-9") as path, client.open(f"{path}/@2,7/events") as group:
        client.write(f"{path}/@1-7/ctl", "stop")
        assert read_events(group, 2) == {2: ["stopped"], 7: ["stopped"]}


def test_filter_is_refused(client):
    with raises_errno(errno.EINVAL):
        client.open(EVENTS_PATH, filter="count")


def test_mount_streams_results_until_the_last_exit(start_cluster):
    cluster = start_cluster(generate_workload(node_count=4, ranks_per_node=2))
    with (cluster.mount / "jobs/sim/@all:format=json/events").open() as stream:
        cluster.run("write", "jobs/sim/@all/ctl", "signal", "TERM")
        result = json.load(stream)
    assert [(item["kind"], item["detail"], item["members"]) for item in result["result"]] == [
        ("killed", "SIGTERM", "0-7")
    ]
