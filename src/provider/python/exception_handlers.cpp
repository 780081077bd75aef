#include "provider/python/exception_handlers.h"

#include "provider/python/bindings.h"

namespace tgfs::python {
namespace {

// Each byte has 6 bits, the highest first, and a flag that another byte follows.
uint64_t take_number(std::string_view& table) {
  constexpr uint8_t kContinuationFlag = 64;
  uint64_t number = 0;
  for (bool has_next_byte = true; has_next_byte && !table.empty(); table.remove_prefix(1)) {
    const auto byte = static_cast<uint8_t>(table.front());
    number = number * kContinuationFlag + byte % kContinuationFlag;
    has_next_byte = (byte & kContinuationFlag) != 0;
  }
  return number;
}

}  // namespace

bool may_catch_exception(ObjectReader& reader, const Frame& frame) {
  constexpr uint64_t kCodeUnitBytes = 2;
  if (reader.get_minor_version() < 11) return true;
  // `co_exceptiontable` follows `co_names`.
  const std::string bytes = reader.read_bytes_object(
      reader.read_word(frame.code->address + reader.get_layout().code_global_names + sizeof(uint64_t)));
  if (reader.take_failure()) return true;
  const uint64_t offset = static_cast<uint64_t>(frame.instruction_offset) / kCodeUnitBytes;
  // An entry has the start and the size of a range, its handler, and the depth of the stack.
  for (std::string_view table = bytes; !table.empty(); take_number(table), take_number(table)) {
    const uint64_t start = take_number(table);
    if (offset - start < take_number(table)) return true;
  }
  return false;
}

bool may_have_signal_handlers(ObjectReader& reader, const Frame& frame) {
  // A list of modules that lacks `sys` was not readable.
  return find_module(reader, frame.interpreter_state, "signal") != 0 ||
         find_module(reader, frame.interpreter_state, "sys") == 0;
}

}  // namespace tgfs::python
