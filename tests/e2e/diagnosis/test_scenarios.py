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
NOT_HUNG = "progressing|undetermined"
# Each value is a pattern of the verdict, and the first suspect.
MPI_SCENARIOS = {
    "underflowing_step": ("hung", "2"),
    "cyclic_list": ("hung", "1"),
    "missing_file": ("hung", "3"),
    "file_lock": ("hung", "2"),
    "blocked_child": ("hung", "1"),
    "leaked_mutex": ("hung", "3"),
    "lost_wakeup": ("hung", "2"),
    "wrong_tag": ("hung", "0,2"),
    "early_finalize": ("hung", "1"),
    "extra_collective": ("hung", "3"),
    "stopped_rank": ("hung", "2"),
    "tested_request": ("hung", "1"),
    "sleeping_pollers": ("undetermined", None),
    "sleeping_pollers_beside_stop": ("hung", "1"),
    "request_array": ("hung", "2"),
    "counted_request_array": ("hung", "2"),
    "read_beside_poller": ("hung", "2"),
    "read_beside_heartbeat": ("undetermined", None),
    "inherited_lock": ("hung", "1"),
    "receive_first": ("hung", "0-3"),
    "polling_ring": ("hung", "0-3"),
    "rare_file_tests": ("hung", "3"),
    "blocked_after_finalize": ("hung", "0"),
    "stopped_beside_event_loops": ("hung", "1"),
    "counted_retries": ("undetermined", None),
    "nan_residual": ("undetermined", None),
    "wait_beside_heartbeat": ("undetermined", None),
    "sleeping_heap_state": (NOT_HUNG, None),
    "work_between_probes": (NOT_HUNG, None),
    "brief_subcommands": (NOT_HUNG, None),
    "spin_until_deadline": (NOT_HUNG, None),
    "sleep_until_deadline": (NOT_HUNG, None),
    "file_test_with_deadline": (NOT_HUNG, None),
    "tests_until_deadline": (NOT_HUNG, None),
    "timer_descriptor": (NOT_HUNG, None),
    "pending_alarm": (NOT_HUNG, None),
    "histogram_between_probes": (NOT_HUNG, None),
    "one_counting_worker": (NOT_HUNG, None),
    "counting_workers": (NOT_HUNG, None),
    "counting_ring": (NOT_HUNG, None),
    "request_array_with_global_sum": (NOT_HUNG, None),
    "request_array_with_local_sum": (NOT_HUNG, None),
    "counted_request_array_beside_barrier": (NOT_HUNG, None),
    "long_sleep": ("undetermined", None),
    "serial_phase": ("progressing", None),
    "slow_checkpoint": ("progressing", None),
    "only_reductions": ("progressing", None),
    "global_step_counter": ("progressing", None),
    "slow_reduction_function": ("progressing", None),
    "balanced_sleeps": ("progressing", None),
}
SOCKET_SCENARIOS = {
    "stuck_bisection": ("hung", "2"),
    "missing_file": ("hung", "1"),
    "counted_polls": ("undetermined", None),
    "wait_beside_heartbeat": ("undetermined", None),
    "poll_beside_heartbeat": ("undetermined", None),
    "pending_timer": ("undetermined", None),
    "untraceable_rank": ("undetermined", "3"),
    "long_builtin": (NOT_HUNG, None),
    "deep_state": (NOT_HUNG, None),
    "sleep_until_deadline": (NOT_HUNG, None),
    "sleep_until_date": (NOT_HUNG, None),
    "slow_items": ("progressing", None),
    "slow_coroutine": ("undetermined", None),
    "dead_producer": ("hung", "3"),
    "lock_order": ("hung", "1"),
    "full_pipe": ("hung", "2"),
    "forked_lock": ("hung", "3"),
    "prompt": ("hung", "0"),
    "unset_event": ("hung", "2"),
    "exited_rank": ("hung", "3"),
    "serial_phase": ("progressing", None),
    "working_child": ("progressing", None),
    "slow_steps": ("progressing", None),
}
# Only breakpoints decide these, and tgfs sets none on aarch64.
BREAKPOINT_SCENARIOS = {
    "missing_file",
    "polling_ring",
    "rare_file_tests",
    "read_beside_poller",
    "sleeping_calls",
    "sleeping_pollers_beside_stop",
    "spinning_calls",
    "timed_waits",
}
UNDECIDABLE_SCENARIOS = BREAKPOINT_SCENARIOS if platform.machine() == "aarch64" else set()
# journal/bugs/spinning_hang_is_undetermined_on_aarch64.md
UNSTABLE_AARCH64_SCENARIOS = {"counted_request_array", "receive_first", "request_array", "tested_request"}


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
    is_undecidable = scenario in (UNDECIDABLE_SCENARIOS if has_perf else BREAKPOINT_SCENARIOS)
    verdict, culprits = ("undetermined", None) if is_undecidable else expected
    diagnosis = diagnose_job(session, has_perf)
    is_unstable = platform.machine() == "aarch64" and scenario in UNSTABLE_AARCH64_SCENARIOS
    if is_unstable and diagnosis["verdict"] == "undetermined":
        pytest.xfail("a known issue on aarch64")
    if scenario == "tested_request" and verdict == "hung" and "counts its retries" in diagnosis["summary"]:
        pytest.xfail("a known race: journal/bugs/counting_poller_is_undetermined.md")
    assert re.fullmatch(verdict, diagnosis["verdict"])
    assert [suspect["members"] for suspect in diagnosis["suspects"][:1]] == ([culprits] if culprits else [])
    lines = source.read_text().splitlines()
    numbers = [number for number, line in enumerate(lines, 1) if line.endswith(f" at {scenario}")]
    if platform.machine() == "aarch64" and scenario == "inherited_lock":
        # `flock` keeps its return address in a register that /proc does not show.
        assert "[unknown function]" in diagnosis["suspects"][0]["frames"]
    elif numbers and not is_undecidable:
        frames = "\n".join(diagnosis["suspects"][0]["frames"])
        assert set(map(int, re.findall(rf"{source.name}:(\d+)", frames))) & set(numbers)


