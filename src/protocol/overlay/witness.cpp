#include "protocol/overlay/witness.h"

#include "base/common/event_log.h"

namespace tgfs {
namespace {

using replication::kProbeInterval;

// Together with one attempt, it is below Timing::get_lost_daemon_wait.
constexpr Duration kJoinDelay = 3 * kProbeInterval;
constexpr uint64_t kRecordOverheadBytes = 128;

}  // namespace

void Witness::handle_frame(LinkId link, std::string_view bytes) {
  const auto frame = decode_value<replication::Frame>(bytes);
  Status status = frame ? Status() : forward_error(frame);
  if (frame && std::holds_alternative<JournalChange>(*frame))
    status = memory_.grow(bytes.size() + kRecordOverheadBytes);
  if (!status) {
    log_event("cannot serve as a witness: {}", status.error().message);
    environment_.close_link(link);
    return handle_link_closed(link);
  }
  if (const auto* probe = std::get_if<replication::Probe>(&*frame)) {
    handle_probe(link, *probe);
  } else if (const auto* request = std::get_if<replication::VoteRequest>(&*frame)) {
    // The other front end must not start an election before this one's first probe.
    if (request->epoch > replica_.get_state().promised_epoch) {
      contact_time_ = environment_.get_time();
      primary_link_ = kNoLink;
    }
    replica_.answer_vote_request(environment_, link, *request);
    send_status(link);
  } else if (const auto* release = std::get_if<replication::Release>(&*frame)) {
    if (release->is_dismissal && link == primary_link_) set_join_time(kNever);
    if (replica_.is_source(link)) replica_.release_records();
    update_memory();
  } else {
    replica_.apply_frame(link, *frame);
    if (!std::holds_alternative<replication::Marker>(*frame)) return;
    update_memory();
    send_status(link);
  }
}

void Witness::handle_probe(LinkId link, const replication::Probe& probe) {
  if (probe.epoch >= std::max(probe_.epoch, replica_.get_state().promised_epoch)) {
    probe_ = probe;
    primary_link_ = link;
    contact_time_ = std::max(contact_time_, environment_.get_time() - probe.answer_delay);
    set_join_time(environment_.get_time() + kJoinDelay);
  }
  send_status(link);
}

void Witness::send_status(LinkId link) {
  const Duration silence = environment_.get_time() - contact_time_;
  send_frame(environment_, link, replication::ReplicaStatus{replica_.get_state(), silence});
}

void Witness::update_memory() {
  uint64_t size = 0;
  for (const auto& [table, records] : journal_->get_tables()) {
    for (const auto& [key, value] : records) size += key.size() + value.size() + kRecordOverheadBytes;
  }
  memory_.force_size(size);
}

void Witness::send_join(const Join& join) {
  // The daemon has a later front end, or still joins by itself.
  if (join.epoch > probe_.epoch || !join.has_been_admitted) return set_join_time(kNever);
  join_time_ = environment_.get_time() + kProbeInterval;
  if (join_link_ != kNoLink && !environment_.is_host_silent(join_link_)) return;
  set_join_time(join_time_);
  join_link_ = environment_.open_link(probe_.primary_address);
  send_message(environment_, join_link_, join);
}

void Witness::set_join_time(TimePoint time) {
  join_time_ = time;
  if (join_link_ != kNoLink) environment_.close_link(std::exchange(join_link_, kNoLink));
}

bool Witness::handle_join_answer(LinkId link) {
  if (link != join_link_) return false;
  set_join_time(kNever);
  return true;
}

void Witness::handle_link_closed(LinkId link) {
  if (link == join_link_) join_link_ = kNoLink;
  replica_.release_link(link);
  update_memory();
}

}  // namespace tgfs
