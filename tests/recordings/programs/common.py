"""The start of each Python program."""

import os
import sys
from pathlib import Path

RANK = int(os.environ.get("RANK") or os.environ["PMI_RANK"])


def run_job(functions):
    Path(f"ready.{RANK}").touch()
    functions[sys.argv[1]]()