def check_mpi_job(session, tmp_path, scenario, implementation, has_perf):
    source, program = PROGRAM_DIRECTORY / "mpi_scenarios.c", tmp_path / "scenarios"
    options = ["-g", "-O2", "-fno-optimize-sibling-calls", "-pthread"]
    build_program(program, f"mpicc.{implementation}", *options, source, "-lm")
    with run_mpi_job(implementation, RANK_COUNT, program, [str(program), scenario, str(tmp_path)]):
        check_diagnosis(session, tmp_path, source, scenario, MPI_SCENARIOS[scenario], has_perf)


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
    ("scenario", "has_perf", "verdict"),
    [
        ("spinning_calls", True, "progressing"),
        ("spinning_calls", False, "undetermined"),
        ("sleeping_calls", True, "progressing"),
        ("sleeping_calls", False, "undetermined"),
        ("one_transfer", True, NOT_HUNG),
        ("one_call", True, "hung"),
        ("one_call", False, "hung"),
        ("timed_waits", True, "hung"),
        ("timed_waits_until_deadline", True, "undetermined"),
    ],
)
@run_in_pid_namespace
def test_mock_transport(session, tmp_path, scenario, has_perf, verdict):
    source, program = PROGRAM_DIRECTORY / "mock_transport.cpp", tmp_path / "rank"
    build_program(program, "g++", "-g", "-O2", "-fno-optimize-sibling-calls", source)
    if scenario in UNDECIDABLE_SCENARIOS:
        verdict = "undetermined"
    with run_target(program, scenario, job="job"):
        assert re.fullmatch(verdict, diagnose_job(session, has_perf)["verdict"])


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
