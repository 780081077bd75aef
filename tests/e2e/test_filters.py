"""Each filter, `where` and plug-ins on a running cluster, through the mount and the Python library."""

import collections
import concurrent.futures
import errno
import os
import statistics
import time
from urllib.parse import quote

import psutil
import pytest

import tgfs
from tgfs._results import parse_result
from tgfs_testing import (
    BUILD_DIRECTORY,
    generate_workload,
    parse_rank_set,
    raises_errno,
    run_docs_page,
    wait_until,
)

PLUGIN_DIRECTORY = BUILD_DIRECTORY / "tests/plugins"


@pytest.fixture
def start_plugin_cluster(start_cluster):
    """Two levels of relays, so that relays also merge the states of relays."""
    arguments = ("--fan-out", 3, "--plugin-directory", PLUGIN_DIRECTORY)
    return lambda mount=True: start_cluster(generate_workload(placement="cyclic"), *arguments, mount=mount)


class Client:
    """Opens files of the job `sim` through the library if it is given, and otherwise through the mount."""

    def __init__(self, cluster, library=None):
        self.cluster, self.model, self.library = cluster, cluster.model, library

    def open_reader(self, file_name, **options):
        if self.library:
            return self.library.open(f"jobs/sim/@all/{file_name}", **options).read
        escaped_options = {key: quote(str(value), safe="") for key, value in options.items()}
        group_file = self.cluster.open_job_file(file_name, **escaped_options)
        return lambda: parse_result(group_file.read_bytes())

    def read_file(self, file_name, **options):
        return self.open_reader(file_name, **options)()


@pytest.fixture(params=["mount", "library"])
def client(request, start_plugin_cluster):
    cluster = start_plugin_cluster(mount=request.param == "mount")
    with tgfs.Session(cluster.session_directory) as library:
        yield Client(cluster, library if request.param == "library" else None)


def get_ranks(names):
    return parse_rank_set(str(names))


def get_values(model):
    return model.get_field_values("rss_kb", model.ranks).tolist()


def get_stacks(model):
    return [model.get_stack(rank) for rank in range(model.rank_count)]


def group_ranks(contents):
    groups = collections.defaultdict(set)
    for rank, content in enumerate(contents):
        if content:
            groups[content].add(rank)
    assert len(groups) > 1
    return groups


def select_lines(model, text):
    return ["".join(line for line in stack.splitlines(True) if text in line) for stack in get_stacks(model)]


def check_cut(data, model):
    parts = (stack.partition("integrate_1_") for stack in get_stacks(model))
    expected = group_ranks(head + match + tail[: tail.find("\n") + 1] for head, match, tail in parts)
    assert {entry.text: get_ranks(entry.members) for entry in data} == expected


def check_tree(data, model):
    stacks = []
    for node in data:
        stacks.append(("" if node.parent is None else stacks[node.parent]) + node.frame + "\n")
    ranks = (get_ranks(node.members) for node in data)
    assert {stack: members for stack, members in zip(stacks, ranks, strict=True) if members} == group_ranks(
        get_stacks(model)
    )
    assert data[0].count == model.rank_count


def check_sum(data, model):
    assert data == {"value": sum(get_values(model))}


def create_extreme_check(choose_value):
    def check_extreme(data, model):
        assert data["value"] == choose_value(get_values(model))
        assert get_ranks(data["members"]) == group_ranks(get_values(model))[data["value"]]

    return check_extreme


def check_stats(data, model):
    values = get_values(model)
    assert data == {
        "count": len(values),
        "sum": sum(values),
        "min": min(values),
        "max": max(values),
        "mean": pytest.approx(statistics.mean(values), rel=1e-15),
        "stddev": pytest.approx(statistics.pstdev(values), rel=1e-15),
    }


def check_histogram(data, model):
    values = get_values(model)
    assert 4 <= len(data) <= 10
    assert sum(bucket["count"] for bucket in data) == len(values)
    for bucket in data:
        assert bucket["count"] == sum(bucket["lower"] <= value < bucket["upper"] for value in values)


def check_top(data, model):
    values = get_values(model)
    assert data == [
        {"member": str(rank), "value": values[rank], "fields": {"node": f"sim{model.node_indexes[rank]}"}}
        for rank in sorted(range(len(values)), key=values.__getitem__, reverse=True)[:5]
    ]


