#include "provider/process/capture/stack_set.h"

#include <algorithm>
#include <mutex>

#include "base/common/charged_text.h"
#include "base/common/function_ids.h"

namespace tgfs::process {
namespace {

// A longer text is not cached, so that it displaces no answers.
constexpr size_t kMaxCachedTextBytes = size_t{64} << 10;

Digest compute_array_digest(const auto& elements) {
  return compute_digest({reinterpret_cast<const char*>(elements.data()), std::span(elements).size_bytes()});
}

std::array<uint64_t, 4> make_frame_key(const unwind::Frame& frame) {
  if (!frame.file) {
    const Digest text = compute_digest(frame.text);
    const Digest source_text = compute_digest(frame.source_text);
    return {text.low, text.high, source_text.low, source_text.high};
  }
  const Digest& identity = frame.file->code->get_identity();
  const Digest& location = frame.file->location;
  return {identity.low ^ location.low, identity.high ^ location.high, frame.address,
          frame.function_start.value_or(UINT64_MAX)};
}

}  // namespace

Status StackSet::add_stack(size_t thread_index, unwind::Stack stack) {
  if (!stack.is_complete) stack.frames.insert(stack.frames.begin(), {.text = "[truncated]"});
  std::vector<FrameKey> keys{{thread_index}};
  keys.reserve(stack.frames.size() + 1);
  std::vector<FrameId>& frame_ids = stacks_[thread_index];
  frame_ids.reserve(stack.frames.size());
  frames_.reserve(std::min<size_t>(stack.frames.size(), 64));
  frame_ids_.reserve(frames_.capacity());
  // The caller has charged `stack`, from which the distinct frames are moved.
  size_t byte_count = stack.frames.size() * sizeof(FrameId);
  for (unwind::Frame& frame : stack.frames) {
    const auto [entry, is_new] =
        frame_ids_.try_emplace(keys.emplace_back(make_frame_key(frame)), frames_.size());
    frame_ids.push_back(entry->second);
    if (!is_new) continue;
    byte_count += 2 * (sizeof(frame) + sizeof(*entry)) + frame.text.size() + frame.source_text.size();
    frames_.push_back(std::move(frame));
  }
  const Digest digest = compute_array_digest(keys);
  digest_ = {digest_.low ^ digest.low, digest_.high ^ digest.high};
  frame_count_ += stack.frames.size();
  return memory_.resize(memory_.size() + byte_count);
}

uint64_t StackSet::release_memory() {
  const uint64_t size = memory_.size();
  memory_.force_size(0);
  return size;
}

CachedStackSet::CachedStackSet(const std::shared_ptr<StackSet>& stacks) {
  if (const uint64_t size = stacks->release_memory(); get_process_budget()->reserve_cached_bytes(size)) {
    stacks_ = stacks;
    byte_count_ = size;
  }
  get_process_budget()->add_cache(*this);
}

CachedStackSet::~CachedStackSet() {
  get_process_budget()->remove_cache(*this);
  get_process_budget()->release_cached_bytes(byte_count_);
}

std::shared_ptr<const StackSet> CachedStackSet::get_stacks() {
  const std::lock_guard lock(mutex_);
  return stacks_;
}

void CachedStackSet::evict_older_half() {
  const std::lock_guard lock(mutex_);
  stacks_.reset();
  get_process_budget()->release_cached_bytes(std::exchange(byte_count_, 0));
}

Digest StackSet::compute_text_key(uint64_t format) const {
  uint64_t versions = 0;
  for (const unwind::Frame& frame : frames_)
    versions = 31 * versions + (frame.file ? frame.file->version->load() : 0);
  return compute_array_digest(std::array{digest_, Digest{format, versions}});
}

Result<Bytes> StackSet::format_text(symbols::FrameStyle style, bool has_thread_headers, bool has_function_ids,
                                    QueryContext& queries) const {
  const uint64_t format =
      static_cast<uint64_t>(style) * 4 + (has_thread_headers ? 2 : 0) + (has_function_ids ? 1 : 0);
  if (auto cached = queries.find_derived_content(compute_text_key(format))) return std::move(*cached);

  std::string lines;  // Of all distinct frames.
  std::vector<size_t> offsets{0};
  MemoryReservation line_memory(get_process_budget());
  for (const unwind::Frame& frame : frames_) {
    symbols::append_frame(lines, frame, style, has_thread_headers ? "  " : "", queries, has_function_ids);
    offsets.push_back(lines.size());
    if (const Status status = line_memory.reserve(2 * lines.capacity()); !status)
      return forward_error(status);
  }
  const auto visit_parts = [&](const auto& visit) {
    if (has_function_ids && frame_count_ > 0) visit(kFunctionIdHeader);
    for (const auto& [index, frame_ids] : stacks_) {
      // An index instead of the thread's ID lets equal processes merge.
      if (has_thread_headers) visit(fmt::format("thread {}\n", index));
      for (const FrameId id : frame_ids)
        visit(std::string_view(lines).substr(offsets[id], offsets[id + 1] - offsets[id]));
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
  for (const auto& [index, frame_ids] : stacks_)
    parts.insert(parts.end(), {compute_array_digest(frame_ids), {index}});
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
