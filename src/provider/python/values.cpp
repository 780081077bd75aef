#include "provider/python/values.h"

#include "base/common/text.h"
#include "provider/values/number.h"

namespace tgfs::python {
namespace {

using Kind = Value::Kind;

constexpr size_t kMaxStringLength = 80;
constexpr unsigned kDigitBitCount = 30;
constexpr uint64_t kMaxDigitCount = 4;

Value read_integer(ObjectReader& reader, uint64_t object, Kind kind) {
  const Layout& layout = reader.get_layout();
  // The signed digit count up to 3.11. Then a tag: the digit count above 3 bits, of which 2 hold the sign.
  const uint64_t size = reader.read_word(object + layout.object_length);
  const bool has_tag = reader.get_minor_version() >= 12;
  const bool is_negative = has_tag ? (size & 3) == 2 : static_cast<int64_t>(size) < 0;
  const uint64_t digit_count = has_tag ? size >> 3 : is_negative ? -size : size;
  if (digit_count > kMaxDigitCount) return {.kind = Kind::kOther, .text = "int"};
  __int128_t magnitude = 0;
  for (uint64_t index = digit_count; index-- > 0;) {
    magnitude = magnitude << kDigitBitCount |
                reader.read_value<uint32_t>(object + layout.integer_digits + index * sizeof(uint32_t));
  }
  return {kind, is_negative ? -magnitude : magnitude};
}

std::optional<uint64_t> find_length_offset(const Layout& layout, const TypeInfo& type) {
  if (type.has_flag(kStringSubclassFlag)) return layout.string_length;
  if (type.has_flag(kDictSubclassFlag)) return layout.dict_length;
  if (type.is_builtin("set") || type.is_builtin("frozenset")) return layout.set_length;
  if (type.has_flag(kListSubclassFlag) || type.has_flag(kTupleSubclassFlag) || type.is_builtin("bytes") ||
      type.is_builtin("bytearray") || type.name == "collections.deque") {
    return layout.object_length;
  }
  return std::nullopt;
}

Value read_unchecked_value(ObjectReader& reader, uint64_t object) {
  const Layout& layout = reader.get_layout();
  const TypeInfo& type = reader.read_type(object);
  if (type.is_builtin("NoneType")) return {Kind::kNone};
  if (type.is_builtin("int")) return read_integer(reader, object, Kind::kInteger);
  if (type.is_builtin("bool")) return read_integer(reader, object, Kind::kBool);
  // NumPy's scalars hold their value directly after the object header, as `float` does.
  if (type.is_builtin("float") || type.name == "numpy.float64")
    return {.kind = Kind::kFloat, .real = reader.read_value<double>(object + layout.float_value)};
  if (type.name == "numpy.int64")
    return {Kind::kInteger, reader.read_value<int64_t>(object + layout.float_value)};
  if (const auto length_offset = find_length_offset(layout, type)) {
    const uint64_t length = reader.read_word(object + *length_offset);
    if (type.is_builtin("str") && length <= kMaxStringLength)
      return {.kind = Kind::kString, .text = reader.read_string(object, length)};
    return {.kind = Kind::kSized, .integer = length, .text = type.name};
  }
  const bool is_definition = type.has_flag(kTypeSubclassFlag) || type.is_builtin("module") ||
                             type.is_builtin("function") || type.is_builtin("builtin_function_or_method");
  return {.kind = is_definition ? Kind::kDefinition : Kind::kOther, .text = type.name};
}

}  // namespace

Value read_value(ObjectReader& reader, uint64_t object) {
  Value value = read_unchecked_value(reader, object);
  return reader.take_failure() ? Value{.text = "unreadable"} : value;
}

std::string format_value(const Value& value) {
  switch (value.kind) {
    case Kind::kNone:
      return "None";
    case Kind::kBool:
      return value.integer == 0 ? "False" : "True";
    case Kind::kInteger:
      return fmt::format("{}", value.integer);
    case Kind::kFloat:
      return values::format_number({values::NumberType::Kind::kFloat, sizeof value.real},
                                   values::get_bytes(value.real), values::Notation::kPython);
    case Kind::kString:
      return quote_json(value.text);
    case Kind::kSized:
      return fmt::format("<{}, length {}>", value.text, value.integer);
    default:
      return fmt::format("<{}>", value.text);
  }
}

}  // namespace tgfs::python
