#include "provider/values/statistics.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>

namespace tgfs::values {
namespace {

using Kind = NumberType::Kind;

template <typename Value>
Value load_value(const char* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename Number>
struct Extremes {
  using Limits = std::numeric_limits<Number>;

  Number min = Limits::has_infinity ? Limits::infinity() : Limits::max();
  Number max = Limits::has_infinity ? -Limits::infinity() : Limits::min();
  bool has_nan = false;

  void add_range(Number low, Number high) {
    min = low < min ? low : min;
    max = high > max ? high : max;
  }
};

// Vectors of 16 bytes need no dispatch, and are several times faster than the copy from the process.
template <typename Number>
Extremes<Number> find_extremes(std::string_view bytes) {
  using Vector [[gnu::vector_size(16)]] = Number;
  constexpr size_t kVectorCount = 4;  // Hides the latency of the comparisons.
  constexpr size_t kStepBytes = kVectorCount * sizeof(Vector);
  Extremes<Number> result;
  // NOLINTBEGIN(modernize-avoid-c-arrays, misc-redundant-expression): a template would drop the attribute.
  Vector mins[kVectorCount];
  Vector maxes[kVectorCount];
  // GCC would handle a mask with lanes of 64 bits in scalar registers.
  using Mask [[gnu::vector_size(16)]] = int32_t;
  Mask nan_mask{};
  for (size_t index = 0; index < kVectorCount; ++index) {
    mins[index] = Vector() + result.min;
    maxes[index] = Vector() + result.max;
  }
  for (; bytes.size() >= kStepBytes; bytes.remove_prefix(kStepBytes)) {
#pragma GCC unroll 4
    for (size_t index = 0; index < kVectorCount; ++index) {
      Vector vector;
      std::memcpy(&vector, &bytes[index * sizeof vector], sizeof vector);
      mins[index] = vector < mins[index] ? vector : mins[index];
      maxes[index] = vector > maxes[index] ? vector : maxes[index];
      if constexpr (std::is_floating_point_v<Number>) nan_mask |= reinterpret_cast<Mask>(vector != vector);
    }
  }
  // NOLINTEND(modernize-avoid-c-arrays, misc-redundant-expression)
  for (size_t lane = 0; lane < sizeof(Vector) / sizeof(Number); ++lane) {
    for (size_t index = 0; index < kVectorCount; ++index)
      result.add_range(mins[index][lane], maxes[index][lane]);
  }
  result.has_nan = (nan_mask[0] | nan_mask[1] | nan_mask[2] | nan_mask[3]) != 0;
  for (; !bytes.empty(); bytes.remove_prefix(sizeof(Number))) {
    const auto number = load_value<Number>(bytes.data());
    result.add_range(number, number);
    result.has_nan |= std::isnan(number);
  }
  return result;
}

template <typename Number>
class NumberStatistics : public Statistics {
 public:
  explicit NumberStatistics(NumberType type) : type_(type) {}

  void add_elements(std::string_view bytes) override {
    const Extremes<Number> block = find_extremes<Number>(bytes);
    extremes_.add_range(block.min, block.max);
    if (block.has_nan || std::isinf(block.min) || std::isinf(block.max)) count_special_values(bytes);
    position_ += bytes.size() / type_.size;
  }

  std::optional<std::pair<std::string, std::string>> format_extremes(Notation notation) const override {
    if (type_.kind == Kind::kComplex || extremes_.min > extremes_.max) return std::nullopt;
    return std::pair(format_number(type_, get_bytes(extremes_.min), notation),
                     format_number(type_, get_bytes(extremes_.max), notation));
  }

 protected:
  Extremes<Number> extremes_;
  uint64_t position_ = 0;

 private:
  void count_special_values(std::string_view bytes) {
    const auto record = [](Occurrences& occurrences, uint64_t position) {
      if (occurrences.count++ == 0) occurrences.first_position = position;
    };
    for (uint64_t position = position_; !bytes.empty(); bytes.remove_prefix(type_.size), ++position) {
      // These are the same number unless it is complex.
      const auto first = load_value<Number>(bytes.data());
      const auto last = load_value<Number>(&bytes[type_.size - sizeof(Number)]);
      if (std::isnan(first) || std::isnan(last)) record(nans, position);
      if (std::isinf(first) || std::isinf(last)) record(infinities, position);
    }
  }

  const NumberType type_;
};

// For floats of 16 bits.
template <float (*kConvert)(uint16_t)>
class WidenedStatistics final : public NumberStatistics<float> {
 public:
  WidenedStatistics() : NumberStatistics({Kind::kFloat, sizeof(float)}) {}

  void add_elements(std::string_view bytes) override {
    // The bits are a sign and a magnitude. So the extremes of both signs, and a special value if there is
    // any, are among the extremes of the bits as signed and as unsigned integers.
    const Extremes<int16_t> signed_bits = find_extremes<int16_t>(bytes);
    const Extremes<uint16_t> bits = find_extremes<uint16_t>(bytes);
    const std::array candidates = {kConvert(signed_bits.min), kConvert(signed_bits.max), kConvert(bits.min),
                                   kConvert(bits.max)};
    if (std::ranges::all_of(candidates, [](float number) { return std::isfinite(number); })) {
      extremes_.add_range(std::ranges::min(candidates), std::ranges::max(candidates));
      position_ += bytes.size() / sizeof(uint16_t);
      return;
    }
    for (std::array<float, 4096> numbers; !bytes.empty();) {
      const size_t count = std::min(numbers.size(), bytes.size() / sizeof(uint16_t));
      for (size_t index = 0; index < count; ++index)
        numbers[index] = kConvert(load_value<uint16_t>(&bytes[index * sizeof(uint16_t)]));
      NumberStatistics::add_elements(get_bytes(numbers).substr(0, count * sizeof(float)));
      bytes.remove_prefix(count * sizeof(uint16_t));
    }
  }
};

// Returns the statistics for the first of the types that has `size` bytes, or null.
template <typename... Numbers>
std::unique_ptr<Statistics> make_by_size(NumberType type, uint64_t size) {
  std::unique_ptr<Statistics> statistics;
  std::ignore =
      ((sizeof(Numbers) == size && (statistics = std::make_unique<NumberStatistics<Numbers>>(type))) || ...);
  return statistics;
}

}  // namespace

std::unique_ptr<Statistics> make_statistics(NumberType type) {
  switch (type.kind) {
    case Kind::kSigned:
      return make_by_size<int8_t, int16_t, int32_t, int64_t>(type, type.size);
    case Kind::kUnsigned:
    case Kind::kBoolean:
      return make_by_size<uint8_t, uint16_t, uint32_t, uint64_t>(type, type.size);
    case Kind::kFloat:
      if (type.size == sizeof(uint16_t)) return std::make_unique<WidenedStatistics<convert_half>>();
      return make_by_size<float, double>(type, type.size);
    case Kind::kBfloat16:
      return std::make_unique<WidenedStatistics<convert_bfloat16>>();
    case Kind::kComplex:
      return make_by_size<float, double>(type, type.size / 2);
  }
  return nullptr;
}

}  // namespace tgfs::values
