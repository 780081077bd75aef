#include "provider/symbols/object_memory.h"

#include <dwarf.h>

namespace tgfs::symbols {
namespace {

using LocationKind = VariableLocation::Kind;

// In the kernel's half of the address space, with or without a tag.
constexpr uint64_t kFirstHeldAddress = 0xffa5'5a00'0000'0000;
constexpr uint64_t kHeldValueDistance = uint64_t{1} << 32;
constexpr size_t kMaxHeldBytes = 4096;

// After an epilogue has restored it, the frame pointer is that of the caller.
bool is_frame_base_restored(const VariableLocation& location, const unwind::ExpressionContext& frame) {
  const uint64_t number = location.frame_base_register.value_or(UINT64_MAX);
  if (number >= frame.registers.size() || !frame.frame_address) return false;
  return frame.registers[number] > frame.frame_address ||
         frame.registers[number] < frame.registers[unwind::kStackPointer] ||
         (frame.registers[number] == frame.frame_address && number != unwind::kStackPointer);
}

}  // namespace

size_t ObjectMemory::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  const uint64_t index = (address - kFirstHeldAddress) / kHeldValueDistance;
  if (index >= held_values_.size()) {
    const size_t count = context_.frame.memory.read_bytes(address, buffer);
    if (count < buffer.size()) failure_ = kUnreadableMark;
    return count;
  }
  const HeldValue& value = held_values_[index];
  for (size_t count = 0, offset = address % kHeldValueDistance; count < buffer.size(); ++count, ++offset) {
    if (const Mark mark = offset < value.marks.size() ? value.marks[offset] : kUnavailableMark;
        !mark.empty()) {
      failure_ = mark;
      return count;
    }
    buffer[count] = static_cast<std::byte>(value.bytes[offset]);
  }
  return buffer.size();
}

Marked<std::string> ObjectMemory::read_object(uint64_t address, size_t size) {
  std::string bytes(size, '\0');
  if (size == 0 || read_bytes(address, std::as_writable_bytes(std::span(bytes))) == size) return bytes;
  return tl::unexpected(failure_);
}

Marked<uint64_t> ObjectMemory::read_word(uint64_t address) {
  if (const auto word = read_value<uint64_t>(address)) return *word;
  return tl::unexpected(failure_);
}

Marked<uint64_t> ObjectMemory::evaluate(const unwind::Expression& operations,
                                        std::optional<uint64_t> object_address) {
  failure_ = kUnavailableMark;
  const auto word = unwind::evaluate_value(
      operations, {context_.frame.registers, *this, context_.frame.frame_address, object_address});
  if (word) return *word;
  return tl::unexpected(failure_);
}

Marked<uint64_t> ObjectMemory::evaluate_location(const VariableLocation& location,
                                                 std::optional<uint64_t> object_address) {
  if (is_frame_base_restored(location, context_.frame)) return tl::unexpected(kUnavailableMark);
  return evaluate(location.expression.operations, object_address);
}

Marked<std::string> ObjectMemory::read_piece(const VariableLocation& location, size_t size,
                                             std::optional<uint64_t> object_address) {
  const std::span<const uint64_t> vectors = context_.vector_registers;
  switch (location.kind) {
    case LocationKind::kOptimizedOut:
      return tl::unexpected(kOptimizedOutMark);
    case LocationKind::kAddress:
      return evaluate_location(location, object_address).and_then([&](uint64_t address) {
        return read_object(address, size);
      });
    case LocationKind::kValue:
      return evaluate_location(location, object_address).map([](uint64_t word) {
        return std::string(values::get_bytes(word));
      });
    case LocationKind::kVectorRegister:
      if (location.number >= vectors.size() / 2) break;
      return std::string(
          values::get_bytes(std::array{vectors[2 * location.number], vectors[2 * location.number + 1]}));
    case LocationKind::kConstant:
      return location.bytes;
    case LocationKind::kUnsupported:
    case LocationKind::kPieces:
      break;
  }
  return tl::unexpected(kUnavailableMark);
}

Marked<uint64_t> ObjectMemory::find_address(const VariableLocation& location,
                                            std::optional<uint64_t> object_address) {
  if (location.kind == LocationKind::kAddress) return evaluate_location(location, object_address);
  HeldValue value;
  if (location.kind != LocationKind::kPieces) {
    const auto bytes = read_piece(location, 0, object_address);
    if (!bytes) return tl::unexpected(bytes.error());
    value = {*bytes, std::vector<Mark>(bytes->size())};
  }
  for (const VariableLocation& piece : location.pieces) {
    const size_t size = std::min(piece.piece_size, kMaxHeldBytes - value.bytes.size());
    const size_t end = value.bytes.size() + size;
    const auto bytes = read_piece(piece, size, object_address);
    value.bytes += bytes.value_or("").substr(0, size);
    value.marks.resize(value.bytes.size());
    value.bytes.resize(end);
    value.marks.resize(end, bytes ? kUnavailableMark : bytes.error());
  }
  held_values_.push_back(std::move(value));
  return kFirstHeldAddress + (held_values_.size() - 1) * kHeldValueDistance;
}

Marked<int64_t> ObjectMemory::read_quantity(const Quantity& quantity, uint64_t object_address) {
  if (quantity.size - 1 >= sizeof(int64_t)) return tl::unexpected(kUnavailableMark);
  const auto bytes = read_piece(quantity.location, quantity.size, object_address);
  if (!bytes) return tl::unexpected(bytes.error());
  if (bytes->size() < quantity.size) return tl::unexpected(kUnavailableMark);
  uint64_t word = 0;
  std::memcpy(&word, bytes->data(), quantity.size);
  const uint64_t unused_bit_count = 8 * (sizeof word - quantity.size);
  return quantity.is_signed ? static_cast<int64_t>(word << unused_bit_count) >> unused_bit_count
                            : static_cast<int64_t>(word);
}

Marked<uint64_t> ObjectMemory::find_member_address(const EncodedExpression& offset, uint64_t object_address) {
  unwind::Expression operations{{.atom = DW_OP_const8u, .number = object_address}};
  operations.insert(operations.end(), offset.operations.begin(), offset.operations.end());
  return evaluate(operations, object_address);
}

}  // namespace tgfs::symbols
