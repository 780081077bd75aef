// Bounded reads of Python objects from the memory of another process.
#pragma once

#include <memory>
#include <unordered_map>

#include "provider/python/layout.h"

namespace tgfs::python {

// Bits of `tp_flags`, which are equal in every version that has them.
enum TypeFlag : uint64_t {
  kInlineValuesFlag = 1 << 2,
  kManagedDictFlag = 1 << 4,
  kHeapTypeFlag = 1 << 9,
  kListSubclassFlag = 1 << 25,
  kTupleSubclassFlag = 1 << 26,
  kStringSubclassFlag = 1 << 28,
  kDictSubclassFlag = 1 << 29,
  kTypeSubclassFlag = 1U << 31,
};

struct TypeInfo {
  uint64_t address = 0;
  std::string name;
  uint64_t flags = 0;

  bool has_flag(TypeFlag flag) const { return (flags & flag) != 0; }
  // A class of the program cannot pass for a built-in type of the same name.
  bool is_builtin(std::string_view builtin_name) const {
    return !has_flag(kHeapTypeFlag) && name == builtin_name;
  }
};

// Keeps each type that it reads, so it must not outlive the snapshot that it serves. The memory is untrusted.
// A failed read returns zero or empty text and sets a flag, so callers check once after a series of reads.
class ObjectReader {
 public:
  static constexpr size_t kPageBytes = 4096;
  // The limit on the bytes that all calls copy.
  static constexpr size_t kMaxCopiedBytes = size_t{16} << 20;

  // `memory` gets many small reads.
  ObjectReader(const Interpreter& interpreter, unwind::Memory& memory)
      : interpreter_(interpreter), memory_(memory) {}

  const Interpreter& get_interpreter() const { return interpreter_; }
  unwind::Memory& get_memory() const { return memory_; }
  const Layout& get_layout() const { return interpreter_.layout; }
  unsigned get_minor_version() const { return interpreter_.version.minor; }

  bool has_failed() const { return has_failed_; }
  // Returns whether a read has failed, and clears the flag.
  bool take_failure() { return std::exchange(has_failed_, false); }
  void set_failed() { has_failed_ = true; }
  // Whether a limit has cut a search short.
  bool has_omitted_objects() const { return has_omitted_objects_ || copied_byte_count_ > kMaxCopiedBytes; }
  void record_omission() { has_omitted_objects_ = true; }
  // Whether a thread was paused in the middle of a change to an object that was read.
  bool has_seen_partial_update() const { return has_seen_partial_update_; }
  void record_partial_update() { has_seen_partial_update_ = true; }
  // Whether several elements of a buffer were read, which any thread can change without the GIL.
  bool has_read_buffer() const { return has_read_buffer_; }
  void record_buffer_read() { has_read_buffer_ = true; }

  template <typename Value>
  Value read_value(uint64_t address) {
    Value value{};
    return copy_bytes(address, std::as_writable_bytes(std::span(&value, 1))) ? value : Value{};
  }
  uint64_t read_word(uint64_t address) { return read_value<uint64_t>(address); }

  const TypeInfo& read_type(uint64_t object);
  // Returns a `str` as UTF-8. A longer one ends with `...` after `max_length` characters.
  std::string read_string(uint64_t object, size_t max_length);
  // Returns the contents of a `bytes` object.
  std::string read_bytes_object(uint64_t object);
  // Returns at most 128 bytes.
  std::string read_c_string(uint64_t address);
  // Returns the first `max_count` items of a tuple or list, and none for another type.
  std::vector<uint64_t> read_items(uint64_t object, size_t max_count);

 private:
  bool copy_bytes(uint64_t address, std::span<std::byte> buffer);
  std::string read_block(uint64_t address, uint64_t size);

  const Interpreter& interpreter_;
  unwind::Memory& memory_;
  std::unordered_map<uint64_t, TypeInfo> types_;
  size_t copied_byte_count_ = 0;
  bool has_failed_ = false;
  bool has_omitted_objects_ = false;
  bool has_seen_partial_update_ = false;
  bool has_read_buffer_ = false;
};

}  // namespace tgfs::python
