import subprocess

import pytest
from solver_hosts import UNSHARE, SolverHosts


@pytest.fixture
def hosts(session):
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("PID namespaces are not available")
    solver_hosts = SolverHosts(session)
    yield solver_hosts
    solver_hosts.close()
