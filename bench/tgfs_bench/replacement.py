"""The replacement of a front end."""

import argparse
import os
import signal
import time

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import Json

MIN_UPTIME_S = 0.2  # A supervisor delays the successor of a front end that has only just started.


def measure_front_end_faults(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """From a kill or pause of the front end to the end of a complete read of an open descriptor."""
    figures = {"healthy": client.sample_reads(arguments.samples)}
    for name, signal_number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)):
        latencies_s = []
        for _ in range(arguments.samples):
            client.step()
            client.cluster.wait_until_healthy()
            [front_end] = client.cluster.get_daemons("front_end")
            time.sleep(MIN_UPTIME_S)
            os.kill(front_end.pid, signal_number)
            latencies_s.append(client.time_read())
        figures[name] = summarize_latencies(latencies_s)
    return figures
