#include "provider/values/array_summary.h"

#include <algorithm>
#include <climits>
#include <numeric>

#include "base/common/digest.h"
#include "base/common/memory_budget.h"
#include "base/common/text.h"
#include "provider/values/statistics.h"

namespace tgfs::values {
namespace {

// A block stays in the L2 cache between its copy, its statistics and its digest.
constexpr uint64_t kBlockBytes = uint64_t{256} << 10;
// Up to this stride, a copy of the gaps costs less than a range for each element.
constexpr int64_t kMaxGatheredStride = 512;

uint64_t get_magnitude(int64_t stride) { return stride < 0 ? -static_cast<uint64_t>(stride) : stride; }

// Returns the indexes of the dimensions, from the one that varies fastest.
std::vector<size_t> sort_dimensions(const ArrayView& view) {
  std::vector<size_t> order(view.dimensions.size());
  std::iota(order.begin(), order.end(), 0);
  // A stride of 0 repeats the elements, and comes last.
  std::ranges::stable_sort(
      order, {}, [&](size_t index) { return get_magnitude(view.dimensions[index].byte_stride) - 1; });
  std::erase_if(order, [&](size_t index) { return view.dimensions[index].count == 1; });
  return order;
}

// Returns the dimensions in that order, with adjacent ones combined. There is at least one.
std::vector<Dimension> merge_dimensions(const ArrayView& view, uint64_t element_size) {
  std::vector<Dimension> merged;
  for (const size_t index : sort_dimensions(view)) {
    const Dimension& next = view.dimensions[index];
    const uint64_t count = merged.empty() ? 0 : merged.back().count.value_or(0);
    if (count != 0 && __int128_t{merged.back().byte_stride} * count == next.byte_stride) {
      merged.back().count = count * next.count.value_or(0);
    } else {
      merged.push_back(next);
    }
  }
  if (merged.empty()) merged.push_back({1, static_cast<int64_t>(element_size)});
  return merged;
}

// Copies elements into blocks, and passes each block to the statistics and the digest.
class ArrayScanner {
 public:
  // Gets each block of elements first. It may change them, and returns the bytes that the statistics count.
  using BlockFilter = std::function<std::string_view(std::span<char> block)>;

  ArrayScanner(NumberType type, uint64_t element_count, const RangeReader& read_ranges,
               BlockFilter filter_block = {})
      : size_(type.size),
        read_ranges_(read_ranges),
        filter_block_(std::move(filter_block)),
        block_(std::clamp<uint64_t>(element_count, 1, kBlockBytes / size_) * size_),
        statistics_(make_statistics(type)) {}

  Status add_view(const ArrayView& view) {
    // Equal bytes in another order of the dimensions are another array.
    add_digest(compute_digest(encode_value(sort_dimensions(view))));
    const std::vector<Dimension> dimensions = merge_dimensions(view, size_);
    const uint64_t row_length = dimensions.front().count.value_or(0);
    const uint64_t row_count = row_length == 0 ? 0 : view.count_elements() / row_length;
    for (uint64_t row = 0; row < row_count; ++row) {
      uint64_t address = view.address;
      uint64_t rest = row;
      for (const Dimension& dimension : std::span(dimensions).subspan(1)) {
        const uint64_t count = dimension.count.value_or(1);
        address += rest % count * static_cast<uint64_t>(dimension.byte_stride);
        rest /= count;
      }
      if (Status status = add_row(address, row_length, dimensions.front().byte_stride); !status)
        return status;
    }
    return {};
  }

  // Equal bytes in rows of other lengths are another array.
  void add_shape(const ArrayPart& part) {
    add_digest(compute_digest(part.indexes));
    for (const Dimension& dimension : part.view.dimensions)
      add_digest(compute_digest(get_bytes(dimension.count.value_or(0))));
  }

  Status finish_block() {
    if (Status status = read_pending_ranges(); !status) return status;
    const std::span block(reinterpret_cast<char*>(block_.data()), std::exchange(used_size_, 0));
    const std::string_view bytes =
        filter_block_ ? filter_block_(block) : std::string_view(block.data(), block.size());
    statistics_->add_elements(bytes);
    add_digest(compute_digest(bytes));
    return {};
  }

  const Statistics& get_statistics() const { return *statistics_; }
  Digest get_digest() const { return digest_; }
  void add_digest(const Digest& digest) { digest_ = compute_digest(get_bytes(std::array{digest_, digest})); }

