"""Compares `up`, `down`, `remove` and reboots on two sessions with a model (session_model.sh)."""

import os
from pathlib import Path

import pytest

from tgfs_testing.cases import Case, run_case

SEED_COUNT = int(os.environ.get("TGFS_MODEL_SEED_COUNT", "4"))
TIMEOUT_SECONDS = 600


@pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")
@pytest.mark.timeout(TIMEOUT_SECONDS + 60)
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_neither_session_harms_the_other(tmp_path, seed):
    script = tmp_path / "model.sh"
    script.write_text(f"seed={seed}\n{Path(__file__).with_name('session_model.sh').read_text()}")
    exit_status, output = run_case(Case(script, {"user": "root", "timeout": str(TIMEOUT_SECONDS)}))
    print(output)
    assert exit_status == 0, output.strip().rpartition("\n")[2]
