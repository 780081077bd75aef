#include "provider/arch/instruction.h"

#include <algorithm>
#include <cstring>
#include <string_view>

namespace tgfs::arch {
namespace {

// The operands that follow each opcode, in rows of 16 as in the opcode maps of Intel's manual:
//   . none    m ModRM    b imm8    w imm16    z imm16 or imm32    B ModRM and imm8    Z ModRM and z
//   d rel32   v imm16, imm32 or imm64    o an absolute address    e imm16 and imm8
//   t, T ModRM, and imm8 or z if it selects TEST    p prefix    x invalid, or an escape
constexpr std::string_view kOneByteOperands =
    "mmmmbzxxmmmmbzxx"
    "mmmmbzxxmmmmbzxx"
    "mmmmbzpxmmmmbzpx"
    "mmmmbzpxmmmmbzpx"
    "pppppppppppppppp"
    "................"
    "xxxmppppzZbB...."
    "bbbbbbbbbbbbbbbb"
    "BZxBmmmmmmmmmmmm"
    "..........x....."
    "oooo....bz......"
    "bbbbbbbbvvvvvvvv"
    "BBw.xxBZe.w..bx."
    "mmmmxxx.mmmmmmmm"
    "bbbbbbbbddxb...."
    "p.pp..tT......mm";
constexpr std::string_view kTwoByteOperands =
    "mmmmx.....x.xm.B"
    "mmmmmmmmmmmmmmmm"
    "mmmmxxxxmmmmmmmm"
    "......x.xxxxxxxx"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "BBBBmmm.mmxxmmmm"
    "dddddddddddddddd"
    "mmmmmmmmmmmmmmmm"
    "...mBmxx...mBmmm"
    "mmmmmmmmmmBmmmmm"
    "mmBmBBBm........"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm";

// Register numbers in instructions, which differ from those of DWARF.
constexpr int kEncodedRsp = 4;
constexpr int kEncodedRbp = 5;
constexpr int kEncodedR11 = 11;
constexpr int kEncodedRip = 16;
constexpr int kNoRegister = -1;

struct Encoding {
  uint8_t size = 0;
  uint8_t map = 0;  // 0 for one-byte opcodes, 1 after 0F, 2 after 0F 38, 3 after 0F 3A.
  uint8_t opcode = 0;
  uint8_t rex = 0;
  int reg = kNoRegister;   // ModRM.reg.
  int rm = kNoRegister;    // ModRM.rm, if it is a register.
  int base = kNoRegister;  // Of a memory operand without an index.
  int64_t displacement = 0;
  int64_t immediate = 0;

  bool is_wide() const { return (rex & 8) != 0; }
};

class Decoder {
 public:
  explicit Decoder(std::span<const uint8_t> code) : code_(code) {}

  std::optional<Encoding> decode_encoding() {
    const char operands = take_opcode();
    if (operands == 'x') return std::nullopt;
    if (std::string_view("mBZtT").find(operands) != std::string_view::npos) take_modrm();
    result_.immediate = take_signed(get_immediate_size(operands));
    if (offset_ > std::min(code_.size(), kMaxInstructionBytes)) return std::nullopt;
    result_.size = static_cast<uint8_t>(offset_);
    return result_;
  }

 private:
  uint8_t peek_byte() const { return offset_ < code_.size() ? code_[offset_] : 0; }
  uint8_t take_byte() { return static_cast<uint8_t>(take_signed(1)); }

  int64_t take_signed(size_t size) {
    uint64_t value = 0;
    offset_ += size;
    if (size == 0 || offset_ > code_.size()) return 0;
    std::memcpy(&value, &code_[offset_ - size], size);
    return static_cast<int64_t>(value << (64 - 8 * size)) >> (64 - 8 * size);
  }