def check_count(data, model):
    outputs = list(filter(None, select_lines(model, "integrate_3_")))
    text = "".join(outputs)
    assert data == {"count": len(outputs), "line_count": text.count("\n"), "byte_count": len(text)}


def check_grep(data, model):
    expected = group_ranks(select_lines(model, "integrate_3_"))
    assert {entry["content"]: get_ranks(entry["members"]) for entry in data} == expected


def check_concat(data, model):
    assert data == [{"member": str(rank), "content": stack} for rank, stack in enumerate(get_stacks(model))]


def check_deep_plugin(data, model):
    assert data["max_depth"] == max(stack.count("\n") for stack in get_stacks(model))
    assert get_ranks(data["members"]) == set(range(model.rank_count))


def check_counting_plugin(data, model):
    assert data == model.rank_count


CASES = [
    ("stack", {"filter": "classes", "cut": "integrate_1_"}, check_cut),
    ("stack", {"filter": "tree"}, check_tree),
    ("status", {"filter": "sum", "field": "rss_kb"}, check_sum),
    ("status", {"filter": "min", "field": "rss_kb"}, create_extreme_check(min)),
    ("status", {"filter": "max", "field": "rss_kb"}, create_extreme_check(max)),
    ("status", {"filter": "stats", "field": "rss_kb"}, check_stats),
    ("status", {"filter": "histogram", "field": "rss_kb", "buckets": 10}, check_histogram),
    ("status", {"filter": "top", "field": "rss_kb", "k": 5, "fields": "node"}, check_top),
    ("stack", {"filter": "count", "pattern": "integrate_3_"}, check_count),
    ("stack", {"filter": "grep", "pattern": r"\d+::INTEGRATE_3_", "ignore_case": True}, check_grep),
    ("stack", {"filter": "concat"}, check_concat),
    ("stack", {"filter": "deep", "depth": 2}, check_deep_plugin),
    ("stack", {"filter": "faulty"}, check_counting_plugin),
]


def test_each_filter_matches_the_model(client):
    for file_name, options, check_data in CASES:
        result = client.read_file(file_name, **options)
        assert result.is_complete, (options, result.errors)
        check_data(result.data, client.model)


def test_each_filter_is_exact_when_a_merging_relay_is_killed(client):
    cluster = client.cluster
    for index, (file_name, options, check_data) in enumerate(CASES):
        read_result = client.open_reader(file_name, **options)
        node = cluster.get_topology()[f"sim{index}"]
        relays = cluster.get_ancestor_relays(node.name)
        relay = relays[index % len(relays)]
        cluster.pause_daemons(node)  # Its relays now hold the other nodes' states.
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(read_result)
            time.sleep(0.03)
            cluster.kill_daemons(relay)
            cluster.resume_daemons()
        assert future.result().is_complete, (options, future.result().errors)
        check_data(future.result().data, client.model)
        cluster.start_daemons(relay)
        cluster.wait_until_healthy()


def test_bad_options_refuse_the_open(client):
    for options in (
        {"filter": "absent"},
        {"filter": "wrong_version"},
        {"filter": "deep", "depth": "many"},
        {"filter": "grep", "pattern": "("},
        {"filter": "top", "k": 0},
        {"where": "rss_kb>many"},
    ):
        with raises_errno(errno.EINVAL):
            client.open_reader("stack", **options)


def test_members_without_a_value_fail(client):
    result = client.read_file("status", filter="max", field="state")
    assert len(result.members.failed) == client.model.rank_count
    assert {(error.error, error.message) for error in result.errors} == {("EINVAL", "value is not a number")}
    assert result.value is None


def test_concat_omits_members_beyond_max_bytes(client):
    result = client.read_file("status", filter="concat", field="state", max_bytes=10 * len("running"))
    assert {int(entry["member"]) for entry in result.data} == get_ranks(result.members.ok)
    assert (len(result.members.ok), len(result.members.omitted)) == (10, client.model.rank_count - 10)


