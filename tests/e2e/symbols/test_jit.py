"""Names of generated code, from the GDB JIT interface."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tgfs_testing import wait_until
from tgfs_testing.processes import run_target

NUMBA_PROGRAM = """
import ctypes, sys, numba
pause = ctypes.CDLL(None).pause
pause.argtypes = []
def relax_grid(depth):
    return relax_grid(depth - 1) ** 2 % 7 if depth > 0 else pause()
def find_root(depth):
    while depth != 0:
        depth = depth * 3 | 1
    return pause()
for name in sys.argv[1:]:
    globals()[name] = numba.njit("int64(int64)")(globals()[name])
print("ready", flush=True)
globals()[sys.argv[-1]](2)
"""


def build_host(directory, *options):
    for name in ("solve_ocean", "solve_cloud"):
        source = f"void {name}(void (*wait)(void)) {{ wait(); }}"
        subprocess.run(["gcc", "-c", "-xc", "-", "-o", directory / name], input=source, text=True, check=True)
    subprocess.run(
        ["gcc", *options, "-o", directory / "host", Path(__file__).with_name("jit_host.c")], check=True
    )
    return [directory / name for name in ("host", "solve_ocean", "solve_cloud")]


def read_frames(session, process):
    result = session.run("read", f"nodes/@all/proc/{process.pid}/stack")
    assert result.returncode == 0
    return ";".join(line.strip() for line in result.stdout.splitlines() if "inferred" not in line)


@pytest.mark.parametrize("options", [["-rdynamic", "-s"], []], ids=["exported", "only in .symtab"])
def test_replaced_code_has_its_new_name(session, tmp_path, options):
    session.start(mount=False)
    with run_target(*build_host(tmp_path, *options)) as host:
        for _ in range(2):
            assert "main;solve_ocean;wait_for_input" in read_frames(session, host)
        host.stdin.write(b"\n")
        host.stdout.readline()
        assert "main;solve_cloud;wait_for_input" in read_frames(session, host)


def test_running_thread_never_has_the_name_of_later_code(session, tmp_path):
    session.start(mount=False)
    with run_target("env", "ALTERNATES=1", *build_host(tmp_path)) as host:
        host.stdin.write(b"\n")
        for _ in range(40):
            match = wait_until(
                lambda: re.search(r"([^;]+);spin_in_(\w+)", read_frames(session, host)), "a spin"
            )
            # A sample has no name if the list is read while the host replaces its object.
            assert match[1] in (f"solve_{match[2]}", "[anonymous]")


def test_corrupt_list_costs_only_the_name(session, tmp_path):
    session.start(mount=False)
    with run_target("env", "HAS_CYCLE=1", *build_host(tmp_path)) as host:
        assert "main;[anonymous];wait_for_input" in read_frames(session, host)


def test_numba_functions_have_callers_and_equal_names_whatever_was_compiled_before(session):
    session.start(mount=False)
    command = [sys.executable, "-c", NUMBA_PROGRAM]
    with (
        run_target(*command, "relax_grid") as first,
        run_target(*command, "find_root", "relax_grid") as second,
    ):
        for process in (first, second):
            wait_until(lambda process=process: read_frames(session, process).endswith("pause"), "the wait")
        assert read_frames(session, first).endswith(";__main__::relax_grid(long long)" * 3 + ";pause")
        assert (
            read_frames(session, first).partition("<module>")[2]
            == read_frames(session, second).partition("<module>")[2]
        )
