// Obtains the answers that a node's reads lack, and then completes those reads. No thread waits meanwhile,
// and the processes are free for other calls.
#pragma once

#include <list>
#include <set>

#include "base/sets/member_table.h"
#include "protocol/node_server/call_scheduler.h"
#include "protocol/node_server/debug_file_searches.h"
#include "protocol/node_server/node_result.h"
#include "protocol/overlay/answer_sender.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

// The reads of one batch that lack final answers, on their way from worker threads to the event loop.
class SuspendedReads {
 public:
  struct Read {
    size_t index = 0;
    QueryContext queries;
  };

  explicit SuspendedReads(std::shared_ptr<AnswerCache> cache) : cache_(std::move(cache)) {}

  // Precedes the reads.
  void set_times(TimePoint start_time, TimePoint deadline) { times_ = {start_time, deadline, abandonment_}; }
  void abandon_reads() { *abandonment_ = true; }
  // Reads `file` as the call `index` of the batch.
  Result<Bytes> read_file(size_t index, Entry& file, const ByteRange& range, Blocking blocking,
                          bool needs_function_ids);
  // The same for a write, whose content is empty.
  Result<Bytes> write_file(size_t index, Entry& file, const WriteRequest& request, Blocking blocking);
  // See CallBatch::take_steps.
  CallSteps take_steps() { return std::exchange(offered_steps_, {}); }
  std::vector<Read> take_reads();
  std::vector<size_t> list_indexes();  // Of the reads that `take_reads` would return.
  bool has_used_answers() const { return has_used_answers_; }

 private:
  void finish_read(size_t index, const Result<Bytes>& content, QueryContext& queries);

  std::shared_ptr<AnswerCache> cache_;
  std::shared_ptr<std::atomic<bool>> abandonment_ = std::make_shared<std::atomic<bool>>();
  ReadTimes times_;
  CallSteps offered_steps_;  // For the event loop only.
  std::mutex mutex_;
  std::vector<Read> reads_;
  std::atomic<bool> has_used_answers_ = false;
};

using ImmediateContents = absl::InlinedVector<Result<Bytes>, 32>;

struct QueryingBatch {
  NodeId node = kNoNode;
  uint64_t operation_number = 0;
  TimePoint deadline;
  std::shared_ptr<CallBatch> calls;
  std::shared_ptr<SuspendedReads> suspended_reads;  // Through which `calls` reads.
  // Gets each content that depends on a failed lookup. Without it, the cause replaces such a content.
  std::function<void(size_t index, const Error& cause)> on_undecided;
  std::function<void(CallScheduler::Results)> on_done;
  // If the batch is still running at this time, gets its results so far, with an error for each pending one.
  TimePoint early_result_time = kNever;
  std::function<void(CallScheduler::Results)> on_early_results;
  // Gets the decided results so far, for another operation. See ReadOperation::previewed_number.
  std::function<void(const OperationContext& preview, CallScheduler::Results)> on_preview;
};

class QueryClient {
 public:
  // Returns the parents that await the result of an operation.
  using ParentLister = std::function<std::vector<QuerySource>(uint64_t operation_number)>;

  QueryClient(Environment& environment, CallScheduler& scheduler, QueryResolver& resolver,
              ParentLister list_parents, std::function<void()> on_worker_done)
      : environment_(environment),
        scheduler_(scheduler),
        resolver_(resolver),
        list_parents_(std::move(list_parents)),
        searches_(environment, resolver, *cache_, std::move(on_worker_done)) {}

  const std::shared_ptr<AnswerCache>& get_cache() const { return cache_; }
  // As CallScheduler::run_batch.
  void run_batch(QueryingBatch batch);
  // Applies `expiry` to the present and future batches of an operation.
  void expire_batches(uint64_t operation_number, const ExpiryOperation& expiry);
  // Calls the `on_preview` of the operation's running batch. Returns false if it has none.
  bool preview_batch(uint64_t operation_number, const OperationContext& preview);
  // Appends the contents of `files` without a batch. Returns false unless all are decided at once, so a read
  // whose content is discarded must change no later one.
  bool read_at_once(std::span<const EntryPointer> files, const ByteRange& range, uint64_t operation_number,
                    ImmediateContents& contents, bool needs_function_ids);
  // Sends the open questions of an operation again, because its request has arrived by another path.
  void repeat_questions(uint64_t operation_number);
  void handle_reply(LinkId link, const QueryReply& reply);
  // A new epoch ends all reads. It empties the cache, as does a new answer version.
  void set_session(const SessionState& session);
  // Does all work that is due, also the resolver's, and returns the next deadline.
  TimePoint finish_event();

 private:
  struct Member {
    std::shared_ptr<QueryContext> queries;  // Belongs to a worker thread while `is_running`.
    std::optional<Result<Bytes>> content;   // From the latest continuation.
    std::optional<Error> failure = make_answer_timeout_error();
    bool is_running = false;
    bool is_finished = false;
  };

  struct PendingBatch {
    QueryingBatch batch;
    std::optional<CallScheduler::Results> results;  // Of the first calls.
    std::map<size_t, Member> members;               // Those that have lacked an answer, by index.
    std::set<Digest> open_questions;
    std::map<QuerySubject, std::vector<std::string>> unsent_questions;
    std::map<Digest, QueryContext::MissingQuestion> open_searches;
  };
  using BatchPointer = std::shared_ptr<PendingBatch>;

  void apply_expiry(QueryingBatch& batch, const ExpiryOperation& expiry);
  // Returns whether the batch has finished.
  bool advance_batch(const BatchPointer& pending);
  void advance_member(const BatchPointer& pending, size_t index, Member& member);
  static void record_content(Member& member, Result<Bytes> content);
  void collect_questions(PendingBatch& pending, QueryContext& queries);
  void send_questions(PendingBatch& pending);
  void send_request(const PendingBatch& pending, QueryRequest request);
  // Returns whether a search has ended.
  bool poll_searches(PendingBatch& pending);
  static void set_answer(PendingBatch& pending, const Digest& key, const std::optional<Bytes>& answer,
                         const std::optional<Error>& failure);
  CallScheduler::Results copy_results(const PendingBatch& pending) const;
  void report_early_results(PendingBatch& pending);
  void finish_batch(PendingBatch& pending);
  void raise_answer_version(uint64_t answer_version);
  void clear_answers();

  Environment& environment_;
  CallScheduler& scheduler_;
  QueryResolver& resolver_;
  ParentLister list_parents_;
  std::shared_ptr<AnswerCache> cache_ = std::make_shared<AnswerCache>();
  DebugFileSearches searches_;
  std::list<BatchPointer> batches_;
  std::map<uint64_t, ExpiryOperation> expiries_;  // Of pending operations, by number.
  uint64_t epoch_ = 0;
  uint64_t answer_version_ = 0;
};

}  // namespace tgfs
