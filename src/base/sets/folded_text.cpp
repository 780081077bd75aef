#include "base/sets/folded_text.h"

#include <algorithm>

#include "base/sets/number_range.h"

namespace tgfs {

void FoldedText::append_range_list(const NamePattern& pattern, std::string_view ranges) {
  if (&pattern != pattern_) start_term(pattern);
  text_.resize(size_);
  size_ = text_.append(ranges).size();
  next_value_ = kNoValue;
}

std::string FoldedText::take_text() {
  if (pattern_ != nullptr) finish_term();
  return single_names_.size() > 1 ? fold_single_names() : std::move(text_);
}

std::string FoldedText::fold_single_names() const {
  const std::string_view text = text_;
  const auto split_at_prefix_number = [text](const SingleName& name) {
    NameParts parts = split_name(text.substr(name.begin, name.prefix_size));
    parts.suffix = {parts.suffix.data(), text.data() + name.end};
    return parts;
  };
  const NamePattern number_pattern{.has_number = true};
  std::string folded;
  size_t copied_size = 0;
  for (size_t begin = 0, end = 0; begin < single_names_.size(); begin = end) {
    const NameParts first = split_at_prefix_number(single_names_[begin]);
    FoldedText numbers;
    for (; end < single_names_.size(); ++end) {
      const NameParts parts = split_at_prefix_number(single_names_[end]);
      const bool is_adjacent = end == begin || single_names_[end].begin == single_names_[end - 1].end + 1;
      if (!is_adjacent || parts.prefix != first.prefix || parts.suffix != first.suffix) break;
      numbers.append_range(number_pattern, parts.digit_count, parts.value, 1);
    }
    if (end - begin == 1) continue;
    folded += fmt::format("{}{}[{}]{}", text.substr(copied_size, single_names_[begin].begin - copied_size),
                          first.prefix, numbers.take_text(), first.suffix);
    copied_size = single_names_[end - 1].end;
  }
  folded += text.substr(copied_size);
  return folded;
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
  } else if (single_names_.size() < kMaxExpandedRunCount && split_name(pattern_->prefix).digit_count > 0 &&
             std::ranges::none_of(term, [](char character) {
               return character == '%' || character == '/' || character == '[';
             })) {
    single_names_.push_back({term_begin_, pattern_->prefix.size(), text_.size()});
  }
}

// `resize` fills the new bytes, so the scratch space grows with the term and stays within the L1 cache.
void FoldedText::grow_text() {
  constexpr size_t kMaxScratchBytes = 1024;
  text_.resize(size_ + kMaxRangeBytes + std::min(size_ - list_begin_, kMaxScratchBytes));
}

}  // namespace tgfs
