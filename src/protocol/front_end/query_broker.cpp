#include "protocol/front_end/query_broker.h"

#include <algorithm>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxIdleSubjectCount = 4096;
constexpr size_t kQuestionOverheadBytes = 320;
constexpr size_t kMaxAttemptQuestionCount = 4096;
// Bounds the load on a file system that is slow for every node.
constexpr size_t kMaxAttemptCount = 8;
// A node without the file reads nothing from the file system, so many may be asked.
constexpr size_t kMaxNodeCountWithoutFile = 64;
// Resolution continues for this long after the last read has given up, so that the next has the answers.
constexpr Duration kQuestionLifetime = 20s;

// An answer that is not final is cached for one exchange, so that its slower nodes get the same.
Digest compute_cache_key(const Digest& key, AnswerStatus status, GatherId gather) {
  return status == AnswerStatus::kFinal ? key
                                        : Digest{key.low + gather, key.high + static_cast<uint8_t>(status)};
}

}  // namespace

void QueryBroker::handle_request(LinkId link, QueryRequest& request) {
  ++request_count_;
  for (const DebugFileReport& report : request.debug_files) add_debug_file(report);
  const auto exchange = coordinator_.find_exchange(request.gather);
  // The operation has ended, so no node waits for these answers.
  if (!exchange) return;
  if (subjects_.size() >= kMaxIdleSubjectCount + busy_subject_count_) evict_idle_subjects();
  const TimePoint now = coordinator_.get_time();
  const QuerySource source{link, request.gather};
  AnswerSender sender(environment_, get_answer_version());
  for (SubjectQuestions& asked : request.subjects) {
    Subject& subject = subjects_[asked.subject];
    subject.name = asked.subject;
    // The resolver of another topic has the file in its caches, and need not be the first to ask.
    if (subject.holders.empty()) {
      for (const NodeId node : list_file_resolvers(subject.name.file)) subject.holders.insert(node);
    }
    subject.holders |= asked.holders;
    subject.request_time = now;
    subject.timeout = exchange->deadlines.timeout;
    subject.expiry_time = std::max(subject.expiry_time, exchange->deadlines.end + kQuestionLifetime);
    if (subject.questions.empty() && !subject.is_resolver_chosen) begin_selection(subject);
    for (std::string& text : asked.questions) {
      const Digest key = compute_question_key(asked.subject, text);
      if (add_cached_answer(sender, source, key)) continue;
      // A question beyond the budget is dropped, and the next read asks it again.
      const auto memory = reserve_memory(budget_, kQuestionOverheadBytes + text.size()).value_or(nullptr);
      if (memory || subject.questions.contains(key)) {
        auto& sources =
            subject.questions.try_emplace(key, Question{std::move(text), {}, memory}).first->second.sources;
        std::erase_if(sources,
                      [this](const QuerySource& other) { return !coordinator_.has_exchange(other.second); });
        sources.insert(source);
      }
    }
    advance_subject(subject);
  }
  sender.send_answers();
}

bool QueryBroker::add_cached_answer(AnswerSender& sender, const QuerySource& source, const Digest& key) {
  for (const auto status : {AnswerStatus::kFinal, AnswerStatus::kWithoutFile, AnswerStatus::kProvisional}) {
    if (const auto answer = answers_.find_content(compute_cache_key(key, status, source.second))) {
      sender.add_answer(source, key, status, *answer);
      return true;
    }
  }
  return false;
}

void QueryBroker::add_debug_file(const DebugFileReport& report) {
  Subject& subject = subjects_[report.subject];
  subject.name = report.subject;
  subject.holders.insert(report.node);
  subject.debug_file_holders.insert(report.node);
  if (subject.quality != AnswerQuality::kFull) {
    cancel_attempts(subject);
    begin_selection(subject);
  }
  if (report.answer_version != get_answer_version()) return;
  answers_.clear();
  coordinator_.begin_answer_version();
}

void QueryBroker::advance_subject(Subject& subject) {
  if (coordinator_.get_time() >= subject.expiry_time) subject.questions.clear();
  if (subject.questions.empty()) return cancel_attempts(subject);
  schedule_tick();
  if (subject.is_resolver_chosen) {
    const auto attempt = subject.attempts.find(subject.resolver);
    if (attempt == subject.attempts.end()) return start_attempt(subject, subject.resolver);
    if (!is_stalled(subject, attempt->second)) return;
    begin_selection(subject);
  }
  // No answer is published before the resolver is chosen: that of a node without the debug file would cost
  // a partial result and a new answer version.
  if (!advance_selection(subject)) return report_timeouts(subject);
  cancel_attempts(subject);
  subject.is_resolver_chosen = subject.quality != AnswerQuality::kNone;
  if (!subject.is_resolver_chosen) {
    for (const auto& [key, question] : subject.questions)
      subject.held_answers.emplace_back(key, std::nullopt);
  }
  publish_answers(subject, std::exchange(subject.held_answers, {}));
  if (!subject.questions.empty()) start_attempt(subject, subject.resolver);
}

