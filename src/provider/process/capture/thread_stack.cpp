#include "provider/process/capture/thread_stack.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace tgfs::process {
namespace {

using FrameKey = std::array<uint64_t, 4>;  // With its file's version, determines the frame's text.

FrameKey make_frame_key(const unwind::Frame& frame) {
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

Result<std::shared_ptr<ThreadStack>> ThreadStack::create(unwind::Stack stack) {
  if (!stack.is_complete) stack.frames.insert(stack.frames.begin(), {.text = "[truncated]"});
  auto result = std::make_shared<ThreadStack>();
  std::vector<FrameKey> keys;
  keys.reserve(stack.frames.size());
  result->frame_ids_.reserve(stack.frames.size());
  result->frames_.reserve(std::min<size_t>(stack.frames.size(), 64));
  absl::flat_hash_map<FrameKey, FrameId> ids_by_key(result->frames_.capacity());
  // The caller has charged `stack`, from which the distinct frames are moved.
  size_t byte_count = sizeof(ThreadStack) + stack.frames.size() * sizeof(FrameId);
  for (unwind::Frame& frame : stack.frames) {
    const auto [entry, is_new] =
        ids_by_key.try_emplace(keys.emplace_back(make_frame_key(frame)), result->frames_.size());
    result->frame_ids_.push_back(entry->second);
    if (!is_new) continue;
    byte_count += frame.text.size() + frame.source_text.size();
    result->frames_.push_back(std::move(frame));
  }
  result->digest_ = compute_array_digest(keys);
  return result->memory_.resize(byte_count + result->frames_.capacity() * sizeof(unwind::Frame)).map([&] {
    return result;
  });
}

uint64_t ThreadStack::combine_file_versions() const {
  uint64_t versions = 0;
  for (const unwind::Frame& frame : frames_)
    versions = 31 * versions + (frame.file ? frame.file->version->load() : 0);
  return versions;
}

uint64_t ThreadStack::release_memory() {
  const uint64_t size = memory_.size();
  memory_.force_size(0);
  return size;
}

CachedStack::CachedStack(const std::shared_ptr<ThreadStack>& stack) {
  if (const uint64_t size = stack->release_memory(); get_process_budget()->reserve_cached_bytes(size)) {
    stack_ = stack;
    byte_count_ = size;
  }
  get_process_budget()->add_cache(*this);
}

CachedStack::~CachedStack() {
  get_process_budget()->remove_cache(*this);
  get_process_budget()->release_cached_bytes(byte_count_);
}

ThreadStackPointer CachedStack::get_stack() {
  const std::lock_guard lock(mutex_);
  return stack_;
}

void CachedStack::evict_older_half() {
  const std::lock_guard lock(mutex_);
  stack_.reset();
  get_process_budget()->release_cached_bytes(std::exchange(byte_count_, 0));
}

}  // namespace tgfs::process
