#include "provider/symbols/variable_value.h"

#include <algorithm>
#include <bit>

#include "base/common/text.h"

namespace tgfs::symbols {
namespace {

using LocationKind = VariableLocation::Kind;
using TypeKind = VariableType::Kind;

constexpr size_t kMaxStringBytes = 80;
constexpr size_t kMaxPaddedStringBytes = 4096;

// Notes a failed read, which tells a bad pointer from an unknown register.
class CheckedMemory final : public unwind::Memory {
 public:
  explicit CheckedMemory(unwind::Memory& memory) : memory_(memory) {}

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    const size_t count = memory_.read_bytes(address, buffer);
    has_failed |= count < buffer.size();
    return count;
  }

  bool has_failed = false;

 private:
  unwind::Memory& memory_;
};

std::string read_up_to(unwind::Memory& memory, uint64_t address, size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(memory.read_bytes(address, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

// After an epilogue has restored it, the frame pointer is that of the caller.
bool is_frame_base_restored(const VariableLocation& location, const unwind::ExpressionContext& frame) {
  const uint64_t number = location.frame_base_register.value_or(UINT64_MAX);
  if (number >= frame.registers.size() || !frame.frame_address) return false;
  return frame.registers[number] > frame.frame_address ||
         frame.registers[number] < frame.registers[unwind::kStackPointer] ||
         (frame.registers[number] == frame.frame_address && number != unwind::kStackPointer);
}

// Returns the first `size` bytes of the value, or the mark to show instead.
tl::expected<std::string, std::string_view> read_value(const VariableLocation& location, size_t size,
                                                       const ValueContext& context) {
  CheckedMemory memory(context.frame.memory);
  std::optional<uint64_t> word;
  if (location.kind == LocationKind::kConstant && location.bytes.size() >= size)
    return location.bytes.substr(0, size);
  if (location.kind == LocationKind::kVectorRegister &&
      location.number < context.vector_registers.size() / 2) {
    word = context.vector_registers[2 * location.number];
  } else if ((location.kind == LocationKind::kAddress || location.kind == LocationKind::kValue) &&
             !is_frame_base_restored(location, context.frame)) {
    word = unwind::evaluate_value(location.expression.operations,
                                  {context.frame.registers, memory, context.frame.frame_address});
  }
  if (word && location.kind == LocationKind::kAddress) {
    if (std::string bytes = read_up_to(memory, *word, size); !memory.has_failed) return bytes;
  } else if (word && size <= sizeof *word) {
    return std::string(reinterpret_cast<const char*>(&*word), size);
  }
  return tl::unexpected(std::string_view(memory.has_failed ? "<unreadable>" : "<unavailable>"));
}

std::string format_opaque_value(const VariableType& type) { return fmt::format("<{}>", type.name); }

std::string format_string(std::string_view text, const VariableType& type) {
  return text.size() <= kMaxStringBytes ? quote_json(text) : format_opaque_value(type);
}

std::string format_integer(uint64_t word, const VariableType& type) {
  const uint64_t unused_bit_count = 64 - (type.bit_size != 0 ? type.bit_size : 8 * type.size);
  word = word >> type.bit_offset << unused_bit_count;
  const int64_t signed_value = static_cast<int64_t>(word) >> unused_bit_count;
  word = type.kind == TypeKind::kSigned ? static_cast<uint64_t>(signed_value) : word >> unused_bit_count;
  const auto enumerator = std::ranges::find(type.enumerators, word, &std::pair<uint64_t, std::string>::first);
  if (enumerator != type.enumerators.end()) return enumerator->second;
  if (type.kind == TypeKind::kBoolean && word <= 1) return word != 0 ? "true" : "false";
  return type.kind == TypeKind::kSigned ? std::to_string(signed_value) : std::to_string(word);
}

std::string format_scalar(uint64_t word, const VariableType& type, unwind::Memory& memory) {
  if (type.kind == TypeKind::kFloat) {
    return type.size == sizeof(float) ? fmt::to_string(std::bit_cast<float>(static_cast<uint32_t>(word)))
                                      : fmt::to_string(std::bit_cast<double>(word));
  }
  if (type.kind != TypeKind::kPointer && type.kind != TypeKind::kStringPointer)
    return format_integer(word, type);
  if (word == 0) return "null";
  const std::string text =
      type.kind == TypeKind::kStringPointer ? read_up_to(memory, word, kMaxStringBytes + 1) : "";
  const size_t end = text.find('\0');
  return end == std::string::npos ? format_opaque_value(type) : quote_json(text.substr(0, end));
}

}  // namespace

std::string format_value(const Variable& variable, const ValueContext& context) {
  const VariableType& type = variable.type;
  if (variable.location.kind == LocationKind::kOptimizedOut) return "<optimized out>";
  const bool is_string = type.kind == TypeKind::kString;
  const size_t max_size = is_string                              ? SIZE_MAX
                          : type.kind == TypeKind::kPaddedString ? kMaxPaddedStringBytes
                                                                 : sizeof(uint64_t);
  if (type.kind == TypeKind::kOpaque || type.size == 0 || type.size > max_size)
    return format_opaque_value(type);
  const auto bytes = read_value(variable.location,
                                is_string ? std::min(type.size, kMaxStringBytes + 1) : type.size, context);
  if (!bytes) return std::string(bytes.error());
  if (is_string) return format_string(bytes->c_str(), type);
  if (type.kind == TypeKind::kPaddedString)
    return format_string(bytes->substr(0, bytes->find_last_not_of(' ') + 1), type);
  uint64_t word = 0;
  std::memcpy(&word, bytes->data(), bytes->size());
  return format_scalar(word, type, context.frame.memory);
}

}  // namespace tgfs::symbols
