import pytest
from solver_hosts import SolverHosts

from tgfs_testing.namespace_hosts import can_create_namespace_hosts


@pytest.fixture
def hosts(session):
    if not can_create_namespace_hosts():
        pytest.skip("PID namespaces are not available")
    solver_hosts = SolverHosts(session)
    yield solver_hosts
    solver_hosts.close()
