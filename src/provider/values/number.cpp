#include "provider/values/number.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <cstring>

namespace tgfs::values {
namespace {

using Kind = NumberType::Kind;

// Fills the missing high bytes with zeros.
template <typename Number>
Number load_number(std::string_view bytes) {
  Number number{};
  std::memcpy(&number, bytes.data(), std::min(bytes.size(), sizeof number));
  return number;
}

std::string format_float(std::string_view bytes) {
  if (bytes.size() == sizeof(uint16_t)) return fmt::to_string(convert_half(load_number<uint16_t>(bytes)));
  if (bytes.size() == sizeof(float)) return fmt::to_string(load_number<float>(bytes));
  if (bytes.size() == sizeof(double)) return fmt::to_string(load_number<double>(bytes));
  return fmt::to_string(load_number<long double>(bytes));
}

std::string remove_nan_sign(const std::string& text) { return text == "-nan" ? "nan" : text; }

std::string format_complex(std::string_view bytes, Notation notation) {
  const std::string real = format_float(bytes.substr(0, bytes.size() / 2));
  const std::string imaginary = format_float(bytes.substr(bytes.size() / 2));
  if (notation != Notation::kPython) return fmt::format("({}, {})", real, imaginary);
  const std::string factor = remove_nan_sign(imaginary);
  if (real == "0") return factor + 'j';
  return fmt::format("({}{}{}j)", remove_nan_sign(real), factor.starts_with('-') ? "" : "+", factor);
}

}  // namespace

float convert_half(uint16_t bits) {
  const uint32_t sign = uint32_t{bits} >> 15U << 31U;
  const uint32_t magnitude = (bits & 0x7fffU) << 13U;
  if ((bits & 0x7c00U) == 0x7c00U) return std::bit_cast<float>(sign | magnitude | 0x7f800000U);
  // The product corrects the bias of the exponent, also of a subnormal number.
  return std::bit_cast<float>(sign | magnitude) * 0x1p112F;
}

float convert_bfloat16(uint16_t bits) { return std::bit_cast<float>(uint32_t{bits} << 16U); }

std::string format_number(NumberType type, std::string_view bytes, Notation notation) {
  const bool is_python = notation == Notation::kPython;
  if (type.kind == Kind::kComplex) return format_complex(bytes, notation);
  if (type.kind == Kind::kFloat || type.kind == Kind::kBfloat16) {
    std::string text = type.kind == Kind::kFloat
                           ? format_float(bytes)
                           : fmt::to_string(convert_bfloat16(load_number<uint16_t>(bytes)));
    if (!is_python) return text;
    return text.find_first_of(".en") == std::string::npos ? text + ".0" : remove_nan_sign(text);
  }
  const auto value = load_number<__uint128_t>(bytes);
  if (type.kind == Kind::kBoolean && value <= 1)
    return value == 0 ? (is_python ? "False" : "false") : (is_python ? "True" : "true");
  if (type.kind != Kind::kSigned) return fmt::format("{}", value);
  const size_t unused_bit_count = 8 * (sizeof value - bytes.size());
  return fmt::format("{}", static_cast<__int128_t>(value << unused_bit_count) >> unused_bit_count);
}

}  // namespace tgfs::values
