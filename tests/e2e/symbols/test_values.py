"""`values/` and `summaries/` of C++ and Fortran."""

import platform
from pathlib import Path

import pytest
from solver_hosts import build_solver

SOURCES = Path(__file__).with_name("variables")
PLUGIN = "__thread int visits = 20; void enter_plugin(int count) { visits = count; }"


def check_files(hosts, expected):
    """Each value of `expected` is the lines, joined by `; `, or `!` and a part of the error message."""
    actual = {}
    for path, text in expected.items():
        process = hosts.session.run("read", f"jobs/solver/1/{path}", check=False)
        lines = [line for line in process.stdout.splitlines() if not line.startswith("digest: ")]
        has_error = text.startswith("!") and text[1:] in process.stderr
        actual[path] = text if has_error else "; ".join(lines) + process.stderr
    assert actual == expected


@pytest.mark.parametrize("compiler", ["g++", "clang++ -fstandalone-debug -Wno-vla"])
def test_values_of_cpp(hosts, tmp_path, compiler):
    script = f"""echo '{PLUGIN}' | gcc -g -shared -fPIC -o libplugin.so -xc -
        echo '__thread int first = 29, calls = 30;' | gcc -g -shared -fPIC -o liblinked.so -xc -
        {compiler} -std=c++20 -g -pthread -o solver {SOURCES}/containers.cpp \
          -Wl,-rpath,{tmp_path},--no-as-needed -L. -llinked"""
    hosts.start_hosts([build_solver(tmp_path, script)])
    if (
        platform.machine() != "x86_64"
    ):  # No read interrupts a sleep there, so only a stop shows all registers.
        hosts.session.run("write", "jobs/solver/1/ctl", "stop")
    check_files(
        hosts,
        {
            "threads/1/values/grid": "level [shadowed]: 1; level: 2; neighbors[0]: 3; neighbors[1]: -4; "
            'name: "coarse"; rows[0]: "ab"; rows[1]: "cd"; shift: (1, -0.5); '
            "cells: <double[], length 1000>; origin: <Point*>; parent: null",
            "threads/1/values/grid.neighbors[1]": "-4",
            "threads/1/values/grid.neighbors[2]": "!index 2 is outside of the bounds 0 to 1",
            "threads/1/values/*grid.origin": "x: 1.5; tag: 7",
            "threads/1/values/grid.origin->tag": "7",
            "threads/1/values/grid.parent->level": "<unreadable>",
            "threads/1/values/grid.name[1]": "111",
            "threads/1/values/grid.missing": "!has no part",
            "threads/1/values/table[1]": "[0]: 3; [1]: 4; [2]: 5",
            "threads/1/values/table[:,2]": "[0]: 2; [1]: 5",
            "threads/1/values/table[length-1][count-depth+4]": "5",
            "threads/1/values/table[grid.name]": '!the subscript "grid.name" is not an integer: "coarse"',
            "threads/1/values/count": "9",
            "threads/1/values/relax.count": "9",
            "threads/1/values/::count": "8",
            "values/count": "8",
            "values/grid": "!no frame of the thread has such a variable",
            "threads/1/values/calls": "30",
            "threads/1/values/visits": "21",
            "values/visits": "<unavailable>",  # The main thread has not allocated its copy.
            "values/ragged": "[0][0]: 1; [0][1]: 2; [1]: <int[], length 0>; [2][0]: -3",
            "values/points[69999:70001].x": "[69999]: 0.5; [70000]: inf",
            "values/field[5:2:-1]": "[5]: 0; [4]: -2; [3]: 0",
            "values/matrix[1][1]": "-2",
            "values/field": "<double*>",
            "values/field[:]": "!the slice needs both of its bounds",
            "values/field[": "!expected an integer or a slice at offset 6",
            "summaries/field": "!select a slice of the pointer",
            "summaries/field[0:900000000]": "!not in the process's readable memory",
            "summaries/ragged": "type: int; shape: [3, *]; count: 3; min: -3; max: 2; nan_count: 0; "
            "infinity_count: 0",
            "summaries/points.x": "type: float; shape: [100000]; count: 100000; min: 0.5; max: inf; "
            "nan_count: 0; infinity_count: 1; first_infinity: [70000]",
            "values/matrix[0:100000]": "type: double; shape: [100000, 3]; count: 300000; min: -2; max: 0; "
            "nan_count: 1; infinity_count: 0; first_nan: [66667][0]",
            "threads/1/values/depth": "11",
            "values/depth": "10",
        },
    )
    for array, expected_members in (("field[0:300000]", ["0", "1"]), ("field[0:200001]", ["0-1"])):
        report = hosts.session.run_json(
            "read", f"jobs/solver/@all:format=json:field=digest/summaries/{array}"
        )
        assert sorted(entry["members"] for entry in report["result"]) == expected_members


