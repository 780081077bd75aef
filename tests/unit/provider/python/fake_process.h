// The memory of a small CPython process, for the unit tests and the fuzzer. The end-to-end tests check the
// layouts against real interpreters.
#pragma once

#include <algorithm>
#include <cstring>

#include "provider/python/object_reader.h"

namespace tgfs::python {

// One thread, in which `outer` calls `inner`. Each frame has the locals `step = 7` and `items = ["text"]`.
class FakeProcess : public unwind::Memory {
 public:
  static constexpr uint64_t kStartAddress = 0x10000;
  static constexpr size_t kSize = 4 * ObjectReader::kPageBytes;
  static constexpr int kFirstLine = 10;

  explicit FakeProcess(unsigned minor_version) {
    // Later versions get their offsets from the target, so they can use those of 3.12.
    const auto row =
        std::ranges::find(get_layout_table(), std::min(minor_version, 12U), &LayoutRow::minor_version);
    interpreter = {{minor_version, 9}, row->constants, allocate_block(512)};
    Layout& layout = interpreter.layout;
    if (minor_version >= 13) layout.thread_frame = layout.thread_cframe;
    string_type_ = add_type("str", kStringSubclassFlag);
    code_type_ = add_type("code", 0);
    tuple_type_ = add_type("tuple", kTupleSubclassFlag);
    step_ = add_object(add_type("int", 0), 32);
    write_value(step_ + layout.object_length, minor_version >= 12 ? 8 : 1);
    write_value(step_ + layout.integer_digits, 7);
    add_thread();
  }

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    const uint64_t offset = address - kStartAddress;
    if (offset >= kSize) return 0;
    const size_t size = std::min(buffer.size(), kSize - offset);
    if (size > 0) std::memcpy(buffer.data(), &bytes_[offset], size);
    return size;
  }

  void write_value(uint64_t address, uint64_t value, size_t size = sizeof(uint64_t)) {
    std::memcpy(&bytes_.at(address - kStartAddress), &value, size);
  }
  size_t get_used_size() const { return used_size_; }

  Interpreter interpreter;
  uint64_t thread_state = 0;
  uint64_t outer_frame = 0;
  uint64_t inner_frame = 0;
  uint64_t inner_cframe = 0;

 private:
  uint64_t allocate_block(size_t size) {
    return kStartAddress + std::exchange(used_size_, used_size_ + (size + 7) / 8 * 8);
  }

  void write_text(uint64_t address, std::string_view text) {
    std::memcpy(&bytes_.at(address - kStartAddress), text.data(), text.size());
  }

  uint64_t add_object(uint64_t type, size_t size) {
    const uint64_t object = allocate_block(size);
    write_value(object + interpreter.layout.object_type, type);
    return object;
  }

  uint64_t add_type(std::string_view name, uint64_t flags) {
    const uint64_t text = allocate_block(name.size() + 1);
    write_text(text, name);
    const uint64_t type = allocate_block(304);
    write_value(type + interpreter.layout.type_name, text);
    write_value(type + interpreter.layout.type_flags, flags);
    return type;
  }

  uint64_t add_string(std::string_view text) {
    const Layout& layout = interpreter.layout;
    const uint64_t object = add_object(string_type_, layout.string_ascii_data + text.size());
    write_value(object + layout.string_length, text.size());
    write_value(object + layout.string_state,
                1 << layout.string_kind_shift | layout.string_compact_mask | layout.string_ascii_mask);
    write_text(object + layout.string_ascii_data, text);
    return object;
  }

  uint64_t add_bytes(std::string_view bytes) {
    const uint64_t object = allocate_block(interpreter.layout.bytes_data + bytes.size());
    write_value(object + interpreter.layout.object_length, bytes.size());
    write_text(object + interpreter.layout.bytes_data, bytes);
    return object;
  }

  uint64_t add_tuple(std::initializer_list<uint64_t> items) {
    const uint64_t object = add_object(tuple_type_, interpreter.layout.tuple_items + 8 * items.size());
    write_value(object + interpreter.layout.object_length, items.size());
    for (size_t index = 0; index < items.size(); ++index)
      write_value(object + interpreter.layout.tuple_items + 8 * index, std::data(items)[index]);
    return object;
  }

