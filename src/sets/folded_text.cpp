#include "sets/folded_text.h"

#include <algorithm>

#include "sets/number_range.h"

namespace tgfs {
namespace {

bool needs_brackets(const NamePattern& pattern) { return !pattern.prefix.empty() || !pattern.suffix.empty(); }

}  // namespace

std::string FoldedText::take_text() {
  if (pattern_ != nullptr) finish_term();
  return std::move(text_);
}

void FoldedText::start_term(const NamePattern& pattern) {
  if (pattern_ != nullptr) {
    finish_term();
    text_ += ',';
  }
  pattern_ = &pattern;
  term_begin_ = text_.size();
  append_escaped(text_, pattern.prefix);
  if (needs_brackets(pattern)) text_ += '[';
  size_ = list_begin_ = text_.size();
}

void FoldedText::finish_term() {
  text_.resize(size_);
  if (!needs_brackets(*pattern_)) return;
  const bool is_single_name = size_ - list_begin_ == width_;
  if (is_single_name) {
    text_.erase(list_begin_ - 1, 1);
  } else {
    text_ += ']';
  }
  append_escaped(text_, pattern_->suffix);
  const std::string_view term = std::string_view(text_).substr(term_begin_);
  if (term == "all") {
    text_.replace(term_begin_, 1, "%61");
  } else if (has_range_syntax(term)) {
    text_.replace(text_.find('-', term_begin_), 1, "%2D");
  }
}

// `resize` fills the new bytes, so the scratch space grows with the term and stays within the L1 cache.
void FoldedText::grow_text() {
  constexpr size_t kMaxScratchBytes = 1024;
  text_.resize(size_ + kMaxRangeBytes + std::min(size_ - list_begin_, kMaxScratchBytes));
}

}  // namespace tgfs
