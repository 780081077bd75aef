#include "protocol/node_server/query_client.h"

#include <algorithm>

#include "protocol/overlay/messages.h"

namespace tgfs {
namespace {

class ContinuationCall final : public CallBatch {
 public:
  ContinuationCall(uint64_t key, std::shared_ptr<QueryContext> queries, std::shared_ptr<AnswerCache> cache)
      : key_(key), queries_(std::move(queries)), cache_(std::move(cache)) {}

  size_t get_count() const override { return 1; }
  uint64_t get_ordering_key(size_t /*index*/) const override { return key_; }
  Result<Bytes> run_call(size_t /*index*/, Blocking blocking) override {
    return queries_->run_continuation(blocking);
  }

 private:
  uint64_t key_;
  std::shared_ptr<QueryContext> queries_;
  std::shared_ptr<AnswerCache> cache_;  // `queries_` points to it, and the call may outlive the node server.
};

}  // namespace

Result<Bytes> SuspendedReads::read_file(size_t index, Entry& file, const ByteRange& range,
                                        Blocking blocking) {
  QueryContext queries(*cache_);
  Result<Bytes> content = file.read_with_queries(range, blocking, queries);
  if (content && queries.needs_continuation()) {
    const std::lock_guard lock(mutex_);
    reads_.push_back({index, std::move(queries)});
  }
  return content;
}

std::vector<SuspendedReads::Read> SuspendedReads::take_reads() {
  const std::lock_guard lock(mutex_);
  return std::exchange(reads_, {});
}

void QueryClient::run_batch(QueryingBatch batch) {
  const auto pending = std::make_shared<PendingBatch>(PendingBatch{std::move(batch)});
  scheduler_.run_batch(pending->batch.calls, pending->batch.deadline,
                       [pending](CallScheduler::Results results) { pending->results = std::move(results); });
  if (!advance_batch(pending)) batches_.push_back(pending);
}

TimePoint QueryClient::finish_event() {
  TimePoint wakeup = kNever;
  for (auto position = batches_.begin(); position != batches_.end();) {
    if (advance_batch(*position)) {
      position = batches_.erase(position);
    } else {
      // Without results, the scheduler has its own timer for the deadline.
      if ((*position)->results) wakeup = std::min(wakeup, (*position)->batch.deadline);
      ++position;
    }
  }
  resolver_.set_files_expected(
      std::ranges::any_of(batches_, [](const BatchPointer& pending) { return !pending->results; }));
  resolver_.advance_time();
  return wakeup;
}

// Questions leave as soon as their member has been read, so a member that hangs costs no other its answers.
bool QueryClient::advance_batch(const BatchPointer& pending) {
  for (SuspendedReads::Read& read : pending->batch.suspended_reads->take_reads()) {
    pending->members[read.index].queries = std::make_shared<QueryContext>(std::move(read.queries));
  }
  bool is_finished = true;
  if (!pending->members.empty() && environment_.get_time() < pending->batch.deadline) {
    for (auto& [index, member] : pending->members) {
      advance_member(pending, index, member);
      is_finished &= member.is_finished;
    }
    send_questions(*pending);
  }
  if (!is_finished || !pending->results) return false;
  finish_batch(*pending);
  return true;
}

void QueryClient::advance_member(const BatchPointer& pending, size_t index, Member& member) {
  while (!member.is_finished && !member.is_running) {
    collect_questions(*pending, *member.queries);
    if (member.queries->has_missing_answers()) return;
    Result<Bytes> content = member.queries->run_continuation(Blocking::kForbidden);
    if (!would_block(content)) {
      record_content(member, std::move(content));
      continue;
    }
    member.is_running = true;
    scheduler_.run_batch(
        std::make_shared<ContinuationCall>(pending->batch.calls->get_ordering_key(index), member.queries,
                                           cache_),
        pending->batch.deadline, [pending, &member](CallScheduler::Results results) {
          Result<Bytes>& result = results.front();
          // A call that has timed out may still be running, and keeps its context.
          if (!result && (result.error().code == ETIMEDOUT || result.error().code == kNotStartedCode)) return;
          member.is_running = false;
          record_content(member, std::move(result));
        });
  }
}

void QueryClient::record_content(Member& member, Result<Bytes> content) {
  member.is_finished = !content || !member.queries->needs_continuation();
  member.content = std::move(content);
}

void QueryClient::collect_questions(PendingBatch& pending, QueryContext& queries) {
  for (auto& [subject, file] : queries.take_files()) resolver_.add_file(subject, std::move(file));
  for (auto& [key, missing] : queries.take_new_questions()) {
    // One answer serves every member of the batch that waits for it.
    if (pending.open_questions.contains(key)) continue;
    // The answer may have arrived while the member was on its worker thread.
    if (const auto answer = cache_->find_answer(key)) {
      queries.set_answer(key, answer);
    } else {
      pending.open_questions.insert(key);
      pending.unsent_questions[missing.subject].push_back(std::move(missing.question));
    }
  }
}

void QueryClient::send_questions(PendingBatch& pending) {
  if (pending.unsent_questions.empty()) return;
  Message message = QueryRequest{};
  auto& request = std::get<QueryRequest>(message);
  for (auto& [subject, questions] : std::exchange(pending.unsent_questions, {})) {
    request.subjects.push_back({subject, RangeSet::from_value(pending.batch.node), std::move(questions)});
  }
  for (const auto& [link, gather] : list_parents_(pending.batch.operation_number)) {
    request.gather = gather;
    send_message(environment_, link, message);
  }
}

void QueryClient::repeat_questions(uint64_t operation_number) {
  for (const BatchPointer& pending : batches_) {
    if (pending->batch.operation_number != operation_number) continue;
    // The new parent has not seen the questions, and the previous one may never answer them.
    pending->open_questions.clear();
    for (auto& [index, member] : pending->members) {
      if (!member.is_running) member.queries->renew_questions();
    }
  }
}

void QueryClient::handle_reply(LinkId link, const QueryReply& reply) {
  for (const BatchPointer& pending : batches_) {
    // Invariant: a batch takes answers only from its own operation. A timeout or a provisional answer holds
    // for one operation, whose nodes must all show the same names.
    if (std::ranges::count(list_parents_(pending->batch.operation_number), Asker{link, reply.gather}) == 0) {
      continue;
    }
    for (const QueryAnswer& received : reply.answers) {
      if (pending->open_questions.erase(received.key) == 0) continue;
      std::optional<Bytes> answer;
      if (received.status <= AnswerStatus::kProvisional) answer = make_bytes(std::string(received.bytes));
      if (received.status == AnswerStatus::kFinal) cache_->add_answer(received.key, *answer);
      for (auto& [index, member] : pending->members) {
        // A worker thread is using the member's context.
        if (member.is_running) continue;
        if (received.status == AnswerStatus::kTimedOut) member.queries->set_timeout(received.key);
        member.queries->set_answer(received.key, answer);
      }
    }
  }
}

void QueryClient::finish_batch(PendingBatch& pending) {
  CallScheduler::Results& results = *pending.results;
  for (auto& [index, member] : pending.members) {
    const bool has_timeout = !member.is_finished || member.queries->has_timeout();
    if (has_timeout && pending.batch.unanswered_read == UnansweredRead::kTimeoutError) {
      member.content = make_error(ETIMEDOUT, "no node server had read the symbols by the deadline");
    } else if (!member.is_finished && !member.is_running) {
      member.queries->abandon_questions();
      Result<Bytes> content = member.queries->run_continuation(Blocking::kForbidden);
      if (content) member.content = std::move(content);
    }
    if (member.content) results[index] = std::move(*member.content);
  }
  std::exchange(pending.batch.on_done, nullptr)(std::move(results));
}

void QueryClient::set_epoch(uint64_t epoch) {
  // Invariant: all nodes have the answers of one front end. A new one may choose another resolver, with other
  // names.
  if (std::exchange(epoch_, epoch) == epoch) return;
  batches_.clear();
  cache_->clear();
}

}  // namespace tgfs
