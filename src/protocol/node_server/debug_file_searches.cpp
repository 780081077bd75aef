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
    run_searches({search}, /*is_repeat=*/false);
  }
  if (search->result || now < search->deadline) return search->result;
  return make_error(ETIMEDOUT, "the search for the debug file has not returned");
}

void DebugFileSearches::repeat_searches() {
  const TimePoint now = environment_.get_time();
  if (now < repeat_time_) return;
  std::vector<SearchPointer> due_searches;
  for (const auto& [key, search] : searches_) {
    const Duration interval =
        resolver_.is_resolver(search->question.subject) ? kResolverRepeatInterval : kRepeatInterval;
    if (search->result && !search->result->value_or(true) && now >= search->end_time + interval)
      due_searches.push_back(search);
  }
  repeat_time_ = due_searches.empty() ? now + kResolverRepeatInterval / 2 : kNever;
  if (!due_searches.empty()) run_searches(std::move(due_searches), /*is_repeat=*/true);
}

void DebugFileSearches::run_searches(std::vector<SearchPointer> searches, bool is_repeat) {
  struct Call {
    SearchPointer search;
    bool may_download = false;
    Result<bool> result;
  };
  const auto calls = std::make_shared<std::vector<Call>>();
  for (SearchPointer& search : searches) {
    const bool may_download = is_repeat && resolver_.is_resolver(search->question.subject);
    calls->push_back({std::move(search), may_download});
  }
  environment_.run_blocking(
      [calls] {
        for (auto& [search, may_download, result] : *calls)
          result = search->question.searched_file->has_debug_file(search->question.question, may_download);
      },
      [this, calls, is_repeat] {
        for (auto& [search, may_download, result] : *calls) {
          if (is_repeat && result.value_or(false)) cache_.clear();
          // A repeat that fails is no evidence against the earlier result.
          if (!is_repeat || result.has_value()) search->result = std::move(result);
          search->end_time = environment_.get_time();
        }
        if (is_repeat) repeat_time_ = environment_.get_time();
        on_worker_done_();
      });
}

}  // namespace tgfs