void QueryBroker::begin_selection(Subject& subject) {
  const RangeSet no_nodes;
  if (subject.quality < AnswerQuality::kWithoutDebugFile &&
      subject.compared_nodes.size() >= kMaxNodeCountWithoutFile) {
    subject.skipped_nodes |= subject.compared_nodes;
  } else if (!subject.compared_nodes.empty()) {
    subject.skipped_nodes = no_nodes;
  }
  if (subject.skipped_nodes.includes(subject.holders - coordinator_.get_roster().get_failed_daemons()))
    subject.skipped_nodes = no_nodes;
  subject.resolver = kNoNode;
  subject.quality = AnswerQuality::kNone;
  subject.held_answers.clear();
  subject.is_resolver_chosen = false;
  subject.compared_nodes = no_nodes;
  subject.selection_time = coordinator_.get_time();
}

bool QueryBroker::advance_selection(Subject& subject) {
  if (subject.quality == AnswerQuality::kFull) return true;
  const size_t max_compared_count =
      subject.quality == AnswerQuality::kWithoutDebugFile ? kComparedResolverCount : kMaxNodeCountWithoutFile;
  RangeSet candidates = subject.holders - subject.compared_nodes - subject.skipped_nodes -
                        coordinator_.get_roster().get_failed_daemons();
  size_t active_count = 0;
  for (const auto& [node, attempt] : subject.attempts) {
    candidates.erase(node);
    if (!is_stalled(subject, attempt)) ++active_count;
  }
  // The first node usually has everything. If it has not, the others are asked at once, in one round trip.
  const size_t max_active_count =
      std::max<size_t>(1, subject.compared_nodes.size() * (kComparedResolverCount - 1));
  for (;
       !candidates.empty() && active_count < max_active_count && subject.attempts.size() < kMaxAttemptCount &&
       subject.compared_nodes.size() + active_count < max_compared_count;
       ++active_count) {
    const NodeId node = select_holder(subject, candidates);
    candidates.erase(node);
    start_attempt(subject, node);
  }
  if (active_count > 0) return false;
  // A stalled node may have more than the memory of a process.
  if (!subject.attempts.empty() && subject.quality < AnswerQuality::kWithoutDebugFile) return false;
  return subject.compared_nodes.size() >= max_compared_count || !are_more_holders_expected(subject);
}

std::vector<NodeId> QueryBroker::list_file_resolvers(const Digest& file) const {
  std::vector<NodeId> nodes;
  for (auto other = subjects_.lower_bound({file, 0}); other != subjects_.end() && other->first.file == file;
       ++other) {
    if (other->second.is_resolver_chosen) nodes.push_back(other->second.resolver);
  }
  return nodes;
}

NodeId QueryBroker::select_holder(const Subject& subject, const RangeSet& candidates) const {
  if (const RangeSet nodes = candidates & subject.debug_file_holders; !nodes.empty())
    return static_cast<NodeId>(nodes.front());
  const std::vector<NodeId> resolvers = list_file_resolvers(subject.name.file);
  const auto resolver =
      std::ranges::find_if(resolvers, [&](NodeId node) { return candidates.contains(node); });
  if (resolver != resolvers.end()) return *resolver;
  // Neighbors share their faults, so successive attempts alternate between the two ends.
  const bool is_even = (subject.compared_nodes.size() + subject.attempts.size()) % 2 == 0;
  return static_cast<NodeId>(is_even ? candidates.front() : candidates.get_ranges().back().end - 1);
}

// The first node to ask may lack a file that a slightly slower node has.
bool QueryBroker::are_more_holders_expected(const Subject& subject) const {
  const Timing& timing = coordinator_.get_timing();
  const Duration max_wait =
      subject.quality == AnswerQuality::kWithoutDebugFile ? timing.progress_interval / 2 : timing.hedge_delay;
  return std::ranges::any_of(subject.questions.begin()->second.sources, [&](const QuerySource& source) {
    const auto exchange = coordinator_.find_exchange(source.second);
    return exchange && !subject.holders.includes(exchange->awaited_nodes) &&
           coordinator_.get_time() <
               subject.selection_time + std::min(max_wait, exchange->deadlines.timeout / 4);
  });
}

