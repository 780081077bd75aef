// The bytes of native variables, wherever the compiler has put them.
#pragma once

#include <span>

#include "provider/symbols/variable.h"

namespace tgfs::symbols {

struct ValueContext {
  unwind::ExpressionContext frame;
  std::span<const uint64_t> vector_registers;  // Two words each. Empty in a caller's frame.
};

// The text to show instead of a value, in angle brackets.
using Mark = std::string_view;
template <typename Value>
using Marked = tl::expected<Value, Mark>;

inline constexpr Mark kOptimizedOutMark = "<optimized out>";
inline constexpr Mark kUnavailableMark = "<unavailable>";
inline constexpr Mark kUnreadableMark = "<unreadable>";
inline constexpr Mark kUnallocatedMark = "<not allocated>";

// Extends the process's memory by the values in registers, constants and pieces, which get addresses that no
// process has. So members and elements are found in one way.
class ObjectMemory final : public unwind::Memory {
 public:
  explicit ObjectMemory(const ValueContext& context) : context_(context) {}

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;
  Marked<std::string> read_object(uint64_t address, size_t size);
  Marked<uint64_t> read_word(uint64_t address);

  // A VariableBinder has bound the location. `object_address` is for the quantities of a type.
  Marked<uint64_t> find_address(const VariableLocation& location,
                                std::optional<uint64_t> object_address = {});
  Marked<int64_t> read_quantity(const Quantity& quantity, uint64_t object_address);
  Marked<uint64_t> find_member_address(const EncodedExpression& offset, uint64_t object_address);

 private:
  struct HeldValue {
    std::string bytes;
    std::vector<Mark> marks;  // Of each byte. Empty for a known one.
  };

  Marked<uint64_t> evaluate(const unwind::Expression& operations, std::optional<uint64_t> object_address);
  Marked<uint64_t> evaluate_location(const VariableLocation& location,
                                     std::optional<uint64_t> object_address);
  // `size` applies only to a value in memory. Another has the size of its register or constant.
  Marked<std::string> read_piece(const VariableLocation& location, size_t size,
                                 std::optional<uint64_t> object_address);

  const ValueContext& context_;
  std::vector<HeldValue> held_values_;
  Mark failure_;  // Of the last read that has failed.
};

}  // namespace tgfs::symbols
