#include "base/sets/name_set.h"

#include <algorithm>
#include <mutex>
#include <unordered_set>

#include "base/common/lines.h"
#include "base/sets/name_syntax.h"
#include "base/sets/name_table.h"
#include "base/sets/number_range.h"
#include "base/sets/printed_ranges.h"

namespace tgfs {
namespace {

constexpr size_t kMaxDimensionCount = 16;

// The peak memory of an open in which all names are missing. See journal/memory-budgets.md.
constexpr uint64_t kBytesPerRange = 288;
constexpr uint64_t kBytesPerSteppedName = 72;
constexpr uint64_t kBytesPerPattern = 288;  // For each distinct text around the last number.
constexpr uint64_t kCopiesPerTextByte = 8;

// An interval tree visits every range that spans a value. Only ranges with a step can do so without having
// it.
constexpr size_t kMaxSearchedSteppedRangeCount = 16;
// No selector has more values in ranges with a step.
constexpr uint64_t kMaxIndexedValueCount = NameSet::kMaxExpansionBytes / kBytesPerSteppedName;

bool is_stepped(const NumberRange& range) { return range.step > 1 && range.size() > 1; }

// The values of the ranges with a step, which the first search lists and sorts.
class SteppedValues {
 public:
  bool contains(std::span<const NumberRange> ranges, uint64_t value, size_t digit_count) const {
    const std::lock_guard lock(mutex_);
    if (keys_.empty()) {
      for (const NumberRange& range : ranges) {
        for (uint64_t number = range.first; is_stepped(range) && number <= range.last; number += range.step)
          keys_.push_back(get_key(number, count_digits(number, range.width)));
      }
      std::ranges::sort(keys_);
    }
    return std::ranges::binary_search(keys_, get_key(value, digit_count));
  }

 private:
  static uint64_t get_key(uint64_t value, size_t digit_count) { return kPowersOfTen[digit_count] + value; }

  mutable std::mutex mutex_;
  mutable std::vector<uint64_t> keys_;
};

// A range list in brackets, and the text that follows it.
struct Dimension {
  std::vector<NumberRange> ranges;
  std::string suffix;
  uint64_t value_count = 0;  // Saturates above NameSet::kMaxSize.
  bool is_ascending = true;
  // Unless the ranges ascend, an interval tree: sorted by `first`, with each subtree's root at its middle.
  struct TreeNode {
    uint32_t range_index = 0;
    uint32_t max_last_index = 0;  // Of the subtree's range with the highest `last`.
  };
  std::vector<TreeNode> tree;
  std::unique_ptr<SteppedValues> stepped_values;  // If set, `tree` has no range with a step.

  void append_range(const NumberRange& range) {
    if (!ranges.empty() && range.first <= ranges.back().last) is_ascending = false;
    value_count = std::min(value_count + range.size(), NameSet::kMaxSize + 1);
    ranges.push_back(range);
  }

  Status add_range(std::string_view text) {
    return parse_number_range(text).map([this](const NumberRange& range) { append_range(range); });
  }

  void build_tree() {
    if (is_ascending) return;
    size_t stepped_range_count = 0;
    uint64_t stepped_value_count = 0;
    for (const NumberRange& range : ranges) {
      if (!is_stepped(range)) continue;
      ++stepped_range_count;
      stepped_value_count += range.size();
    }
    if (stepped_range_count > kMaxSearchedSteppedRangeCount && stepped_value_count <= kMaxIndexedValueCount)
      stepped_values = std::make_unique<SteppedValues>();
    tree.reserve(ranges.size());
    for (uint32_t index = 0; index < ranges.size(); ++index) {
      if (!stepped_values || !is_stepped(ranges[index])) tree.push_back({index});
    }
    std::ranges::sort(tree, {}, [this](const TreeNode& node) { return ranges[node.range_index].first; });
    set_maxima(tree);
  }

  void set_maxima(std::span<TreeNode> nodes) {
    if (nodes.empty()) return;
    const size_t middle = nodes.size() / 2;
    const auto get_last = [this](const TreeNode& node) { return ranges[node.range_index].last; };
    nodes[middle].max_last_index = std::ranges::max(nodes, {}, get_last).range_index;
    set_maxima(nodes.first(middle));
    set_maxima(nodes.subspan(middle + 1));
  }

  static bool has_value(const NumberRange& range, uint64_t value, size_t digit_count) {
    return value >= range.first && value <= range.last && (value - range.first) % range.step == 0 &&
           count_digits(value, range.width) == digit_count;
  }

