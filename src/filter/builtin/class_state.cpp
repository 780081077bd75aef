#include "filter/builtin/class_state.h"

#include "filter/builtin/digest_index.h"

namespace tgfs {
namespace {

template <typename Entries>
std::string encode_entries(const Entries& entries, size_t label_bytes) {
  constexpr size_t kHeaderBytes = 32;
  std::string state;
  state.reserve(kHeaderBytes + entries.size() * (sizeof(Digest) + 3) + label_bytes);
  ByteWriter(state).write(entries);
  return state;
}

}  // namespace

void ClassEntry::encode(ByteWriter& writer) const {
  writer.write_varint(uint64_t{size} * 2 + (is_inline ? 1 : 0));
  if (is_inline) {
    writer.write_raw({data, size});
  } else {
    writer.write(digest);
  }
}

void ClassEntry::decode(ByteReader& reader) {
  const uint64_t header = reader.read_varint();
  if (header / 2 > UINT32_MAX) throw DecodeError("content size out of range");
  size = static_cast<uint32_t>(header / 2);
  is_inline = header % 2 != 0;
  if (is_inline) {
    data = reader.read_raw(size).data();
    digest = compute_digest({data, size});
  } else {
    reader.read(digest);
  }
}

void ClassState::decode(ByteReader& reader) {
  reader.read(entries, labels);
  if (labels.max_label != entries.size()) throw DecodeError("label count differs from the class count");
}

FunctionIdMode get_function_id_mode(FilterOptions& options) {
  const std::string_view value = options.get_text("function_ids").value_or("ambiguous");
  if (value == "none") return FunctionIdMode::kNone;
  if (value == "all") return FunctionIdMode::kAll;
  if (value != "ambiguous")
    options.report_error(fmt::format("function_ids must be ambiguous, all or none, got '{:.200}'", value));
  return FunctionIdMode::kAmbiguous;
}

NodeClasses classify_members(std::span<const Result<Bytes>> members) {
  // A node server wakes with a cold TLB. Prefetching overlaps the page walks of all contents.
  for (const Result<Bytes>& member : members) {
    if (!member) continue;
    __builtin_prefetch(member->view.begin());
    __builtin_prefetch(member->view.end());
  }
  DigestIndex digest_index;
  NodeClasses classes;
  classes.labels.resize(members.size(), kNoLabel);
  for (size_t index = 0; index < members.size(); ++index) {
    if (!members[index]) continue;
    const std::string_view content = members[index]->view;
    const ClassEntry entry{compute_digest(content), content.data(), static_cast<uint32_t>(content.size())};
    classes.labels[index] = digest_index.find_or_insert(entry.digest, classes.entries) + 1;
    if (classes.labels[index] > classes.entries.size()) classes.entries.push_back(entry);
  }
  return classes;
}

Result<std::string> ClassStateFilter::map_members(NodeId node, std::span<Result<Bytes>> members,
                                                  std::vector<RetainedContent>& retained) {
  auto [entries, labels] = classify_members(members);
  retained.reserve(retained.size() + entries.size());
  size_t total_size = 0;
  for (size_t index = 0, class_count = 0; class_count < entries.size(); ++index) {
    if (labels[index] <= class_count) continue;
    const ClassEntry& entry = entries[class_count++];
    total_size += entry.size;
    if (entry.size > kMaxAlwaysInlineBytes) retained.push_back({entry.digest, *members[index]});
  }
  for (ClassEntry& entry : entries) {
    entry.is_inline = entry.size <= kMaxAlwaysInlineBytes || total_size <= kMaxInlineBytesPerNode;
  }
  std::string state = encode_entries(entries, labels.size());
  encode_labels(state, node, labels, static_cast<uint32_t>(entries.size()));
  return state;
}

Result<std::string> ClassStateFilter::merge_states(std::span<const std::string_view> states) {
  return catch_decode_error([states]() -> Result<std::string> {
    constexpr size_t kTypicalClassCount = 64;
    DigestIndex digest_index;
    absl::InlinedVector<ClassEntry, kTypicalClassCount> entries;
    std::vector<EncodedLabels> inputs;
    std::vector<uint32_t> translations;
    inputs.reserve(states.size());
    translations.reserve(states.size() * kTypicalClassCount);
    size_t label_bytes = 0;
    ClassState input;
    for (const std::string_view state : states) {
      ByteReader(state).read(input);
      translations.push_back(kNoLabel);
      for (const ClassEntry& entry : input.entries) {
        translations.push_back(digest_index.find_or_insert(entry.digest, entries) + 1);
        if (translations.back() > entries.size()) entries.push_back(entry);
      }
      label_bytes += input.labels.data.size();
      inputs.push_back(input.labels);
    }
    std::string merged = encode_entries(entries, label_bytes);
    merge_labels(merged, inputs, translations, static_cast<uint32_t>(entries.size()));
    return merged;
  });
}

}  // namespace tgfs
