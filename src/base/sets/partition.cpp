#include "base/sets/partition.h"

#include <algorithm>

#include "base/sets/folded_text.h"

namespace tgfs {
namespace {

void take_texts(std::span<FoldedText> texts, std::vector<std::string>& results) {
  for (FoldedText& text : texts) results.push_back(text.take_text());
}

// Estimates the size of each text from a sample of the ranges' bounds, so that a long text is allocated once,
// and with so little spare capacity that nothing copies it later.
template <typename Label>
void reserve_texts(std::span<const Label> labels, size_t digit_count, std::span<FoldedText> texts) {
  constexpr size_t kSampleInterval = 61;
  constexpr uint32_t kMinSampleCount = 8;
  constexpr uint32_t kSpareSampleCount = 16;
  std::vector<uint32_t> sample_counts(texts.size());
  for (size_t index = 1; index + 1 < labels.size(); index += kSampleInterval) {
    const Label label = labels[index];
    if (label < texts.size() && (label != labels[index - 1] || label != labels[index + 1]))
      ++sample_counts[label];
  }
  for (size_t label = 0; label < texts.size(); ++label) {
    const size_t count = sample_counts[label];
    if (count < kMinSampleCount) continue;
    texts[label].reserve((count + count / 8 + std::min<size_t>(count / 2, kSpareSampleCount)) *
                         kSampleInterval * (digit_count + 1));
  }
}

// Folds spans in batches whose text fits the L1 cache.
template <typename Label>
class BatchFormatter {
 public:
  BatchFormatter(std::span<const Label> labels, std::span<FoldedText> texts)
      : labels_(labels), texts_(texts) {}

  void fold_span(const NamePattern& pattern, const NameSpan& span) {
    const size_t batch_size = std::max<size_t>(4096, 8 * texts_.size());
    for (size_t offset = 0; offset < span.count; offset += batch_size) {
      const auto labels = gather_labels(span, offset, std::min(batch_size, span.count - offset));
      fold_batch(pattern, span.digit_count, span.first + offset, labels);
    }
  }

 private:
  std::span<const Label> gather_labels(NameSpan span, size_t offset, size_t count) {
    if (span.index_stride == 1) return labels_.subspan(span.get_index(offset), count);
    gathered_labels_.resize(count);
    const Label* input = labels_.data();
    for (Label& label : gathered_labels_) label = input[span.get_index(offset++)];
    return gathered_labels_;
  }

  // The first and the last run can continue in another batch, so they go through `append_range`.
  void fold_batch(const NamePattern& pattern, uint8_t digit_count, uint64_t first,
                  std::span<const Label> labels) {
    for (size_t begin = 0, end = 0; begin < labels.size(); begin = end) {
      while (end < labels.size() && labels[end] == labels[begin]) ++end;
      if (labels[begin] < texts_.size()) {
        texts_[labels[begin]].append_range(pattern, digit_count, first + begin,
                                           static_cast<uint32_t>(end - begin));
      }
      if (begin > 0 || labels.size() - end <= texts_.size() || !fits_one_word(digit_count)) continue;
      size_t last_run_begin = labels.size() - 1;
      while (labels[last_run_begin - 1] == labels.back()) --last_run_begin;
      fold_interior(pattern, digit_count, first + end - 1, labels.subspan(end - 1, last_run_begin - end + 2));
      end = last_run_begin;
    }
  }

  // Folds all but the first and last of `labels`, which belong to other runs. No branch depends on a label.
  void fold_interior(const NamePattern& pattern, uint8_t digit_count, uint64_t first,
                     std::span<const Label> labels) {
    const size_t skipped_label = texts_.size();
    const size_t token_size = digit_count + 1;
    divide_scratch(labels, token_size);
    char** const ends = region_ends_.data();
    const uint64_t last_digit_unit = uint64_t{1} << (8 * (digit_count - 1));
    for (size_t offset = 1; offset + 1 < labels.size();) {
      uint64_t digits = encode_digits(first + offset, digit_count);
      const size_t carry_offset = std::min<size_t>(offset + 10 - (first + offset) % 10, labels.size() - 1);
      for (; offset < carry_offset; ++offset, digits += last_digit_unit) {
        const Label label = labels[offset];
        const auto matches_previous = static_cast<size_t>(label == labels[offset - 1]);
        const auto matches_next = static_cast<size_t>(label == labels[offset + 1]);
        char*& end = ends[std::min<size_t>(label, skipped_label)];
        char* const token = std::exchange(end, end + (token_size & ((matches_previous & matches_next) - 1)));
        static_assert(',' + 1 == '-');
        *token = static_cast<char>(',' + matches_previous);
        std::memcpy(token + 1, &digits, sizeof digits);
      }
    }
    for (size_t label = 0; label < texts_.size(); ++label) {
      const std::string_view ranges(region_begins_[label], ends[label]);
      if (!ranges.empty()) texts_[label].append_range_list(pattern, ranges);
    }
  }

