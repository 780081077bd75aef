// The filters `min` and `max`: the extreme value, with every member that has it.
#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/label_codec.h"
#include "filter/builtin/number.h"
#include "filter/builtin/partition.h"
#include "filter/output.h"

namespace tgfs {
namespace {

constexpr uint32_t kExtremeLabel = 1;

enum class Direction : uint8_t { kMin, kMax };

// The labels cover only the nodes that have the value.
struct ExtremeState {
  std::optional<Number> value;
  EncodedLabels labels;  // Absent without a value.

  void decode(ByteReader& reader) {
    reader.read(value);
    if (!value) return;
    reader.read(labels);
    if (labels.max_label != kExtremeLabel) throw DecodeError("label out of range");
  }
};

// The extreme of the values so far.
struct Extreme {
  Direction direction;
  std::optional<Number> value;

  // Returns whether `candidate` is the extreme now. Calls `on_replaced` if it exceeds all earlier values.
  template <typename Callback>
  bool add_candidate(const Number& candidate, Callback on_replaced) {
    if (value) {
      const auto order = direction == Direction::kMax ? candidate <=> *value : *value <=> candidate;
      if (!std::is_gt(order)) return std::is_eq(order);
    }
    value = candidate;
    on_replaced();
    return true;
  }
};

class ExtremeCollector final : public Collector {
 public:
  ExtremeCollector(Direction direction, const MemberTable& members)
      : extreme_{direction}, members_(members), partition_(members) {}

  Status add_state(std::string_view encoded) override {
    return catch_decode_error([&]() -> Status {
      const auto state = decode_value<ExtremeState>(encoded);
      if (!state) return forward_error(state);
      if (!state->value) return {};
      partition_->summarize_labels(state->labels);
      if (extreme_.add_candidate(*state->value, [this] { partition_.emplace(members_); })) {
        partition_->add_labels(state->labels, std::array{kNoLabel, kExtremeLabel});
      }
      return {};
    });
  }

  Result<Chunks> render(Format format) override {
    const std::string value = extreme_.value ? format_number(*extreme_.value) : "null";
    Output output;
    if (format == Format::kJson) {
      output.append_formatted(R"({{"value": {}, "members": ")", value);
    } else {
      output.append_formatted("{}: {}\nmembers: ", extreme_.direction == Direction::kMax ? "max" : "min",
                              value);
    }
    if (extreme_.value) output.append_members(std::move(partition_->format_members().front()));
    output.append(format == Format::kJson ? "\"}" : "\n");
    return output.take_chunks();
  }

 private:
  Extreme extreme_;
  const MemberTable& members_;
  std::optional<Partition> partition_;  // Always set; replaced along with the extreme.
};

class ExtremeFilter final : public Filter {
 public:
  explicit ExtremeFilter(Direction direction) : direction_(direction) {}

  Result<std::string> map_members(NodeId node, std::span<Result<Bytes>> members,
                                  std::vector<RetainedContent>& /*retained*/) override {
    Extreme extreme{direction_};
    NodeLabels labels(members.size(), kNoLabel);
    size_t first_index = 0;  // Of the members that have the extreme.
    for (size_t index = 0; index < members.size(); ++index) {
      if (!members[index]) continue;
      const Result<Number> value = parse_number(members[index]->view);
      if (!value) {
        members[index] = forward_error(value);
      } else if (extreme.add_candidate(*value, [&] { first_index = index; })) {
        labels[index] = kExtremeLabel;
      }
    }
    std::fill_n(labels.begin(), first_index, kNoLabel);
    std::string state = encode_value(extreme.value);
    if (extreme.value) encode_labels(state, node, labels, kExtremeLabel);
    return state;
  }

  Result<std::string> merge_states(std::span<const std::string_view> states) override {
    Extreme extreme{direction_};
    std::vector<EncodedLabels> inputs;
    for (const std::string_view encoded : states) {
      auto state = decode_value<ExtremeState>(encoded);
      if (!state) return forward_error(state);
      if (state->value && extreme.add_candidate(*state->value, [&] { inputs.clear(); })) {
        inputs.push_back(std::move(state->labels));
      }
    }
    std::vector<uint32_t> translations;
    for (size_t index = 0; index < inputs.size(); ++index) {
      translations.insert(translations.end(), {kNoLabel, kExtremeLabel});
    }
    return catch_decode_error([&]() -> Result<std::string> {
      std::string merged = encode_value(extreme.value);
      if (extreme.value) merge_labels(merged, inputs, translations, kExtremeLabel);
      return merged;
    });
  }

  std::unique_ptr<Collector> create_collector(const MemberTable& members, uint64_t /*max_bytes*/) override {
    return std::make_unique<ExtremeCollector>(direction_, members);
  }

 private:
  Direction direction_;
};

}  // namespace

std::shared_ptr<Filter> create_min_filter(FilterOptions& /*options*/) {
  return std::make_shared<ExtremeFilter>(Direction::kMin);
}

std::shared_ptr<Filter> create_max_filter(FilterOptions& /*options*/) {
  return std::make_shared<ExtremeFilter>(Direction::kMax);
}

}  // namespace tgfs
