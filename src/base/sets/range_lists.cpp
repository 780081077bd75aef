#include "base/sets/range_lists.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

namespace tgfs {
namespace {

// The numbers of a block differ only in their last four digits.
constexpr size_t kBlockDigitCount = 4;
constexpr uint32_t kBlockSize = 10'000;
// Each label takes eight bytes in each block.
constexpr uint32_t kMaxLabelCount = 2048;

// A token is a printed number with the separator before it: the number's offset in its block, and this flag.
using Token = uint16_t;
constexpr int kRangeEndShift = 15;  // The separator is `-` instead of `,`.
static_assert(',' + 1 == '-' && kBlockSize < 1 << kRangeEndShift);

constexpr auto kBlockDigits = [] {
  std::array<std::array<char, kBlockDigitCount>, kBlockSize> table{};
  for (size_t value = 0; value < kBlockSize; ++value) {
    for (size_t index = 0; index < kBlockDigitCount; ++index)
      table[value][index] = static_cast<char>('0' + value / kPowersOfTen[kBlockDigitCount - 1 - index] % 10);
  }
  return table;
}();

struct Block {
  std::vector<Token> tokens;      // Sorted by label, then by number.
  std::vector<uint16_t> offsets;  // Of each label's first token, then the token count.

  std::span<const Token> get_tokens(uint32_t label) const {
    return std::span(tokens).subspan(offsets[label], offsets[label + 1] - offsets[label]);
  }
};

// The label of each number of a block, between those of the numbers before and after it.
using BlockLabels = std::array<uint16_t, kBlockSize + 2>;

// A number without a name or a label gets `skipped_label`.
template <typename Label>
void gather_labels(std::span<const NameSpan> spans, std::span<const Label> labels, uint64_t first,
                   uint16_t skipped_label, BlockLabels& output) {
  output.fill(skipped_label);
  const uint64_t begin = std::max<uint64_t>(first, 1) - 1;
  const uint64_t end = first + kBlockSize + 1;
  auto span = std::ranges::upper_bound(spans, begin, {},
                                       [](const NameSpan& other) { return other.first + other.count; });
  for (; span != spans.end() && span->first < end; ++span) {
    const uint64_t number = std::max(span->first, begin);
    const size_t count = std::min(span->first + span->count, end) - number;
    const size_t stride = span->index_stride;
    const Label* source = &labels[span->get_index(number - span->first)];
    uint16_t* target = &output[number + 1 - first];
    const auto narrow_label = [limit = static_cast<Label>(skipped_label)](Label label) {
      return static_cast<uint16_t>(std::min(label, limit));
    };
    if (stride == 1) {
      std::transform(source, source + count, target, narrow_label);  // The compiler vectorizes this case.
    } else {
      for (size_t index = 0; index < count; ++index) target[index] = narrow_label(source[index * stride]);
    }
  }
}

// A counting sort. No branch depends on a label.
Block sort_tokens(const BlockLabels& labels, uint16_t skipped_label) {
  // A number inside a range is not printed, and sorts with the skipped ones.
  std::array<uint16_t, kBlockSize> keys;
  std::array<Token, kBlockSize> tokens;
  uint16_t token_count = 0;
  for (uint16_t offset = 0; offset < uint16_t{kBlockSize}; ++offset) {
    const uint16_t label = labels[offset + 1];
    const uint16_t previous_difference = label ^ labels[offset];
    const uint16_t next_difference = label ^ labels[offset + 2];
    keys[offset] = (previous_difference | next_difference) == 0 ? skipped_label : label;
    tokens[offset] = offset | (previous_difference == 0 ? 1 << kRangeEndShift : 0);
    token_count += keys[offset] != skipped_label ? 1 : 0;
  }
  Block block{.offsets = std::vector<uint16_t>(skipped_label + 1)};
  if (token_count == 0) return block;

  // Each part of the block has its own counters, so that equal labels seldom wait for each other's store.
  constexpr size_t kLaneCount = 4;
  constexpr size_t kLaneSize = kBlockSize / kLaneCount;
  std::vector<std::array<uint32_t, kLaneCount>> positions(skipped_label + 1);
  for (size_t offset = 0; offset < kLaneSize; ++offset) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) ++positions[keys[lane * kLaneSize + offset]][lane];
  }
  for (uint32_t label = 0, end = 0; label <= skipped_label; ++label) {
    block.offsets[label] = static_cast<uint16_t>(end);
    for (uint32_t& position : positions[label]) end += std::exchange(position, end);
  }
  std::array<Token, kBlockSize> sorted;
  for (size_t offset = 0; offset < kLaneSize; ++offset) {
    for (size_t lane = 0; lane < kLaneCount; ++lane)
      sorted[positions[keys[lane * kLaneSize + offset]][lane]++] = tokens[lane * kLaneSize + offset];
  }
  block.tokens.assign(sorted.begin(), sorted.begin() + token_count);
  return block;
}

