"""The memory, CPU time and descriptors of the daemons, which must be on this machine."""

import argparse
import json
import re
import statistics
import time
from pathlib import Path

import psutil

from tgfs_bench.timed_client import TimedClient
from tgfs_testing import Daemon, Json, parse_rank_set
from tgfs_testing.model import check_equal

ROLES = ("front_end", "relay", "node")
IDLE_INTERVAL_S = 20
RELEASE_DELAY_S = 3  # Nodes learn of a close asynchronously.


def read_kilobytes(daemon: Daemon, file_name: str, key: str) -> int:
    return int(re.findall(rf"(?m)^{key}:\s+(\d+)", Path(f"/proc/{daemon.pid}/{file_name}").read_text())[0])


def read_cpu_seconds(daemon: Daemon) -> float:
    paths = Path(f"/proc/{daemon.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def group_daemons_by_role(client: TimedClient) -> dict[str, list[Daemon]]:
    return {role: daemons for role in ROLES if (daemons := client.cluster.get_daemons(role))}


def measure_idle_cost(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The PSS and CPU share of idle daemons, after some reads."""
    client.sample_reads(min(arguments.samples, 10), includes_open=True)
    client.control_file.close()
    daemons_by_role = group_daemons_by_role(client)
    time.sleep(RELEASE_DELAY_S)
    initial_samples = {
        daemon: (read_cpu_seconds(daemon), time.monotonic())
        for daemons in daemons_by_role.values()
        for daemon in daemons
    }
    time.sleep(IDLE_INTERVAL_S)
    cpu_percentages = {
        daemon: 100 * (read_cpu_seconds(daemon) - cpu_s) / (time.monotonic() - start)
        for daemon, (cpu_s, start) in initial_samples.items()
    }
    figures = {}
    for role, daemons in daemons_by_role.items():
        sizes_kb = [read_kilobytes(daemon, "smaps_rollup", "Pss") for daemon in daemons]
        figures[role] = {
            "mean_pss_kb": round(statistics.mean(sizes_kb)),
            "max_pss_kb": max(sizes_kb),
            "total_pss_mb": sum(sizes_kb) // 1024,
            "mean_cpu_percent": round(statistics.mean(cpu_percentages[daemon] for daemon in daemons), 4),
        }
    return figures


def check_distinct_contents(report: Json) -> None:
    check_equal(
        "the number of distinct contents",
        len({entry["content"] for entry in report["result"]}),
        report["member_count"] - len(parse_rank_set(report["members"]["omitted"])),
    )


def measure_overflow(client: TimedClient, _: argparse.Namespace) -> Json:
    """Reads of each rank's distinct 4 KB stack and distinct small files, and each role's peak memory."""
    data_file = client.data_file
    start = time.perf_counter()
    data = data_file.read_bytes()
    figures = {"read_ms": round((time.perf_counter() - start) * 1000)}
    client.check_result(data)
    members = json.loads(data)["members"]
    figures |= {outcome: len(parse_rank_set(members[outcome])) for outcome in ("ok", "omitted")}
    check_equal(
        "the number of ok and omitted members", figures["ok"] + figures["omitted"], client.model.rank_count
    )
    data_file.close()  # An open file keeps its last result.
    for file_name in ("status", "registers", "stack", "status"):
        start = time.perf_counter()
        with client.cluster.open_job_file(file_name) as group_file:
            data = group_file.read_bytes()
        figures[f"later_{file_name}_read_ms"] = round((time.perf_counter() - start) * 1000)
        check_distinct_contents(json.loads(data))
    for role, daemons in group_daemons_by_role(client).items():
        figures[f"{role}_peak_rss_mb"] = (
            max(read_kilobytes(daemon, "status", "VmHWM") for daemon in daemons) // 1024
        )
    return figures


def measure_leaks(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """The largest growth of a daemon over --samples opens, reads and closes, after a tenth as many."""
    daemons = client.cluster.get_topology().values()

    def measure_usage_after(cycle_count: int) -> dict[tuple[Daemon, str], int]:
        for _ in range(cycle_count):
            client.time_open_and_read()
        time.sleep(RELEASE_DELAY_S)
        usage = {}
        for daemon in daemons:
            usage[daemon, "memory_growth_kb"] = read_kilobytes(daemon, "smaps_rollup", "Anonymous")
            usage[daemon, "descriptor_growth"] = psutil.Process(daemon.pid).num_fds()
        return usage

    initial_usage = measure_usage_after(arguments.samples // 10)
    figures: Json = {role: {} for role in ROLES}
    for (daemon, key), value in measure_usage_after(arguments.samples).items():
        figures[daemon.role][key] = max(figures[daemon.role].get(key, 0), value - initial_usage[daemon, key])
    return figures