 private:
  Status read_pending_ranges() {
    if (ranges_.empty()) return {};
    const uint64_t size = std::exchange(pending_size_, 0);
    Status status = read_ranges_(ranges_, std::span(block_).subspan(used_size_ - size, size));
    ranges_.clear();
    return status;
  }

  Status add_range(uint64_t address, uint64_t size) {
    ranges_.push_back({address, address + size});
    used_size_ += size;
    pending_size_ += size;
    return ranges_.size() == kMaxRangeCount ? read_pending_ranges() : Status();
  }

  Status gather_elements(uint64_t address, uint64_t count, uint64_t stride) {
    gaps_.resize((count - 1) * stride + size_);
    const Range range{address, address + gaps_.size()};
    return read_pending_ranges()
        .and_then([&] {
          return read_ranges_({&range, 1}, gaps_);
        })
        .map([&] {
          for (uint64_t index = 0; index < count; ++index, used_size_ += size_)
            std::memcpy(&block_[used_size_], &gaps_[index * stride], size_);
        });
  }

  Status add_row(uint64_t address, uint64_t length, int64_t signed_stride) {
    const auto stride = static_cast<uint64_t>(signed_stride);
    const bool has_small_gaps = signed_stride > 0 && signed_stride <= kMaxGatheredStride && stride != size_;
    while (length > 0) {
      uint64_t count = std::min(length, (block_.size() - used_size_) / size_);
      if (stride != size_) count = std::min(count, has_small_gaps ? kBlockBytes / stride : 1);
      Status status =
          has_small_gaps ? gather_elements(address, count, stride) : add_range(address, count * size_);
      if (status && used_size_ == block_.size()) status = finish_block();
      if (!status) return status;
      address += count * stride;
      length -= count;
    }
    return {};
  }

  const uint64_t size_;  // Of an element.
  const RangeReader& read_ranges_;
  const BlockFilter filter_block_;
  std::vector<std::byte> block_;
  uint64_t used_size_ = 0;
  std::vector<Range> ranges_;  // Have yet to be read into the last `pending_size_` bytes of `used_size_`.
  uint64_t pending_size_ = 0;
  std::vector<std::byte> gaps_;
  std::unique_ptr<Statistics> statistics_;
  Digest digest_;
};

// `position` counts in the order of the scan.
// The mask of an array, in the order in which an ArrayScanner reads the elements.
class ElementMask {
 public:
  Status read_flags(const ArrayView& mask, const RangeReader& read_ranges) {
    const uint64_t count = mask.count_elements();
    if (Status status = memory_.reserve(count / CHAR_BIT); !status) return status;
    flags_.reserve(count);
    ArrayScanner scanner({NumberType::Kind::kBoolean, 1}, count, read_ranges, [this](std::span<char> block) {
      flags_.insert(flags_.end(), block.begin(), block.end());
      return std::string_view(block.data(), block.size());
    });
    return scanner.add_view(mask).and_then([&] { return scanner.finish_block(); }).map([&] {
      digest = scanner.get_digest();
    });
  }

  // Takes the blocks in their order.
  std::string_view remove_masked_elements(std::span<char> block, size_t element_size) {
    size_t size = 0;
    for (size_t offset = 0; offset < block.size(); offset += element_size) {
      if (flags_[next_position_++]) continue;
      std::memmove(&block[size], &block[offset], element_size);
      size += element_size;
    }
    return {block.data(), size};
  }

  // Converts a position among the unmasked elements to one among all.
  uint64_t find_position(uint64_t unmasked_position) const {
    for (uint64_t position = 0; position < flags_.size(); ++position) {
      if (!flags_[position] && unmasked_position-- == 0) return position;
    }
    return unmasked_position;
  }

  Digest digest;

