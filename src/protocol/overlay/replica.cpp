#include "protocol/overlay/replica.h"

namespace tgfs {

using replication::Marker;
using replication::ReplicaState;

ReplicaState load_replica_state(const StateJournal& journal) {
  return decode_value<ReplicaState>(journal.load_records(JournalTable::kReplica)[""])
      .value_or(ReplicaState{});
}

Replica::Replica(std::shared_ptr<StateJournal> journal, ReplicaId new_id)
    : journal_(std::move(journal)), state_(load_replica_state(*journal_)) {
  if (state_.id != 0) return;
  state_.id = new_id;
  save_state();
}

bool Replica::apply_frame(LinkId link, const replication::Frame& frame) {
  if (std::holds_alternative<replication::SnapshotStart>(frame)) snapshots_[link].clear();
  const auto snapshot = snapshots_.find(link);
  const bool is_snapshot = snapshot != snapshots_.end();
  if (!is_snapshot && !is_source(link)) return false;
  if (const auto* change = std::get_if<JournalChange>(&frame)) {
    if (!is_snapshot) journal_->apply_change(*change);
    if (is_snapshot && change->value) snapshot->second[change->table][change->key] = *change->value;
  }
  const auto* marker = std::get_if<Marker>(&frame);
  if (marker == nullptr) return false;
  // Invariant: the version never decreases, also if an earlier link of the same primary delivers late.
  const bool is_outdated =
      marker->version.first < state_.promised_epoch ||
      (marker->history_id == state_.marker.history_id && marker->version < state_.marker.version);
  if (is_outdated) {
    release_link(link);
  } else if (is_snapshot) {
    replace_records(std::move(snapshots_.extract(snapshot).mapped()), *marker);
    source_link_ = link;
  } else {
    save_marker(*marker);
  }
  return !is_outdated;
}

void Replica::release_link(LinkId link) {
  snapshots_.erase(link);
  if (is_source(link)) source_link_ = kNoLink;
}

bool Replica::promise_epoch(uint64_t epoch, const std::string& address) {
  if (epoch <= state_.promised_epoch)
    return epoch == state_.promised_epoch && address == state_.promised_address;
  state_.promised_epoch = epoch;
  state_.promised_address = address;
  source_link_ = kNoLink;
  save_state();
  return true;
}

void Replica::answer_vote_request(Environment& environment, LinkId link,
                                  const replication::VoteRequest& request) {
  if (request.epoch != 0 && promise_epoch(request.epoch, request.candidate_address) && state_.has_records &&
      state_.marker.history_id == request.history_id && state_.marker.version > request.version)
    send_snapshot(environment, link);
}

void Replica::send_snapshot(Environment& environment, LinkId link) const {
  send_frame(environment, link, replication::SnapshotStart{});
  for (const auto& [table, records] : journal_->get_tables()) {
    if (table == JournalTable::kReplica) continue;
    for (const auto& [key, value] : records)
      replication::send_frame(environment, link, JournalChange{table, key, value});
  }
}

void Replica::save_marker(const Marker& marker) {
  if (marker == state_.marker) return;
  set_marker(marker);
  save_state();
}

// Invariant: the records and their marker change in one step, so a crash leaves the old ones or the new.
void Replica::replace_records(StateJournal::Tables tables, const Marker& marker) {
  set_marker(marker);
  tables[JournalTable::kReplica] = {{"", encode_value(state_)}};
  journal_->replace_records(std::move(tables));
}

void Replica::release_records() {
  state_.has_records = false;
  source_link_ = kNoLink;
  journal_->replace_records({{JournalTable::kReplica, {{"", encode_value(state_)}}}});
}

void Replica::set_marker(const Marker& marker) {
  state_.marker = marker;
  state_.has_records = true;
  if (marker.version.first < state_.promised_epoch) return;
  state_.promised_epoch = marker.version.first;
  state_.promised_address = marker.primary_address;
}

void Replica::save_state() { journal_->put_record(JournalTable::kReplica, "", encode_value(state_)); }

}  // namespace tgfs
