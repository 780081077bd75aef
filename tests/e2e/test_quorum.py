"""Opens while a node is dead."""

import errno

from tgfs_testing import expand_names, raises_errno


def test_open_needs_its_quorum(cluster):
    cluster.model.check_stacks(cluster.read_job_file("stack", quorum="100%"))
    cluster.kill_daemons("sim5")  # 480 of 512 ranks remain, or 93.75%.
    for quorum in ("100%", "94%", 481):
        with raises_errno(errno.EHOSTUNREACH):
            cluster.open_job_file("stack", quorum=quorum)
    for quorum in ("93%", 480, 1):
        report = cluster.read_job_file("stack", quorum=quorum)
        cluster.model.check_stacks(report, missing=cluster.model.get_node_ranks("sim5"))
        assert expand_names(report["missing_nodes"]) == ["sim5"]


def test_removed_node_is_missing_only_from_earlier_groups(cluster):
    cluster.kill_daemons("sim5")
    earlier_group = cluster.open_job_file("stack")
    assert cluster.run("read", "jobs/sim/@all/stack").returncode == 3
    cluster.run("remove", "sim5")
    assert earlier_group.read_json()["missing_nodes"] == "sim5"
    report = cluster.read_job_file("stack")
    assert report["missing_nodes"] == ""
    cluster.model.check_stacks(report, missing=cluster.model.get_node_ranks("sim5"))
