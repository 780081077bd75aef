"""The diagnosis of real jobs whose state is known."""

import contextlib
import functools
import os
import platform
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from tgfs_testing import wait_until
from tgfs_testing.mpi import run_mpi_job
from tgfs_testing.processes import run_in_pid_namespace, run_target

PROGRAM_DIRECTORY = Path(__file__).parent / "programs"
RANK_COUNT = 4
MESSAGE_STEP_TICK_COUNT = 3  # More CPU time than a rank needs for one step of a collective.
IS_EMULATED = "TGFS_TEST_GUEST" in os.environ
NOT_HUNG = "progressing|stalled|undetermined"
# Each value is a pattern of the verdict, and the first suspect. None accepts any suspect.
MPI_SCENARIOS = {
    "underflowing_step": ("stalled", "2"),
    "cyclic_list": ("stalled", "1"),
    "missing_file": ("stalled", "3"),
    "file_lock": ("hung", "2"),
    "blocked_child": ("stalled", "1"),
    "leaked_mutex": ("hung", "3"),
    "lost_wakeup": ("hung", "2"),
    "wrong_tag": ("hung", "0,2"),
    "early_finalize": ("hung", "1"),
    "extra_collective": ("hung", "3"),
    "stopped_rank": ("hung", "2"),
    "tested_request": ("stalled", "1"),
    "sleeping_pollers": ("stalled|undetermined", None),
    "sleeping_pollers_beside_stop": ("stalled", "1"),
    "request_array": ("stalled", "2"),
    "counted_request_array": ("stalled", "2"),
    "read_beside_poller": ("stalled", "2"),
    "read_beside_heartbeat": ("stalled", "2"),
    "inherited_lock": ("stalled", "1"),
    "receive_first": ("hung", "0-3"),
    "polling_ring": ("stalled", "0-3"),
    "rare_file_tests": ("stalled", "3"),
    "blocked_after_finalize": ("stalled", "0"),
    "stopped_beside_event_loops": ("stalled", "1"),
    "counted_retries": ("stalled", "3"),
    "nan_residual": ("stalled", "1"),
    "wait_beside_heartbeat": ("stalled", "2"),
    "sleeping_heap_state": (NOT_HUNG, None),
    "work_between_probes": (NOT_HUNG, None),
    "brief_subcommands": ("progressing", None),
    "spin_until_deadline": ("stalled", "0"),
    "sleep_until_deadline": ("stalled", "2"),
    "file_test_with_deadline": ("stalled", "1"),
    "tests_until_deadline": ("stalled", None),
    "timer_descriptor": ("stalled", "1"),
    "pending_alarm": ("stalled", "1"),
    "histogram_between_probes": (NOT_HUNG, None),
    "one_counting_worker": (NOT_HUNG, None),
    "counting_workers": (NOT_HUNG, None),
    "counting_ring": (NOT_HUNG, None),
    "request_array_with_global_sum": ("progressing", None),
    "request_array_with_local_sum": ("progressing", None),
    "counted_request_array_beside_barrier": ("undetermined", None),
    "long_sleep": ("stalled", "1"),
    "serial_phase": ("progressing", None),
    "slow_checkpoint": ("progressing", None),
    "only_reductions": ("progressing", None),
    "global_step_counter": ("progressing", None),
    "slow_reduction_function": ("progressing", None),
    "balanced_sleeps": ("progressing", None),
}
SOCKET_SCENARIOS = {
    "stuck_bisection": ("stalled", "2"),
    "missing_file": ("stalled", "1"),
    "counted_polls": ("stalled", "2"),
    "wait_beside_heartbeat": ("stalled", "3"),
    "poll_beside_heartbeat": ("stalled", "1"),
    "pending_timer": ("stalled", "1"),
    "untraceable_rank": ("undetermined", "3"),
    "long_builtin": ("progressing", None),
    "deep_state": (NOT_HUNG, None),
    "sleep_until_deadline": ("stalled", "2"),
    "sleep_until_date": ("stalled", "1"),
    "slow_items": ("progressing", None),
    "slow_coroutine": ("stalled", None),
    "dead_producer": ("stalled", "3"),
    "lock_order": ("stalled", "1"),
    "full_pipe": ("stalled", "2"),
    "forked_lock": ("stalled", "3"),
    "prompt": ("stalled", "0"),
    "unset_event": ("stalled", "2"),
    "exited_rank": ("stalled", "3"),
    "serial_phase": ("progressing", None),
    "working_child": ("progressing", None),
    "slow_steps": ("progressing", None),
}
# MPICH handles SIGUSR1, and a handler can end these waits.
INTERRUPTIBLE_SCENARIOS = {"file_lock", "lost_wakeup"}


