import pytest

from tgfs_testing import generate_workload
from tgfs_testing.exports import NodeDirectories

VIEWS = """
[[views.debug]]
subtree = "files/rw"
prune = "*.gz"

[[views.debug]]
subtree = "system/version"
extend = "kernel"

[[views.debug]]
subtree = "jobs/sim"
graft = "ranks"
"""


@pytest.fixture
def directories(tmp_path):
    return NodeDirectories(tmp_path, 8)


@pytest.fixture
def cluster(start_cluster, directories, tmp_path):
    """8 nodes under two levels of relays. Each exports its directory as both `ro` and `rw`."""
    (tmp_path / "views.toml").write_text(VIEWS)
    exports = ["--export", f"ro={directories.template}", "--export", f"rw={directories.template}:rw,unlink"]
    return start_cluster(
        generate_workload(8, 4), "--fan-out", 2, "--views", tmp_path / "views.toml", *exports
    )
