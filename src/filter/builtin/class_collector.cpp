#include "filter/builtin/class_collector.h"

#include <algorithm>

#include "base/common/lines.h"
#include "base/common/stack_formats.h"

namespace tgfs {
namespace {

// Creates slots. The inline contents of one state share one allocation.
class SlotBuilder {
 public:
  explicit SlotBuilder(std::span<const ClassEntry> entries) {
    for (const ClassEntry& entry : entries) inline_size_ += entry.is_inline ? entry.size : 0;
  }

  ContentSlot create_slot(const ClassEntry& entry, NodeId holder) {
    ContentSlot slot{
        .digest = entry.digest, .size = entry.size, .holder = holder, .is_inline = entry.is_inline};
    if (!entry.is_inline) return slot;
    if (!buffer_) buffer_ = std::make_shared<std::string>(inline_size_, '\0');
    char* data = buffer_->data() + std::exchange(used_size_, used_size_ + entry.size);
    std::copy_n(entry.data, entry.size, data);
    slot.bytes = {{data, entry.size}, buffer_};
    slot.state = ContentState::kAvailable;
    return slot;
  }

 private:
  size_t inline_size_ = 0;
  size_t used_size_ = 0;
  std::shared_ptr<std::string> buffer_;
};

}  // namespace

Status ClassCollector::add_states(std::span<const std::string_view> states) {
  return catch_decode_error([&]() -> Status {
    std::vector<ClassState> inputs(states.size());
    std::vector<EncodedLabels> labels;
    for (size_t index = 0; index < states.size(); ++index) {
      ByteReader(states[index]).read(inputs[index]);
      labels.push_back(inputs[index].labels);
    }
    const auto summaries = partition_.summarize_labels(labels);
    for (const std::vector<LabelSummary>& summary : summaries) {
      if (std::ranges::count(std::span(summary).subspan(1), 0U, &LabelSummary::member_count) != 0)
        throw DecodeError("class without members");
    }
    std::vector<std::vector<uint32_t>> translations;
    for (size_t index = 0; index < states.size(); ++index)
      translations.push_back(add_classes(inputs[index].entries, summaries[index]));
    partition_.add_labels(labels, translations);
    return {};
  });
}

std::vector<uint32_t> ClassCollector::add_classes(std::span<const ClassEntry> entries,
                                                  std::span<const LabelSummary> summaries) {
  SlotBuilder builder(entries);
  std::vector<uint32_t> translation(summaries.size(), kNoLabel);
  for (size_t label = 1; label < summaries.size(); ++label) {
    const ClassEntry& entry = entries[label - 1];
    const LabelSummary& summary = summaries[label];
    const uint32_t index = digest_index_.find_or_insert(entry.digest, slots_);
    if (index == slots_.size()) {
      slots_.push_back(builder.create_slot(entry, members_.get_node(summary.first_index)));
      slots_.back().first_index = summary.first_index;
    }
    slots_[index].member_count += summary.member_count;
    slots_[index].first_index = std::min<uint32_t>(slots_[index].first_index, summary.first_index);
    translation[label] = index + 1;
  }
  return translation;
}

void ClassCollector::reassign_holders(const RangeSet& excluded_nodes) {
  bool has_unassigned_slot = false;
  for (ContentSlot& slot : slots_) {
    if (slot.state != ContentState::kMissing) continue;
    if (excluded_nodes.contains(slot.holder)) slot.holder = kNoNode;
    has_unassigned_slot = has_unassigned_slot || slot.holder == kNoNode;
  }
  if (!has_unassigned_slot) return;
  partition_.for_each_run([&](const Partition::Run& run) {
    ContentSlot& slot = slots_[run.label - 1];
    if (slot.state != ContentState::kMissing) return;
    for (uint32_t index = run.begin; slot.holder == kNoNode && index < run.begin + run.count;) {
      const NodeId node = members_.get_node(index);
      if (!excluded_nodes.contains(node)) slot.holder = node;
      index = members_.offsets[node + 1];
    }
  });
}

RangeSet ClassCollector::find_members(ContentState state) {
  RangeSet indexes;
  if (std::ranges::find(slots_, state, &ContentSlot::get_state) == slots_.end()) return indexes;
  partition_.for_each_run([&](const Partition::Run& run) {
    if (slots_[run.label - 1].state == state) indexes.insert_range(run.begin, run.begin + run.count);
  });
  return indexes;
}

uint64_t ClassCollector::count_overhead_bytes() const {
  // The digest index; in the rendering, a sort key and the folded names.
  constexpr size_t kOtherBytesPerSlot = 76;
  return slots_.size() * (sizeof(ContentSlot) + kOtherBytesPerSlot) + partition_.count_storage_bytes();
}

std::optional<uint64_t> ClassCollector::count_members() const {
  uint64_t member_count = 0;
  for (const ContentSlot& slot : slots_) member_count += slot.member_count;
  return member_count;
}

Result<Chunks> ClassCollector::render(Format format) {
  Output output;
  render_classes(format, output);
  return output.take_chunks();
}

Result<ContentParts> ClassCollector::render_within(Format format, MemoryReservation& memory) {
  return render_to_parts(memory, [&](Output& output) { render_classes(format, output); });
}

void ClassCollector::run_trial_rendering(Format format, MemoryReservation& memory,
                                         const std::atomic<bool>& is_canceled) {
  render_as_trial(memory, is_canceled, [&](Output& output) { render_classes(format, output); });
}

FunctionIdPruner ClassCollector::build_pruner(Output& output) const {
  FunctionIdPruner pruner;
  if (id_mode_ != FunctionIdMode::kAmbiguous) return pruner;
  for (const auto step : {&FunctionIdPruner::add_names, &FunctionIdPruner::add_callers}) {
    for (const ContentSlot& slot : slots_) {
      if (!slot.bytes.view.starts_with(kFunctionIdHeader)) continue;
      const size_t byte_count = pruner.count_bytes();
      (pruner.*step)(split_fields(slot.bytes.view.substr(kFunctionIdHeader.size()), '\n'));
      output.claim_bytes(pruner.count_bytes() - byte_count);
    }
  }
  return pruner;
}

Bytes ClassCollector::prune_function_ids(const FunctionIdPruner& pruner, Bytes content) const {
  if (id_mode_ == FunctionIdMode::kNone || !content.view.starts_with(kFunctionIdHeader)) return content;
  content.view.remove_prefix(kFunctionIdHeader.size());
  if (id_mode_ != FunctionIdMode::kAmbiguous) return content;
  const std::vector<std::string_view> frames = split_fields(content.view, '\n');
  const std::vector<bool> is_needed = pruner.find_needed_ids(frames);
  std::string text;
  text.reserve(content.view.size());
  for (size_t index = 0; index < frames.size(); ++index) {
    const auto [name, id, location] = split_frame(frames[index]);
    const bool has_id = is_needed[index] || is_unnamed_frame(trim_text(name));
    text.append(name).append(has_id ? id : "").append(location) += '\n';
  }
  return make_bytes(std::move(text));
}

std::vector<FoldedMembers> ClassCollector::format_members(Output& output, bool with_members) {
  if (!with_members) return std::vector<FoldedMembers>(slots_.size());
  const uint64_t folding_bytes = partition_.estimate_folding_bytes();
  output.claim_bytes(folding_bytes);
  std::vector<FoldedMembers> names = partition_.format_members();
  output.release_bytes(folding_bytes);  // The output counts each set that it takes.
  return names;
}

void ClassCollector::take_classes(Output& output, const std::function<void(ContentClass)>& visit,
                                  bool with_members) {
  const FunctionIdPruner pruner = build_pruner(output);
  std::vector<std::pair<uint64_t, uint32_t>> order;  // Sort keys with slot indexes.
  order.reserve(std::ranges::count(slots_, ContentState::kAvailable, &ContentSlot::get_state));
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].state != ContentState::kAvailable) continue;
    order.emplace_back(uint64_t{UINT32_MAX - slots_[index].member_count} << 32 | slots_[index].first_index,
                       index);
  }
  std::ranges::sort(order);
  std::vector<FoldedMembers> names = format_members(output, with_members);
  for (const auto& [key, index] : order) {
    Bytes& stored = slots_[index].bytes;
    Bytes content = prune_function_ids(pruner, output.is_trial() ? stored : std::exchange(stored, {}));
    visit({content.view, slots_[index].member_count, std::move(names[index]), std::move(content.owner)});
  }
  output.release_bytes(pruner.count_bytes());
}

}  // namespace tgfs