def diagnose_job(session, has_perf):
    wrapper = [] if has_perf else [sys.executable, Path(__file__).parents[1] / "without_new_system_calls.py"]
    subprocess.run([*wrapper, session.program, "up"], env=session.environment, check=True)
    options = ["--timeout=60s"] if IS_EMULATED else []
    report = session.run_json("diagnose", "--interval=150ms", *options, "--format", "json")
    print(report["diagnosis"])
    return report["diagnosis"]


@functools.cache
def compile_executable(*command):
    """Return the executable's bytes. An emulated machine runs many scenarios in one pytest process."""
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([*command, "-o", f"{directory}/program"], check=True)
        return Path(directory, "program").read_bytes()


def build_program(program, *command):
    program.write_bytes(compile_executable(*command))
    program.chmod(0o755)


def read_runnable_cpu_ticks() -> dict[Path, int]:
    """Return the CPU time of each thread of a descendant that is runnable or waits for a disk."""
    ticks = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for path in Path(f"/proc/{process.pid}/task").iterdir():
                fields = (path / "stat").read_text().rpartition(")")[2].split()
                if fields[0] in "RD":
                    ticks[path] = int(fields[11]) + int(fields[12])
    return ticks


def has_each_thread_run(first_ticks: dict[Path, int]) -> bool:
    current_ticks = read_runnable_cpu_ticks()
    for path, ticks in list(first_ticks.items()):
        if path not in current_ticks or current_ticks[path] >= ticks + MESSAGE_STEP_TICK_COUNT:
            del first_ticks[path]
    return not first_ticks


def wait_for_last_messages() -> None:
    """A rank signals before its last call, whose messages can pass every rank in turn."""
    for _ in range(RANK_COUNT):
        condition = functools.partial(has_each_thread_run, read_runnable_cpu_ticks())
        wait_until(condition, "CPU time for each runnable thread", interval_s=0.01)


def check_diagnosis(session, directory, source, scenario, expected, has_perf=True):
    (directory / "started").touch()
    wait_until(lambda: len(list(directory.glob("ready.*"))) == RANK_COUNT, "the start of the scenario")
    wait_for_last_messages()
    verdict, culprits = expected
    diagnosis = diagnose_job(session, has_perf)
    assert re.fullmatch(verdict, diagnosis["verdict"])
    if culprits:
        assert diagnosis["suspects"][0]["members"] == culprits
    if diagnosis["verdict"] == "progressing":
        assert diagnosis["suspects"] == []
    assert bool(diagnosis["unobserved"]) == (diagnosis["verdict"] == "stalled")
    lines = source.read_text().splitlines()
    numbers = [number for number, line in enumerate(lines, 1) if line.endswith(f" at {scenario}")]
    if platform.machine() == "aarch64" and scenario == "inherited_lock":
        # `flock` keeps its return address in a register that /proc does not show.
        assert "[unknown function]" in diagnosis["suspects"][0]["frames"]
    elif numbers:
        frames = "\n".join(diagnosis["suspects"][0]["frames"])
        assert set(map(int, re.findall(rf"{source.name}:(\d+)", frames))) & set(numbers)


