#include "provider/python/line_table.h"

namespace tgfs::python {
namespace {

// Pairs of the distance to the next line's first instruction, and that line's delta.
int64_t find_line_in_lnotab(std::string_view table, int64_t line, int64_t offset) {
  for (; table.size() >= 2; table.remove_prefix(2)) {
    offset -= static_cast<uint8_t>(table[0]);
    if (offset < 0) break;
    line += static_cast<int8_t>(table[1]);
  }
  return line;
}

// Pairs of the length of a range of instructions, and its line delta.
std::optional<int64_t> find_line_in_ranges(std::string_view table, int64_t line, int64_t offset) {
  constexpr int8_t kNoLine = -128;
  for (; table.size() >= 2; table.remove_prefix(2)) {
    const auto delta = static_cast<int8_t>(table[1]);
    if (delta != kNoLine) line += delta;
    offset -= static_cast<uint8_t>(table[0]);
    if (offset < 0) return delta == kNoLine ? std::nullopt : std::optional(line);
  }
  return std::nullopt;
}

// Six bits a byte, least significant first. Bit 0 of the number is the sign.
int64_t decode_signed_varint(std::string_view bytes) {
  int64_t value = 0;
  for (size_t index = 0; index < bytes.size() && index < 6; ++index) {
    value |= int64_t{bytes[index] & 63} << (6 * index);
    if ((bytes[index] & 64) == 0) break;
  }
  return (value & 1) != 0 ? -(value >> 1) : value >> 1;
}

// Only the first byte of an entry has bit 7 set. It holds the entry's form and its count of code units.
std::optional<int64_t> find_line_in_locations(std::string_view table, int64_t line, int64_t offset) {
  enum Form : uint8_t { kSameLine = 10, kNoColumns = 13, kLong = 14, kNoLocation = 15 };
  for (size_t index = 0; index < table.size(); ++index) {
    const auto header = static_cast<uint8_t>(table[index]);
    if (header < 128) continue;
    const int form = header >> 3 & 15;
    if (form == kNoColumns || form == kLong) line += decode_signed_varint(table.substr(index + 1));
    if (form > kSameLine && form < kNoColumns) line += form - kSameLine;
    offset -= int64_t{2} * ((header & 7) + 1);
    if (offset < 0) return form == kNoLocation ? std::nullopt : std::optional(line);
  }
  return std::nullopt;
}

}  // namespace

std::optional<int64_t> find_line(unsigned minor_version, std::string_view table, int64_t first_line,
                                 int64_t instruction_offset) {
  if (instruction_offset < 0) return first_line;
  if (minor_version == 9) return find_line_in_lnotab(table, first_line, instruction_offset);
  if (minor_version == 10) return find_line_in_ranges(table, first_line, instruction_offset);
  return find_line_in_locations(table, first_line, instruction_offset);
}

}  // namespace tgfs::python
