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

std::optional<Error> explain_status(AnswerStatus status) {
  switch (status) {
    case AnswerStatus::kFinal:
      return std::nullopt;
    case AnswerStatus::kWithoutFile:
      return Error{ENODATA, "the file or its debug file is deleted or unreadable, so symbols may be missing"};
    case AnswerStatus::kProvisional:
      return Error{EAGAIN, "the debug file has not arrived from the servers in DEBUGINFOD_URLS"};
    case AnswerStatus::kTimedOut:
      return make_answer_timeout_error();
    default:
      return Error{EIO, "no node server could read the symbols"};
  }
}

}  // namespace

Result<Bytes> SuspendedReads::read_file(size_t index, Entry& file, const ByteRange& range, Blocking blocking,
                                        bool needs_function_ids) {
  QueryContext queries(*cache_, times_, needs_function_ids);
  Result<Bytes> content = file.read_with_queries(range, blocking, queries);
  if (auto offer = queries.take_steps(); offer.first) {
    offered_steps_.hints = offer.second;
    offered_steps_.run_step = [this, index, context = QueryContext(*cache_, times_, needs_function_ids),
                               steps = std::move(offer.first)]() mutable {
      StepResult step = steps(context);
      if (const auto* result = std::get_if<Result<Bytes>>(&step)) finish_read(index, *result, context);
      return step;
    };
  }
  finish_read(index, content, queries);
  return content;
}

Result<Bytes> SuspendedReads::write_file(size_t index, Entry& file, const WriteRequest& request,
                                         Blocking blocking) {
  QueryContext queries(*cache_, times_);
  Result<Bytes> content = file.write_with_queries(request, blocking, queries).map([] { return Bytes(); });
  finish_read(index, content, queries);
  return content;
}

void SuspendedReads::finish_read(size_t index, const Result<Bytes>& content, QueryContext& queries) {
  if (queries.has_used_answers()) has_used_answers_.store(true, std::memory_order_relaxed);
  if (!content || queries.is_decided()) return;
  const std::lock_guard lock(mutex_);
  reads_.push_back({index, std::move(queries)});
}

std::vector<SuspendedReads::Read> SuspendedReads::take_reads() {
  const std::lock_guard lock(mutex_);
  return std::exchange(reads_, {});
}

std::vector<size_t> SuspendedReads::list_indexes() {
  const std::lock_guard lock(mutex_);
  std::vector<size_t> indexes;
  for (const Read& read : reads_) indexes.push_back(read.index);
  return indexes;
}

void QueryClient::run_batch(QueryingBatch batch) {
  const TimePoint now = environment_.get_time();
  batch.suspended_reads->set_times(now, batch.deadline - (batch.deadline - now) / 16);
  const auto pending = std::make_shared<PendingBatch>(PendingBatch{std::move(batch)});
  scheduler_.run_batch(pending->batch.calls, pending->batch.deadline,
                       [pending](CallScheduler::Results results) { pending->results = std::move(results); });
  if (advance_batch(pending)) return;
  batches_.push_back(pending);
  if (const auto expiry = expiries_.find(pending->batch.operation_number); expiry != expiries_.end())
    apply_expiry(pending->batch, expiry->second);
}

void QueryClient::expire_batches(uint64_t operation_number, const ExpiryOperation& expiry) {
  expiries_[operation_number] = expiry;
  for (const BatchPointer& pending : batches_) {
    if (pending->batch.operation_number == operation_number) apply_expiry(pending->batch, expiry);
  }
}

void QueryClient::apply_expiry(QueryingBatch& batch, const ExpiryOperation& expiry) {
  scheduler_.limit_stall(*batch.calls, expiry.max_stall_time, expiry.cause);
  if (!expiry.awaits_symbols)
    batch.deadline = std::min(batch.deadline, environment_.get_time() + expiry.max_stall_time);
}

bool QueryClient::read_at_once(std::span<const EntryPointer> files, const ByteRange& range,
                               uint64_t operation_number, ImmediateContents& contents,
                               bool needs_function_ids) {
  // Invariant: no read overtakes a queued call, or has the answers of a later answer version than its own.
  if (!scheduler_.is_idle() || operation_number < answer_version_) return false;
  QueryContext queries(*cache_, {.start_time = environment_.get_time()}, needs_function_ids);
  contents.reserve(files.size());
  for (const EntryPointer& file : files) {
    if (file->get_delay() > Duration{} ||
        !contents.emplace_back(file->read_with_queries(range, Blocking::kForbidden, queries)) ||
        !queries.is_decided()) {
      return false;
    }
  }
  if (queries.has_used_answers()) searches_.repeat_searches();
  return true;
}

