// The filters `sum` and `stats`, which add without rounding.
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <cstdlib>

#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/number.h"
#include "filter/builtin/reduction.h"

namespace tgfs {
namespace {

using BigInteger =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

// The value mantissa * 10^exponent, with any number of digits.
struct BigDecimal {
  // Bounds for a sum of squares of Numbers.
  static constexpr int32_t kMaxExponent = 2 * Number::kMaxExponent;
  static constexpr size_t kMaxMantissaBytes = 1024;

  BigInteger mantissa;
  int32_t exponent = 0;

  void add_value(BigDecimal other) {
    lower_exponent(other.exponent);
    other.lower_exponent(exponent);
    mantissa += other.mantissa;
  }

  void lower_exponent(int32_t limit) {
    if (exponent <= limit) return;
    mantissa *= pow(BigInteger(10), exponent - limit);
    exponent = limit;
  }

  BigDecimal operator*(const BigDecimal& other) const {
    return {mantissa * other.mantissa, exponent + other.exponent};
  }

  std::string format_value() const { return format_decimal(mantissa.str(), exponent); }
  long double round_value() const { return std::strtold(format_value().c_str(), nullptr); }

  void encode(ByteWriter& writer) const {
    std::string magnitude;
    export_bits(mantissa, std::back_inserter(magnitude), 8);
    writer.write(mantissa < 0, magnitude, exponent);
  }

  void decode(ByteReader& reader) {
    bool is_negative = false;
    std::string_view magnitude;
    reader.read(is_negative, magnitude, exponent);
    if (magnitude.empty() || magnitude.size() > kMaxMantissaBytes ||
        std::abs(int64_t{exponent}) > kMaxExponent) {
      throw DecodeError("sum out of range");
    }
    const auto* bytes = reinterpret_cast<const uint8_t*>(magnitude.data());
    import_bits(mantissa, bytes, bytes + magnitude.size(), 8);
    if (is_negative) mantissa = -mantissa;
  }
};

struct SumReduction {
  using State = BigDecimal;

  static Status add_member(State& sum, MemberId /*member*/, std::string_view content) {
    return parse_number(content).map([&](const Number& value) {
      sum.add_value({value.mantissa, value.exponent});
    });
  }

  static void merge_state(State& sum, State&& other) { sum.add_value(std::move(other)); }

  static void render(const State& sum, const MemberTable& /*members*/, Format format, Output& output) {
    output.append_record(format, {{format == Format::kJson ? "value" : "sum", sum.format_value()}});
  }
};

struct StatsReduction {
  struct State {
    uint64_t count = 0;
    Number min;
    Number max;
    BigDecimal sum;
    BigDecimal sum_of_squares;

    TGFS_FIELDS(count, min, max, sum, sum_of_squares)
  };

  static Status add_member(State& state, MemberId /*member*/, std::string_view content) {
    return parse_number(content).map([&](const Number& value) {
      const BigDecimal term{value.mantissa, value.exponent};
      merge_state(state, {1, value, value, term, term * term});
    });
  }

  static void merge_state(State& state, State&& other) {
    if (other.count == 0) return;
    if (state.count == 0 || other.min < state.min) state.min = other.min;
    if (state.count == 0 || other.max > state.max) state.max = other.max;
    state.count += other.count;
    state.sum.add_value(std::move(other.sum));
    state.sum_of_squares.add_value(std::move(other.sum_of_squares));
  }

  static void render(const State& state, const MemberTable& /*members*/, Format format, Output& output) {
    // count^2 * variance. The subtraction is exact, so nearly equal values lose no precision.
    BigDecimal scaled_variance = state.sum_of_squares * BigDecimal{state.count};
    scaled_variance.add_value(state.sum * state.sum * BigDecimal{-1});
    const auto format_if_defined = [&](const std::string& text) { return state.count > 0 ? text : "null"; };
    const auto format_per_member = [&](long double total) {
      return format_if_defined(fmt::format("{:.17g}", total / static_cast<long double>(state.count)));
    };
    output.append_record(format, {{"count", fmt::to_string(state.count)},
                                  {"sum", state.sum.format_value()},
                                  {"min", format_if_defined(format_number(state.min))},
                                  {"max", format_if_defined(format_number(state.max))},
                                  {"mean", format_per_member(state.sum.round_value())},
                                  {"stddev", format_per_member(std::sqrt(scaled_variance.round_value()))}});
  }
};

}  // namespace

std::shared_ptr<Filter> create_sum_filter(FilterOptions& /*options*/) {
  return std::make_shared<ReductionFilter<SumReduction>>();
}

std::shared_ptr<Filter> create_stats_filter(FilterOptions& /*options*/) {
  return std::make_shared<ReductionFilter<StatsReduction>>();
}

}  // namespace tgfs
