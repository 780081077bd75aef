"""Seeded programs with random types and values. Thread 1 of C, and the main thread of Fortran, waits in
`checkpoint`, which `work` has called."""

import itertools
import random
from dataclasses import dataclass, field

INTEGERS = {"signed char": 8, "short": 16, "int": 32, "long": 64}
FLOATS = ["0.1", "-2.5e10", "1e-30", "3", '__builtin_nan("")', "-__builtin_inf()"]


@dataclass
class Program:
    source: str = ""
    # For each expression of tgfs, the expression of gdb for each path of its lines.
    leaves: dict = field(default_factory=dict)


@dataclass
class Type:
    name: str
    suffix: str = ""  # Follows the name in a declaration.
    values: list = field(default_factory=list)  # Of a scalar.
    paths: list = field(default_factory=lambda: [""])  # Of its scalars.
    choices: list = field(default_factory=list)  # The `values` of each path.


def make_scalar(generator, may_be_bit_field=False):
    name, bit_count = generator.choice(list(INTEGERS.items()))
    suffix = ""
    if may_be_bit_field and generator.random() < 0.4:
        bit_count = generator.randint(2, bit_count)
        suffix = f": {bit_count}"
    limit = 2 ** (bit_count - 1)
    unsigned_name = f"unsigned {name.removeprefix('signed ')}"
    scalar = generator.choice(
        [
            Type(name, suffix, [f"{generator.randrange(1 - limit, limit)}L" for _ in range(9)]),
            Type(unsigned_name, suffix, [f"{generator.randrange(2 * limit)}UL" for _ in range(9)]),
            Type(generator.choice(["float", "double"]), values=FLOATS),
            generator.choice([Type("_Bool", values=["0", "1"]), Type("enum color", values=["RED", "BLUE"])]),
        ]
    )
    scalar.choices = [scalar.values]
    return scalar


def make_type(generator, definitions, depth, is_member=False):
    kind = generator.choice(["array", "struct", "struct", "scalar"][: 4 if depth > 0 else 3])
    if depth == 3 or kind == "scalar":
        return make_scalar(generator, is_member)
    if kind == "array":
        element = make_type(generator, definitions, depth + 1)
        shape = [generator.randint(1, 3) for _ in range(generator.randint(1, 2))]
        indexes = ["".join(f"[{index}]" for index in key) for key in itertools.product(*map(range, shape))]
        name = f"type_{len(definitions)}"
        definitions.append(f"typedef {element.name} {name}{''.join(f'[{length}]' for length in shape)};")
        paths = [index + path for index in indexes for path in element.paths]
        return Type(name, paths=paths, choices=element.choices * len(indexes))
    members = [make_type(generator, definitions, depth + 1, True) for _ in range(generator.randint(1, 4))]
    body = "".join(f"{member.name} m{index}{member.suffix}; " for index, member in enumerate(members))
    name = f"type_{len(definitions)}"
    definitions.append(
        f"typedef struct {generator.choice(['', '__attribute__((packed))'])} {{{body}}} {name};"
    )
    paths = [f".m{index}{path}" for index, member in enumerate(members) for path in member.paths]
    return Type(name, paths=paths, choices=[values for member in members for values in member.choices])


