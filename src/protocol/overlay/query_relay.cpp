#include "protocol/overlay/query_relay.h"

#include "protocol/overlay/messages.h"

namespace tgfs {

void QueryRelay::handle_request(LinkId link, QueryRequest& request) {
  const std::optional<QuerySource> parent = find_parent_(request.gather);
  // The request has ended or was canceled. A node repeats its questions to the parent of a retry.
  if (!parent) return;
  GatherState& gather = gathers_[request.gather];
  gather.parent = *parent;
  std::erase_if(request.debug_files, [&gather](const DebugFileReport& report) {
    return std::exchange(gather.subjects[report.subject].has_reported_debug_file, true);
  });
  // At once, because the node's reply follows, and may end the gather.
  if (!request.debug_files.empty())
    send_message(environment_, parent->first,
                 QueryRequest{parent->second, {}, std::move(request.debug_files)});
  AnswerSender sender(environment_, answer_version_);
  for (SubjectQuestions& asked : request.subjects) {
    SubjectState& subject = gather.subjects[asked.subject];
    // A child that sends no question reports more holders for an earlier one.
    bool is_waiting = asked.questions.empty();
    for (std::string& question : asked.questions) {
      const Digest key = compute_question_key(asked.subject, question);
      if (const auto answer = answers_.find_content(key)) {
        sender.add_answer({link, request.gather}, key, AnswerStatus::kFinal, *answer);
        continue;
      }
      is_waiting = true;
      std::set<LinkId>& links = gather.waiting_links[key];
      // Invariant: a question goes up once for each gather, so the front end's load grows with its children,
      // not with the nodes.
      if (links.empty()) subject.unsent.questions.push_back(std::move(question));
      links.insert(link);
    }
    if (!is_waiting) continue;
    subject.unsent.subject = asked.subject;
    subject.unsent.holders |= asked.holders;
    // Further holders matter only if the first resolvers fail, and are never sent if the answers come first.
    const bool is_urgent =
        !subject.unsent.questions.empty() || subject.sent_holder_count < kComparedResolverCount;
    gather.send_time = std::min(
        gather.send_time, environment_.get_time() + (is_urgent ? Duration{} : timing_.progress_interval));
  }
  sender.send_answers();
}

void QueryRelay::send_questions(GatherState& gather) {
  gather.send_time = kNever;
  if (gather.waiting_links.empty()) return;
  QueryRequest request{.gather = gather.parent.second};
  for (auto& [name, subject] : gather.subjects) {
    if (subject.unsent.holders.empty()) continue;
    subject.sent_holder_count += subject.unsent.holders.size();
    request.subjects.push_back(std::exchange(subject.unsent, {}));
  }
  send_message(environment_, gather.parent.first, std::move(request));
}

void QueryRelay::handle_reply(LinkId link, const QueryReply& reply) {
  AnswerSender sender(environment_, reply.answer_version);
  for (const QueryAnswer& received : reply.answers) {
    const Bytes answer = make_bytes(std::string(received.bytes));
    for (auto& [id, gather] : gathers_) {
      if (gather.parent != QuerySource{link, reply.gather}) continue;
      const auto waiting = gather.waiting_links.extract(received.key);
      if (waiting.empty()) continue;
      raise_answer_version(reply.answer_version);
      // Invariant: only final answers are cached. A timeout or a provisional answer would hide a later,
      // better one.
      if (received.status == AnswerStatus::kFinal && reply.answer_version == answer_version_)
        answers_.add_content(received.key, answer);
      for (const LinkId child : waiting.mapped())
        sender.add_answer({child, id}, received.key, received.status, answer);
    }
  }
  sender.send_answers();
}

void QueryRelay::set_session(const SessionState& session) {
  if (std::exchange(epoch_, session.epoch) != session.epoch) {
    answers_.clear();
    answer_version_ = 0;
  }
  raise_answer_version(session.answer_version);
}

void QueryRelay::raise_answer_version(uint64_t answer_version) {
  if (answer_version <= answer_version_) return;
  answer_version_ = answer_version;
  answers_.clear();
}

void QueryRelay::advance_time() {
  for (auto& [id, gather] : gathers_) {
    if (gather.send_time <= environment_.get_time()) send_questions(gather);
  }
}

TimePoint QueryRelay::finish_event() {
  std::erase_if(gathers_, [this](const auto& entry) { return !find_parent_(entry.first); });
  TimePoint wakeup = kNever;
  for (const auto& [id, gather] : gathers_) wakeup = std::min(wakeup, gather.send_time);
  return wakeup;
}

}  // namespace tgfs