  // Returns the opcode's letter in the tables.
  char take_opcode() {
    uint8_t byte = take_byte();
    for (; kOneByteOperands[byte] == 'p'; byte = take_byte()) {
      result_.rex = (byte & 0xf0) == 0x40 ? byte : 0;
      has_short_operand_ |= byte == 0x66;
      has_short_address_ |= byte == 0x67;
    }
    if (byte == 0x0f) {
      result_.map = peek_byte() == 0x38 ? 2 : peek_byte() == 0x3a ? 3 : 1;
      if (result_.map > 1) ++offset_;
    } else if (byte == 0xc5) {  // VEX.
      result_.map = 1;
      ++offset_;
    } else if (byte == 0xc4 || byte == 0x62) {  // VEX or EVEX.
      result_.map = peek_byte() & 7;
      offset_ += byte == 0xc4 ? 2 : 3;
      if (result_.map == 0 || result_.map == 4) return 'x';
    } else {
      result_.opcode = byte;
      return byte == 0x8f && (peek_byte() & 0x38) != 0 ? 'x' : kOneByteOperands[byte];  // XOP.
    }
    result_.opcode = take_byte();
    if (result_.map != 1) return result_.map == 3 ? 'B' : 'm';
    return byte == 0x62 && kTwoByteOperands[result_.opcode] == 'x' ? 'm' : kTwoByteOperands[result_.opcode];
  }

  void take_modrm() {
    const uint8_t modrm = take_byte();
    const int mode = modrm >> 6;
    const int extension = (result_.rex & 1) << 3;
    result_.reg = (modrm >> 3 & 7) | (result_.rex & 4) << 1;
    if (mode == 3) {
      result_.rm = (modrm & 7) | extension;
      return;
    }
    const bool has_sib = (modrm & 7) == 4;
    const uint8_t sib = has_sib ? take_byte() : 0;
    const int base = (has_sib ? sib : modrm) & 7;
    const bool lacks_base = mode == 0 && base == 5;
    result_.displacement = take_signed(mode == 1 ? 1 : mode == 2 || lacks_base ? 4 : 0);
    if (lacks_base) {
      result_.base = has_sib ? kNoRegister : kEncodedRip;
    } else if (!has_sib || ((sib >> 3 & 7) == 4 && (result_.rex & 2) == 0)) {
      result_.base = base | extension;
    }
  }

  size_t get_immediate_size(char operands) const {
    const size_t word_size = has_short_operand_ && !result_.is_wide() ? 2 : 4;
    const bool is_test = (result_.reg & 7) < 2;
    // clang-format off
    switch (operands) {
      case 'b': case 'B': return 1;
      case 'w': return 2;
      case 'e': return 3;
      case 'd': return 4;
      case 'z': case 'Z': return word_size;
      case 'v': return result_.is_wide() ? 8 : word_size;
      case 'o': return has_short_address_ ? 4 : 8;
      case 't': return is_test ? 1 : 0;
      case 'T': return is_test ? word_size : 0;
      default: return 0;
    }
    // clang-format on
  }