def check_mpi_job(session, tmp_path, scenario, implementation, has_perf):
    source, program = PROGRAM_DIRECTORY / "mpi_scenarios.c", tmp_path / "scenarios"
    options = ["-g", "-O2", "-fno-optimize-sibling-calls", "-pthread"]
    build_program(program, f"mpicc.{implementation}", *options, source, "-lm")
    verdict, culprits = MPI_SCENARIOS[scenario]
    if implementation == "mpich" and scenario in INTERRUPTIBLE_SCENARIOS:
        verdict = "stalled"
    with run_mpi_job(implementation, RANK_COUNT, program, [str(program), scenario, str(tmp_path)]):
        check_diagnosis(session, tmp_path, source, scenario, (verdict, culprits), has_perf)


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize("scenario", MPI_SCENARIOS)
@run_in_pid_namespace
def test_mpi_job(session, tmp_path, scenario, implementation):
    check_mpi_job(session, tmp_path, scenario, implementation, has_perf=True)


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize(
    "scenario", ["cyclic_list", "tested_request", "sleep_until_deadline"] if IS_EMULATED else MPI_SCENARIOS
)
@run_in_pid_namespace
def test_mpi_job_without_perf(session, tmp_path, scenario, implementation):
    check_mpi_job(session, tmp_path, scenario, implementation, has_perf=False)


@pytest.mark.parametrize(
    ("scenario", "verdict"),
    [
        ("spinning_calls", NOT_HUNG),
        ("sleeping_calls", NOT_HUNG),
        ("one_transfer", "progressing"),
        ("one_call", "stalled"),
        ("timed_waits", "stalled"),
        ("timed_waits_until_deadline", "stalled"),
    ],
)
@run_in_pid_namespace
def test_mock_transport(session, tmp_path, scenario, verdict):
    source, program = PROGRAM_DIRECTORY / "mock_transport.cpp", tmp_path / "rank"
    build_program(program, "g++", "-g", "-O2", "-fno-optimize-sibling-calls", source)
    with run_target(program, scenario, job="job"):
        assert re.fullmatch(verdict, diagnose_job(session, has_perf=True)["verdict"])


@pytest.mark.parametrize("scenario", SOCKET_SCENARIOS)
@run_in_pid_namespace
def test_python_job(session, tmp_path, scenario):
    source = PROGRAM_DIRECTORY / "socket_scenarios.py"
    with contextlib.ExitStack() as stack:
        for rank in range(RANK_COUNT):
            variables = {"PMI_JOBID": "job", "PMI_RANK": str(rank), "PMI_SIZE": str(RANK_COUNT)}
            command = [sys.executable, source, scenario, tmp_path]
            process = subprocess.Popen(command, env=os.environ | variables, stdin=subprocess.PIPE)
            stack.callback(process.kill)
        check_diagnosis(session, tmp_path, source, scenario, SOCKET_SCENARIOS[scenario])


@pytest.mark.parametrize("implementation", ["openmpi", "mpich"])
@pytest.mark.parametrize("scenario", ["tested_request", "stopped_rank"])
@run_in_pid_namespace
def test_library_that_waits_below_python(session, tmp_path, implementation, scenario):
    source, library = PROGRAM_DIRECTORY / "mpi_scenarios.c", tmp_path / "scenarios.so"
    options = ["-g", "-O2", "-fno-optimize-sibling-calls", "-shared", "-fPIC"]
    subprocess.run([f"mpicc.{implementation}", *options, "-o", library, source, "-lm"], check=True)
    script = (
        "import ctypes, os, sys\n"
        "values_with_equal_key_texts = {(0, 1): 2, (1, 2): 9, (2, 3): 5}\n"
        "arguments = (ctypes.c_char_p * 4)(*map(os.fsencode, sys.argv[1:]))\n"
        "ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL).main(3, arguments)"
    )
    command = [sys.executable, "-c", script, str(library), scenario, str(tmp_path)]
    with run_mpi_job(implementation, RANK_COUNT, Path(sys.executable), command):
        check_diagnosis(session, tmp_path, source, scenario, MPI_SCENARIOS[scenario])
