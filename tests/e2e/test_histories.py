"""Short recordings of concurrent clients under random faults. scripts/check-history runs longer ones."""

import os
import subprocess

import pytest
from host_network import can_create_hosts

from tgfs_history.scenarios import SCENARIOS
from tgfs_testing import SOURCE_DIRECTORY, generate_workload


def check_history(*arguments):
    # The tolerance is for clients that the other tests keep from running.
    options = ["--clients", 3, "--interval", 0.02, "--tolerance", 2]
    command = [SOURCE_DIRECTORY / "scripts/check-history", *arguments, *options]
    subprocess.run(list(map(str, command)), check=True)


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_promises_hold_under_faults(scenario, tmp_path):
    if scenario in ("network", "real_processes", "standby") and not can_create_hosts():
        pytest.skip("creating hosts needs root and Linux namespaces")
    check_history("run", scenario, "--duration", 8, "--timeouts", 5, 0.3, "--output-directory", tmp_path)


@pytest.mark.parametrize("scenario", ["daemons", "network"])
def test_promises_hold_for_early_results(scenario, tmp_path):
    if scenario == "network" and not can_create_hosts():
        pytest.skip("creating hosts needs root and Linux namespaces")
    check_history("run", scenario, "--duration", 8, "--early-share", 0.7, "--output-directory", tmp_path)


def test_recordings_attach_to_one_session_in_turn(cluster, tmp_path):
    options = ["--session", cluster.session_directory, "--mount", cluster.mount, "--duration", 2]
    for name in ("first", "second"):
        check_history("attach", *options, "--expect-complete", "--output-directory", tmp_path / name)
    assert not os.listdir(cluster.mount / "groups")


@pytest.mark.parametrize("is_name_reusable", [False, True])
def test_promises_hold_for_pruned_opens(start_cluster, tmp_path, is_name_reusable):
    workload = generate_workload(16, 4)
    workload["node_count"] = workload["initial_node_count"] = 48
    workload["jobs"][0] |= {"nodes": "0-15", "reusable_name": is_name_reusable}
    cluster = start_cluster(workload)
    options = ["--session", cluster.session_directory, "--mount", cluster.mount, "--duration", 4]
    check_history("attach", *options, "--expect-complete", "--output-directory", tmp_path / "record")
    counters = cluster.run_json("status", "--format", "json")["counters"]
    assert counters["pruned_opens"] > 0
    assert (counters["claim_checks"] > 0) == is_name_reusable
