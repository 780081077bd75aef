#!/usr/bin/python3
"""Generate src/provider/python/layout_table.cpp from the headers of CPython installations.

Compiles a probe against each installation. The table has one row for each minor version, so pass as many of
its releases as are available: the script fails if two of them differ.
"""

import argparse
import itertools
import subprocess
import tempfile
import textwrap
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

# For each member of `Layout`, in order: its source from each minor version on. `TYPE.MEMBER` is an offset,
# `=EXPRESSION` a value, `@MEMBER` a member of _Py_DebugOffsets, and None marks an absent member.
FIELDS: dict[str, dict[int, str | None]] = {
    "runtime_interpreters": {9: "_PyRuntimeState.interpreters.head", 13: "@runtime_state.interpreters_head"},
    "runtime_gil": {9: "_PyRuntimeState.ceval.gil", 12: None},
    "interpreter_next": {9: "PyInterpreterState.next", 13: "@interpreter_state.next"},
    "interpreter_threads": {
        9: "PyInterpreterState.tstate_head",
        11: "PyInterpreterState.threads.head",
        13: "@interpreter_state.threads_head",
    },
    "interpreter_gil": {12: "PyInterpreterState.ceval.gil", 13: "@interpreter_state.ceval_gil"},
    "interpreter_modules": {
        9: "PyInterpreterState.modules",
        12: "PyInterpreterState.imports.modules",
        13: "@interpreter_state.imports_modules",
    },
    "gil_holder": {9: "struct _gil_runtime_state.last_holder"},
    "gil_locked": {9: "struct _gil_runtime_state.locked"},
    "gil_condition": {9: "struct _gil_runtime_state.cond"},
    "thread_next": {9: "PyThreadState.next", 13: "@thread_state.next"},
    "thread_pthread": {9: "PyThreadState.thread_id", 13: "@thread_state.thread_id"},
    "thread_native_id": {11: "PyThreadState.native_thread_id", 13: "@thread_state.native_thread_id"},
    "thread_frame": {9: "PyThreadState.frame", 11: None, 13: "@thread_state.current_frame"},
    "thread_cframe": {10: "PyThreadState.cframe", 13: None},
    "thread_root_cframe": {10: "PyThreadState.root_cframe", 13: None},
    "cframe_frame": {11: "_PyCFrame.current_frame", 13: None},
    "cframe_previous": {10: "CFrame.previous", 11: "_PyCFrame.previous", 13: None},
    "frame_previous": {9: "Frame.f_back", 11: "Frame.previous", 13: "@interpreter_frame.previous"},
    "frame_code": {9: "Frame.f_code", 13: "@interpreter_frame.executable"},
    "frame_instruction": {9: "Frame.f_lasti", 11: "Frame.prev_instr", 13: "@interpreter_frame.instr_ptr"},
    "frame_is_entry": {11: "Frame.is_entry", 12: None},
    "frame_owner": {11: "Frame.owner", 13: "@interpreter_frame.owner"},
    "frame_bytecode_index": {14: "@interpreter_frame.tlbc_index"},
    "frame_globals": {9: "Frame.f_globals"},
    "frame_locals": {9: "Frame.f_localsplus", 11: "Frame.localsplus", 13: "@interpreter_frame.localsplus"},
    "frame_size": {13: "@interpreter_frame.size"},
    "expected_frame_size": {13: "=sizeof(Frame)"},
    "generator_owner": {11: "=FRAME_OWNED_BY_GENERATOR"},
    "first_entry_owner": {12: "=FRAME_OWNED_BY_CSTACK", 14: "=FRAME_OWNED_BY_INTERPRETER"},
    "code_name": {9: "PyCodeObject.co_name", 11: "PyCodeObject.co_qualname", 13: "@code_object.qualname"},
    "code_file": {9: "PyCodeObject.co_filename", 13: "@code_object.filename"},
    "code_first_line": {9: "PyCodeObject.co_firstlineno", 13: "@code_object.firstlineno"},
    "code_line_table": {
        9: "PyCodeObject.co_lnotab",
        10: "PyCodeObject.co_linetable",
        13: "@code_object.linetable",
    },
    "code_bytecode": {11: "PyCodeObject.co_code_adaptive", 13: "@code_object.co_code_adaptive"},
    "code_bytecode_copies": {14: "@code_object.co_tlbc"},
    "code_first_traceable": {11: "PyCodeObject._co_firsttraceable"},
    "code_local_names": {
        9: "PyCodeObject.co_varnames",
        11: "PyCodeObject.co_localsplusnames",
        13: "@code_object.localsplusnames",
    },
    "code_local_kinds": {11: "PyCodeObject.co_localspluskinds", 13: "@code_object.localspluskinds"},
    "code_global_names": {9: "PyCodeObject.co_names"},
    "code_cell_names": {9: "PyCodeObject.co_cellvars", 11: None},
    "code_free_names": {9: "PyCodeObject.co_freevars", 11: None},
    "code_size": {13: "@code_object.size"},
    "expected_code_size": {13: "=sizeof(PyCodeObject)"},
    "cell_kind_mask": {11: "=CO_FAST_CELL | CO_FAST_FREE"},
    "object_type": {9: "PyObject.ob_type"},
    "object_length": {9: "PyVarObject.ob_size"},
    "type_name": {9: "PyTypeObject.tp_name"},
    "type_flags": {9: "PyTypeObject.tp_flags"},
    "type_base": {9: "PyTypeObject.tp_base"},
    "type_members": {9: "PyTypeObject.tp_members"},
    "type_instance_size": {9: "PyTypeObject.tp_basicsize"},
    "type_dict_offset": {9: "PyTypeObject.tp_dictoffset"},
    "type_shared_keys": {11: "PyHeapTypeObject.ht_cached_keys"},
    "managed_dict_distance": {
        11: "=-MANAGED_DICT_OFFSET",
        12: "=3 * sizeof(PyObject*)",
        13: "=-MANAGED_DICT_OFFSET",
    },
    "string_length": {9: "PyASCIIObject.length"},
    "string_state": {9: "PyASCIIObject.state"},
    "string_kind_shift": {9: "=__builtin_ctz(STATE_MASK(kind))"},
    "string_compact_mask": {9: "=STATE_MASK(compact)"},
    "string_ascii_mask": {9: "=STATE_MASK(ascii)"},
    "string_ascii_data": {9: "=sizeof(PyASCIIObject)"},
    "string_compact_data": {9: "=sizeof(PyCompactUnicodeObject)"},
    "string_data_pointer": {9: "PyUnicodeObject.data"},
    "bytes_data": {9: "PyBytesObject.ob_sval"},
    "tuple_items": {9: "PyTupleObject.ob_item"},
    "list_items": {9: "PyListObject.ob_item"},
    "integer_digits": {9: "PyLongObject.ob_digit", 12: "PyLongObject.long_value.ob_digit"},
    "float_value": {9: "PyFloatObject.ob_fval"},
    "cell_value": {9: "PyCellObject.ob_ref"},
    "set_length": {9: "PySetObject.used"},
    "dict_length": {9: "PyDictObject.ma_used"},
    "dict_keys": {9: "PyDictObject.ma_keys"},
    "dict_values": {9: "PyDictObject.ma_values"},
    "keys_size": {9: "PyDictKeysObject.dk_size", 11: "PyDictKeysObject.dk_log2_index_bytes"},
    "keys_kind": {11: "PyDictKeysObject.dk_kind"},
    "keys_entry_count": {9: "PyDictKeysObject.dk_nentries"},
    "keys_indices": {9: "PyDictKeysObject.dk_indices"},
    "values_valid": {13: "PyDictValues.valid"},
    "values_items": {11: "PyDictValues.values"},
}

