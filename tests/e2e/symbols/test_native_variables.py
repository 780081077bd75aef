"""Arguments, locals and globals of C, C++ and Fortran."""

import platform
from pathlib import Path

import pytest
from solver_hosts import COMPILE, STRIP, build_solver

from tgfs_testing import wait_until

SOURCES = Path(__file__).with_name("variables")
MARKS = {"<optimized out>", "<unavailable>"}


def build_types(directory, options):
    script = f"""g++ -std=c++20 -g {options} -shared -fPIC -o libsteps.so {SOURCES}/library.cpp
        g++ -std=c++20 -g {options} -o solver {SOURCES}/types.cpp -L. -lsteps -Wl,-rpath,{directory}"""
    return build_solver(directory, script)


def read_variables(hosts, prefixes):
    lines = hosts.session.run("read", "jobs/solver/0/variables").stdout.splitlines()
    return dict(line.split(": ", 1) for line in lines if line.startswith(prefixes))


def read_global(hosts, name):
    process = hosts.session.run("read", f"jobs/solver/0/globals/{name}", check=False)
    return (process.stdout or process.stderr).strip()


@pytest.mark.parametrize("options", ["-O0", "-O2", "-O2 -gdwarf-4", "-O2 -gsplit-dwarf"])
def test_variables_of_cpp(hosts, tmp_path, options):
    hosts.start_hosts([build_types(tmp_path, options)])
    prefixes = ("main.", "ocean.", "wait_for_halo.")
    sleeping_variables = read_variables(hosts, prefixes)
    hosts.session.run("write", "jobs/solver/0/ctl", "stop")
    variables = read_variables(hosts, prefixes)
    # Only a stopped thread shows its callee-saved registers.
    assert sleeping_variables.keys() == variables.keys()
    changed_values = {value for name, value in sleeping_variables.items() if value != variables[name]}
    assert changed_values <= (set() if options == "-O0" else {"<unavailable>"})
    expected = {
        "main.step": "100",
        "ocean.Grid.relax.this": "<Grid*>",
        "ocean.Grid.relax.step": "100",
        "ocean.Grid.relax.tolerance": "0.5",
        "ocean.Grid.relax.phase": "kSolve",
        "ocean.Grid.relax.offset": "-7",
        "ocean.Grid.relax.has_converged": "false",
        "ocean.Grid.relax.label": r'"relax\n"',
        "ocean.Grid.relax.nothing": "null",
        "ocean.Grid.relax.halo": "<double[], length 32768>",
        "wait_for_halo.neighbor": "101",
    }
    if options != "-O0":  # Nothing uses `this` after the call.
        assert variables.pop("ocean.Grid.relax.this") in MARKS
        del expected["ocean.Grid.relax.this"]
        if platform.machine() == "aarch64":  # It is in a callee-saved vector register.
            expected["ocean.Grid.relax.tolerance"] = "<unavailable>"
    assert variables == expected

    expected_globals = {
        "global_step": "100",
        "job_name": r'"say \"hi\""',
        "ocean::Grid::instance_count": "2",
        "ocean.coarse_grid": "<Grid>",
        "ocean.current_grid.cell_count": "4096",
        "ocean.current_grid.is_periodic": "-1",
        "ocean.current_grid.level": "19",
        "ocean.current_grid.spacing": "0.125",
        "ocean.current_grid.parent.level": "<unreadable>",
        "call_count": "1",
        "library_step": "102",  # The program's copy, not the library's initial value.
    }
    assert {name: read_global(hosts, name) for name in expected_globals} == expected_globals
    for name in ("coarse_grid", "ocean.coarse_grid.missing"):
        assert "has no global variable" in read_global(hosts, name)


@pytest.mark.parametrize("compiler", ["g++", "clang++ -fstandalone-debug"])
@pytest.mark.parametrize(
    "options", ["", "-gdwarf-2", "-gdwarf-4 -fdebug-types-section", "-fdebug-types-section"]
)
def test_lookup_of_members(hosts, tmp_path, compiler, options):
    script = f"{compiler} -std=c++20 -g {options} -o solver {SOURCES}/members.cpp"
    hosts.start_hosts([build_solver(tmp_path, script)])
    expected = {
        "diamond.shared": "1",
        "pointer.dominated": "7",
        "diamond.kLimit": "4",
        "Base.kLimit": "4",
        "pointer.total": "5",
        "Diamond.total": "5",
        "diamond.phase": "kSolve",
        "diamond.bits.low": "5",
        "diamond.bits.high": "-9",
        "outer.v2.options": "<Options>",
        "outer.options.kRatio": "0.5",
        "outer.v2.Options.kRatio": "0.5",
    }
    if "types-section" not in options:  # GCC does not mark an inline namespace in a type unit.
        expected["outer.Options.kRatio"] = "0.5"
    assert {name: read_global(hosts, name) for name in expected} == expected
    assert "has a definition in solver and another" in read_global(hosts, "diamond.twice")
    assert "has no global variable" in read_global(hosts, "diamond.method")


def test_variables_of_fortran(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"gfortran -g -o solver {SOURCES}/ocean.f90")])
    assert read_variables(hosts, ("ocean.",)) == {
        "ocean.advance.cell_count": "1000",
        "ocean.advance.dt": "0.25",
        "ocean.advance.is_stable": "true",
        "ocean.advance.restart_count": "3",
        "ocean.advance.work": "<real(kind=8)[]>",
    }
    expected = {
        "ocean.TIME_STEP": "7",
        "ocean::title": '"gulf"',
        "ocean.model_clock%day": "12",
        "restart_count": "3",
    }
    assert {name: read_global(hosts, name) for name in expected} == expected


def test_filter_finds_the_rank_that_lags(hosts, tmp_path):
    hosts.start_hosts([build_types(tmp_path, "-O2")] * 3)
    for path in ("filter=min:field=main.step/variables", "filter=min/globals/global_step"):
        report = hosts.session.run_json("read", f"jobs/solver/@2-5:format=json:{path}")
        assert report["result"] == {"value": 102, "members": "2"}


def test_variables_of_a_running_thread_are_of_one_instant(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"gcc -g -o solver {SOURCES}/counter.c")])
    hosts.session.run("write", "jobs/solver/0/ctl", "signal USR1")
    wait_until(lambda: read_variables(hosts, "count_up."), "the loop")
    for _ in range(20):
        variables = read_variables(hosts, ("main.", "count_up."))
        if variables["count_up.is_updating"] == "0":
            assert variables["main.step"] == variables["count_up.step"]


def test_name_of_two_static_variables_is_refused(hosts, tmp_path):
    other_unit = "static volatile int count = 1; int get_{0}(void) {{ return count; }}"
    script = "".join(f"echo '{other_unit.format(name)}' > {name}.c; " for name in "ab") + f"{COMPILE} a.c b.c"
    hosts.start_hosts([build_solver(tmp_path, script)])
    assert "has a definition in solver and another in solver" in read_global(hosts, "count")


def test_program_without_debug_information_has_no_variables(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"{COMPILE}; {STRIP}")])
    assert "no debug information" in read_global(hosts, "is_done")
    assert read_variables(hosts, ("main", "[")) == {}


def test_value_behind_a_pointer_that_keeps_changing(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"gcc -g -pthread -o solver {SOURCES}/double_buffer.c")])
    assert {read_global(hosts, "current_grid.level") for _ in range(50)} == {"7"}
