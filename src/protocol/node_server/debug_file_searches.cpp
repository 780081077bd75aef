#include "protocol/node_server/debug_file_searches.h"

#include <algorithm>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSearchCount = 16384;
constexpr Duration kMinSearchTimeout = 4s;
// A resolver sees a new debug file on a shared file system, so the other nodes rarely need to look.
constexpr Duration kResolverRepeatInterval = 2s;
constexpr Duration kRepeatInterval = 60s;
// Bounds the worker threads that repeats can lose to hung file systems.
constexpr size_t kMaxRepeatCount = 16;

}  // namespace

std::optional<Result<bool>> DebugFileSearches::poll_search(const Digest& key,
                                                           const QueryContext::MissingQuestion& question,
                                                           TimePoint deadline) {
  if (searches_.size() >= kMaxSearchCount)
    std::erase_if(searches_, [](const auto& entry) { return entry.second->result.has_value(); });
  const TimePoint now = environment_.get_time();
  SearchPointer& search = searches_[key];
  const bool has_failed = search && search->result && !search->result->has_value();
  if (!search || (has_failed && now >= search->end_time + kResolverRepeatInterval)) {
    search = std::make_shared<Search>(
        Search{.question = question, .deadline = std::max(deadline, now + kMinSearchTimeout)});
    run_search(search, /*is_repeat=*/false);
  }
  if (search->result || now < search->deadline) return search->result;
  return make_error(ETIMEDOUT, "the search for the debug file has not returned");
}

void DebugFileSearches::repeat_searches() {
  const TimePoint now = environment_.get_time();
  if (now < repeat_time_) return;
  repeat_time_ = now + kResolverRepeatInterval / 2;
  // A search that is late leaves its place to the others, because its file system may hang.
  if (now < repeat_deadline_) return;
  for (const auto& [key, search] : searches_) {
    const Duration interval =
        resolver_.is_resolver(search->question.subject) ? kResolverRepeatInterval : kRepeatInterval;
    if (!search->is_running && search->result && !search->result->value_or(true) &&
        now >= search->end_time + interval)
      due_searches_.insert(key);
  }
  repeat_next_search();
}

void DebugFileSearches::repeat_next_search() {
  repeat_deadline_ = {};
  while (!due_searches_.empty() && repeat_count_ < kMaxRepeatCount) {
    const auto entry = searches_.find(due_searches_.extract(due_searches_.begin()).value());
    if (entry == searches_.end() || entry->second->is_running) continue;
    repeat_deadline_ = environment_.get_time() + kResolverRepeatInterval;
    ++repeat_count_;
    return run_search(entry->second, /*is_repeat=*/true);
  }
}

void DebugFileSearches::run_search(const SearchPointer& search, bool is_repeat) {
  const bool may_download = is_repeat && resolver_.is_resolver(search->question.subject);
  const auto result = std::make_shared<Result<bool>>();
  search->is_running = true;
  environment_.run_blocking(
      [search, may_download, result] {
        *result = search->question.searched_file->has_debug_file(search->question.question, may_download);
      },
      [this, search, is_repeat, result, deadline = repeat_deadline_] {
        if (is_repeat && result->value_or(false)) cache_.clear();
        // A repeat that fails is no evidence against the earlier result.
        if (!is_repeat || result->has_value()) search->result = std::move(*result);
        search->is_running = false;
        search->end_time = environment_.get_time();
        if (is_repeat) --repeat_count_;
        if (is_repeat && deadline == repeat_deadline_) repeat_next_search();
        on_worker_done_();
      });
}

}  // namespace tgfs