  bool search_tree(std::span<const TreeNode> nodes, uint64_t value, size_t digit_count) const {
    const size_t middle = nodes.size() / 2;
    if (nodes.empty() || ranges[nodes[middle].max_last_index].last < value) return false;
    const NumberRange& range = ranges[nodes[middle].range_index];
    return has_value(range, value, digit_count) || search_tree(nodes.first(middle), value, digit_count) ||
           (range.first <= value && search_tree(nodes.subspan(middle + 1), value, digit_count));
  }

  bool contains(uint64_t value, size_t digit_count) const {
    if (stepped_values && stepped_values->contains(ranges, value, digit_count)) return true;
    if (!is_ascending) return search_tree(tree, value, digit_count);
    const auto candidate = std::ranges::lower_bound(ranges, value, {}, &NumberRange::last);
    return candidate != ranges.end() && has_value(*candidate, value, digit_count);
  }
};

// One comma-separated item, such as `r[0-3]n[0-7]`. Adjacent ranges without brackets form one term.
struct Term {
  std::string prefix;
  std::vector<Dimension> dimensions;

  bool is_range_list() const {
    return prefix.empty() && dimensions.size() == 1 && dimensions[0].suffix.empty();
  }
};

std::string_view get_prefix(const Term* term) { return term->prefix; }

// Returns the length of the first term of `text`.
size_t find_term_end(std::string_view text) {
  bool is_in_brackets = false;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == ',' && !is_in_brackets) return index;
    if (text[index] == '[' || text[index] == ']') is_in_brackets = text[index] == '[';
  }
  return text.size();
}

// Removes the text before the next `[` from `text`, and decodes it into `literal`.
Status consume_literal(std::string_view& text, std::string& literal) {
  const std::string_view escaped = text.substr(0, text.find('['));
  if (escaped.find(']') != std::string_view::npos) return make_error(EINVAL, "']' has no matching '['");
  text.remove_prefix(escaped.size());
  return decode_escapes(escaped).map([&](std::string decoded) { literal = std::move(decoded); });
}

Status consume_dimension(std::string_view& text, Dimension& dimension) {
  const size_t end = text.find(']');
  if (end == std::string_view::npos) return make_error(EINVAL, "'[' has no matching ']'");
  const Status status = for_each_field(text.substr(1, end - 1), ',',
                                       [&](std::string_view range) { return dimension.add_range(range); });
  text.remove_prefix(end + 1);
  return status ? consume_literal(text, dimension.suffix) : status;
}

// Turns `n[1],n[5]` into `n[1,5]`, because terms with one prefix are searched in turn.
void join_last_terms(std::vector<Term>& terms) {
  if (terms.size() < 2) return;
  Term& previous = terms[terms.size() - 2];
  const Term& last = terms.back();
  if (previous.dimensions.size() != 1 || last.dimensions.size() != 1 || previous.prefix != last.prefix ||
      previous.dimensions[0].suffix != last.dimensions[0].suffix)
    return;
  for (const NumberRange& range : last.dimensions[0].ranges) previous.dimensions[0].append_range(range);
  terms.pop_back();
}

Status add_term(std::string_view text, std::vector<Term>& terms) {
  if (text.empty()) return make_error(EINVAL, "a name is empty");
  if (has_range_syntax(text)) {
    if (terms.empty() || !terms.back().is_range_list()) terms.emplace_back().dimensions.emplace_back();
    return terms.back().dimensions[0].add_range(text);
  }
  Term& term = terms.emplace_back();
  Status status = consume_literal(text, term.prefix);
  while (status && !text.empty()) {
    if (term.dimensions.size() == kMaxDimensionCount) {
      return make_error(EINVAL, "a name has more than {} range lists", kMaxDimensionCount);
    }
    status = consume_dimension(text, term.dimensions.emplace_back());
  }
  if (status) join_last_terms(terms);
  return status;
}

Status check_size(std::span<const Term> terms) {
  uint64_t name_count = 0;
  uint64_t expanded_run_count = 0;
  for (const Term& term : terms) {
    uint64_t term_size = 1;
    uint64_t run_count = 0;
    std::string_view prefix = term.prefix;
    for (const Dimension& dimension : term.dimensions) {
      const bool stays_folded = is_last_number(prefix, dimension.suffix);
      run_count =
          stays_folded ? (term_size - 1) * dimension.ranges.size() : term_size * dimension.value_count;
      term_size = std::min(term_size * dimension.value_count, NameSet::kMaxSize + 1);
      prefix = dimension.suffix.empty() ? std::string_view("0") : dimension.suffix;
    }
    name_count += term_size;
    expanded_run_count += run_count;
    if (name_count > NameSet::kMaxSize) return make_error(E2BIG, "more than {} names", NameSet::kMaxSize);
  }
  if (expanded_run_count > kMaxExpandedRunCount) {
    return make_error(E2BIG, "more than {} names differ in more than their last number",
                      kMaxExpandedRunCount);
  }
  return {};
}