  std::span<const uint8_t> code_;
  size_t offset_ = 0;
  bool has_short_operand_ = false;
  bool has_short_address_ = false;
  Encoding result_;
};

using Effect = std::pair<InstructionKind, int64_t>;
using enum InstructionKind;

// `destination = source + offset`, from MOV or LEA.
Effect classify_move(int destination, int source, int64_t offset) {
  if (source == kEncodedRsp && destination == kEncodedRbp) return {kSetFramePointer, offset};
  if (source == kEncodedRsp && destination == kEncodedR11 && offset < 0) return {kSetStackLimit, offset};
  if (destination != kEncodedRsp) return {};
  if (source == kEncodedRsp) return {kGrowStack, -offset};
  return {source == kEncodedRbp ? kRestoreStack : kSetStack, offset};
}

Effect classify_arithmetic(const Encoding& encoding) {
  const uint8_t opcode = encoding.opcode;
  if (opcode == 0x89) return classify_move(encoding.rm, encoding.reg, 0);
  if (opcode == 0x8b) return classify_move(encoding.reg, encoding.rm, 0);
  if (opcode == 0x8d) return classify_move(encoding.reg, encoding.base, encoding.displacement);
  if (opcode == 0x39 && encoding.rm == kEncodedRsp && encoding.reg == kEncodedR11)
    return {kTestStackLimit, 0};
  if ((opcode == 0x81 || opcode == 0x83) && encoding.rm == kEncodedRsp) {
    // clang-format off
    switch (encoding.reg & 7) {
      case 0: return {kGrowStack, -encoding.immediate};
      case 4: return {encoding.immediate < 0 ? kAlignStack : kSetStack, -encoding.immediate - 8};
      case 5: return {kGrowStack, encoding.immediate};
      case 7: return {};
      default: return {kSetStack, 0};
    }
    // clang-format on
  }
  const bool writes_rm = opcode == 0x87 || (opcode < 0x38 && (opcode & 7) == 1);
  const bool writes_reg = opcode == 0x87 || (opcode < 0x38 && (opcode & 7) == 3);
  if ((writes_rm && encoding.rm == kEncodedRsp) || (writes_reg && encoding.reg == kEncodedRsp)) {
    return {kSetStack, 0};
  }
  return {};
}

Effect classify_group_five(const Encoding& encoding, int64_t next_address) {
  const bool has_slot = encoding.base == kEncodedRip;
  const int64_t slot = has_slot ? next_address + encoding.displacement : 0;
  // clang-format off
  switch (encoding.reg & 7) {
    case 2: return {has_slot ? kCallSlot : kCallIndirect, slot};
    case 4: return {has_slot ? kJumpSlot : kJumpIndirect, slot};
    case 6: return {kGrowStack, 8};
    default: return {};
  }
  // clang-format on
}

Effect classify_encoding(const Encoding& encoding, int64_t next_address) {
  const uint8_t opcode = encoding.opcode;
  const auto target = static_cast<int64_t>(static_cast<uint64_t>(next_address) + encoding.immediate);
  if (encoding.map == 1 && (opcode & 0xf0) == 0x80) return {kBranch, target};
  if (encoding.map == 1 && opcode == 0x0b) return {kTrap, 0};
  if (encoding.map != 0) return {};
  if ((opcode & 0xf0) == 0x70 || (opcode & 0xfc) == 0xe0) return {kBranch, target};
  if ((opcode & 0xf0) == 0x50) return {kGrowStack, opcode < 0x58 ? 8 : -8};
  // clang-format off
  switch (opcode) {
    case 0x68: case 0x6a: case 0x9c: return {kGrowStack, 8};
    case 0x8f: case 0x9d: return {kGrowStack, -8};
    case 0xc2: case 0xc3: return {kReturn, 0};
    case 0xcc: case 0xf4: return {kTrap, 0};
    case 0xc8: return {kSetStack, 0};
    case 0xc9: return {kRestoreStack, 8};
    case 0xe8: return {kCall, target};
    case 0xe9: case 0xeb: return {kJump, target};
    case 0xff: return classify_group_five(encoding, next_address);
    default: return encoding.is_wide() ? classify_arithmetic(encoding) : Effect();
  }
  // clang-format on
}

}  // namespace

std::optional<Instruction> decode_instruction(std::span<const uint8_t> code, uint64_t address) {
  const auto encoding = Decoder(code).decode_encoding();
  if (!encoding) return std::nullopt;
  const auto [kind, value] = classify_encoding(*encoding, static_cast<int64_t>(address + encoding->size));
  return Instruction{kind, encoding->size, value};
}

std::span<const size_t> list_call_sizes(uint64_t /*return_address*/) {
  static constexpr auto kSizes = std::to_array<size_t>({5, 6, 2, 3, 4, 7});
  return kSizes;
}

std::optional<uint64_t> decode_stub(const std::array<uint8_t, kStubBytes>& code, uint64_t address) {
  constexpr auto kEndBranch = std::to_array<uint8_t>({0xf3, 0x0f, 0x1e, 0xfa});
  const size_t offset = std::ranges::equal(std::span(code).first<4>(), kEndBranch) ? kEndBranch.size() : 0;
  const auto jump = decode_instruction(std::span(code).subspan(offset), address + offset);
  return jump && jump->kind == kJumpSlot ? std::optional<uint64_t>(jump->value) : std::nullopt;
}

}  // namespace tgfs::arch