def test_where_selects_members_after_a_relay_is_killed(client):
    values, stacks = get_values(client.model), get_stacks(client.model)
    client.cluster.kill_daemons(client.cluster.get_ancestor_relays("sim0")[0])
    for expression, expected in (
        ("rss_kb>=300000", {rank for rank, value in enumerate(values) if value >= 300000}),
        ("stack~::integrate_7_", {rank for rank, stack in enumerate(stacks) if "::integrate_7_" in stack}),
        ("node=sim3", client.model.get_node_ranks("sim3")),
    ):
        result = client.read_file("status", where=expression, filter="sum", field="rss_kb")
        assert result.is_complete, result
        assert get_ranks(result.members.ok) == expected
        assert result.value == sum(values[rank] for rank in expected)


def test_where_fixes_the_membership_at_the_open(cluster):
    expected = {rank for rank, stack in enumerate(get_stacks(cluster.model)) if "integrate_7_" in stack}
    cluster.open_job_file("ctl", where="stack~integrate_7_").write_command("stop")
    states = cluster.open_job_file("status", where="state=stopped", field="state")
    assert cluster.model.check_classes(states.read_json(), selected=expected) == {"stopped": expected}
    cluster.open_job_file("ctl").write_command("resume")
    assert cluster.model.check_classes(states.read_json(), selected=expected) == {"running": expected}


def test_faulty_plugin_fails_members_and_no_daemon(client):
    pids = {name: daemon.pid for name, daemon in client.cluster.get_topology().items()}
    for fault, error_name, message in (
        ({"map": "crash"}, "EOWNERDEAD", "crashed: Segmentation fault"),
        ({"map": "hang"}, "ETIMEDOUT", "exceeded the time limit of 1 s"),
        ({"map": "error"}, "EDOM", "injected error"),
        ({"merge": "oversize"}, "EMSGSIZE", "merge wrote more than 1048576 bytes"),
    ):
        result = client.read_file("stack", filter="faulty", **fault)
        assert len(result.members.failed) == client.model.rank_count, result
        assert {(error.error, error.message) for error in result.errors} == {
            (error_name, f"plug-in 'faulty': {message}")
        }
    with raises_errno(errno.EOWNERDEAD):
        client.read_file("stack", filter="faulty", render="crash")
    client.cluster.wait_until_healthy()
    assert {name: daemon.pid for name, daemon in client.cluster.get_topology().items()} == pids
    assert client.read_file("stack", filter="faulty").data == client.model.rank_count


@pytest.mark.parametrize(("fault", "error_name"), [("crash", "EOWNERDEAD"), ("hang", "ETIMEDOUT")])
def test_plugin_fault_in_relays_is_named(start_plugin_cluster, fault, error_name):
    cluster = start_plugin_cluster()
    # One member on each node, so that no node server merges.
    report = cluster.read_job_file("stack", "0-15", filter="faulty", merge=fault, timeout="30s")
    assert report["result"] == len(cluster.model.check_accounting(report, selected=range(16), absent=None))
    assert {error["error"] for error in report["errors"]} == {error_name}
    cluster.wait_until_healthy()
    cluster.model.check_stacks(cluster.read_job_file("stack"))


def test_idle_plugin_processes_end(start_plugin_cluster):
    cluster = start_plugin_cluster()
    pids = {daemon.pid for daemon in cluster.get_topology().values()}

    def count_plugin_processes():
        processes = (process.info for process in psutil.process_iter(["name", "ppid"]))
        return sum(process["name"] == "tgfs-filter" and process["ppid"] in pids for process in processes)

    cluster.read_job_file("stack", filter="faulty")
    assert count_plugin_processes() > 1
    wait_until(lambda: count_plugin_processes() == 0, "the end of the plug-in processes")


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ("none", "ok: 100 groupings"),
        ("average", "merge is not associative"),
        ("keep_left", "merge is not commutative"),
        ("crash", "crashed: Segmentation fault"),
    ],
)
def test_check_filter(session, tmp_path, fault, expected):
    samples = [tmp_path / str(size) for size in (1, 50, 900)]
    for sample in samples:
        sample.write_bytes(os.urandom(int(sample.name)))
    options = ("-o", "map=count_bytes", "-o", f"merge={fault}")
    process = session.run("check-filter", *options, PLUGIN_DIRECTORY / "faulty.so", *samples, check=False)
    assert expected in process.stdout + process.stderr
    assert process.returncode == (0 if fault == "none" else 1)


def test_write_a_filter_guide(session):
    output = run_docs_page("docs/write-a-filter.md", session)
    assert "give one result\n    occurrences: 24\n" in output
    assert output.count("occurrences: ") == 2
    assert "    members: 0-99\n" in output