TimePoint QueryClient::finish_event() {
  TimePoint wakeup = kNever;
  for (auto position = batches_.begin(); position != batches_.end();) {
    if (advance_batch(*position)) {
      position = batches_.erase(position);
    } else {
      // Without results, the scheduler has its own timer for the deadline.
      if ((*position)->results) wakeup = std::min(wakeup, (*position)->batch.deadline);
      if ((*position)->batch.early_result_time <= environment_.get_time()) report_early_results(**position);
      wakeup = std::min(wakeup, (*position)->batch.early_result_time);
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
    Member& member = pending->members[read.index];
    member.queries = std::make_shared<QueryContext>(std::move(read.queries));
    member.is_finished = !member.queries->needs_continuation();
    if (member.queries->get_failure()) member.failure = member.queries->get_failure();
  }
  bool is_finished = true;
  if (!pending->members.empty() && environment_.get_time() < pending->batch.deadline) {
    for (bool has_news = true; has_news; has_news = poll_searches(*pending)) {
      for (auto& [index, member] : pending->members) advance_member(pending, index, member);
    }
    is_finished =
        std::ranges::all_of(pending->members, [](const auto& entry) { return entry.second.is_finished; });
    send_questions(*pending);
  }
  if (!is_finished || !pending->results) return false;
  finish_batch(*pending);
  return true;
}

void QueryClient::advance_member(const BatchPointer& pending, size_t index, Member& member) {
  while (!member.is_finished && !member.is_running) {
    collect_questions(*pending, *member.queries);
    if (member.queries->has_open_questions()) return;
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
  if (member.is_finished) member.failure = member.queries->get_failure();
  // "Not found" needs every answer.
  if (member.failure && !content && content.error().code == ENOENT) content = tl::unexpected(*member.failure);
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
    } else if (missing.searched_file) {
      pending.open_searches.try_emplace(key, std::move(missing));
    } else {
      pending.open_questions.insert(key);
      pending.unsent_questions[missing.subject].push_back(std::move(missing.question));
    }
  }
}

void QueryClient::send_questions(PendingBatch& pending) {
  if (pending.unsent_questions.empty()) return;
  QueryRequest request;
  for (auto& [subject, questions] : std::exchange(pending.unsent_questions, {})) {
    request.subjects.push_back({subject, RangeSet::from_value(pending.batch.node), std::move(questions)});
  }
  send_request(pending, std::move(request));
}

void QueryClient::send_request(const PendingBatch& pending, QueryRequest request) {
  Message message = std::move(request);
  for (const auto& [link, gather] : list_parents_(pending.batch.operation_number)) {
    std::get<QueryRequest>(message).gather = gather;
    send_message(environment_, link, message);
  }
}

bool QueryClient::poll_searches(PendingBatch& pending) {
  const auto finish_search = [&](const auto& entry) {
    const auto& [key, question] = entry;
    const std::optional<Result<bool>> has_debug_file =
        searches_.poll_search(key, question, pending.batch.deadline);
    if (!has_debug_file) return false;
    std::optional<Error> failure;
    if (!has_debug_file->has_value()) {
      failure = has_debug_file->error();
    } else if (**has_debug_file) {
      failure = {EAGAIN, "a debug file was found after the symbols had been read; the next read uses it"};
      resolver_.prefer_file(question.subject, *question.searched_file);
      send_request(pending, {.debug_files = {{question.subject, pending.batch.node, answer_version_}}});
    } else {
      cache_->add_answer(key, {});
    }
    set_answer(pending, key, Bytes(), failure);
    return true;
  };
  return std::erase_if(pending.open_searches, finish_search) > 0;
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
    if (std::ranges::count(list_parents_(pending->batch.operation_number), QuerySource{link, reply.gather}) ==
        0) {
      continue;
    }
    raise_answer_version(reply.answer_version);
    for (const QueryAnswer& received : reply.answers) {
      if (pending->open_questions.erase(received.key) == 0) continue;
      std::optional<Bytes> answer;
      if (received.status <= AnswerStatus::kProvisional) answer = make_bytes(std::string(received.bytes));
      if (answer && received.status == AnswerStatus::kFinal && reply.answer_version == answer_version_)
        cache_->add_answer(received.key, *answer);
      set_answer(*pending, received.key, answer, explain_status(received.status));
    }
  }
}