uint64_t estimate_term_bytes(const Term& term, size_t prefix_size) {
  uint64_t text_size = prefix_size + term.prefix.size();
  uint64_t pattern_count = 1;
  uint64_t range_count = 1;
  uint64_t stepped_count = 0;
  uint64_t name_count = 1;
  std::string_view prefix = term.prefix;
  for (const Dimension& dimension : term.dimensions) {
    const bool stays_folded =
        &dimension == &term.dimensions.back() && is_last_number(prefix, dimension.suffix);
    pattern_count = stays_folded ? name_count : name_count * dimension.value_count;
    range_count = stays_folded ? name_count * dimension.ranges.size() : pattern_count;
    for (const NumberRange& range : dimension.ranges) {
      if (stays_folded && range.step > 1) stepped_count += name_count * range.size();
    }
    name_count *= dimension.value_count;
    text_size += dimension.suffix.size();
    prefix = dimension.suffix.empty() ? std::string_view("0") : dimension.suffix;
  }
  return (pattern_count - 1) * kBytesPerPattern + stepped_count * kBytesPerSteppedName +
         range_count * (kBytesPerRange + text_size * kCopiesPerTextByte);
}

// Returns whether the terms are single names that differ only in their last number.
bool have_same_pattern(const Term& left, const Term& right) {
  if (!left.dimensions.empty() || !right.dimensions.empty()) return false;
  const NameParts left_parts = split_name(left.prefix);
  const NameParts right_parts = split_name(right.prefix);
  return left_parts.prefix == right_parts.prefix && left_parts.suffix == right_parts.suffix;
}

Status parse_terms(std::string_view text, std::vector<Term>& terms) {
  if (text.empty()) return {};
  for (size_t begin = 0; begin <= text.size();) {
    const size_t size = find_term_end(text.substr(begin));
    if (Status status = add_term(text.substr(begin, size), terms); !status) return status;
    begin += size + 1;
  }
  return check_size(terms);
}

bool match_dimensions(std::span<const Dimension> dimensions, std::string_view text) {
  if (dimensions.empty()) return text.empty();
  const Dimension& dimension = dimensions.front();
  uint64_t value = 0;
  for (size_t size = 1; size <= std::min(text.size(), kMaxDigitCount) && is_digit(text[size - 1]); ++size) {
    value = value * 10 + static_cast<uint64_t>(text[size - 1] - '0');
    const std::string_view rest = text.substr(size);
    const bool has_suffix =
        dimensions.size() == 1 ? rest == dimension.suffix : rest.starts_with(dimension.suffix);
    if (has_suffix && dimension.contains(value, size) &&
        match_dimensions(dimensions.subspan(1), rest.substr(dimension.suffix.size()))) {
      return true;
    }
  }
  return false;
}

void append_runs(const std::string& prefix, std::span<const Dimension> dimensions,
                 std::vector<NameRun>& runs) {
  for (const NumberRange& range : dimensions.front().ranges) {
    NameRun run{prefix, dimensions.front().suffix, range.width, range.first, range.step};
    run.count = static_cast<uint32_t>(range.size());
    if (dimensions.size() == 1) {
      runs.push_back(std::move(run));
      continue;
    }
    for (uint32_t index = 0; index < run.count; ++index) {
      append_runs(get_name(run, index), dimensions.subspan(1), runs);
    }
  }
}

// Returns the names in the order written, with their repetitions.
std::vector<NameRun> get_written_runs(std::span<const Term> terms) {
  std::vector<NameRun> runs;
  if (terms.size() == 1 && terms[0].dimensions.size() == 1)
    runs.reserve(terms[0].dimensions[0].ranges.size());
  for (const Term& term : terms) {
    if (term.dimensions.empty()) {
      append_name(runs, term.prefix);
    } else {
      append_runs(term.prefix, term.dimensions, runs);
    }
  }
  return runs;
}

std::vector<NameRun> remove_duplicates(std::vector<NameRun> runs) {
  if (runs.size() == 1 || NameTable(runs).find_duplicates().empty()) return runs;
  return NameTable().find_missing(runs);
}

}  // namespace

struct NameSet::Data {
  std::vector<Term> terms;
  std::vector<const Term*> terms_by_prefix;
};

Result<NameSet> NameSet::parse(std::string_view text) {
  auto data = std::make_shared<Data>();
  if (const Status status = parse_terms(text, data->terms); !status) {
    return make_error(status.error().code, "set {}: {}", quote_excerpt(text), status.error().message);
  }
  for (Term& term : data->terms) {
    std::ranges::for_each(term.dimensions, &Dimension::build_tree);
    data->terms_by_prefix.push_back(&term);
  }
  std::ranges::sort(data->terms_by_prefix, {}, get_prefix);
  NameSet set;
  set.data_ = std::move(data);
  return set;
}