  uint64_t add_globals() {
    const Layout& layout = interpreter.layout;
    const uint64_t keys = allocate_block(layout.keys_indices + 32);
    write_value(keys + layout.keys_size, interpreter.version.minor < 11 ? 8 : 3, 1);
    write_value(keys + layout.keys_entry_count, 1);
    write_value(keys + layout.keys_indices + 16, add_string("__name__"));
    write_value(keys + layout.keys_indices + 24, add_string("__main__"));
    const uint64_t dict = add_object(add_type("dict", kDictSubclassFlag), 48);
    write_value(dict + layout.dict_keys, keys);
    return dict;
  }

  // The frame is at its first instruction, one line below kFirstLine.
  uint64_t add_frame(std::string_view name, uint64_t previous) {
    using namespace std::string_view_literals;
    const Layout& layout = interpreter.layout;
    const unsigned minor_version = interpreter.version.minor;
    const uint64_t code = add_object(code_type_, 208);
    write_value(code + layout.code_name, add_string(name));
    write_value(code + layout.code_file, add_string("/home/train.py"));
    write_value(code + layout.code_first_line, kFirstLine, 4);
    write_value(code + layout.code_line_table, add_bytes(minor_version == 9    ? "\0\1"sv
                                                         : minor_version == 10 ? "\2\1"sv
                                                                               : "\xd8\0\0"sv));
    write_value(code + layout.code_local_names, add_tuple({add_string("step"), add_string("items")}));
    write_value(code + layout.code_global_names, add_tuple({}));
    if (minor_version >= 11) {
      write_value(code + layout.code_local_kinds, add_bytes("\x20\x20"));
    } else {
      write_value(code + layout.code_cell_names, add_tuple({}));
      write_value(code + layout.code_free_names, add_tuple({}));
    }
    const uint64_t frame = allocate_block(layout.frame_locals + 24);
    write_value(frame + layout.frame_code, code);
    write_value(frame + layout.frame_previous, previous);
    write_value(frame + layout.frame_globals, add_globals());
    if (minor_version >= 11) write_value(frame + layout.frame_instruction, code + layout.code_bytecode);
    if (minor_version == 11) write_value(frame + layout.frame_is_entry, 1, 1);
    write_value(frame + layout.frame_locals, step_);
    write_value(frame + layout.frame_locals + 8, add_tuple({add_string("text")}));
    return frame;
  }

  // From 3.12 on, a call from native code has an entry frame.
  uint64_t add_called_frame(std::string_view name, uint64_t previous) {
    const Layout& layout = interpreter.layout;
    if (interpreter.version.minor < 12) return add_frame(name, previous);
    const uint64_t entry_frame = allocate_block(layout.frame_locals);
    write_value(entry_frame + layout.frame_previous, previous);
    write_value(entry_frame + layout.frame_owner, layout.first_entry_owner, 1);
    return add_frame(name, entry_frame);
  }

  uint64_t add_cframe(uint64_t frame, uint64_t previous) {
    const uint64_t cframe = allocate_block(24);
    if (interpreter.version.minor >= 11) write_value(cframe + interpreter.layout.cframe_frame, frame);
    write_value(cframe + interpreter.layout.cframe_previous, previous);
    return cframe;
  }

  void add_thread() {
    const Layout& layout = interpreter.layout;
    const unsigned minor_version = interpreter.version.minor;
    const uint64_t interpreter_state = allocate_block(1024);
    thread_state = allocate_block(384);
    write_value(interpreter.runtime_address + layout.runtime_interpreters, interpreter_state);
    write_value(interpreter_state + layout.interpreter_threads, thread_state);
    write_value(interpreter_state + layout.interpreter_modules, add_globals());
    outer_frame = add_called_frame("outer", 0);
    inner_frame = add_called_frame("inner", outer_frame);
    if (minor_version != 11 && minor_version != 12)
      write_value(thread_state + layout.thread_frame, inner_frame);
    if (minor_version < 10 || minor_version > 12) return;
    inner_cframe = add_cframe(inner_frame, add_cframe(outer_frame, thread_state + layout.thread_root_cframe));
    write_value(thread_state + layout.thread_cframe, inner_cframe);
  }

  std::vector<std::byte> bytes_ = std::vector<std::byte>(kSize);
  size_t used_size_ = 0;
  uint64_t string_type_ = 0;
  uint64_t code_type_ = 0;
  uint64_t tuple_type_ = 0;
  uint64_t step_ = 0;
};

}  // namespace tgfs::python
