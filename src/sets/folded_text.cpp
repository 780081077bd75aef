#include "sets/folded_text.h"

#include <algorithm>

#include "sets/number_range.h"

namespace tgfs {

void FoldedText::append_range_list(const NamePattern& pattern, std::string_view ranges) {
  if (&pattern != pattern_) start_term(pattern);
  text_.resize(size_);
  size_ = text_.append(ranges).size();
  next_value_ = kNoValue;
}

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
  next_value_ = kNoValue;
  size_ = list_begin_ = text_.size();
}

void FoldedText::finish_term() {
  text_.resize(size_);
  const bool is_range_list = pattern_->prefix.empty() && pattern_->suffix.empty();
  if (is_range_list || std::ranges::all_of(std::string_view(text_).substr(list_begin_ + 1), is_digit)) {
    text_.erase(list_begin_, 1);
  } else {
    text_[list_begin_] = '[';
    text_ += ']';
  }
  if (is_range_list) return;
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
