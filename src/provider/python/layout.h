// The layout of CPython's structures, by version.
#pragma once

#include <vector>

#include "base/common/error.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::python {

struct Version {
  unsigned minor = 0;             // Of Python 3.
  std::optional<unsigned> micro;  // Unknown before 3.11.
  bool is_free_threaded = false;
};

// Such as `3.10`, `3.12.4` or `3.14.0t`.
std::string format_version(const Version& version);

// `STRUCTURE_MEMBER` is the offset of a member in bytes. scripts/generate_python_layouts.py has the CPython
// name of each, and the versions that have it.
struct Layout {
  // clang-format off
  uint64_t runtime_interpreters = 0, runtime_gil = 0;
  uint64_t interpreter_next = 0, interpreter_threads = 0, interpreter_gil = 0, interpreter_modules = 0;
  uint64_t gil_holder = 0, gil_locked = 0, gil_condition = 0;
  uint64_t thread_next = 0, thread_pthread = 0, thread_native_id = 0, thread_frame = 0, thread_cframe = 0,
           thread_root_cframe = 0;
  uint64_t cframe_frame = 0, cframe_previous = 0;
  uint64_t frame_previous = 0, frame_code = 0, frame_instruction = 0, frame_is_entry = 0, frame_owner = 0,
           frame_bytecode_index = 0, frame_globals = 0, frame_locals = 0, frame_size = 0,
           expected_frame_size = 0;
  uint64_t generator_owner = 0, first_entry_owner = 0;  // Values of a frame's `owner`.
  uint64_t code_name = 0, code_file = 0, code_first_line = 0, code_line_table = 0, code_bytecode = 0,
           code_bytecode_copies = 0, code_first_traceable = 0, code_local_names = 0, code_local_kinds = 0,
           code_global_names = 0, code_cell_names = 0, code_free_names = 0, code_size = 0,
           expected_code_size = 0;
  uint64_t cell_kind_mask = 0;
  uint64_t object_type = 0, object_length = 0;
  uint64_t type_name = 0, type_flags = 0, type_base = 0, type_members = 0, type_instance_size = 0,
           type_dict_offset = 0, type_shared_keys = 0;
  uint64_t managed_dict_distance = 0;  // The dictionary pointer precedes the instance by this many bytes.
  uint64_t string_length = 0, string_state = 0, string_kind_shift = 0, string_compact_mask = 0,
           string_ascii_mask = 0, string_ascii_data = 0, string_compact_data = 0, string_data_pointer = 0;
  uint64_t bytes_data = 0, tuple_items = 0, list_items = 0, integer_digits = 0, float_value = 0,
           cell_value = 0, set_length = 0;
  uint64_t dict_length = 0, dict_keys = 0, dict_values = 0;
  uint64_t keys_size = 0, keys_kind = 0, keys_entry_count = 0, keys_indices = 0;
  uint64_t values_valid = 0, values_items = 0;
  // clang-format on
};

// A member of Layout whose value the target publishes in its _Py_DebugOffsets.
struct DebugOffset {
  uint64_t Layout::*member;
  size_t position;  // In _Py_DebugOffsets, in bytes.
};

struct LayoutRow {
  unsigned minor_version;
  bool is_free_threaded;
  Layout constants;
  std::vector<DebugOffset> debug_offsets;
};

// In ascending order of the minor version.
const std::vector<LayoutRow>& get_layout_table();

// A running interpreter whose layout is known.
struct Interpreter {
  Version version;
  Layout layout;
  uint64_t runtime_address = 0;  // Of _PyRuntime.
  // Of PyCode_Type and PyUnicode_Type, which saves reading them. An executable may have its own copies.
  uint64_t code_type_address = 0;
  uint64_t string_type_address = 0;
  // The addresses that the interpreter's file backs. Its static strings and code objects are there.
  uint64_t file_start_address = 0;
  uint64_t file_end_address = 0;
};

// `version_code` is PY_VERSION_HEX. Before 3.11 only its major and minor versions are used. Returns ENOTSUP
// with the reason if the layout is unknown.
Result<Interpreter> load_interpreter(unwind::Memory& memory, uint64_t runtime_address, uint32_t version_code);

}  // namespace tgfs::python
