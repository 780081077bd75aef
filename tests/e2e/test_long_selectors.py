"""A selector that is too long to broadcast gives the same result as a short form of the same set."""

import json

import pytest

from tgfs_testing import generate_workload

CASES = [
    ("jobs/sim/@{}/stack", "1,5,33-40,170,511,600"),
    ("jobs/sim/@{}:where=step_count>0/stack", "1,5,33-40,511"),
    ("jobs/sim/@{}:quorum=75%/stack", "1,2,170,600"),
    ("jobs/sim/@{}/stack", "600,602"),
    ("jobs/@all/@{}/stack", "3,100,600"),
    ("jobs/@{}/@7,600/stack", "sim2,absent"),
    ("jobs/sim/3/@{}", "stack,cmdline,absent"),
    ("nodes/@{}/jobs/sim/@all/stack", "sim1,sim5,sim99"),
    ("nodes/@all/proc/@{}/stack", "1000,1003,5"),
]


def read_report(cluster, template, names):
    process = cluster.run("read", template.format(f"{names}:format=json"), check=False)
    return process.returncode, json.loads(process.stdout or "{}") | {"operation": 0}


def lengthen_set(names):
    return ",".join([names] * 1000)


@pytest.mark.parametrize("dead_nodes", [[], ["sim5"]])
def test_long_selector_equals_its_short_form(start_cluster, dead_nodes):
    cluster = start_cluster(generate_workload(job_count=2), mount=False)
    cluster.run("write", "jobs/sim/@5,34,300/ctl", "step")
    cluster.kill_daemons(*dead_nodes)
    member_counts = []
    for template, names in CASES:
        status, report = read_report(cluster, template, lengthen_set(names))
        assert (status, report) == read_report(cluster, template, names), template
        member_counts.append(report.get("member_count", 0))
    assert member_counts == ([11, 2, 0, 0, 4, 1, 2, 32, 30] if dead_nodes else [12, 2, 3, 0, 4, 1, 2, 64, 32])


def test_newly_hung_node_is_missing(start_cluster):
    cluster = start_cluster(mount=False)
    cluster.pause_daemons("sim5")
    _, report = read_report(cluster, "jobs/sim/@{}:timeout=3s/stack", lengthen_set("1,170,511"))
    assert report["members"]["ok"] == "1,511"
    assert (report["missing_nodes"], report["missing_members"]) == ("sim5", "170")