PROBE_PREAMBLE = """
#define Py_BUILD_CORE 1
#include <Python.h>
#include <frameobject.h>
#include <stddef.h>
#include <internal/pycore_runtime.h>
#include <internal/pycore_interp.h>
#if PY_MINOR_VERSION >= 14
#include <internal/pycore_interpframe.h>
#endif
#if PY_MINOR_VERSION >= 11
#include <internal/pycore_code.h>
#include <internal/pycore_dict.h>
#include <internal/pycore_frame.h>
#include <internal/pycore_object.h>
typedef _PyInterpreterFrame Frame;
#else
typedef PyFrameObject Frame;
// CPython does not install Objects/dict-common.h, which declares this structure.
struct _dictkeysobject { Py_ssize_t dk_refcnt, dk_size; void* dk_lookup; Py_ssize_t dk_usable, dk_nentries;
                         char dk_indices[]; };
#endif
#ifdef Py_GIL_DISABLED
#define IS_FREE_THREADED 1
#else
#define IS_FREE_THREADED 0
#endif
#define STATE_MASK(member) ({ PyASCIIObject text = {0}; unsigned mask; text.state.member = -1; \\
                              memcpy(&mask, &text.state, sizeof mask); mask; })
"""


@dataclass(frozen=True, order=True)
class Row:
    minor_version: int
    is_free_threaded: bool
    micro_version: int
    initializer: str


