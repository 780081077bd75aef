import pytest
from host_network import HOSTS, HostNetwork, can_create_hosts

from tgfs_testing import wait_until
from tgfs_testing.locations import TGFS_PROGRAM


@pytest.fixture(scope="module")
def module_network():
    if not can_create_hosts():
        pytest.skip("creating hosts needs root and Linux namespaces")
    network = HostNetwork(TGFS_PROGRAM.parent, HOSTS)
    yield network
    network.close()


@pytest.fixture
def network(module_network):
    """The hosts. After each test, `tgfs down` must leave no process on any of them."""
    yield module_network
    module_network.run_command("tgfs", "down", expected_status=None)
    wait_until(lambda: not module_network.list_tgfs_processes(), "the exit of every tgfs process", 10)
