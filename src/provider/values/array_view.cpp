#include "provider/values/array_view.h"

#include <algorithm>

namespace tgfs::values {
namespace {

// Corrupt memory gives any bounds, so the arithmetic on them is wider.
using Wide = __int128_t;

struct Slice {
  Wide offset = 0;  // Of its first element, from the dimension's first.
  Wide count = 0;
};

// `limit` is exclusive.
Slice make_slice(Wide first, Wide limit, int64_t step) {
  return {first, std::max<Wide>(0, (limit - first + step - (step > 0 ? 1 : -1)) / step)};
}

Slice resolve_python_subscript(const Subscript& subscript, Wide count) {
  const auto get_offset = [count](int64_t index) { return index < 0 ? index + count : index; };
  if (!subscript.is_slice) return {get_offset(subscript.first.value_or(0)), 1};
  const Wide shift = subscript.step < 0 ? -1 : 0;
  const auto clamp_index = [&](std::optional<int64_t> index, bool is_low) {
    return index ? std::clamp(get_offset(*index), shift, count + shift) : (is_low ? 0 : count) + shift;
  };
  return make_slice(clamp_index(subscript.first, subscript.step > 0),
                    clamp_index(subscript.limit, subscript.step < 0), subscript.step);
}

Result<Slice> resolve_native_subscript(const Subscript& subscript, const Dimension& dimension) {
  const Wide base = dimension.first_index;
  if (!subscript.is_slice) return Slice{subscript.first.value_or(0) - base, 1};
  // Fortran's defaults do not depend on the step.
  const bool is_reversed = subscript.step < 0 && !subscript.includes_limit;
  if (!dimension.count && !(is_reversed ? subscript.first : subscript.limit))
    return make_error(EINVAL, "the length is unknown, so the slice needs both of its bounds");
  const Wide last = Wide{dimension.count.value_or(0)} - 1;
  const Wide first = subscript.first ? *subscript.first - base : is_reversed ? last : 0;
  const Wide limit = subscript.limit ? *subscript.limit - base : is_reversed ? 0 : last;
  const Wide direction = subscript.step < 0 ? -1 : 1;
  return make_slice(first, limit + (subscript.includes_limit || !subscript.limit ? direction : 0),
                    subscript.step);
}

}  // namespace

uint64_t ArrayView::count_elements() const {
  uint64_t total = 1;
  for (const Dimension& dimension : dimensions) {
    if (dimension.count == 0) return 0;
    if (!dimension.count || __builtin_mul_overflow(total, *dimension.count, &total)) total = UINT64_MAX;
  }
  return total;
}

Status apply_subscript(ArrayView& view, const Subscript& subscript, Notation notation) {
  if (view.sliced_count >= view.dimensions.size())
    return make_error(EINVAL, "the expression has more subscripts than the array has dimensions");
  const auto dimension = view.dimensions.begin() + static_cast<ptrdiff_t>(view.sliced_count);
  const bool is_python = notation == Notation::kPython;
  const Result<Slice> slice = is_python ? resolve_python_subscript(subscript, dimension->count.value_or(0))
                                        : resolve_native_subscript(subscript, *dimension);
  if (!slice) return forward_error(slice);
  for (const Wide offset : {slice->offset, slice->offset + (slice->count - 1) * subscript.step}) {
    if (slice->count == 0 || !dimension->count || (offset >= 0 && offset < *dimension->count)) continue;
    const Wide base = is_python ? 0 : dimension->first_index;
    const Wide index = subscript.is_slice ? base + offset : subscript.first.value_or(0);
    if (dimension->count == 0) return make_error(ERANGE, "index {} is out of bounds: the length is 0", index);
    return make_error(ERANGE, "index {} is outside of the bounds {} to {}", index, base,
                      base + *dimension->count - 1);
  }
  view.address += static_cast<uint64_t>(slice->offset) * static_cast<uint64_t>(dimension->byte_stride);
  if (!subscript.is_slice) {
    view.dimensions.erase(dimension);
    return {};
  }
  *dimension = {static_cast<uint64_t>(slice->count),
                static_cast<int64_t>(Wide{dimension->byte_stride} * subscript.step),
                static_cast<int64_t>(dimension->first_index + slice->offset * dimension->index_step),
                static_cast<int64_t>(Wide{dimension->index_step} * subscript.step)};
  ++view.sliced_count;
  return {};
}

std::string format_indexes(const ArrayView& view, std::span<const uint64_t> offsets, Notation notation) {
  std::string text;
  for (size_t index = 0; index < offsets.size(); ++index) {
    const Dimension& dimension = view.dimensions[index];
    text +=
        index == 0 ? (notation == Notation::kFortran ? "(" : "[") : (notation == Notation::kC ? "][" : ",");
    text += std::to_string(
        static_cast<int64_t>(dimension.first_index + Wide{offsets[index]} * dimension.index_step));
  }
  if (!text.empty()) text += notation == Notation::kFortran ? ')' : ']';
  return text;
}

void visit_elements(const ArrayView& view, Notation notation,
                    absl::FunctionRef<bool(const std::string&, uint64_t)> visit) {
  const size_t rank = view.dimensions.size();
  std::vector<uint64_t> offsets(rank);
  uint64_t address = view.address;
  for (uint64_t count = view.count_elements(); count > 0; --count) {
    if (!visit(format_indexes(view, offsets, notation), address)) return;
    for (size_t level = 0; level < rank; ++level) {
      const size_t index = notation == Notation::kFortran ? level : rank - 1 - level;
      const auto stride = static_cast<uint64_t>(view.dimensions[index].byte_stride);
      address += stride;
      if (++offsets[index] != view.dimensions[index].count) break;
      address -= std::exchange(offsets[index], 0) * stride;
    }
  }
}

}  // namespace tgfs::values
