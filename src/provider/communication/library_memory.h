// Checked reads of a library's data in the memory of another process.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/common/error.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::communication {

// Keeps each page that it reads, so it serves one pass. The memory is untrusted. After the first failure, all
// reads return 0, which ends every loop, so callers check once at the end.
class LibraryMemory {
 public:
  explicit LibraryMemory(unwind::Memory& memory) : memory_(memory) {}

  template <typename Value>
  Value read_value(uint64_t address) {
    Value value{};
    const bool is_read = status_ && copy_bytes(address, std::as_writable_bytes(std::span(&value, 1)));
    return require(is_read, "a pointer") ? value : Value{};
  }
  uint64_t read_word(uint64_t address) { return read_value<uint64_t>(address); }
  int32_t read_int(uint64_t address) { return read_value<int32_t>(address); }
  // For an address that may be no pointer. Neither counts as a failure, and each returns 0 or "" instead.
  uint64_t probe_word(uint64_t address);
  std::string probe_string(uint64_t address);
  // Calls `visit` for each word of the writable segments of `file` that is not 0.
  void visit_data_words(const unwind::LoadedFile& file,
                        const std::function<void(uint64_t address, uint64_t word)>& visit);

  // Records that `subject` does not have the expected layout, unless `is_valid`. Returns whether nothing has
  // failed so far.
  bool require(bool is_valid, std::string_view subject);
  const Status& get_status() const { return status_; }

 private:
  bool copy_bytes(uint64_t address, std::span<std::byte> buffer);

  unwind::Memory& memory_;
  std::unordered_map<uint64_t, std::vector<std::byte>> pages_;  // Empty for an unreadable page.
  size_t read_count_ = 0;
  Status status_;
};

}  // namespace tgfs::communication