  // Gives each label an empty region of `scratch_`. The skipped labels share the last region.
  void divide_scratch(std::span<const Label> labels, size_t token_size) {
    const size_t skipped_label = texts_.size();
    label_counts_.assign(skipped_label + 1, 0);
    for (const Label label : labels) ++label_counts_[std::min<size_t>(label, skipped_label)];
    scratch_.resize(labels.size() * token_size + label_counts_.size() * sizeof(uint64_t));
    region_begins_.clear();
    char* begin = scratch_.data();
    for (const uint32_t count : label_counts_) {
      region_begins_.push_back(begin);
      begin += count * token_size + sizeof(uint64_t);
    }
    region_ends_ = region_begins_;
  }

  std::span<const Label> labels_;
  std::span<FoldedText> texts_;
  std::vector<Label> gathered_labels_;
  std::vector<uint32_t> label_counts_;
  std::string scratch_;
  std::vector<char*> region_begins_;
  std::vector<char*> region_ends_;
};

template <typename Label>
void fold_label_block(const SortedNames& names, std::span<const Label> labels, uint32_t label_count,
                      std::vector<std::string>& results) {
  std::vector<FoldedText> texts(label_count);
  reserve_texts(labels, names.spans.empty() ? 0 : names.spans.back().digit_count, texts);
  BatchFormatter<Label> formatter(labels, texts);
  for (const NameSpan& span : names.spans) formatter.fold_span(names.patterns[span.pattern], span);
  take_texts(texts, results);
}

}  // namespace

template <typename Label>
std::vector<std::string> fold_labels(const SortedNames& names, std::span<const Label> labels,
                                     uint32_t label_count) {
  // A FoldedText takes about 200 bytes, so many labels are folded in several passes.
  constexpr uint32_t kMinBlockSize = 1 << 15;
  constexpr uint32_t kMaxPassCount = 16;
  const uint32_t block_size = std::max(kMinBlockSize, label_count / kMaxPassCount + 1);
  std::vector<std::string> results;
  results.reserve(label_count);
  fold_label_block(names, labels, std::min(label_count, block_size), results);
  std::vector<uint32_t> shifted_labels;
  for (uint32_t first = block_size; first < label_count; first += block_size) {
    shifted_labels.assign(labels.begin(), labels.end());
    for (uint32_t& label : shifted_labels) label -= first;  // An earlier label wraps, and is skipped.
    fold_label_block<uint32_t>(names, shifted_labels, std::min(label_count - first, block_size), results);
  }
  return results;
}

template std::vector<std::string> fold_labels(const SortedNames&, std::span<const uint8_t>, uint32_t);
template std::vector<std::string> fold_labels(const SortedNames&, std::span<const uint32_t>, uint32_t);

std::vector<std::string> fold_label_runs(const SortedNames& names, std::span<const LabelRun> runs,
                                         uint32_t label_count) {
  std::vector<uint32_t> ends;
  ends.reserve(runs.size());
  uint32_t name_count = 0;
  for (const LabelRun& run : runs) ends.push_back(name_count += run.count);
  // Expanding short runs costs less than searching them.
  constexpr size_t kMinMeanRunLength = 16;
  if (runs.size() > name_count / kMinMeanRunLength) {
    std::vector<uint32_t> labels(name_count);
    auto output = labels.begin();
    for (const LabelRun& run : runs) output = std::fill_n(output, run.count, run.label);
    return fold_labels<uint32_t>(names, labels, label_count);
  }
  std::vector<FoldedText> texts(label_count);
  for (const NameSpan& span : names.spans) {
    for (uint32_t offset = 0, count = 0; offset < span.count; offset += count) {
      const auto index = static_cast<uint32_t>(span.get_index(offset));
      const auto end = std::ranges::upper_bound(ends, index);
      count = std::min((*end - index - 1) / span.index_stride + 1, span.count - offset);
      const uint32_t label = runs[end - ends.begin()].label;
      if (label >= label_count) continue;
      texts[label].append_range(names.patterns[span.pattern], span.digit_count, span.first + offset, count);
    }
  }
  std::vector<std::string> results;
  take_texts(texts, results);
  return results;
}

}  // namespace tgfs