void QueryClient::set_answer(PendingBatch& pending, const Digest& key, const std::optional<Bytes>& answer,
                             const std::optional<Error>& failure) {
  for (auto& [index, member] : pending.members) {
    // Otherwise a worker thread is using the member's context.
    if (!member.is_running) member.queries->set_answer(key, answer, failure);
  }
}

CallScheduler::Results QueryClient::copy_results(const PendingBatch& pending) const {
  auto results = pending.results ? *pending.results : scheduler_.copy_results(*pending.batch.calls);
  for (const auto& [index, member] : pending.members) {
    if (member.content) results[index] = *member.content;
    if (!member.is_finished) results[index] = tl::unexpected(make_answer_timeout_error());
  }
  return results;
}

void QueryClient::report_early_results(PendingBatch& pending) {
  pending.batch.early_result_time = kNever;
  pending.batch.on_early_results(copy_results(pending));
}

bool QueryClient::preview_batch(uint64_t operation_number, const OperationContext& preview) {
  const auto position = std::ranges::find_if(batches_, [&](const BatchPointer& pending) {
    return pending->batch.operation_number == operation_number && pending->batch.on_preview;
  });
  if (position == batches_.end() || operation_number < answer_version_) return false;
  const BatchPointer pending = *position;
  CallScheduler::Results results = copy_results(*pending);
  // Invariant: no content passes for decided while its questions are open. A worker adds such a read before
  // it returns the content.
  for (const size_t index : pending->batch.suspended_reads->list_indexes())
    results[index] = tl::unexpected(make_answer_timeout_error());
  for (const auto& [index, member] : pending->members) {
    if (member.failure) results[index] = tl::unexpected(*member.failure);
  }
  pending->batch.on_preview(preview, std::move(results));
  return true;
}

void QueryClient::finish_batch(PendingBatch& pending) {
  pending.batch.suspended_reads->abandon_reads();
  CallScheduler::Results& results = *pending.results;
  const auto mark_undecided = [&](size_t index, const Error& cause) {
    if (!results[index]) return;
    if (pending.batch.on_undecided) return pending.batch.on_undecided(index, cause);
    results[index] = tl::unexpected(cause);
  };
  for (auto& [index, member] : pending.members) {
    if (!member.is_finished && !member.is_running) {
      member.queries->abandon_questions();
      Result<Bytes> content = member.queries->run_continuation(Blocking::kForbidden);
      member.queries->abandon_questions();
      if (content) record_content(member, std::move(content));
    }
    if (member.content) results[index] = std::move(*member.content);
    if (member.failure && results[index] && member.queries->needs_all_answers())
      results[index] = tl::unexpected(*member.failure);
    if (member.failure) mark_undecided(index, *member.failure);
  }
  const bool has_used_answers = pending.batch.suspended_reads->has_used_answers();
  // Invariant: the decided members of an operation all have the answers of the answer version in which it
  // began.
  if (has_used_answers && pending.batch.operation_number < answer_version_) {
    for (size_t index = 0; index < results.size(); ++index)
      mark_undecided(index, {EAGAIN, "the symbols were reloaded during the read; the next read uses them"});
  }
  std::exchange(pending.batch.on_done, nullptr)(std::move(results));
  if (has_used_answers) searches_.repeat_searches();
}

void QueryClient::set_session(const SessionState& session) {
  for (const BatchPointer& pending : batches_) {
    if (!session.is_pending(epoch_, pending->batch.operation_number))
      pending->batch.suspended_reads->abandon_reads();
  }
  // Invariant: all nodes have the answers of one front end. A new one may assign other labels.
  if (std::exchange(epoch_, session.epoch) != session.epoch) {
    batches_.clear();
    expiries_.clear();
    answer_version_ = 0;
    clear_answers();
  }
  std::erase_if(expiries_,
                [&](const auto& entry) { return !session.pending_operations.contains(entry.first); });
  raise_answer_version(session.answer_version);
}

void QueryClient::raise_answer_version(uint64_t answer_version) {
  if (answer_version <= answer_version_) return;
  answer_version_ = answer_version;
  clear_answers();
}

void QueryClient::clear_answers() {
  cache_->clear();
  searches_.clear();
}

}  // namespace tgfs
