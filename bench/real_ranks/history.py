"""The history check on the real job, during which the operator injects faults."""

import json
import time

from real_ranks.front_end import FrontEnd
from real_ranks.layout import JOB_NAME
from tgfs_history.checker import check_history
from tgfs_history.events import SIGNAL_COUNTS_FILE_NAME, load_history
from tgfs_history.options import RecorderOptions
from tgfs_history.recorder import run_clients
from tgfs_history.summary import format_timeline, format_verdict
from tgfs_testing import Json
from tgfs_testing.model import check_equal

TIMELINE_PERIOD_S = 5


def parse_signal_counts(command_line: str) -> dict[str, int]:
    counters = command_line.split()[-1].split(",")
    return {f"signal RTMIN+{offset}": int(counter) for offset, counter in enumerate(counters)}


def record_history(front_end: FrontEnd, duration_s: float, interval_s: float) -> Json:
    """Clients send signals and read stacks. The counters of the ranks, zero at first, show the effects."""
    directory = front_end.layout.directory / "history"
    options = RecorderOptions(
        directory,
        front_end.session_directory,
        front_end.mount,
        JOB_NAME,
        has_real_processes=True,
        duration_s=duration_s,
        interval_s=interval_s,
    )
    with run_clients(options):
        print(f"recording into {directory} from Unix time {time.time():.1f}", flush=True)
    report = front_end.read_json(f"jobs/{JOB_NAME}/@all:format=json/cmdline")
    counts = {entry["members"]: parse_signal_counts(entry["content"]) for entry in report["result"]}
    (directory / SIGNAL_COUNTS_FILE_NAME).write_text(json.dumps(counts))
    history = load_history(directory)
    print(*format_timeline(history, TIMELINE_PERIOD_S), sep="\n", flush=True)
    violations = check_history(history)
    print(*format_verdict(history, violations), sep="\n", flush=True)
    check_equal("the number of violations", len(violations), 0)
    return {"ranks_with_checked_counts": sum(entry["count"] for entry in report["result"])}
