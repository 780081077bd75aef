#include "tgfs/stacks/rank_set.h"

#include "base/common/parsing.h"
#include "base/sets/name_set.h"

namespace tgfs::stacks {

uint64_t RankSet::front() const { return values_ ? values_->front() : parse_leading_number(text_.view); }

uint64_t RankSet::back() const {
  if (values_) return values_->get_ranges().back().end - 1;
  return parse_leading_number(text_.view.substr(text_.view.find_last_of(",-") + 1));
}

const RangeSet& RankSet::get_values() const {
  if (!values_) values_ = parse_range_list(text_.view).value();
  return *values_;
}

RangeSet RankSet::select_below(uint64_t end) const {
  const RangeSet bounds = RangeSet::from_range(0, end);
  for (size_t size = 64; !values_ && size < text_.view.size() / 2; size *= 2) {
    const size_t comma = text_.view.find(',', size);
    if (parse_leading_number(text_.view.substr(comma + 1)) >= end)
      return parse_range_list(text_.view.substr(0, comma)).value() & bounds;
  }
  return get_values() & bounds;
}

Bytes RankSet::format_ranks(const RankNames& names) const {
  return text_.view.empty() ? make_bytes(names.format_set(get_values())) : text_;
}

}  // namespace tgfs::stacks
