import subprocess
import sys
from pathlib import Path

import pytest


@pytest.fixture
def start_session(session):
    """Return a function that starts `session` with a mount, and with or without perf events."""

    def start(has_perf_events):
        script = Path(__file__).parents[1] / "without_new_system_calls.py"
        wrapper = [] if has_perf_events else [sys.executable, script]
        session.mount.mkdir()
        command = [*wrapper, session.program, "up", "--mount", session.mount]
        subprocess.run(command, env=session.environment, check=True)

    return start
