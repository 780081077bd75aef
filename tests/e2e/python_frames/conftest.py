"""Fixtures for the tests of Python frames."""

from pathlib import Path

import pytest

from tgfs_testing.conda import get_conda_prefix

VERSIONS = ["debian", "3.9", "3.10", "3.11", "3.12", "3.13", "3.13t", "3.14", "3.14t", "3.15"]


@pytest.fixture(params=VERSIONS)
def python_program(request):
    """Each supported interpreter."""
    if request.param == "debian":
        return Path("/usr/bin/python3")
    package = "python-freethreading" if request.param.endswith("t") else "python"
    return get_conda_prefix(f"{package}={request.param.removesuffix('t')}") / "bin/python"


@pytest.fixture
def read_process_file(session, require_fuse):
    """A function that returns the text of a file of a process."""
    session.start()
    directory = session.mount / f"nodes/{session.get_daemons('node')[0].name}/proc"
    return lambda pid, name: (directory / str(pid) / name).read_text()


@pytest.fixture
def targets():
    return Path(__file__).with_name("targets")
