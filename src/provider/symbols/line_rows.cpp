#include "provider/symbols/line_rows.h"

#include <dwarf.h>

#include <algorithm>
#include <cstring>

#include "base/common/codec.h"
#include "provider/symbols/entries.h"

namespace tgfs::symbols {
namespace {

template <typename Number>
Number read_number(ByteReader& reader) {
  Number value{};
  std::memcpy(&value, reader.read_raw(sizeof value).data(), sizeof value);
  return value;
}

int64_t read_signed_leb128(ByteReader& reader) {
  const size_t remaining_size = reader.get_remaining_size();
  const uint64_t value = reader.read_varint();
  const size_t unused_bit_count =
      64 - std::min<size_t>(7 * (remaining_size - reader.get_remaining_size()), 64);
  return static_cast<int64_t>(value << unused_bit_count) >> unused_bit_count;
}

// One sequence may start where another ends.
std::pair<uint64_t, bool> get_sort_key(const LineRow& row) { return {row.address, row.is_sequence_end == 0}; }

// The other ranges are cold parts.
Range find_entry_range(Dwarf_Die function) {
  Dwarf_Addr base = 0;
  Range range{};
  return dwarf_ranges(&function, 0, &base, &range.begin, &range.end) > 0 && range.begin <= range.end
             ? range
             : Range{};
}

struct LineProgram {
  uint8_t instruction_size = 1;
  int8_t line_base = 0;
  uint8_t line_range = 1;
  uint8_t opcode_base = 1;
  std::string_view operand_counts;  // Of the standard opcodes, from 1 on.
  std::string_view instructions;
};

LineProgram read_header(ByteReader section) {
  const auto short_length = read_number<uint32_t>(section);
  const bool is_64_bit = short_length == UINT32_MAX;
  ByteReader unit(section.read_raw(is_64_bit ? read_number<uint64_t>(section) : short_length));
  const auto version = read_number<uint16_t>(unit);
  if (version >= 5) unit.read_raw(2);  // The sizes of an address and of a segment selector.
  ByteReader header(unit.read_raw(is_64_bit ? read_number<uint64_t>(unit) : read_number<uint32_t>(unit)));
  LineProgram program{.instruction_size = read_number<uint8_t>(header)};
  header.read_raw(version >= 4 ? 2 : 1);  // `maximum_operations_per_instruction` and `default_is_stmt`.
  program.line_base = read_number<int8_t>(header);
  program.line_range = read_number<uint8_t>(header);
  program.opcode_base = read_number<uint8_t>(header);
  if (program.line_range == 0 || program.opcode_base == 0) throw DecodeError("invalid line program header");
  program.operand_counts = header.read_raw(program.opcode_base - 1);
  program.instructions = unit.read_raw(unit.get_remaining_size());
  return program;
}

// Applies the next instruction of `reader` to `state`. Returns whether it emits a row.
bool apply_instruction(const LineProgram& program, ByteReader& reader, LineRow& state) {
  const auto advance_address = [&](uint64_t count) { state.address += count * program.instruction_size; };
  const auto opcode = read_number<uint8_t>(reader);
  if (opcode >= program.opcode_base) {
    advance_address((opcode - program.opcode_base) / program.line_range);
    state.line_number += program.line_base + (opcode - program.opcode_base) % program.line_range;
    return true;
  }
  switch (opcode) {
    case 0: {
      ByteReader operands(reader.read_raw(reader.read_varint()));
      const auto extended_opcode = read_number<uint8_t>(operands);
      if (extended_opcode == DW_LNE_set_address) state.address = read_number<uint64_t>(operands);
      state.is_sequence_end = extended_opcode == DW_LNE_end_sequence ? 1 : 0;
      return state.is_sequence_end != 0;
    }
    case DW_LNS_copy:
      return true;
    case DW_LNS_advance_pc:
      advance_address(reader.read_varint());
      break;
    case DW_LNS_advance_line:
      state.line_number += read_signed_leb128(reader);
      break;
    case DW_LNS_set_file:
      state.file_index = reader.read_varint();
      break;
    case DW_LNS_const_add_pc:
      advance_address((UINT8_MAX - program.opcode_base) / program.line_range);
      break;
    case DW_LNS_fixed_advance_pc:
      state.address += read_number<uint16_t>(reader);
      break;
    case DW_LNS_set_prologue_end:
      state.is_prologue_end = 1;
      break;
    default:
      for (auto count = static_cast<uint8_t>(program.operand_counts[opcode - 1]); count > 0; --count)
        reader.read_varint();
  }
  return false;
}

}  // namespace

LineRows::LineRows(std::span<const char> section, Dwarf_Die unit) {
  const uint64_t offset = find_number(unit, DW_AT_stmt_list).value_or(section.size());
  if (offset >= section.size()) return;
  std::ignore = catch_decode_error([&]() -> Status {
    read_program(section.subspan(offset));
    return {};
  });
  std::ranges::stable_sort(rows_, {}, get_sort_key);
}

void LineRows::read_program(std::span<const char> bytes) {
  const LineProgram program = read_header(ByteReader({bytes.data(), bytes.size()}));
  std::vector<LineRow> sequence;
  LineRow state;
  for (ByteReader reader(program.instructions); reader.get_remaining_size() > 0;) {
    if (!apply_instruction(program, reader, state)) continue;
    // Rows at the end of their sequence cover no code.
    while (state.is_sequence_end != 0 && !sequence.empty() && sequence.back().address == state.address)
      sequence.pop_back();
    sequence.push_back(state);
    state.is_prologue_end = 0;
    if (state.is_sequence_end == 0) continue;
    if (sequence.size() > 1 && !is_discarded_address(sequence.front().address))
      rows_.insert(rows_.end(), sequence.begin(), sequence.end());
    if (sequence.front().address == 0) discarded_end_ = std::max(discarded_end_, state.address);
    sequence.clear();
    state = {};
  }
}

const LineRow* LineRows::find_row(uint64_t address) const {
  const auto next = std::ranges::upper_bound(rows_, address, {}, &LineRow::address);
  return next == rows_.begin() || std::prev(next)->is_sequence_end != 0 ? nullptr : &*std::prev(next);
}

bool LineRows::has_entry_line(Dwarf_Die function) const {
  constexpr uint64_t kMaxSignatureLineCount = 8;
  const uint64_t start = find_entry_range(function).begin;
  const auto row = std::ranges::lower_bound(rows_, std::pair(start, true), {}, get_sort_key);
  return row != rows_.end() && row->address == start &&
         row->line_number - find_number(function, DW_AT_decl_line).value_or(0) < kMaxSignatureLineCount;
}

FunctionParts LineRows::find_parts(Dwarf_Die function) const {
  const auto [start, end] = find_entry_range(function);
  const std::span rows(std::ranges::lower_bound(rows_, start, {}, &LineRow::address),
                       std::ranges::lower_bound(rows_, end, {}, &LineRow::address));
  auto body = std::ranges::find_if(rows, [](const LineRow& row) { return row.is_prologue_end != 0; });
  // GCC sets no such flag. Its prologue has one row.
  if (body == rows.end()) body = std::ranges::upper_bound(rows, start, {}, &LineRow::address);
  if (body == rows.end()) return {.prologue = {start, start}};
  return {{start, body->address}, {rows.back().address > body->address ? rows.back().address : end, end}};
}

}  // namespace tgfs::symbols
