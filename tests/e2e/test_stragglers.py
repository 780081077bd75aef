"""Hung nodes and stuck members are named exactly, and cost their siblings nothing."""

import threading

from tgfs_testing import expand_names, generate_workload, parse_rank_set, wait_until

# Longer than pytest's timeout, so an operation that waits for its deadline fails the test.
LONG_TIMEOUT = "400s"


def test_hung_nodes_are_named_and_count_again_after_recovery(cluster):
    model, hung_nodes = cluster.model, ["sim2", "sim9"]
    hung_ranks = model.get_node_ranks(*hung_nodes)
    stacks = cluster.open_job_file("stack", timeout=LONG_TIMEOUT)
    model.check_stacks(stacks.read_json())  # It may return the sample of the open.
    cluster.pause_daemons(*hung_nodes)
    for _ in range(3):
        report = stacks.read_json()
        model.check_stacks(report, absent=hung_ranks)
        assert parse_rank_set(report["members"]["timed_out"]) == hung_ranks
        assert (
            sorted(name for error in report["errors"] for name in expand_names(error["nodes"])) == hung_nodes
        )
    later_stacks = cluster.open_job_file("stack", timeout=LONG_TIMEOUT)
    cluster.resume_daemons()
    cluster.wait_until_healthy()
    # The step makes a late reply to an earlier read a wrong answer.
    model.check_accounting(cluster.open_job_file("ctl").write_command("step"))
    model.step()
    model.check_stacks(stacks.read_json())
    report = later_stacks.read_json()
    model.check_stacks(report, missing=hung_ranks)
    assert expand_names(report["missing_nodes"]) == hung_nodes


def test_write_to_a_hung_node_applies_at_most_once_and_in_order(cluster):
    model, hung_ranks = cluster.model, cluster.model.get_node_ranks("sim7")
    first_control, second_control = cluster.open_job_file("ctl"), cluster.open_job_file("ctl")
    cluster.pause_daemons("sim7")
    report = first_control.write_command("mark first")
    model.check_accounting(report, absent=hung_ranks)
    assert parse_rank_set(report["members"]["unknown"]) == hung_ranks
    cluster.resume_daemons()
    cluster.wait_until_healthy()
    model.check_accounting(second_control.write_command("mark second"))
    histories = model.check_classes(cluster.read_job_file("history"))
    assert histories.pop("mark second\n", set()) <= hung_ranks
    assert list(histories) == ["mark first\nmark second\n"]


def test_short_pause_is_not_a_failure(cluster):
    stacks = cluster.open_job_file("stack")
    stacks.read_json()
    cluster.pause_daemons("sim3")
    timer = threading.Timer(0.6, cluster.resume_daemons)
    timer.start()
    report = stacks.read_json()
    timer.join()
    cluster.model.check_stacks(report)


def test_stuck_members_time_out_and_slow_members_are_awaited(start_cluster):
    cluster = start_cluster(generate_workload(delays_ms={17: 3_600_000, 18: 300, 400: 3_600_000}))
    report = cluster.read_job_file("stack", timeout="3s")
    cluster.model.check_stacks(report, absent=[17, 400])
    assert report["members"]["timed_out"] == "17,400"
    # Members that are still stuck are not awaited again.
    report = cluster.read_job_file("stack", timeout="3s")
    cluster.model.check_stacks(report, absent=[17, 400])
    assert "still blocked in an earlier operation" in str(report["errors"])
    report = cluster.open_job_file("ctl", timeout="3s").write_command("stop")
    cluster.model.check_accounting(report, absent=[17, 400])
    assert report["members"]["failed"] == "17,400"


def test_short_timeout_fails_no_operation_of_another_client(start_cluster):
    cluster = start_cluster(generate_workload(delays_ms={17: 2000}))
    stacks, control = (cluster.open_job_file(name, timeout=LONG_TIMEOUT) for name in ("stack", "ctl"))
    stacks.read_json()
    assert cluster.read_job_file("stack", timeout="1s")["status"] == "partial"
    cluster.model.check_stacks(stacks.read_json())
    assert cluster.read_job_file("ctl", timeout="1s")["status"] == "partial"
    cluster.model.check_accounting(control.write_command("stop"))


def test_stuck_member_counts_again_after_recovery(start_cluster):
    cluster = start_cluster(generate_workload(delays_ms={17: 2500}))
    cluster.model.check_stacks(cluster.read_job_file("stack", timeout="2s"), absent=[17])
    stacks = cluster.open_job_file("stack", timeout="30s")
    wait_until(lambda: stacks.read_json()["status"] == "complete", "the recovery of rank 17")