def test_values_of_fortran(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path, f"gfortran -g -o solver {SOURCES}/descriptors.f90")])
    check_files(
        hosts,
        {
            "values/model::particles": '(1)%mass: 1.5; (1)%label: "ion"; (1)%cell: <not allocated>; '
            "(2)%mass: 2.5; (2)%label: <not allocated>; (2)%cell: 4",
            "values/particles%mass": "(1): 1.5; (2): 2.5",
            "values/PARTICLES(1)%label": '"ion"',
            "values/masses": "(1): 1.5; (2): 2.5",
            "values/probe%mass": "3.5",
            "values/probe": "mass: 3.5; label: <not allocated>; cell: <not allocated>",
            "values/title": '"gulf stream"',
            "globals/model.title": '"gulf stream"',
            "values/names": '(1): "east"; (2): "up"',
            "values/shift": "(1, -0.5)",
            "values/unused": "<not allocated>",
            "values/unused(1)": "<not allocated>",
            "values/u(-2,1)": "!index -2 is outside of the bounds -1 to 198",
            "values/row": "(1): 0; (2): 5; (3): 0",
            "values/block": "(0,1): 0; (1,1): 0; (0,2): 0; (1,2): 0",
            "values/tail(n:2*n)": "(1): 0; (2): 5",
            "values/tail": "!the length of the array is unknown",
            "values/advance.mode": '"fast"',
            "summaries/u": "type: real(kind=8); shape: [200, 300]; count: 60000; min: 0; max: 5; "
            "nan_count: 1; infinity_count: 0; first_nan: (17,250)",
        },
    )


@pytest.mark.parametrize("linker", ["bfd", "gold"])
def test_types_of_other_units_and_discarded_variables(hosts, tmp_path, linker):
    units = {
        "main": """struct handle* create(void); struct handle *handle, *list; struct twice* twice;
            struct packet { int size; int data[0]; }* packet; __thread int used = 4, unused = 5;
            extern char second[];
            int main(void) { list = handle = create(); twice = (void*)second; packet = (void*)handle; used++;
                             pause(); }""",
        "first": """struct handle { int level; } handles[2] = {{7}, {8}}; struct twice { int level; } first;
            struct handle* create(void) { return handles; }""",
        "second": "struct twice { long other; int level; } second;",
    }
    for name, source in units.items():
        (tmp_path / f"{name}.c").write_text(source)
    options = f"-w -g -fdata-sections -Wl,--gc-sections -fuse-ld={linker}"
    hosts.start_hosts([build_solver(tmp_path, f"gcc {options} -o solver main.c first.c second.c")])
    hosts.session.run("write", "jobs/solver/1/ctl", "stop")
    expected = {"values/*handle": "level: 7", "globals/handle.level": "7", "values/list[1].level": "8"}
    expected |= {
        "values/*twice": "<twice>",
        "values/twice.level": "!has no global",
        "values/packet.data[0]": "8",
    }
    check_files(hosts, expected | {"values/used": "5", "values/unused": "<optimized out>"})


def test_sleep_that_would_start_again_is_not_interrupted(hosts, tmp_path):
    (tmp_path / "main.c").write_text("""
        int main(void) { volatile int step = 3; char event[16];
                         epoll_wait(epoll_create(1), event, 1, 600000); }""")
    hosts.start_hosts([build_solver(tmp_path, "gcc -w -g -o solver main.c")])
    ranks = hosts.find_processes(0, "solver")
    switch_counts = [rank.num_ctx_switches() for rank in ranks]
    assert hosts.session.run("read", "jobs/solver/1/values/step").stdout in ("3\n", "<unavailable>\n")
    assert [rank.num_ctx_switches() for rank in ranks] == switch_counts


def test_argument_that_only_its_caller_knows(hosts, tmp_path):
    (tmp_path / "main.c").write_text("""
        #include <unistd.h>
        #define FUNCTION __attribute__((noinline, weak)) int
        volatile int sink;
        FUNCTION even(int count);
        FUNCTION wait_for_halo(int* neighbors) { sink = *neighbors; return pause() + 1; }
        FUNCTION exchange(int* sides) { return wait_for_halo(sides) + 1; }
        FUNCTION odd(int count) { return even(count - 1); }
        FUNCTION even(int count) {
          static int neighbors[2] = {4, 5};
          return count > 0 ? odd(count - 1) : exchange(neighbors) + 1;
        }
        int main(void) { return even(6) + 1; }""")
    hosts.start_hosts([build_solver(tmp_path, "gcc -O2 -g -o solver main.c")])
    check_files(hosts, {"values/wait_for_halo.neighbors[1]": "5"})
    # The call in `main` has passed 6, but tail calls have replaced that frame.
    assert hosts.session.run("read", "jobs/solver/1/values/even.count").stdout in ("0\n", "<optimized out>\n")


def test_one_node_server_reads_the_types_for_all_indexes(hosts, tmp_path):
    (tmp_path / "main.c").write_text("struct { int sides[2]; } grid = {{4, 5}}; int main(void) { pause(); }")
    program = build_solver(tmp_path, "gcc -w -g -o solver main.c")
    hosts.start_hosts([program] * 3)

    def read_side(index):
        path = f"jobs/solver/@all:format=json:timeout=60s/values/::grid.sides[{index}]"
        return hosts.session.run_json("read", path)["result"]

    assert read_side(0) == [{"count": 6, "members": "0-5", "content": "4\n"}]
    node_servers = [hosts.find_processes(index, "tgfsd")[0] for index in range(3)]
    assert sum(str(program) in [file.path for file in node.open_files()] for node in node_servers) == 1
    request_count = hosts.get_counter("symbol_requests")
    assert read_side(1) == [{"count": 6, "members": "0-5", "content": "5\n"}]
    assert hosts.get_counter("symbol_requests") == request_count
