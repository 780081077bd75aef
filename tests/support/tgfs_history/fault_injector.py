"""Seeded, overlapping faults."""

import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from typing import Protocol

from tgfs_history.events import SUPERVISED_ROLE, Fault

CONCURRENT_FAULT_COUNT = 3
# Each side of the hedge delay (0.25 s), of suspicion (1 to 5 s) and of the rejoin timeout (8 s).
DURATIONS_S = (0.02, 0.1, 0.3, 0.3, 0.7, 1.5, 2.5, 3.5, 10)
ROLE_WEIGHTS = {"front_end": 1, SUPERVISED_ROLE: 4, "relay": 6, "node": 4}


class FaultTarget(Protocol):
    fault_kinds: Sequence[str]
    roles: dict[str, str]  # By daemon name.

    def inject_fault(self, kind: str, name: str, generator: random.Random) -> AbstractContextManager[None]:
        """Apply the fault on entry, and repair it on exit."""


class FaultInjector:
    """Injects faults into the daemons of `roles`, each for at most about `max_duration_s`."""

    def __init__(self, target: FaultTarget, roles: Sequence[str], seed: int, max_duration_s: float) -> None:
        self._target, self._roles, self._seed = target, roles, seed
        self._durations_s = [duration_s for duration_s in DURATIONS_S if duration_s <= max_duration_s]
        self._daemon_locks = {name: threading.Lock() for name in target.roles}
        self._faults: list[Fault] = []

    def run_while(self, is_running: Callable[[], bool]) -> list[Fault]:
        def run_thread(index: int) -> None:
            generator = random.Random(f"faults/{self._seed}/{index}")
            while is_running():
                time.sleep(generator.uniform(0.05, 0.5))
                self._run_fault(generator)

        with ThreadPoolExecutor(CONCURRENT_FAULT_COUNT) as executor:
            list(executor.map(run_thread, range(CONCURRENT_FAULT_COUNT)))
        return sorted(self._faults, key=lambda fault: fault.start)

    def _run_fault(self, generator: random.Random) -> None:
        [role] = generator.choices(self._roles, [ROLE_WEIGHTS[role] for role in self._roles])
        name = generator.choice(sorted(name for name, other in self._target.roles.items() if other == role))
        kind = generator.choice(self._target.fault_kinds)
        with self._daemon_locks[name]:
            start = time.monotonic()
            with self._target.inject_fault(kind, name, generator):
                applied_time = time.monotonic()
                if role != SUPERVISED_ROLE:  # That fault ends by itself.
                    time.sleep(generator.choice(self._durations_s) * generator.uniform(0.8, 1.2))
                applied_times = (applied_time, time.monotonic())
            self._faults.append(Fault(kind, role, name, start, time.monotonic(), applied_times))
