// Builds the folded text of one set from its names in sorted order.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <vector>

#include "base/sets/sorted_names.h"

namespace tgfs {

constexpr bool fits_one_word(uint8_t digit_count) {
  return digit_count > 0 && digit_count <= sizeof(uint64_t) && std::endian::native == std::endian::little;
}

// Returns the ASCII digits of `value` from the lowest byte up. Requires `fits_one_word(digit_count)`.
constexpr uint64_t encode_digits(uint64_t value, uint8_t digit_count) {
  // Divides all lanes of one word at once: two lanes of 4 digits, four of 2 digits, then eight of 1 digit.
  const uint64_t quads = (value / 10000) | ((value % 10000) << 32);
  const uint64_t hundreds = ((quads * 10486) >> 20) & 0x0000007F0000007F;
  const uint64_t pairs = hundreds | ((quads - hundreds * 100) << 16);
  const uint64_t tens = ((pairs * 103) >> 10) & 0x000F000F000F000F;
  return (tens | ((pairs - tens * 10) << 8) | 0x3030303030303030) >> (64 - 8 * digit_count);
}

// Writes exactly `digit_count` digits, and may overwrite up to 8 bytes at `output`. Returns their end.
inline char* write_number(char* output, uint64_t value, uint8_t digit_count) {
  if (fits_one_word(digit_count)) {
    const uint64_t digits = encode_digits(value, digit_count);
    std::memcpy(output, &digits, sizeof digits);
  } else {
    for (size_t index = digit_count; index-- > 0; value /= 10) {
      output[index] = static_cast<char>('0' + value % 10);
    }
  }
  return output + digit_count;
}

class FoldedText {
 public:
  void reserve(size_t size) { text_.reserve(size); }

  // Appends the `count` names from number `first`, in sorted order. A duplicate name is printed again.
  void append_range(const NamePattern& pattern, uint8_t digit_count, uint64_t first, uint32_t count) {
    if (&pattern != pattern_ || digit_count == 0) start_term(pattern);
    if (text_.size() - size_ < kMaxRangeBytes) grow_text();
    char* const text = text_.data();
    char* output = text + size_;
    const bool is_continuation = first == next_value_ && count_digits(first, width_) == digit_count;
    if (is_continuation) {
      output = text + first_bound_end_;
    } else {
      *output++ = ',';
      output = write_number(output, first, digit_count);
      first_bound_end_ = static_cast<size_t>(output - text);
      width_ = digit_count;
    }
    if (is_continuation || count > 1) {
      *output++ = '-';
      output = write_number(output, first + count - 1, digit_count);
    }
    size_ = static_cast<size_t>(output - text);
    next_value_ = first + count;
  }

  // Appends the text of complete ranges, each with a comma before it.
  void append_range_list(const NamePattern& pattern, std::string_view ranges);

  std::string take_text();

 private:
  static constexpr uint64_t kNoValue = UINT64_MAX;
  static constexpr size_t kMaxRangeBytes = 2 * (kMaxDigitCount + 1);

  // A term with one name whose prefix has a number too, such as `node12-ib0`.
  struct SingleName {
    size_t begin = 0;
    size_t prefix_size = 0;
    size_t end = 0;
  };

  // Returns the text with `node1-ib0,node2-ib0` folded into `node[1-2]-ib0`.
  std::string fold_single_names() const;
  void start_term(const NamePattern& pattern);
  void finish_term();
  void grow_text();

  std::string text_;  // The bytes from `size_` on are scratch space.
  size_t size_ = 0;
  std::vector<SingleName> single_names_;
  const NamePattern* pattern_ = nullptr;  // Of the current term.
  size_t term_begin_ = 0;
  size_t list_begin_ = 0;       // The offset of the comma before the term's first number.
  size_t first_bound_end_ = 0;  // The offset after the first number of the last range.
  uint64_t next_value_ = 0;     // The number that continues the last range.
  uint8_t width_ = 0;           // The digit count of the first number of the last range.
};

}  // namespace tgfs
