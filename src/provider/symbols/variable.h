// What a node needs in order to read a variable of native code. It is the same in every process.
#pragma once

#include <absl/functional/function_ref.h>

#include "provider/symbols/encoded_expression.h"
#include "provider/values/number.h"

namespace tgfs::symbols {

struct VariableLocation {
  enum class Kind : uint8_t {
    kOptimizedOut,
    kUnsupported,
    kAddress,         // `expression` gives the address.
    kValue,           // `expression` gives the value.
    kVectorRegister,  // `number` counts from the first such register.
    kConstant,        // `bytes` is the value.
    kPieces           // The value is the concatenation of `pieces`.
  };

  Kind kind = Kind::kOptimizedOut;
  // Has no DW_OP_fbreg. DW_OP_addr has a link-time address, and DW_OP_form_tls_address has its operand.
  // DW_OP_entry_value has the index of an argument.
  EncodedExpression expression;
  uint64_t number = 0;
  std::string bytes;
  std::optional<uint64_t> frame_base_register;  // If `expression` relies on one.
  // Link-time. If not 0, `expression` assumes the layout that the frame has there.
  uint64_t body_address = 0;
  std::vector<VariableLocation> pieces;
  uint64_t piece_size = 0;  // Of an element of `pieces`.

  TGFS_FIELDS(kind, expression, number, bytes, frame_base_register, body_address, pieces, piece_size)
};

// An integer of a type, such as a bound, that may be known only at run time. DW_OP_push_object_address is the
// address of an object of that type.
struct Quantity {
  VariableLocation location;
  uint64_t size = sizeof(uint64_t);
  bool is_signed = true;

  TGFS_FIELDS(location, size, is_signed)
};

struct ArrayDimension {
  enum class Extent : uint8_t { kUpperBound, kElementCount, kByteCount };

  std::optional<Quantity> lower_bound;  // By default, that of the language.
  std::optional<Quantity> extent;       // Empty if the debug information has none.
  Extent extent_kind = Extent::kUpperBound;
  std::optional<Quantity> byte_stride;  // By default, the elements are contiguous.

  TGFS_FIELDS(lower_bound, extent, extent_kind, byte_stride)
};

struct VariableType {
  enum class Kind : uint8_t {
    kOpaque,  // Only `name` is shown.
    kNumber,
    kPointer,
    kStringPointer,
    kString,         // Up to a null character.
    kPaddedString,   // Fortran's, without its trailing blanks.
    kCountedString,  // May contain null characters.
    kArray,          // `children` has the element.
    kStructure       // `children` has the members.
  };

  Kind kind = Kind::kOpaque;
  std::string name;
  uint64_t size = 0;  // The bytes to read. 0 if it depends on the object.
  values::NumberType::Kind number_kind = values::NumberType::Kind::kSigned;
  uint64_t bit_offset = 0;  // Of a bit field, within those bytes.
  uint64_t bit_size = 0;    // 0 unless it is a bit field.
  std::vector<std::pair<uint64_t, std::string>> enumerators;

  std::optional<Quantity> data_address;  // Unless the data is in the object itself.
  std::optional<Quantity> is_allocated;
  std::vector<ArrayDimension> dimensions;  // In the order of the subscripts. A string has one.
  std::vector<VariableType> children;

  // Of a member.
  std::string member_name;
  EncodedExpression member_offset;  // Changes the address of the structure into that of the member.

  TGFS_FIELDS(kind, name, size, number_kind, bit_offset, bit_size, enumerators, data_address, is_allocated,
              dimensions, children, member_name, member_offset)
};

// A step from a variable toward one of its parts. The node has the values of the subscripts.
struct Accessor {
  enum class Kind : uint8_t { kMember, kDereference, kOpenArray, kSubscript };

  Kind kind = Kind::kMember;
  // For kMember, has `member_offset`. For kOpenArray, has the dimensions that later subscripts select from.
  VariableType type;

  TGFS_FIELDS(kind, type)
};

// A variable, or the part of it that a path selects.
struct Variable {
  std::string name;
  VariableLocation location;
  std::vector<Accessor> accessors;
  VariableType type;  // After the accessors.
  values::Notation notation = values::Notation::kC;

  // Visits `location`, its pieces, and the locations of all quantities.
  void visit_locations(absl::FunctionRef<void(VariableLocation&)> visit);

  TGFS_FIELDS(name, location, accessors, type, notation)
};

// The names of a path that are not those of members.
inline constexpr std::string_view kDereferenceName = "*";
inline constexpr std::string_view kSubscriptName = "[]";

struct VariablePath {
  std::vector<std::string> names;
  bool needs_parts = false;  // The type describes its members and elements.

  TGFS_FIELDS(names, needs_parts)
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
  bool may_caller_make_tail_call = true;

  TGFS_FIELDS(caller, callee, register_arguments, may_caller_make_tail_call)
};

}  // namespace tgfs::symbols
