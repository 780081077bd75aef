"""Each value of a generated program equals gdb's, or has a mark."""

import json
import os
import struct
import subprocess

import pytest
from generated_programs import generate_c_program, generate_fortran_program
from solver_hosts import build_solver

SEEDS = range(int(os.environ.get("TGFS_MODEL_SEED_COUNT", "1")))
MARKS = {"<optimized out>", "<unavailable>"}
GDB_SCRIPT = """
import json
gdb.execute("break checkpoint")
gdb.execute("run")
gdb.execute("up")
values = {}
for expression in json.load(open("expressions.json")):
    try:
        value = gdb.parse_and_eval(expression)
        code = value.type.strip_typedefs().code
        is_single = value.type.sizeof == (8 if code == gdb.TYPE_CODE_COMPLEX else 4)
        text = str(int(value) if code in (gdb.TYPE_CODE_INT, gdb.TYPE_CODE_CHAR) else value)
        values[expression] = [text, is_single, code in (gdb.TYPE_CODE_FLT, gdb.TYPE_CODE_COMPLEX)]
    except gdb.error:
        values[expression] = ["<optimized out>", False, False]
json.dump(values, open("values.json", "w"))
"""


def read_with_gdb(directory, expressions):
    (directory / "expressions.json").write_text(json.dumps(expressions))
    (directory / "script.py").write_text(GDB_SCRIPT)
    subprocess.run(["gdb", "-nx", "-batch", "-x", "script.py", "./solver"], cwd=directory, check=True)
    return json.loads((directory / "values.json").read_text())


def normalize_value(text, is_single, is_float):
    if not is_float:
        return text.strip(".").lower()
    parts = ["nan" if "nan" in part else part for part in text.removeprefix("(").split(",")]
    return [struct.pack("f" if is_single else "d", float(part.rstrip(")"))) for part in parts]


def compare_values(hosts, directory, program, command, thread):
    """Return the numbers of equal values, and of marks where gdb has a value."""
    (directory / "generated").write_text(program.source)
    hosts.start_hosts([build_solver(directory, f"{command} -g -w -o solver generated")])
    expected = read_with_gdb(
        directory, [leaf for leaves in program.leaves.values() for leaf in leaves.values()]
    )
    hosts.session.run("write", "jobs/solver/0/ctl", "stop")
    equal_count = mark_count = 0
    for expression, leaves in program.leaves.items():
        text = hosts.session.run("read", f"jobs/solver/0/threads/{thread}/values/{expression}").stdout
        values = dict(line.rpartition(": ")[::2] for line in text.splitlines())
        if text.strip() in MARKS:
            values = dict.fromkeys(leaves, text.strip())
        assert values.keys() == leaves.keys(), expression
        for path, value in values.items():
            expected_text, *traits = expected[leaves[path]]
            if value in MARKS or expected_text in MARKS:
                mark_count += expected_text not in MARKS
            else:
                assert normalize_value(value, *traits) == normalize_value(expected_text, *traits), leaves[
                    path
                ]
                equal_count += 1
    print(f"{equal_count} equal values, {mark_count} marks")
    return equal_count, mark_count


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("compiler", ["gcc -O0", "gcc -O2 -gsplit-dwarf", "clang -O0 -gdwarf-4", "clang -O2"])
def test_c(hosts, tmp_path, compiler, seed):
    program = generate_c_program(f"{compiler} {seed}")
    equal_count, mark_count = compare_values(hosts, tmp_path, program, f"{compiler} -pthread -xc", 1)
    assert mark_count <= (0 if "-O0" in compiler else equal_count)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("options", ["-O0", "-O2 -fno-inline -gdwarf-4"])
def test_fortran(hosts, tmp_path, options, seed):
    program = generate_fortran_program(f"{options} {seed}")
    command = f"gfortran {options} -ffree-form -ffree-line-length-none -xf95"
    equal_count, mark_count = compare_values(hosts, tmp_path, program, command, 0)
    assert mark_count <= (0 if options == "-O0" else equal_count)