 private:
  MemoryReservation memory_{get_process_budget()};
  std::vector<bool> flags_;
  uint64_t next_position_ = 0;
};

std::string format_position(const Array& array, uint64_t position) {
  for (const auto& [indexes, view] : array.parts) {
    if (position >= view.count_elements()) {
      position -= view.count_elements();
      continue;
    }
    std::vector<uint64_t> offsets(view.dimensions.size());
    for (const size_t index : sort_dimensions(view)) {
      const uint64_t count = view.dimensions[index].count.value_or(1);
      offsets[index] = position % count;
      position /= count;
    }
    return indexes + format_indexes(view, offsets, array.notation);
  }
  return "";
}

}  // namespace

uint64_t Array::count_elements() const {
  uint64_t total = 0;
  for (const ArrayPart& part : parts) {
    if (__builtin_add_overflow(total, part.view.count_elements(), &total)) return UINT64_MAX;
  }
  return total;
}

std::optional<uint64_t> Array::find_common_length(size_t index) const {
  const auto count = parts.front().view.dimensions[index].count;
  const auto is_equal = [&](const ArrayPart& part) { return part.view.dimensions[index].count == count; };
  return std::ranges::all_of(parts, is_equal) ? count : std::nullopt;
}

std::string Array::format_shape() const {
  std::vector<uint64_t> lengths = outer_shape;
  for (size_t index = 0; !parts.empty() && index < parts.front().view.dimensions.size(); ++index)
    lengths.push_back(find_common_length(index).value_or(UINT64_MAX));
  std::vector<std::string> texts;
  for (const uint64_t length : lengths) texts.push_back(length == UINT64_MAX ? "*" : std::to_string(length));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

tl::unexpected<Error> make_unreadable_array_error() {
  return make_error(
      EFAULT,
      "a part of the array is not in the process's readable memory, or is shared memory without a name that "
      "the process has not touched, which a read would allocate; select a slice");
}

RangeReader make_range_reader(unwind::Memory& memory) {
  return [&memory](std::span<const Range> ranges, std::span<std::byte> buffer) -> Status {
    for (const Range& range : ranges) {
      const uint64_t size = range.end - range.begin;
      if (memory.read_bytes(range.begin, buffer.first(size)) != size) return make_unreadable_array_error();
      buffer = buffer.subspan(size);
    }
    return {};
  };
}

Result<std::string> summarize_array(const Array& array, const RangeReader& read_ranges) {
  const uint64_t count = array.count_elements();
  if (count == UINT64_MAX)
    return make_error(EOVERFLOW, "the array has the invalid shape {}", array.format_shape());
  std::string text = fmt::format("type: {}\nshape: {}\ncount: {}\n",
                                 escape_control_characters(array.type_name), array.format_shape(), count);
  if (!array.device.empty()) text += fmt::format("device: {}\n", array.device);
  if (!array.number || !make_statistics(*array.number) ||
      (array.mask && sort_dimensions(*array.mask) != sort_dimensions(array.parts.front().view))) {
    for (const char* name : {"min", "max", "nan_count", "infinity_count", "digest"})
      text += fmt::format("{}: <unavailable>\n", name);
    return text;
  }
  MemoryReservation memory(get_process_budget());
  if (const Status status = memory.reserve(3 * kBlockBytes); !status) return forward_error(status);
  ElementMask mask;
  ArrayScanner::BlockFilter filter_block;
  if (array.mask) {
    if (const Status status = mask.read_flags(*array.mask, read_ranges); !status)
      return forward_error(status);
    filter_block = [&, size = array.number->size](std::span<char> block) {
      return mask.remove_masked_elements(block, size);
    };
  }
  ArrayScanner scanner(*array.number, count, read_ranges, filter_block);
  if (array.mask) scanner.add_digest(mask.digest);
  const bool is_jagged = array.format_shape().find('*') != std::string::npos;
  for (const ArrayPart& part : array.parts) {
    if (is_jagged) scanner.add_shape(part);
    if (const Status status = scanner.add_view(part.view); !status) return forward_error(status);
  }
  if (const Status status = scanner.finish_block(); !status) return forward_error(status);
  const Statistics& statistics = scanner.get_statistics();
  if (const auto extremes = statistics.format_extremes(array.notation))
    text += fmt::format("min: {}\nmax: {}\n", extremes->first, extremes->second);
  text +=
      fmt::format("nan_count: {}\ninfinity_count: {}\n", statistics.nans.count, statistics.infinities.count);
  for (const auto& [name, found] : {std::pair("nan", statistics.nans), {"infinity", statistics.infinities}}) {
    if (found.count != 0)
      text += fmt::format("first_{}: {}\n", name,
                          format_position(array, mask.find_position(found.first_position)));
  }
  return text + fmt::format("digest: {:016x}{:016x}\n", scanner.get_digest().high, scanner.get_digest().low);
}

}  // namespace tgfs::values
