#include "provider/python/values.h"

#include "base/common/text.h"

namespace tgfs::python {
namespace {

constexpr size_t kMaxStringLength = 80;
constexpr unsigned kDigitBitCount = 30;
constexpr uint64_t kMaxDigitCount = 4;

std::string format_integer(ObjectReader& reader, uint64_t object) {
  const Layout& layout = reader.get_layout();
  // The signed digit count up to 3.11. Then a tag: the digit count above 3 bits, of which 2 hold the sign.
  const uint64_t size = reader.read_word(object + layout.object_length);
  const bool has_tag = reader.get_minor_version() >= 12;
  const bool is_negative = has_tag ? (size & 3) == 2 : static_cast<int64_t>(size) < 0;
  const uint64_t digit_count = has_tag ? size >> 3 : is_negative ? -size : size;
  if (digit_count > kMaxDigitCount) return "<int>";
  __uint128_t magnitude = 0;
  for (uint64_t index = digit_count; index-- > 0;) {
    magnitude = magnitude << kDigitBitCount |
                reader.read_value<uint32_t>(object + layout.integer_digits + index * sizeof(uint32_t));
  }
  return fmt::format("{}{}", is_negative ? "-" : "", magnitude);
}

std::string format_float(double value) {
  std::string text = fmt::format("{}", value);
  return text.find_first_of(".en") == std::string::npos ? text + ".0" : text;
}

std::optional<uint64_t> find_length_offset(const Layout& layout, std::string_view type_name) {
  if (type_name == "str") return layout.string_length;
  if (type_name == "set" || type_name == "frozenset") return layout.set_length;
  if (type_name == "dict" || type_name == "collections.defaultdict" || type_name == "collections.OrderedDict")
    return layout.dict_length;
  if (type_name == "list" || type_name == "tuple" || type_name == "bytes" || type_name == "bytearray" ||
      type_name == "collections.deque") {
    return layout.object_length;
  }
  return std::nullopt;
}

std::string format_object(ObjectReader& reader, uint64_t object) {
  const Layout& layout = reader.get_layout();
  const TypeInfo& type = reader.read_type(object);
  // A type that is defined in C has its module in its name, which a class statement cannot give it.
  if (!type.is_static && type.name.find('.') == std::string::npos) return fmt::format("<{}>", type.name);
  if (type.name == "NoneType") return "None";
  if (type.name == "int") return format_integer(reader, object);
  if (type.name == "bool") return format_integer(reader, object) == "0" ? "False" : "True";
  // These hold their value directly after the object header.
  if (type.name == "float" || type.name == "numpy.float64")
    return format_float(reader.read_value<double>(object + layout.float_value));
  if (type.name == "numpy.int64")
    return fmt::to_string(reader.read_value<int64_t>(object + layout.float_value));

  const auto length_offset = find_length_offset(layout, type.name);
  if (!length_offset) return fmt::format("<{}>", type.name);
  const uint64_t length = reader.read_word(object + *length_offset);
  if (type.is_string && length <= kMaxStringLength) return quote_json(reader.read_string(object, length));
  return fmt::format("<{}, length {}>", type.name, length);
}

}  // namespace

std::string format_value(ObjectReader& reader, uint64_t object) {
  std::string text = format_object(reader, object);
  return reader.take_failure() ? "<unreadable>" : text;
}

}  // namespace tgfs::python
