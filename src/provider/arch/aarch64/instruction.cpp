#include "provider/arch/instruction.h"

#include <algorithm>
#include <cstring>

namespace tgfs::arch {
namespace {

using enum InstructionKind;

constexpr uint8_t kWordBytes = 4;

// The fields have the names and positions of the Arm Architecture Reference Manual, chapter C4.
struct Word {
  uint32_t bits = 0;

  bool matches(uint32_t mask, uint32_t value) const { return (bits & mask) == value; }
  int64_t get_unsigned(int position, int width) const { return bits >> position & ((1U << width) - 1); }
  int64_t get_signed(int position, int width) const {
    return static_cast<int32_t>(bits << (32 - position - width)) >> (32 - width);
  }
  int64_t get_rd() const { return get_unsigned(0, 5); }  // Also Rt.
  int64_t get_rn() const { return get_unsigned(5, 5); }
  int64_t get_rm() const { return get_unsigned(16, 5); }
};

// Returns 0, which is UDF, beyond the end.
Word get_word(std::span<const uint8_t> code, size_t index) {
  Word word;
  if ((index + 1) * kWordBytes <= code.size()) std::memcpy(&word.bits, &code[index * kWordBytes], kWordBytes);
  return word;
}

Instruction make_instruction(InstructionKind kind, int64_t value = 0) { return {kind, kWordBytes, value}; }

std::optional<Instruction> decode_transfer(Word word, uint64_t address) {
  const auto make_transfer = [&](InstructionKind kind, int position, int width) {
    return make_instruction(kind,
                            static_cast<int64_t>(address + word.get_signed(position, width) * kWordBytes));
  };
  if (word.matches(0xfc000000, 0x94000000)) return make_transfer(kCall, 0, 26);    // BL
  if (word.matches(0xfc000000, 0x14000000)) return make_transfer(kJump, 0, 26);    // B
  if (word.matches(0xff000000, 0x54000000)) return make_transfer(kBranch, 5, 19);  // B.cond
  if (word.matches(0x7e000000, 0x34000000)) return make_transfer(kBranch, 5, 19);  // CBZ, CBNZ
  if (word.matches(0x7e000000, 0x36000000)) return make_transfer(kBranch, 5, 14);  // TBZ, TBNZ
  // BR, BLR and RET, with their forms that authenticate.
  if (word.matches(0xfefff000, 0xd61f0000)) return make_instruction(kJumpIndirect);
  if (word.matches(0xfefff000, 0xd63f0000)) return make_instruction(kCallIndirect);
  if (word.matches(0xfffff000, 0xd65f0000)) return make_instruction(kReturn);
  if (word.matches(0xffe0001f, 0xd4200000) || word.matches(0xffff0000, 0)) return make_instruction(kTrap);
  return std::nullopt;
}

// ADD and SUB with an immediate, which include MOV to and from sp.
Instruction decode_addition(Word word) {
  const int64_t amount = word.get_unsigned(10, 12) << 12 * word.get_unsigned(22, 1);
  const int64_t offset = word.get_unsigned(30, 1) == 0 ? amount : -amount;
  if (word.get_rd() == kSp && word.get_rn() == kSp) return make_instruction(kGrowStack, -offset);
  if (word.get_rd() == kSp)
    return make_instruction(word.get_rn() == kX29 ? kRestoreStack : kSetStack, offset);
  if (word.get_rn() != kSp) return make_instruction(kOther);
  if (word.get_rd() == kX29) return make_instruction(kSetFramePointer, offset);
  return make_instruction(offset < 0 ? kSetStackLimit : kOther, offset);
}

// A load or store with the base sp. `link_offset` is that of x30 within the data.
Instruction make_stack_access(int64_t immediate, bool has_writeback, bool is_post_index, bool is_load,
                              std::optional<int64_t> link_offset) {
  Instruction instruction =
      has_writeback ? make_instruction(kGrowStack, -immediate) : make_instruction(kOther);
  if (!link_offset) return instruction;
  const int64_t data_offset = !has_writeback ? immediate : is_post_index ? -immediate : 0;
  (is_load ? instruction.link_load_offset : instruction.link_store_offset) = data_offset + *link_offset;
  return instruction;
}

std::optional<Instruction> decode_stack_access(Word word) {
  if (word.get_rn() != kSp) return std::nullopt;
  const bool is_load = word.get_unsigned(22, 1) != 0;
  const bool is_vector = word.get_unsigned(26, 1) != 0;
  const int64_t size_field = word.get_unsigned(30, 2);
  const auto first_offset = !is_vector && word.get_rd() == kX30 ? std::optional<int64_t>(0) : std::nullopt;
  if (word.matches(0x3a000000, 0x28000000)) {  // LDP, STP
    const int64_t scale = 4 << (is_vector ? size_field : size_field / 2);
    const auto link_offset = word.get_unsigned(10, 5) == kX30 ? std::optional(scale) : first_offset;
    return make_stack_access(word.get_signed(15, 7) * scale, word.get_unsigned(23, 1) != 0,
                             word.get_unsigned(24, 1) == 0, is_load,
                             !is_vector && scale == 8 ? link_offset : std::nullopt);
  }
  const auto link_offset = size_field == 3 && word.get_unsigned(23, 1) == 0 ? first_offset : std::nullopt;
  if (word.matches(0x3b200000, 0x38000000)) {  // LDR, STR with a signed offset
    return make_stack_access(word.get_signed(12, 9), word.get_unsigned(10, 1) != 0,
                             word.get_unsigned(11, 1) == 0, is_load, link_offset);
  }
  if (!word.matches(0x3b000000, 0x39000000)) return std::nullopt;  // LDR, STR with an unsigned offset
  return make_stack_access(word.get_unsigned(10, 12) * 8, false, false, is_load, link_offset);
}

// GCC's large frames: MOVZ, an optional MOVK, and an ADD or SUB of that register to sp.
std::optional<Instruction> decode_large_growth(std::span<const uint8_t> code) {
  const Word first = get_word(code, 0);
  if (!first.matches(0xffc00000, 0xd2800000)) return std::nullopt;
  const auto get_constant = [](Word word) {
    return word.get_unsigned(5, 16) << 16 * word.get_unsigned(21, 1);
  };
  const Word second = get_word(code, 1);
  const bool has_upper_half = second.matches(0xffe00000, 0xf2a00000) && second.get_rd() == first.get_rd();
  const Word addition = get_word(code, has_upper_half ? 2 : 1);
  if (!addition.matches(0xbfe0ffff, 0x8b2063ff) || addition.get_rm() != first.get_rd()) return std::nullopt;
  const int64_t amount = get_constant(first) | (has_upper_half ? get_constant(second) : 0);
  return Instruction{kGrowStack, static_cast<uint8_t>((has_upper_half ? 3 : 2) * kWordBytes),
                     addition.get_unsigned(30, 1) != 0 ? amount : -amount};
}

// The remaining instructions that can write sp.
Instruction decode_stack_arithmetic(Word word) {
  if (word.matches(0xffe0ffff, 0xeb2063ff)) return make_instruction(kTestStackLimit);  // CMP sp, Xm
  if (word.get_rd() != kSp) return make_instruction(kOther);
  // AND with a mask that clears the low bits.
  const int64_t cleared_bit_count = 63 - word.get_unsigned(10, 6);
  if (word.matches(0xffc00000, 0x92400000) && word.get_unsigned(16, 6) == 64 - cleared_bit_count &&
      cleared_bit_count < 32) {
    const int64_t slack = std::max<int64_t>((int64_t{1} << cleared_bit_count) - kStackAlignment, 0);
    return make_instruction(word.get_rn() == kSp ? kAlignStack : kAlignToStackLimit, slack);
  }
  const bool is_logical = word.matches(0x9f800000, 0x92000000) && word.get_unsigned(29, 2) != 3;
  const bool adds_register = word.matches(0xbfe00000, 0x8b200000);
  const bool adds_vector_length = word.matches(0xffa0f000, 0x04205000);  // ADDVL, ADDPL
  return make_instruction(is_logical || adds_register || adds_vector_length ? kSetStack : kOther);
}

}  // namespace

std::optional<Instruction> decode_instruction(std::span<const uint8_t> code, uint64_t address) {
  if (code.size() < kWordBytes || address % kWordBytes != 0) return std::nullopt;
  const Word word = get_word(code, 0);
  if (const auto transfer = decode_transfer(word, address)) return transfer;
  if (word.matches(0xbf800000, 0x91000000)) return decode_addition(word);
  if (const auto access = decode_stack_access(word)) return access;
  if (const auto growth = decode_large_growth(code)) return growth;
  return decode_stack_arithmetic(word);
}

std::span<const size_t> list_call_sizes(uint64_t return_address) {
  static constexpr std::array<size_t, 1> kSizes = {kWordBytes};
  return std::span(kSizes).first(return_address % kWordBytes == 0 ? 1 : 0);
}

std::optional<uint64_t> decode_stub(const std::array<uint8_t, kStubBytes>& code, uint64_t address) {
  constexpr uint32_t kBranchTarget = 0xd503245f;  // BTI C
  const size_t index = get_word(code, 0).bits == kBranchTarget ? 1 : 0;
  // ADRP x16, PAGE; LDR x17, [x16, OFFSET]
  const Word page = get_word(code, index);
  const Word load = get_word(code, index + 1);
  if (!page.matches(0x9f00001f, 0x90000010) || !load.matches(0xffc003ff, 0xf9400211)) return std::nullopt;
  const uint64_t page_number =
      ((address + index * kWordBytes) >> 12) + page.get_signed(5, 19) * 4 + page.get_unsigned(29, 2);
  return (page_number << 12) + load.get_unsigned(10, 12) * 8;
}

}  // namespace tgfs::arch
