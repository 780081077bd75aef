#include "filter/builtin/number.h"

#include <algorithm>
#include <cstdlib>

#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs {
namespace {

int get_digit_value(char character) {
  if (is_digit(character)) return character - '0';
  const int lowercase = character | 0x20;
  return lowercase >= 'a' && lowercase <= 'f' ? lowercase - 'a' + 10 : INT32_MAX;
}

// Consumes the parts of a number from the start of `text`.
struct NumberScanner {
  std::string_view text;
  bool has_overflowed = false;

  int consume_sign() { return !consume_prefix(text, "+") && consume_prefix(text, "-") ? -1 : 1; }

  // Appends the digits to `value`, and returns their count.
  int64_t consume_digits(Int128& value, int base) {
    int64_t count = 0;
    for (; !text.empty() && get_digit_value(text[0]) < base; text.remove_prefix(1), ++count) {
      if (__builtin_mul_overflow(value, base, &value) ||
          __builtin_add_overflow(value, get_digit_value(text[0]), &value)) {
        has_overflowed = true;
      }
    }
    return count;
  }
};

}  // namespace

Int128 divide_floor(Int128 dividend, Int128 divisor) {
  return dividend >= 0 ? dividend / divisor : (dividend + 1) / divisor - 1;
}

std::optional<Int128> Number::count_units(int32_t unit_exponent) const {
  Int128 count = mantissa;
  for (int32_t power = exponent; power > unit_exponent && count != 0; --power) {
    if (__builtin_mul_overflow(count, 10, &count)) return std::nullopt;
  }
  for (int32_t power = exponent; power < unit_exponent && count != 0 && count != -1; ++power) {
    count = divide_floor(count, 10);
  }
  return count;
}

std::weak_ordering Number::operator<=>(const Number& other) const {
  const int32_t unit_exponent = std::min(exponent, other.exponent);
  const auto left = count_units(unit_exponent);
  const auto right = other.count_units(unit_exponent);
  // An operand that overflows has the larger magnitude.
  if (!left) return mantissa <=> 0;
  if (!right) return 0 <=> other.mantissa;
  return *left <=> *right;
}

void Number::encode(ByteWriter& writer) const {
  // The high half is sent as its difference from the sign extension of the low half, which is usually 0.
  const auto low = static_cast<int64_t>(mantissa);
  writer.write(low, static_cast<int64_t>((mantissa ^ low) >> 64), exponent);
}

void Number::decode(ByteReader& reader) {
  int64_t low = 0;
  int64_t high = 0;
  reader.read(low, high, exponent);
  if (exponent < -kMaxExponent || exponent > kMaxExponent) throw DecodeError("exponent out of range");
  mantissa = (Int128{high} << 64) ^ low;
}

Result<Number> parse_number(std::string_view text) {
  NumberScanner scanner{trim_text(text)};
  Int128 mantissa = 0;
  Int128 exponent = 0;
  int exponent_sign = 1;
  int64_t fraction_size = 0;
  const int sign = scanner.consume_sign();
  bool is_valid = false;
  if (consume_prefix(scanner.text, "0x") || consume_prefix(scanner.text, "0X")) {
    is_valid = scanner.consume_digits(mantissa, 16) > 0;
  } else {
    const int64_t integer_size = scanner.consume_digits(mantissa, 10);
    if (consume_prefix(scanner.text, ".")) fraction_size = scanner.consume_digits(mantissa, 10);
    is_valid = integer_size + fraction_size > 0;
    if (consume_prefix(scanner.text, "e") || consume_prefix(scanner.text, "E")) {
      exponent_sign = scanner.consume_sign();
      is_valid = scanner.consume_digits(exponent, 10) > 0 && is_valid;
    }
  }
  if (!is_valid || !trim_text(scanner.text.substr(0, 1)).empty()) {
    return make_error(EINVAL, "value is not a number");
  }
  if (scanner.has_overflowed) return make_error(ERANGE, "value has more than 38 digits");
  exponent = exponent_sign * std::min<Int128>(exponent, INT64_MAX) - fraction_size;
  if (exponent < -Number::kMaxExponent || exponent > Number::kMaxExponent) {
    return make_error(ERANGE, "value has an exponent outside -{0} to {0}", Number::kMaxExponent);
  }
  return Number{sign * mantissa, static_cast<int32_t>(exponent)};
}

std::string format_decimal(std::string digits, int32_t exponent) {
  constexpr int32_t kMaxLeadingZeroCount = 8;
  if (digits == "0") return digits;
  for (; exponent < 0 && digits.back() == '0'; ++exponent) digits.pop_back();
  if (exponent >= 0) return digits.append(exponent, '0');
  const int32_t sign_size = digits[0] == '-' ? 1 : 0;
  const int32_t leading_zero_count = 1 - exponent - (static_cast<int32_t>(digits.size()) - sign_size);
  if (leading_zero_count > kMaxLeadingZeroCount) return fmt::format("{}e{}", digits, exponent);
  digits.insert(sign_size, std::max(leading_zero_count, 0), '0');
  return digits.insert(digits.size() + exponent, 1, '.');
}

std::string format_number(const Number& number) {
  return format_decimal(fmt::format("{}", number.mantissa), number.exponent);
}

}  // namespace tgfs
