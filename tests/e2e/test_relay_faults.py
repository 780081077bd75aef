"""Results stay complete and exact, and writes apply once, while relays are killed, paused and restarted."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tgfs_testing import generate_workload, wait_until

NODE = "sim13"
RELAY_SELECTIONS = {
    "lowest": lambda cluster: cluster.get_ancestor_relays(NODE)[:1],
    "highest": lambda cluster: cluster.get_ancestor_relays(NODE)[-1:],
    "relay_and_parent": lambda cluster: cluster.get_ancestor_relays(NODE)[:2],
    "half": lambda cluster: cluster.get_daemons("relay")[::2],
}


class CheckedOperations:
    """Operations on groups that were opened before the fault. Each must be complete."""

    def __init__(self, cluster):
        self.cluster, self.model, self.step_count = cluster, cluster.model, 0
        self.control = cluster.open_job_file("ctl")
        self.stacks = cluster.open_job_file("stack")
        self.sums = cluster.open_job_file("status", filter="sum", field="rss_kb")

    def write_step(self):
        self.model.check_accounting(self.control.write_command("step"))
        self.model.step()
        self.step_count += 1

    def read_stacks(self):
        self.model.check_stacks(self.stacks.read_json())

    def read_sum(self):
        self.model.check_number(self.sums.read_json())

    def open_history(self):
        histories = self.model.check_classes(self.cluster.read_job_file("history"))
        assert list(histories) == ["step\n" * self.step_count]

    def run_all(self):
        self.write_step()
        self.read_stacks()
        self.read_sum()
        self.open_history()


@pytest.fixture
def cluster(start_cluster):
    """27 nodes under two levels of relays."""
    cluster = start_cluster(generate_workload(27, 8), "--fan-out", 3)
    assert len(cluster.get_ancestor_relays(NODE)) == 2
    return cluster


@pytest.mark.parametrize("operation_name", ["write_step", "read_stacks", "read_sum", "open_history"])
@pytest.mark.parametrize("selection", RELAY_SELECTIONS)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_fault_during_an_operation(cluster, fault, selection, operation_name):
    operations, relays = CheckedOperations(cluster), RELAY_SELECTIONS[selection](cluster)
    # The paused node keeps the operation pending in its ancestors, which hold its siblings' replies.
    cluster.pause_daemons(NODE)
    with ThreadPoolExecutor() as executor:
        pending_operation = executor.submit(getattr(operations, operation_name))
        time.sleep(0.05)
        (cluster.kill_daemons if fault == "kill" else cluster.pause_daemons)(*relays)
        cluster.resume_daemons(NODE)
        pending_operation.result()
    operations.run_all()
    # A resumed relay forwards the stale requests in its socket buffers.
    (cluster.start_daemons if fault == "kill" else cluster.resume_daemons)(*relays)
    operations.run_all()
    cluster.wait_until_healthy()
    operations.run_all()


def test_groups_survive_the_loss_of_every_relay(cluster):
    operations = CheckedOperations(cluster)
    cluster.kill_daemons(*cluster.get_daemons("relay"))
    operations.run_all()


def test_restarted_relay_is_used_again(cluster):
    operations, name = CheckedOperations(cluster), cluster.get_ancestor_relays(NODE)[0].name
    for _ in range(3):
        cluster.kill_daemons(name)
        operations.run_all()
        wait_until(lambda: cluster.get_topology()[NODE].parent != name, "the repair of the tree")
        cluster.start_daemons(name)
        wait_until(lambda: cluster.get_topology()[NODE].parent == name, "the reuse of the relay")
        operations.run_all()