// Consecutive blocks, which one thread sorts. A label's tokens are contiguous, so that the hardware
// prefetches them: the thread that prints them finds them in another core's cache.
struct Slice {
  size_t block_count = 0;
  std::vector<Token> tokens;      // Sorted by label, then by number.
  std::vector<uint32_t> offsets;  // Of the first token of each label in each block, then the token count.

  std::span<const Token> get_tokens(uint32_t label, size_t block) const {
    const size_t index = label * block_count + block;
    return std::span(tokens).subspan(offsets[index], offsets[index + 1] - offsets[index]);
  }
};

Slice join_blocks(std::span<const Block> blocks, uint32_t label_count) {
  Slice slice{.block_count = blocks.size(), .offsets = {0}};
  size_t token_count = 0;
  for (const Block& block : blocks) token_count += block.tokens.size();
  slice.tokens.reserve(token_count);
  slice.offsets.reserve(blocks.size() * label_count + 1);
  for (uint32_t label = 0; label < label_count; ++label) {
    for (const Block& block : blocks) {
      const std::span<const Token> tokens = block.get_tokens(label);
      slice.tokens.insert(slice.tokens.end(), tokens.begin(), tokens.end());
      slice.offsets.push_back(static_cast<uint32_t>(slice.tokens.size()));
    }
  }
  return slice;
}

class RangeList final : public LazyText {
 public:
  RangeList(std::shared_ptr<const std::vector<Slice>> slices, size_t block_count, uint32_t label)
      : slices_(std::move(slices)), label_(label), first_text_(format_first_block(get_tokens(0))) {
    ends_.reserve(block_count);
    ends_.push_back(static_cast<uint32_t>(first_text_.size()));
    for (size_t block = 1; block < block_count; ++block) {
      const size_t count = get_tokens(block).size();
      token_count_ += count;
      ends_.push_back(static_cast<uint32_t>(ends_.back() + count * get_token_size(block)));
    }
  }

  uint64_t size() const override { return std::max(ends_.back(), 1U) - 1; }

  uint64_t count_storage_bytes() const override {
    return token_count_ * sizeof(Token) + first_text_.size() + ends_.size() * 2 * sizeof(uint32_t);
  }

  void copy_range(uint64_t offset, std::span<char> destination) const override {
    // Holds a token, and what `write_tokens` stores beyond it.
    constexpr size_t kPaddingBytes = 32;
    char* output = destination.data();
    char* const end = output + destination.size();
    ++offset;  // The first token's separator is no part of the text.
    size_t block = std::ranges::upper_bound(ends_, offset) - ends_.begin();
    size_t first_token = 0;
    size_t skipped_size = 0;  // Of the first token.
    if (block == 0) {
      output += first_text_.copy(output, destination.size(), offset);
      ++block;
    } else {
      first_token = (offset - ends_[block - 1]) / get_token_size(block);
      skipped_size = (offset - ends_[block - 1]) % get_token_size(block);
    }
    for (; output < end; ++block) {
      const size_t token_size = get_token_size(block);
      for (auto tokens = get_tokens(block).subspan(std::exchange(first_token, 0));
           !tokens.empty() && output < end;) {
        const auto free_size = static_cast<size_t>(end - output);
        if (skipped_size == 0 && free_size >= kPaddingBytes + token_size) {
          const size_t count = std::min(tokens.size(), (free_size - kPaddingBytes) / token_size);
          output = write_tokens(output, block, tokens.first(count));
          tokens = tokens.subspan(count);
          continue;
        }
        std::array<char, kPaddingBytes> text{};
        write_tokens(text.data(), block, tokens.first(1));
        output +=
            std::string_view(text.data(), token_size).copy(output, free_size, std::exchange(skipped_size, 0));
        tokens = tokens.subspan(1);
      }
    }
  }

 private:
  static char get_separator(Token token) { return static_cast<char>(',' + (token >> kRangeEndShift)); }
  static uint32_t get_offset(Token token) { return token & ((1 << kRangeEndShift) - 1); }
  static size_t get_token_size(size_t block) { return 1 + count_digits(block, 1) + kBlockDigitCount; }

  std::span<const Token> get_tokens(size_t block) const {
    const size_t blocks_per_slice = slices_->front().block_count;
    return (*slices_)[block / blocks_per_slice].get_tokens(label_, block % blocks_per_slice);
  }

