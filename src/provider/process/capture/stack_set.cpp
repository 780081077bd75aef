#include "provider/process/capture/stack_set.h"

#include <absl/container/flat_hash_map.h>

#include "base/common/charged_text.h"
#include "base/common/function_ids.h"

namespace tgfs::process {
namespace {

// A longer text is not cached, so that it displaces no answers.
constexpr size_t kMaxCachedTextBytes = size_t{64} << 10;

}  // namespace

const ThreadStackPointer& StackSet::add_stack(size_t thread_index, ThreadStackPointer stack) {
  const Digest digest = compute_array_digest(std::array{stack->get_digest(), Digest{thread_index}});
  digest_ = {digest_.low ^ digest.low, digest_.high ^ digest.high};
  frame_count_ += stack->get_frame_ids().size();
  const auto entry = distinct_stacks_.try_emplace(stack->get_digest(), std::move(stack)).first;
  threads_[thread_index] = entry->second.get();
  return entry->second;
}

Digest StackSet::compute_text_key(uint64_t format) const {
  uint64_t versions = 0;
  for (const auto& [digest, stack] : distinct_stacks_)
    versions = 37 * versions + stack->combine_file_versions();
  return compute_array_digest(std::array{digest_, Digest{format, versions}});
}

Result<Bytes> StackSet::format_text(symbols::FrameStyle style, bool has_thread_headers, bool has_function_ids,
                                    QueryContext& queries) const {
  const uint64_t format =
      static_cast<uint64_t>(style) * 4 + (has_thread_headers ? 2 : 0) + (has_function_ids ? 1 : 0);
  if (auto cached = queries.find_derived_content(compute_text_key(format))) return std::move(*cached);

  std::string lines;  // Of the distinct frames of each distinct stack.
  std::vector<size_t> offsets{0};
  absl::flat_hash_map<const ThreadStack*, size_t> first_offset_indexes;
  MemoryReservation line_memory(get_process_budget());
  for (const auto& [index, stack] : threads_) {
    if (!first_offset_indexes.try_emplace(stack, offsets.size() - 1).second) continue;
    for (const unwind::Frame& frame : stack->get_distinct_frames()) {
      symbols::append_frame(lines, frame, style, has_thread_headers ? "  " : "", queries, has_function_ids);
      offsets.push_back(lines.size());
      if (const Status status = line_memory.reserve(2 * lines.capacity()); !status)
        return forward_error(status);
    }
  }
  const auto visit_parts = [&](const auto& visit) {
    if (has_function_ids && frame_count_ > 0) visit(kFunctionIdHeader);
    for (const auto& [index, stack] : threads_) {
      // An index instead of the thread's ID lets equal processes merge.
      if (has_thread_headers) visit(fmt::format("thread {}\n", index));
      const auto stack_offsets = std::span(offsets).subspan(first_offset_indexes[stack]);
      for (const ThreadStack::FrameId id : stack->get_frame_ids())
        visit(std::string_view(lines).substr(stack_offsets[id], stack_offsets[id + 1] - stack_offsets[id]));
    }
  };
  size_t size = 0;
  visit_parts([&](std::string_view part) { size += part.size(); });
  if (size <= kMaxCachedTextBytes) {
    std::string text;
    text.reserve(size);
    visit_parts([&](std::string_view part) { text += part; });
    const Bytes content = make_bytes(std::move(text));
    queries.store_derived_content(compute_text_key(format), content);
    return content;
  }
  // Unlike the key, this is equal for stacks that differ only in addresses within their functions.
  std::vector<Digest> parts{compute_digest(lines), compute_array_digest(offsets), {format}};
  for (const auto& [index, stack] : threads_)
    parts.insert(parts.end(),
                 {compute_array_digest(stack->get_frame_ids()), {index, first_offset_indexes[stack]}});
  // One text is built at a time, so that equal ranks never hold two copies.
  static std::mutex mutex;
  static auto& texts = *new std::map<Digest, std::weak_ptr<std::string>>();  // Outlives blocked threads.
  const std::lock_guard lock(mutex);
  std::erase_if(texts, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<std::string>& shared_text = texts[compute_array_digest(parts)];
  if (const auto text = shared_text.lock()) return Bytes{*text, text};
  return allocate_charged_text(size).map([&](const std::shared_ptr<std::string>& text) {
    visit_parts([&](std::string_view part) { *text += part; });
    shared_text = text;
    return Bytes{*text, text};
  });
}

}  // namespace tgfs::process
