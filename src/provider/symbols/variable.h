// What a node needs in order to read a variable of native code. It is the same in every process.
#pragma once

#include "provider/symbols/encoded_expression.h"

namespace tgfs::symbols {

struct VariableLocation {
  enum class Kind : uint8_t {
    kOptimizedOut,
    kUnsupported,
    kAddress,         // `expression` gives the address.
    kValue,           // `expression` gives the value.
    kVectorRegister,  // `number` counts from the first such register.
    kConstant         // `bytes` is the value.
  };

  Kind kind = Kind::kOptimizedOut;
  EncodedExpression expression;  // Has no DW_OP_fbreg. DW_OP_addr has a link-time address.
  uint64_t number = 0;
  std::string bytes;
  std::optional<uint64_t> frame_base_register;  // If `expression` relies on one.
  uint64_t body_address =
      0;  // Link-time. If not 0, `expression` assumes the layout that the frame has there.

  TGFS_FIELDS(kind, expression, number, bytes, frame_base_register, body_address)
};

struct VariableType {
  enum class Kind : uint8_t {
    kOpaque,  // Only `name` is shown.
    kSigned,
    kUnsigned,
    kBoolean,
    kFloat,
    kPointer,
    kStringPointer,
    kString,       // Up to a null character.
    kPaddedString  // Fortran's, without its trailing blanks.
  };

  Kind kind = Kind::kOpaque;
  std::string name;
  uint64_t size = 0;        // The bytes to read.
  uint64_t bit_offset = 0;  // Of a bit field, within those bytes.
  uint64_t bit_size = 0;    // 0 unless it is a bit field.
  std::vector<std::pair<uint64_t, std::string>> enumerators;

  TGFS_FIELDS(kind, name, size, bit_offset, bit_size, enumerators)
};

struct Variable {
  std::string name;
  VariableLocation location;
  VariableType type;

  TGFS_FIELDS(name, location, type)
};

struct GlobalVariable {
  Variable variable;
  // Empty unless the variable is external. The dynamic loader may then bind it to another file's copy.
  std::string symbol;
  std::string hiding_symbol;  // That of an external variable with the same name.

  TGFS_FIELDS(variable, symbol, hiding_symbol)
};

struct CallArgument {
  VariableLocation value;                  // In the caller's frame.
  std::optional<uint8_t> parameter_index;  // Instead, if it is the caller's own argument with this index.

  TGFS_FIELDS(value, parameter_index)
};

// A call, as its caller's debug information describes it.
struct CallSite {
  std::string caller;
  std::string callee;  // Empty if the call is not described.
  std::vector<CallArgument> register_arguments;

  TGFS_FIELDS(caller, callee, register_arguments)
};

}  // namespace tgfs::symbols