  static std::string format_first_block(std::span<const Token> tokens) {
    std::string text(tokens.size() * (1 + kBlockDigitCount), '\0');
    char* output = text.data();
    size_t digit_count = 1;
    for (const Token token : tokens) {
      while (get_offset(token) >= kPowersOfTen[digit_count]) ++digit_count;
      *output++ = get_separator(token);
      const uint32_t digits =
          std::bit_cast<uint32_t>(kBlockDigits[get_offset(token)]) >> (8 * (kBlockDigitCount - digit_count));
      std::memcpy(std::exchange(output, output + digit_count), &digits, sizeof digits);
    }
    text.resize(output - text.data());
    return text;
  }

  static char* write_tokens(char* output, size_t block, std::span<const Token> tokens) {
    // The separator and the leading digits, for each separator.
    std::array<std::array<char, sizeof(uint64_t)>, 2> heads{{{','}, {'-'}}};
    const fmt::format_int digits(block);
    for (auto& head : heads) std::copy_n(digits.data(), std::min(digits.size(), head.size() - 1), &head[1]);
    constexpr size_t kPrefetchBytes = 1024;
    const size_t head_size = 1 + digits.size();
#pragma GCC unroll 4
    for (const Token& stored_token : tokens) {
      __builtin_prefetch(reinterpret_cast<const char*>(&stored_token) + kPrefetchBytes);
      const Token token = stored_token;
      std::memcpy(output, heads[token >> kRangeEndShift].data(), sizeof(uint64_t));
      std::memcpy(output + head_size, kBlockDigits[get_offset(token)].data(), kBlockDigitCount);
      output += head_size + kBlockDigitCount;
    }
    return output;
  }

  std::shared_ptr<const std::vector<Slice>> slices_;
  uint32_t label_;
  uint64_t token_count_ = 0;
  std::string first_text_;      // Of block 0, whose numbers differ in length.
  std::vector<uint32_t> ends_;  // The offset after each block's text, counting the first separator.
};

}  // namespace

bool can_build_range_lists(const SortedNames& names, uint32_t label_count) {
  if (label_count > kMaxLabelCount || names.patterns != std::vector{NamePattern{.has_number = true}})
    return false;
  uint64_t name_count = 0;
  uint64_t end = 0;
  for (const NameSpan& span : names.spans) {
    if (span.first < end || get_width(span.first, span.digit_count) != 1) return false;
    name_count += span.count;
    end = span.first + span.count;
  }
  constexpr uint64_t kMaxNumbersPerName = 8;
  return name_count >= uint64_t{2} * kBlockSize && end <= name_count * kMaxNumbersPerName;
}

template <typename Label>
std::vector<std::shared_ptr<const LazyText>> build_range_lists(const SortedNames& names,
                                                               std::span<const Label> labels,
                                                               uint32_t label_count,
                                                               ParallelRunner run_tasks) {
  const uint64_t last_number = names.spans.back().first + names.spans.back().count - 1;
  const size_t block_count = last_number / kBlockSize + 1;
  // Enough slices for all threads, each of which stays in the L2 cache.
  const size_t blocks_per_slice = std::clamp<size_t>(block_count / 16, 4, 16);
  const auto slices = std::make_shared<std::vector<Slice>>((block_count - 1) / blocks_per_slice + 1);
  const auto skipped_label = static_cast<uint16_t>(label_count);
  run_tasks(slices->size(), [&](size_t index) {
    BlockLabels block_labels;
    std::vector<Block> blocks;
    for (size_t block = index * blocks_per_slice; block < block_count && blocks.size() < blocks_per_slice;
         ++block) {
      gather_labels<Label>(names.spans, labels, block * kBlockSize, skipped_label, block_labels);
      blocks.push_back(sort_tokens(block_labels, skipped_label));
    }
    (*slices)[index] = join_blocks(blocks, label_count);
  });
  std::vector<std::shared_ptr<const LazyText>> lists;
  for (uint32_t label = 0; label < label_count; ++label)
    lists.push_back(std::make_shared<RangeList>(slices, block_count, label));
  return lists;
}

template std::vector<std::shared_ptr<const LazyText>> build_range_lists(const SortedNames&,
                                                                        std::span<const uint8_t>, uint32_t,
                                                                        ParallelRunner);
template std::vector<std::shared_ptr<const LazyText>> build_range_lists(const SortedNames&,
                                                                        std::span<const uint32_t>, uint32_t,
                                                                        ParallelRunner);

}  // namespace tgfs