Result<NameSet> NameSet::parse_selector(std::string_view text) {
  const auto make_size_error = [text] {
    return make_error(
        E2BIG,
        "set {} is too irregular: a selector has at most {} ranges, or {} names in ranges with a step, "
        "or about {} names that differ in more than their last number",
        quote_excerpt(text), kMaxExpansionBytes / kBytesPerRange, kMaxExpansionBytes / kBytesPerSteppedName,
        kMaxExpansionBytes / (kBytesPerRange + kBytesPerPattern));
  };
  // This bounds the memory of the parser.
  const uint64_t part_count = std::ranges::count(text, ',') + std::ranges::count(text, '[');
  if (part_count * kBytesPerRange > kMaxExpansionBytes) return make_size_error();
  Result<NameSet> set = parse(text);
  if (set && set->estimate_expansion_bytes() > kMaxExpansionBytes) return make_size_error();
  return set;
}

uint64_t NameSet::estimate_expansion_bytes(size_t prefix_size) const {
  if (!data_) return 0;
  uint64_t byte_count = 0;
  const Term* previous = nullptr;
  for (const Term& term : data_->terms) {
    byte_count += estimate_term_bytes(term, prefix_size);
    if (previous != nullptr && !have_same_pattern(*previous, term)) byte_count += kBytesPerPattern;
    previous = &term;
  }
  return byte_count;
}

bool NameSet::contains(std::string_view name) const {
  if (!data_) return false;
  // The prefix of a matching term ends before a digit, or is the whole name.
  for (size_t size = 0; size <= name.size(); ++size) {
    if (size < name.size() && !is_digit(name[size])) continue;
    const std::string_view prefix = name.substr(0, size);
    auto term = std::ranges::lower_bound(data_->terms_by_prefix, prefix, {}, get_prefix);
    for (; term != data_->terms_by_prefix.end() && (*term)->prefix == prefix; ++term) {
      if (match_dimensions((*term)->dimensions, name.substr(size))) return true;
    }
  }
  return false;
}

std::vector<std::string> NameSet::expand() const {
  if (!data_) return {};
  const NameTable table(get_written_runs(data_->terms));
  const RangeSet duplicates = table.find_duplicates();
  std::unordered_set<std::string> seen_duplicates;
  std::vector<std::string> names;
  for (uint32_t index = 0; index < table.size(); ++index) {
    std::string name = table.get_name(index);
    if (!duplicates.contains(index) || seen_duplicates.insert(name).second) names.push_back(std::move(name));
  }
  return names;
}

std::vector<NameRun> NameSet::get_runs() const {
  if (!data_) return {};
  return remove_duplicates(get_written_runs(data_->terms));
}

std::string fold_names(std::span<const std::string> names) {
  std::vector<NameRun> runs;
  for (const std::string& name : names) append_name(runs, name);
  const NameTable table(remove_duplicates(std::move(runs)));
  return table.format_names(RangeSet::from_range(0, table.size()));
}

Result<RangeSet> parse_range_list(std::string_view text) {
  if (text.empty()) return RangeSet();
  if (auto values = parse_printed_ranges(text)) return std::move(*values);
  std::vector<Range> ranges;
  const Status status = for_each_field(text, ',', [&](std::string_view item) -> Status {
    const auto range = parse_number_range(item);
    if (!range) return forward_error(range);
    if (range->step == 1) {
      ranges.push_back({range->first, range->last + 1});
      return {};
    }
    if (ranges.size() + range->size() > NameSet::kMaxSize) {
      return make_error(E2BIG, "range list {} has more than {} values", quote_excerpt(text),
                        NameSet::kMaxSize);
    }
    for (uint64_t value = range->first; value <= range->last; value += range->step) {
      ranges.push_back({value, value + 1});
    }
    return {};
  });
  if (!status) return forward_error(status);
  if (!std::ranges::is_sorted(ranges, {}, &Range::begin)) std::ranges::sort(ranges, {}, &Range::begin);
  RangeSet values;
  for (const Range& range : ranges) values.insert_range(range.begin, range.end);
  return values;
}

std::string format_range_list(const RangeSet& values) {
  fmt::memory_buffer text;
  const auto append_number = [&text](char separator, uint64_t value) {
    const fmt::format_int digits(value);
    text.push_back(separator);
    text.append(digits.data(), digits.data() + digits.size());
  };
  for (const Range& range : values.get_ranges()) {
    append_number(',', range.begin);
    if (range.end - range.begin > 1) append_number('-', range.end - 1);
  }
  return values.empty() ? std::string() : std::string(text.begin() + 1, text.end());
}

}  // namespace tgfs
