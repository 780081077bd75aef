// Has each question about a file answered by one node, the file's resolver, and caches the answers.
//
// Invariant: a question has one final answer in each answer version, so all nodes show the same label for
// a function. Until the resolver is chosen, answers are held back.
#pragma once

#include <map>
#include <set>

#include "protocol/overlay/answer_sender.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class QueryBroker {
 public:
  QueryBroker(Environment& environment, Coordinator& coordinator, const std::shared_ptr<MemoryBudget>& budget)
      : environment_(environment), coordinator_(coordinator), budget_(budget), answers_(budget) {}

  void handle_request(LinkId link, QueryRequest& request);
  Counters get_counters() const;

 private:
  struct Question {
    std::string text;
    std::set<QuerySource> sources;
    SharedReservation memory;
  };

  // One batch of questions at one node. It takes one exchange for each poll.
  struct Attempt {
    std::vector<std::string> questions;
    GatherId exchange = 0;
    uint64_t operation_number = 0;
    uint64_t read_byte_count = 0;
    uint64_t wait_count = 0;
    TimePoint progress_time;  // The start, or the last increase of a count.
  };

  using Answers = std::vector<std::pair<Digest, std::optional<FileAnswer>>>;

  struct Subject {
    QuerySubject name;
    std::map<Digest, Question> questions;  // Without an answer.
    RangeSet holders;
    RangeSet debug_file_holders;
    std::map<NodeId, Attempt> attempts;
    TimePoint request_time;  // Of the latest question.
    TimePoint expiry_time;   // Of the questions.
    Duration timeout{};      // Of the operation that asked it.

    // The best node so far, with the answers that are held back until it is chosen.
    NodeId resolver = kNoNode;
    AnswerQuality quality = AnswerQuality::kNone;
    Answers held_answers;
    bool is_resolver_chosen = false;
    RangeSet compared_nodes;  // That have answered since the selection began.
    RangeSet skipped_nodes;   // That lacked the file in earlier selections. The other holders come first.
    TimePoint selection_time;
  };

  void add_debug_file(const DebugFileReport& report);
  // Returns false if no cache has the answer.
  bool add_cached_answer(AnswerSender& sender, const QuerySource& source, const Digest& key);
  uint64_t get_answer_version() const { return coordinator_.get_session().answer_version; }

  void advance_subject(Subject& subject);
  void begin_selection(Subject& subject);
  // Asks further holders as needed, and returns whether no better answer is to be expected.
  bool advance_selection(Subject& subject);
  std::vector<NodeId> list_file_resolvers(const Digest& file) const;
  NodeId select_holder(const Subject& subject, const RangeSet& candidates) const;
  bool are_more_holders_expected(const Subject& subject) const;
  bool is_stalled(const Subject& subject, const Attempt& attempt) const;

  void start_attempt(Subject& subject, NodeId node);
  void poll_attempt(Subject& subject, NodeId node);
  void finish_poll(Subject& subject, NodeId node, const Coverage& coverage,
                   std::optional<ResolveState> state);
  void record_result(Subject& subject, NodeId node, ResolveState state);
  void cancel_attempts(Subject& subject);

  void publish_answers(Subject& subject, const Answers& answers, bool is_provisional = false);
  void report_timeouts(Subject& subject);
  void schedule_tick();
  void evict_idle_subjects();

  Environment& environment_;
  Coordinator& coordinator_;
  std::shared_ptr<MemoryBudget> budget_;
  ContentCache answers_;
  std::map<QuerySubject, Subject> subjects_;
  size_t busy_subject_count_ = 0;  // That the last eviction has left.
  bool is_tick_scheduled_ = false;
  uint64_t request_count_ = 0;
  uint64_t answer_count_ = 0;
  uint64_t attempt_count_ = 0;
  uint64_t read_byte_count_ = 0;
};

}  // namespace tgfs