def generate_c_program(seed):
    generator = random.Random(seed)
    program, definitions, statements, uses = Program(), ["enum color { RED = -1, BLUE = 5 };"], [], []
    for index, storage in enumerate(["global", "thread", "local", "heap"] * 3):
        variable_type = make_type(generator, definitions, 2 if index == 2 else 0)
        while len(variable_type.paths) > 100:
            variable_type = make_type(generator, definitions, 0)
        name = root = f"{storage}_{index}"
        if storage in ("global", "thread"):
            definitions.append(f"{'__thread' if storage == 'thread' else ''} {variable_type.name} {name};")
        elif storage == "local":
            statements.append(f"{variable_type.name} {name};")
        else:
            statements.append(f"{variable_type.name}* {name} = malloc(sizeof *{name});")
            root = f"(*{name})"
        for path, values in zip(variable_type.paths, variable_type.choices, strict=True):
            statements.append(
                f"{root}{path} = {generator.choice(values)}{' + zero' * generator.randint(0, 1)};"
            )
            uses.append(f"sink = {root}{path};")
        # The whole value, one scalar, and a value between them.
        path = generator.choice(variable_type.paths)
        cut = generator.choice([offset for offset, character in enumerate(path) if character in ".["] or [0])
        for prefix in ("", path, path[:cut]):
            program.leaves[root + prefix] = {
                other.removeprefix(prefix).lstrip("."): root + other
                for other in variable_type.paths
                if other.startswith(prefix)
            }
    program.source = f"""
        #include <pthread.h>
        #include <stdlib.h>
        #include <unistd.h>
        {" ".join(definitions)}
        volatile int zero, is_ready;
        volatile double sink;
        __attribute__((noinline)) void checkpoint(void) {{ is_ready = 1; pause(); }}
        void* work(void* argument) {{
          {" ".join(statements)}
          checkpoint();
          {" ".join(uses)}
          return argument;
        }}
        int main(void) {{
          pthread_t thread;
          pthread_create(&thread, 0, work, 0);
          while (!is_ready) {{}}
          pause();
        }}"""
    return program


def list_fortran_leaves(name, ranges):
    """`ranges` has the indexes of each dimension, or a single index, which the paths omit."""
    leaves = {}
    for indexes in itertools.product(*([value] if isinstance(value, int) else value for value in ranges)):
        kept = [
            str(index) for index, value in zip(indexes, ranges, strict=True) if not isinstance(value, int)
        ]
        leaves[f"({','.join(kept)})" if kept else ""] = f"{name}({','.join(map(str, indexes))})"
    return leaves


def generate_fortran_program(seed):
    generator = random.Random(seed)
    program = Program()
    declarations = {"module": [], "component": [], "local": []}
    statements = []
    for index, scope in enumerate(["module", "component", "local"] * 4):
        type_name, value = generator.choice(
            [
                ("integer(2)", "7 * i - 30"),
                ("integer(8)", "3000000000_8 * i"),
                ("real(4)", "1.0 / i"),
                ("real(8)", "-1d0 / i"),
                ("complex(4)", "cmplx(i, 1.0 / i)"),
                ("complex(8)", "cmplx(1d0 / i, -i, 8)"),
                ("logical", "mod(i, 3) == 0"),
            ]
        )
        starts = [generator.randint(-3, 3) for _ in range(generator.randint(1, 3))]
        ranges = [range(start, start + generator.randint(1, 4)) for start in starts]
        bounds = ",".join(f"{indexes[0]}:{indexes[-1]}" for indexes in ranges)
        attribute = generator.choice(["allocatable", "pointer", ""])
        shape = ",".join(":" * len(ranges)) if attribute else bounds
        declarations[scope].append(f"{type_name}{attribute and ', '}{attribute} :: a{index}({shape})")
        name = f"state%a{index}" if scope == "component" else f"a{index}"
        statements += [f"allocate({name}({bounds}))"] if attribute else []
        statements.append(f"{name} = reshape([({value}, i = 1, size({name}))], shape({name}))")
        program.leaves[name] = list_fortran_leaves(name, ranges)
        selection = [generator.choice([indexes[-1], indexes[::2], indexes[::-1]]) for indexes in ranges]
        subscripts = [
            str(part) if isinstance(part, int) else f"{part[0]}:{part[-1]}:{part.step}" for part in selection
        ]
        program.leaves[f"{name}({','.join(subscripts)})"] = list_fortran_leaves(name, selection)
    lines = [
        "module model",
        *["type state_type", *declarations["component"], "end type", "type(state_type) :: state"],
        *declarations["module"],
        "interface\n subroutine pause() bind(c)\n end subroutine\n end interface",
        "contains",
        "subroutine checkpoint()\n call pause()\n end subroutine",
        *["subroutine work()", "integer :: i", *declarations["local"], *statements, "call checkpoint()"],
        *[f"print *, a{index}" for index in range(2, 12, 3)],
        "end subroutine\n end module",
        "program solver\n use model\n call work()\n end program\n",
    ]
    program.source = "\n".join(lines)
    return program
