"""Records when this host keeps a thread of the session or of a client from running."""

import contextlib
import multiprocessing
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from tgfs_history.events import Stall

MIN_SAMPLE_INTERVAL_S = 0.05
MAX_CPU_SHARE = 0.1
MIN_STALL_S = 0.002
STEAL_COLUMN = 8


def _read_steal_times() -> list[float]:
    """Return, for each CPU, the seconds for which a hypervisor has withheld it."""
    rows = [
        line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu")
    ]
    return [int(row[STEAL_COLUMN]) / os.sysconf("SC_CLK_TCK") for row in rows]


class StallMonitor:
    """A stall is time in a run queue, in an uninterruptible sleep, or withheld by a hypervisor."""

    def __init__(self, session_directory: Path | None) -> None:
        self.stalls: list[Stall] = []
        self._session_argument = str(session_directory or os.environ.get("TGFS_SESSION", "")).encode()
        self._roles: dict[int, str] = {}
        self._scan_counts: dict[int, int] = {}
        self._delays_s: dict[str, float] = {}
        self._steal_times_s = _read_steal_times()
        self._sample_time = time.monotonic()
        self._take_sample()
        self.stalls.clear()

    def _find_processes(self) -> None:
        pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
        self._scan_counts = {pid: self._scan_counts.get(pid, 0) + 1 for pid in pids}
        self._roles = {pid: role for pid, role in self._roles.items() if pid in self._scan_counts}
        self._roles |= {child.pid: "client" for child in multiprocessing.active_children() if child.pid}
        for pid, count in self._scan_counts.items():
            # The powers of two find a process that starts as a shell, at a small cost for all others.
            if pid in self._roles or count & (count - 1):
                continue
            with contextlib.suppress(OSError):
                # Unlike `comm`, `cmdline` can block on the process's memory.
                if Path(f"/proc/{pid}/comm").read_bytes() != b"tgfsd\n":
                    continue
                command = Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b"=")
                if self._session_argument in command:
                    is_front_end = b"--role=front_end=" in command or b"--role=mount=" in command
                    self._roles[pid] = "front_end" if is_front_end else "daemon"

    def _sample_thread(self, directory: str, role: str, interval_s: float) -> float:
        delay_s = int(Path(directory, "schedstat").read_text().split()[1]) / 1e9
        stall_s = delay_s - self._delays_s.get(directory, 0)
        self._delays_s[directory] = delay_s
        # A client's call on the mount can sleep uninterruptibly too.
        if role != "client" and Path(directory, "stat").read_text().rpartition(")")[2].split()[0] == "D":
            return max(stall_s, interval_s)
        return stall_s

    def _take_sample(self) -> None:
        previous_time, self._sample_time = self._sample_time, time.monotonic()
        self._find_processes()
        durations_s = {}
        for pid, role in self._roles.items():
            with contextlib.suppress(OSError):
                for thread in [str(pid)] if role == "daemon" else os.listdir(f"/proc/{pid}/task"):
                    with contextlib.suppress(OSError):
                        directory, interval_s = (
                            f"/proc/{pid}/task/{thread}",
                            self._sample_time - previous_time,
                        )
                        durations_s[role, int(thread)] = self._sample_thread(directory, role, interval_s)
        previous_steal_times_s, self._steal_times_s = self._steal_times_s, _read_steal_times()
        steal_times_s = zip(self._steal_times_s, previous_steal_times_s, strict=False)
        durations_s["host", 0] = max(new - old for new, old in steal_times_s)
        end_time = time.monotonic()
        for (role, thread_id), duration_s in durations_s.items():
            # The kernel counts a wait when it ends.
            if duration_s >= MIN_STALL_S:
                self.stalls.append(Stall(role, thread_id, previous_time - duration_s, end_time, duration_s))

    @contextlib.contextmanager
    def run_in_background(self) -> Iterator[None]:
        is_done = threading.Event()

        def take_samples() -> None:
            cpu_time_s = 0.0
            while not is_done.wait(max(MIN_SAMPLE_INTERVAL_S, cpu_time_s / MAX_CPU_SHARE)):
                start_time = time.thread_time()
                self._take_sample()
                cpu_time_s = time.thread_time() - start_time

        thread = threading.Thread(target=take_samples)
        thread.start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()
            self._take_sample()
