"""The replacement of a front end."""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from tgfs_bench.timed_client import TimedClient, summarize_latencies
from tgfs_testing import GroupFile, Json, Session, wait_until
from tgfs_testing.session import is_process_alive
from tgfs_testing.standby import find_front_end_processes, signal_processes, start_standby

MIN_UPTIME_S = 0.2  # A supervisor delays the successor of a front end that has only just started.
READER_COUNT = 4
ROUND_COUNT = 12  # With and without a standby in turn. The latency drifts by more than their difference.


@contextlib.contextmanager
def _run_readers(path: Path) -> Iterator[None]:
    """The load during a fault: other clients open and read the group without a pause."""
    command = ["sh", "-c", 'while cat "$0"; do :; done', str(path)]
    readers = [
        subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True)
        for _ in range(READER_COUNT)
    ]
    try:
        time.sleep(MIN_UPTIME_S)
        yield
        assert all(reader.poll() is None for reader in readers), "a read of the load has failed"
    finally:
        for reader in readers:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(reader.pid, signal.SIGKILL)
            reader.wait()


def measure_front_end_faults(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """From a kill or pause of the front end to the end of a complete read of an open descriptor."""
    figures = {"healthy": client.sample_reads(arguments.samples)}
    for name, signal_number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)):
        latencies_s = []
        for _ in range(arguments.faults):
            client.step()
            client.cluster.wait_until_healthy()
            [front_end] = client.cluster.get_daemons("front_end")
            with _run_readers(client.cluster.mount / client.path):
                os.kill(front_end.pid, signal_number)
                latencies_s.append(client.time_read())
        figures[name] = summarize_latencies(latencies_s)
    return figures


def _drop_packets(session: Session) -> None:
    """Make the front end's port silent, as that of a lost host is."""
    port = (session.session_directory / "address").read_text().rpartition(":")[2]
    chain = f"type filter hook input priority 0; ip daddr 127.0.0.1 th dport {port} drop;"
    subprocess.run(["nft", f"table inet lost{port} {{ chain input {{ {chain} }}; }}"], check=True)


def _time_takeover(client: TimedClient, primary: Session, standby: Session, fault: str) -> float:
    path = client.path.replace(":format=json", ":format=json:timeout=30s")
    with GroupFile(standby.mount / path) as data_file:
        standby.run("write", f"jobs/{client.model.name}/@all/ctl", "step")
        client.model.step()
        processes = find_front_end_processes(primary)
        with _run_readers(standby.mount / path):
            if fault == "lost_host":
                _drop_packets(primary)
            start = time.perf_counter()
            signal_processes(processes, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            data = data_file.read_bytes()
            elapsed_s = time.perf_counter() - start
    signal_processes(processes, signal.SIGKILL)
    client.check_result(data)
    return elapsed_s


def _end_standby(standby: Session) -> None:
    supervisor = find_front_end_processes(standby)[0]
    supervisor.terminate()
    wait_until(lambda: not is_process_alive(supervisor.pid), "the standby's exit")


def measure_takeovers(client: TimedClient, arguments: argparse.Namespace) -> Json:
    """From the loss of a front end and its supervisor to the end of a complete read on the standby's host."""
    figures: Json = {"no_standby": [], "standby": [], "forwarded": []}
    latencies_s: dict[str, list[float]] = {"lost_host": [], "kill": [], "pause": []}
    primary: Session = client.cluster
    with contextlib.ExitStack() as stack:
        for _ in range(ROUND_COUNT):
            figures["no_standby"].append(client.sample_reads(arguments.samples, includes_open=True))
            with contextlib.closing(Session()) as standby:
                start_standby(standby, primary)
                figures["standby"].append(client.sample_reads(arguments.samples, includes_open=True))
                own_mount, primary.mount = primary.mount, standby.mount
                figures["forwarded"].append(client.sample_reads(arguments.samples, includes_open=True))
                primary.mount = own_mount
                _end_standby(standby)
        for fault in list(latencies_s) * arguments.faults:
            standby = stack.enter_context(contextlib.closing(Session()))
            start_standby(standby, primary)
            latencies_s[fault].append(_time_takeover(client, primary, standby, fault))
            # `tgfs down` would restart the lost front end. The cluster's daemons need its directory.
            if primary is not client.cluster:
                shutil.rmtree(primary.session_directory)
            primary = standby
    return figures | {fault: summarize_latencies(values) for fault, values in latencies_s.items() if values}
