"""Recordings that start their own system and inject its faults."""

import contextlib
import dataclasses
import json
import shutil

from tgfs_history.events import FAULTS_FILE_NAME, SIGNAL_COUNTS_FILE_NAME, SUPERVISED_ROLE
from tgfs_history.fault_injector import ROLE_WEIGHTS, FaultInjector
from tgfs_history.host_system import HostSystem
from tgfs_history.local_system import PAIR_COUNT, LocalSystem
from tgfs_history.options import RecorderOptions
from tgfs_history.recorder import run_clients
from tgfs_history.standby_system import StandbySystem
from tgfs_history.stop_scenario import record_stop_scenario
from tgfs_testing import Session, wait_until

SCENARIOS = ("relays", "daemons", "front_ends", "network", "real_processes", "standby", "stop_states")


def _wait_until_complete(session: Session) -> None:
    commands = (["status"], ["read", "jobs/sim/@all:filter=count/status"])
    wait_until(
        lambda: all(session.run(*command, check=False).returncode == 0 for command in commands),
        "a healthy tree and a complete result",
    )


def record_scenario(scenario: str, options: RecorderOptions) -> None:
    """Record into `options.output_directory`. Raise TimeoutError unless the system recovers at the end."""
    if scenario == "stop_states":
        record_stop_scenario(options)
        return
    directory = options.output_directory
    with contextlib.ExitStack() as stack:
        system: LocalSystem | HostSystem
        if scenario in ("relays", "daemons", "front_ends"):
            system = LocalSystem(stack, options.seed, is_supervised=scenario == "front_ends")
        elif scenario == "standby":
            system = StandbySystem(stack)
        else:
            system = HostSystem(stack, has_real_processes=scenario == "real_processes")
        session = system.session
        stack.callback(shutil.copytree, session.session_directory / "logs", directory / "logs")
        options = dataclasses.replace(
            options,
            session=session.session_directory,
            mount=session.mount if system.has_mount else None,
            has_real_processes=system.has_real_processes,
            pair_count=PAIR_COUNT if isinstance(system, LocalSystem) else 0,
        )
        roles = [role for role in ROLE_WEIGHTS if role in system.roles.values()]
        if scenario in ("relays", "front_ends", "standby"):
            roles = [role for role in roles if role in ("relay", SUPERVISED_ROLE)]
        _wait_until_complete(session)
        with system.hold_stops() if isinstance(system, StandbySystem) else contextlib.nullcontext():
            injector = FaultInjector(system, roles, options.seed, options.duration_s / 2)
            with run_clients(options) as is_running:
                faults = injector.run_while(is_running)
            (directory / FAULTS_FILE_NAME).write_text(json.dumps([vars(fault) for fault in faults]))
            _wait_until_complete(session)
        if isinstance(system, HostSystem):
            (directory / SIGNAL_COUNTS_FILE_NAME).write_text(json.dumps(system.collect_signal_counts()))