bool QueryBroker::is_stalled(const Subject& subject, const Attempt& attempt) const {
  const Timing& timing = coordinator_.get_timing();
  const Duration stall_timeout =
      std::max(timing.hedge_delay, std::min(subject.timeout / 8, timing.suspect_timeout));
  return coordinator_.get_time() >= attempt.progress_time + stall_timeout;
}

void QueryBroker::start_attempt(Subject& subject, NodeId node) {
  ++attempt_count_;
  Attempt& attempt = subject.attempts[node];
  attempt.progress_time = coordinator_.get_time();
  for (const auto& [key, question] : subject.questions) {
    if (attempt.questions.size() == kMaxAttemptQuestionCount) break;
    attempt.questions.push_back(question.text);
  }
  poll_attempt(subject, node);
}

void QueryBroker::poll_attempt(Subject& subject, NodeId node) {
  const TimePoint now = coordinator_.get_time();
  const Timing& timing = coordinator_.get_timing();
  const auto state = std::make_shared<std::optional<ResolveState>>();
  Attempt& attempt = subject.attempts.at(node);
  attempt.operation_number = coordinator_.begin_operation();
  attempt.exchange = coordinator_.start_exchange(
      {.operation_number = attempt.operation_number,
       .body = ResolveOperation{subject.name, attempt.questions,
                                subject.request_time + subject.timeout / 2 - now},
       .targets = RangeSet::from_value(node),
       .deadlines = {.timeout = timing.suspect_timeout,
                     .node = now + timing.progress_interval,
                     .end = now + timing.suspect_timeout},
       .on_state =
           [state](std::string_view bytes) {
             return decode_value<ResolveState>(bytes).map(
                 [&state](ResolveState&& decoded) { *state = std::move(decoded); });
           },
       .on_done =
           [this, &subject, node, state](const Coverage& coverage) {
             finish_poll(subject, node, coverage, std::move(*state));
           }});
}

void QueryBroker::finish_poll(Subject& subject, NodeId node, const Coverage& coverage,
                              std::optional<ResolveState> state) {
  Attempt& attempt = subject.attempts.at(node);
  coordinator_.end_operation(attempt.operation_number);
  if (state && state->read_byte_count > attempt.read_byte_count) {
    read_byte_count_ +=
        state->read_byte_count - std::exchange(attempt.read_byte_count, state->read_byte_count);
    attempt.progress_time = coordinator_.get_time();
  }
  if (state && std::exchange(attempt.wait_count, state->wait_count) != state->wait_count) {
    attempt.progress_time = coordinator_.get_time();
  }
  // A silent node may be paused in the middle of a long read, so it keeps its attempt. Only a node that
  // refused, restarted or is unreachable stops being a holder.
  const bool is_silent = coverage.covered.empty() && coverage.unreachable.empty() && coverage.skipped.empty();
  if (state && state->has_result) {
    record_result(subject, node, std::move(*state));
  } else if (state || is_silent) {
    poll_attempt(subject, node);
  } else {
    subject.attempts.erase(node);
    subject.holders.erase(node);
    if (subject.is_resolver_chosen) begin_selection(subject);
  }
  advance_subject(subject);
}

void QueryBroker::record_result(Subject& subject, NodeId node, ResolveState state) {
  const std::vector<std::string> questions = std::move(subject.attempts.extract(node).mapped().questions);
  Answers answers;
  for (size_t index = 0; index < std::min(questions.size(), state.answers.size()); ++index) {
    answers.emplace_back(compute_question_key(subject.name, questions[index]),
                         std::move(state.answers[index]));
  }
  const AnswerQuality quality = answers.empty() ? AnswerQuality::kNone : state.quality;
  if (state.is_provisional && quality != AnswerQuality::kNone) {
    // Other nodes would only repeat the download.
    cancel_attempts(subject);
    begin_selection(subject);
    subject.resolver = node;
    subject.quality = quality;
    subject.is_resolver_chosen = true;
  }
  if (subject.is_resolver_chosen && quality >= subject.quality) {
    return publish_answers(subject, answers, state.is_provisional);
  }
  if (subject.is_resolver_chosen) begin_selection(subject);
  subject.compared_nodes.insert(node);
  if (quality <= subject.quality) return;
  subject.resolver = node;
  subject.quality = quality;
  subject.held_answers = std::move(answers);
}

