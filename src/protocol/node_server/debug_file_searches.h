// A node's own searches for the debug files that a resolver lacked. A debug file may be on one host, or
// beside one copy of a file. A search costs a few lookups of names, and reads nothing unless it finds a
// candidate.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "protocol/node_server/query_resolver.h"

namespace tgfs {

class DebugFileSearches {
 public:
  // `on_worker_done` runs after the end of a call on a worker thread has been handled.
  DebugFileSearches(Environment& environment, const QueryResolver& resolver, AnswerCache& cache,
                    std::function<void()> on_worker_done)
      : environment_(environment),
        resolver_(resolver),
        cache_(cache),
        on_worker_done_(std::move(on_worker_done)) {}

  // Starts the search of `question` if necessary. Returns whether the node has the debug file, or nothing
  // while the search runs. A search that has outlasted the `deadline` of its first caller gives ETIMEDOUT.
  std::optional<Result<bool>> poll_search(const Digest& key, const QueryContext::MissingQuestion& question,
                                          TimePoint deadline);
  // Repeats in the background the searches that found nothing, if they are due. A find empties the cache, so
  // that the next read polls again.
  void repeat_searches();
  void clear() { searches_.clear(); }

 private:
  struct Search {
    QueryContext::MissingQuestion question;  // Immutable, and all that a worker thread uses.
    std::optional<Result<bool>> result;
    TimePoint deadline;
    TimePoint end_time;
    bool is_running = false;
  };
  using SearchPointer = std::shared_ptr<Search>;

  void repeat_next_search();
  void run_search(const SearchPointer& search, bool is_repeat);

  Environment& environment_;
  const QueryResolver& resolver_;
  AnswerCache& cache_;
  std::function<void()> on_worker_done_;
  std::map<Digest, SearchPointer> searches_;
  TimePoint repeat_time_;
  std::set<Digest> due_searches_;
  size_t repeat_count_ = 0;    // Of those that run.
  TimePoint repeat_deadline_;  // Of the latest one.
};

}  // namespace tgfs
