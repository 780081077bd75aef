// What the evaluators of all source languages share: the forms of a value's text, and their limits.
#pragma once

#include "provider/values/array_summary.h"

namespace tgfs::values {

enum class Form : uint8_t {
  kLine,    // As in `variables` and `globals/`, without members or elements.
  kLeaves,  // As in `values/`.
  kSummary
};

inline constexpr size_t kMaxLeafCount = 16384;
// An array within another value has a single line if it has more elements.
inline constexpr size_t kMaxNestedElementCount = 256;
// A larger array is not read while a thread is stopped.
inline constexpr size_t kMaxPausedElementCount = 4096;

// The text, or an array that is to be summarized after its process has resumed.
using Evaluation = std::variant<std::string, Array>;

// Summarizes a small array at once.
Result<Evaluation> request_summary(Array array, unwind::Memory& memory);

// A line `PATH: VALUE` for each member or element. A value without any is a line by itself.
class LeafLines {
 public:
  // Returns false once a limit has been reached.
  bool add_leaf(std::string_view path, std::string_view value);
  void record_omission() { has_omissions_ = true; }
  std::string take_text() &&;

 private:
  std::string text_;
  size_t count_ = 0;
  bool has_omissions_ = false;
};

// Returns the path of the member `name` of the value at `path`.
std::string append_member(const std::string& path, std::string_view name, Notation notation);

}  // namespace tgfs::values