void QueryBroker::cancel_attempts(Subject& subject) {
  for (const auto& [node, attempt] : std::exchange(subject.attempts, {})) {
    coordinator_.cancel_exchange(attempt.exchange);
    coordinator_.end_operation(attempt.operation_number);
  }
}

void QueryBroker::publish_answers(Subject& subject, const Answers& answers, bool is_provisional) {
  AnswerSender sender(environment_, get_answer_version());
  const bool has_file = subject.quality >= AnswerQuality::kWithoutDebugFile;
  const auto get_status = [&](const std::optional<FileAnswer>& answer) {
    if (!answer) return AnswerStatus::kUnavailable;
    if (answer->is_exact) return AnswerStatus::kFinal;
    if (is_provisional) return AnswerStatus::kProvisional;
    return has_file ? AnswerStatus::kFinal : AnswerStatus::kWithoutFile;
  };
  std::map<GatherId, bool> is_in_time;
  for (const auto& [key, answer] : answers) {
    // Invariant: a question is answered once, so two resolvers cannot give nodes different names for it.
    const auto question = subject.questions.extract(key);
    if (question.empty()) continue;
    const AnswerStatus status = get_status(answer);
    const Bytes bytes = answer ? make_bytes(std::string(answer->bytes)) : Bytes();
    if (status == AnswerStatus::kFinal) answers_.add_content(key, bytes);
    answer_count_ += answer.has_value();
    for (const QuerySource& source : question.mapped().sources) {
      const auto [position, is_new] = is_in_time.try_emplace(source.second);
      // Just before the deadline, an answer would reach only some nodes in time, and split their class.
      if (const auto exchange = is_new ? coordinator_.find_exchange(source.second) : std::nullopt) {
        position->second =
            coordinator_.get_time() < exchange->deadlines.node - exchange->deadlines.timeout / 16;
      }
      if (!position->second) continue;
      if (answer && status != AnswerStatus::kFinal)
        answers_.add_content(compute_cache_key(key, status, source.second), bytes);
      sender.add_answer(source, key, status, bytes);
    }
  }
  sender.send_answers();
  // Invariant: a failure is never final. The next question starts a new selection.
  if (!has_file && !is_provisional && subject.questions.empty()) subject.is_resolver_chosen = false;
}

// A read's timeout counts from the last progress of a resolver, so a hung file delays only the first read by
// that much. A later read waits only until a new holder, or a new copy of the file, has had time to answer.
void QueryBroker::report_timeouts(Subject& subject) {
  const TimePoint now = coordinator_.get_time();
  if (subject.attempts.empty() || now < subject.request_time + coordinator_.get_timing().hedge_delay) return;
  TimePoint progress_time;
  for (const auto& [node, attempt] : subject.attempts)
    progress_time = std::max(progress_time, attempt.progress_time);
  if (now < progress_time + subject.timeout) return;
  AnswerSender sender(environment_, get_answer_version());
  for (auto& [key, question] : subject.questions) {
    std::erase_if(question.sources, [&, &key = key](const QuerySource& source) {
      const auto exchange = coordinator_.find_exchange(source.second);
      if (exchange && now < progress_time + exchange->deadlines.timeout) return false;
      if (exchange) sender.add_answer(source, key, AnswerStatus::kTimedOut);
      return true;
    });
  }
  sender.send_answers();
}

void QueryBroker::schedule_tick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  coordinator_.start_timer(coordinator_.get_time() + coordinator_.get_timing().progress_interval / 10,
                           [this] {
                             is_tick_scheduled_ = false;
                             for (auto& [name, subject] : subjects_) advance_subject(subject);
                           });
}

void QueryBroker::evict_idle_subjects() {
  // The callback of an attempt holds a reference to its subject.
  std::erase_if(subjects_, [](const auto& entry) {
    return entry.second.questions.empty() && entry.second.attempts.empty();
  });
  busy_subject_count_ = subjects_.size();
}

Counters QueryBroker::get_counters() const {
  const auto pending_count =
      std::ranges::count_if(subjects_, [](const auto& entry) { return !entry.second.questions.empty(); });
  return {{"symbol_requests", request_count_},
          {"symbol_answers", answer_count_},
          {"symbol_resolver_calls", attempt_count_},
          {"symbol_read_bytes", read_byte_count_},
          {"symbol_pending_files", pending_count}};
}

}  // namespace tgfs
