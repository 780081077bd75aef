"""A group's membership stays fixed while processes exit and nodes join and restart."""

from tgfs_testing import generate_workload, parse_rank_set


def get_ranks_by_error(report):
    ranks_by_error = {}
    for error in report["errors"]:
        ranks_by_error.setdefault(error["error"], set()).update(parse_rank_set(error["members"]))
    return ranks_by_error


def test_exited_members_fail_in_open_groups_and_are_missing_from_new_ones(cluster):
    stacks, exited = cluster.open_job_file("stack"), {0, 77, 78, 511}
    report = cluster.open_job_file("ctl", "0,77-78,511").write_command("kill")
    cluster.model.check_accounting(report, selected=exited)
    report = stacks.read_json()
    cluster.model.check_stacks(report, absent=exited)
    assert get_ranks_by_error(report) == {"ESRCH": exited}
    cluster.model.check_stacks(cluster.read_job_file("stack"), missing=exited)


def test_joined_nodes_enter_only_new_groups(start_cluster):
    cluster = start_cluster(generate_workload(initial_node_count=11))
    model, joined = cluster.model, set(range(11 * 32, 512))
    control, stacks = cluster.open_job_file("ctl"), cluster.open_job_file("stack")
    cluster.start_daemons("sim[11-15]")
    model.check_stacks(stacks.read_json(), missing=joined)
    model.check_accounting(control.write_command("mark old"), missing=joined)
    histories = model.check_classes(cluster.read_job_file("history"))
    assert histories == {"mark old\n": set(range(11 * 32)), "": joined}


def test_members_of_a_restarted_node_are_stale(cluster):
    model, restarted = cluster.model, cluster.model.get_node_ranks("sim6")
    control, stacks = cluster.open_job_file("ctl"), cluster.open_job_file("stack")
    cluster.restart_daemons("sim6")
    report = stacks.read_json()
    model.check_stacks(report, absent=restarted)
    assert get_ranks_by_error(report) == {"ESTALE": restarted}
    model.check_accounting(control.write_command("mark old"), absent=restarted)
    histories = model.check_classes(cluster.read_job_file("history"))
    assert histories == {"mark old\n": set(range(512)) - restarted, "": restarted}
