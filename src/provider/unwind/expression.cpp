#include "provider/unwind/expression.h"

#include <dwarf.h>

#include <algorithm>

namespace tgfs::unwind {
namespace {

using Value = std::optional<uint64_t>;

class OperandStack {
 public:
  bool push(Value value) {
    if (!value || size_ == values_.size()) return false;
    values_[size_++] = *value;
    return true;
  }
  Value pop() { return size_ > 0 ? Value(values_[--size_]) : std::nullopt; }
  Value peek(size_t depth) const { return depth < size_ ? Value(values_[size_ - 1 - depth]) : std::nullopt; }

 private:
  std::array<uint64_t, 16> values_{};
  size_t size_ = 0;
};

Value add_offset(Value base, uint64_t offset) { return base ? Value(*base + offset) : std::nullopt; }

Value get_register(const Registers& registers, uint64_t number) {
  return number < registers.size() ? registers[number] : std::nullopt;
}

Value apply_binary_operator(uint8_t opcode, OperandStack& stack) {
  const Value right = stack.pop();
  const Value left = stack.pop();
  if (!left || !right) return std::nullopt;
  switch (opcode) {
    case DW_OP_plus:
      return *left + *right;
    case DW_OP_minus:
      return *left - *right;
    case DW_OP_mul:
      return *left * *right;
    case DW_OP_div:
      // A compiler may leave a negative `int` without its sign extension, so only small operands are exact.
      return *right != 0 && std::max(*left, *right) <= INT32_MAX ? Value(*left / *right) : std::nullopt;
    case DW_OP_and:
      return *left & *right;
    case DW_OP_or:
      return *left | *right;
    case DW_OP_shl:
      return *right < 64 ? *left << *right : 0;
    case DW_OP_shr:
      return *right < 64 ? *left >> *right : 0;
    case DW_OP_shra:
      return static_cast<int64_t>(*left) >> std::min<uint64_t>(*right, 63);
    case DW_OP_ne:
      return *left != *right ? 1 : 0;
    case DW_OP_ge:
      return static_cast<int64_t>(*left) >= static_cast<int64_t>(*right) ? 1 : 0;
    default:
      return std::nullopt;
  }
}

// Pops the operands of `operation` and returns its result.
Value apply_operation(const Dwarf_Op& operation, OperandStack& stack, const ExpressionContext& context) {
  const uint8_t opcode = operation.atom;
  if (opcode >= DW_OP_lit0 && opcode <= DW_OP_lit31) return opcode - DW_OP_lit0;
  if (opcode >= DW_OP_const1u && opcode <= DW_OP_consts) return operation.number;
  if (opcode >= DW_OP_breg0 && opcode <= DW_OP_breg31) {
    return add_offset(get_register(context.registers, opcode - DW_OP_breg0), operation.number);
  }
  switch (opcode) {
    case DW_OP_call_frame_cfa:
      return context.frame_address;
    case DW_OP_push_object_address:
      return context.object_address;
    case DW_OP_regx:
      return get_register(context.registers, operation.number);
    case DW_OP_bregx:
      return add_offset(get_register(context.registers, operation.number), operation.number2);
    case DW_OP_plus_uconst:
      return add_offset(stack.pop(), operation.number);
    case DW_OP_stack_value:
      return stack.pop();
    case DW_OP_dup:
      return stack.peek(0);
    case DW_OP_over:
      return stack.peek(1);
    case DW_OP_deref_size: {
      const Value address = stack.pop();
      uint64_t value = 0;
      const auto bytes =
          std::as_writable_bytes(std::span(&value, 1)).first(std::min(operation.number, sizeof value));
      return address && context.memory.read_bytes(*address, bytes) == operation.number ? Value(value)
                                                                                       : std::nullopt;
    }
    case DW_OP_deref: {
      const Value address = stack.pop();
      return address ? context.memory.read_value<uint64_t>(*address) : std::nullopt;
    }
    default:
      return apply_binary_operator(opcode, stack);
  }
}

}  // namespace

Value evaluate_value(const Expression& expression, const ExpressionContext& context) {
  OperandStack stack;
  for (const Dwarf_Op& operation : expression) {
    if (operation.atom == DW_OP_drop) {
      stack.pop();
    } else if (!stack.push(apply_operation(operation, stack, context))) {
      return std::nullopt;
    }
  }
  return stack.pop();
}

Value evaluate_location(const Expression& expression, const ExpressionContext& context) {
  const Value value = evaluate_value(expression, context);
  if (!value) return std::nullopt;
  const uint8_t last_opcode = expression.back().atom;
  const bool is_address = last_opcode != DW_OP_stack_value && last_opcode != DW_OP_regx;
  return is_address ? context.memory.read_value<uint64_t>(*value) : value;
}

}  // namespace tgfs::unwind