def select_sources(minor_version: int) -> dict[str, str]:
    sources = {}
    for name, history in FIELDS.items():
        versions = [version for version in history if version <= minor_version]
        if versions and (source := history[max(versions)]):
            sources[name] = source
    return sources


def make_expression(source: str) -> str:
    if source.startswith("="):
        return source[1:]
    type_name, _, member = source.replace("@", "_Py_DebugOffsets.").partition(".")
    return f"offsetof({type_name}, {member})"


def evaluate_expressions(include_directory: Path, expressions: list[str]) -> list[int]:
    statements = "".join(f'printf("%zu\\n", (size_t)({expression}));\n' for expression in expressions)
    with tempfile.TemporaryDirectory() as directory:
        program = Path(directory) / "probe"
        include_options = ["-I", str(include_directory), "-I", str(include_directory / "internal")]
        command = ["cc", "-w", *include_options, "-x", "c", "-", "-o", str(program)]
        subprocess.run(command, input=f"{PROBE_PREAMBLE}int main() {{\n{statements}}}", text=True, check=True)
        return [int(line) for line in subprocess.check_output([program]).split()]


def format_list(items: list[str]) -> str:
    """Return a braced list, wrapped between its items."""
    text = ", ".join(item.replace(" ", "~") for item in items)
    wrapped = textwrap.fill(f"{{{text}}}", 108, initial_indent=" " * 5, subsequent_indent=" " * 6)
    return wrapped.replace("~", " ")


def probe_installation(include_directory: Path) -> Row:
    minor_version, micro_version, is_free_threaded = evaluate_expressions(
        include_directory, ["PY_MINOR_VERSION", "PY_MICRO_VERSION", "IS_FREE_THREADED"]
    )
    sources = select_sources(minor_version)
    values = evaluate_expressions(include_directory, [make_expression(source) for source in sources.values()])
    constants, debug_offsets = [], []
    for (name, source), value in zip(sources.items(), values, strict=True):
        if source.startswith("@"):
            debug_offsets.append(f"{{&Layout::{name}, {value}}}")
        else:
            constants.append(f".{name} = {value}")
    initializer = f"{format_list(constants)},\n{format_list(debug_offsets)}"
    return Row(minor_version, bool(is_free_threaded), micro_version, initializer)


def format_table(rows: list[Row]) -> str:
    entries = []
    for (minor, is_free_threaded), group in itertools.groupby(
        sorted(rows), lambda row: (row.minor_version, row.is_free_threaded)
    ):
        first, *others = builds = list(group)
        for other in others:
            if other.initializer != first.initializer:
                raise ValueError(
                    f"3.{minor}.{first.micro_version} and 3.{minor}.{other.micro_version} differ"
                )
        releases = f"3.{minor}.{first.micro_version} to 3.{minor}.{builds[-1].micro_version}"
        entries.append(
            f"    // Equal in {len(builds)} builds from {releases}.\n"
            f"    {{{minor}, {str(is_free_threaded).lower()},\n{first.initializer}}},\n"
        )
    return (
        f"// Generated by scripts/{Path(__file__).name}. Do not edit.\n"
        '#include "provider/python/layout.h"\n\nnamespace tgfs::python {\n\n'
        "const std::vector<LayoutRow>& get_layout_table() {\n"
        f"  // clang-format off\n  static const std::vector<LayoutRow> table = {{\n{''.join(entries)}  }};\n"
        "  // clang-format on\n  return table;\n}\n\n"
        "}  // namespace tgfs::python\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("include_directories", nargs="+", type=Path, help="directories that hold Python.h")
    with ThreadPoolExecutor() as executor:
        rows = list(executor.map(probe_installation, parser.parse_args().include_directories))
    print(format_table(rows), end="")


if __name__ == "__main__":
    main()
