// A relay's part in questions about files: it answers from its cache, and passes each other question up once
// for each request. So a parent's load depends on the distinct questions, and not on the nodes below its
// children.
#pragma once

#include <map>
#include <set>

#include "protocol/overlay/answer_sender.h"
#include "protocol/overlay/operation.h"
#include "protocol/overlay/timing.h"

namespace tgfs {

class QueryRelay {
 public:
  // Returns the parent's link and gather for one of the relay's gathers, or nothing if that has ended.
  using ParentFinder = std::function<std::optional<QuerySource>(uint64_t gather)>;

  QueryRelay(Environment& environment, const Timing& timing, std::shared_ptr<MemoryBudget> budget,
             ParentFinder find_parent)
      : environment_(environment),
        timing_(timing),
        find_parent_(std::move(find_parent)),
        answers_(std::move(budget)) {}

  void handle_request(LinkId link, QueryRequest& request);
  void handle_reply(LinkId link, const QueryReply& reply);
  // A new epoch or answer version empties the cache.
  void set_session(const SessionState& session);
  void advance_time();
  // Forgets the questions of the gathers that have ended, and returns when `advance_time` is next due.
  TimePoint finish_event();

 private:
  struct SubjectState {
    SubjectQuestions unsent;
    uint64_t sent_holder_count = 0;
    bool has_reported_debug_file = false;
  };

  struct GatherState {
    QuerySource parent;
    std::map<Digest, std::set<LinkId>> waiting_links;  // By question.
    std::map<QuerySubject, SubjectState> subjects;
    TimePoint send_time = kNever;
  };

  void send_questions(GatherState& gather);
  void raise_answer_version(uint64_t answer_version);

  Environment& environment_;
  Timing timing_;
  ParentFinder find_parent_;
  uint64_t epoch_ = 0;
  uint64_t answer_version_ = 0;
  ContentCache answers_;
  std::map<uint64_t, GatherState> gathers_;
};

}  // namespace tgfs
