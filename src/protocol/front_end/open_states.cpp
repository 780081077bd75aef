#include "protocol/front_end/open_states.h"

namespace tgfs {
namespace {

// The states of a regular placement take less, and their table is built faster than their digest.
constexpr uint64_t kMinCachedStateBytes = 4 << 10;

}  // namespace

bool OpenStates::is_worth_caching() const {
  return cache_ != nullptr && pending_bytes_ >= kMinCachedStateBytes;
}

void OpenStates::add_state(const RangeSet& nodes, std::string_view state) {
  if (!builder_) return;
  pending_states_.push_back({nodes, std::string(state)});
  pending_bytes_ += state.size();
  while (is_worth_caching() && digested_count_ < pending_states_.size()) {
    if (!add_open_state_digest(pending_states_[digested_count_++].bytes, key_)) cache_ = nullptr;
  }
  if (cache_ == nullptr) return void(get_builder());
  update_reservation();
}

void OpenStates::update_reservation() {
  // Building the membership copies the names.
  const uint64_t byte_count = pending_bytes_ + 2 * builder_->count_storage_bytes();
  Status status = memory_->resize(byte_count);
  if (!status && fallback_budget_) {
    memory_ = std::make_shared<MemoryReservation>(std::exchange(fallback_budget_, nullptr));
    status = memory_->resize(byte_count);
  }
  if (status) return;
  builder_ = forward_error(status);
  cache_ = nullptr;
  pending_states_.clear();
  memory_.reset();
}

MembershipBuilder* OpenStates::get_builder() {
  cache_ = nullptr;
  for (PendingState& state : std::exchange(pending_states_, {})) {
    if (!builder_) break;
    if (const Status status = builder_->add_records(state.bytes); !status)
      add_failure(failures_, {.error = status.error(), .nodes = std::move(state.nodes)});
    pending_bytes_ -= std::exchange(state.bytes, {}).size();
    update_reservation();
  }
  return builder_ ? &*builder_ : nullptr;
}

Status OpenStates::finish_states(const Roster& roster, std::vector<Failure>& failures) {
  MembershipCache* const cache = is_worth_caching() ? cache_ : nullptr;
  // Invariant: a builder depends only on the record of each node, and the key covers all of those.
  if (auto cached = cache != nullptr ? cache->find_builder(key_) : std::nullopt) {
    pending_states_.clear();
    builder_ = std::move(*cached);
    return {};
  }
  if (get_builder() == nullptr) return forward_error(builder_);
  const Status status = builder_->finish_records(roster);
  if (status && cache != nullptr && failures_.empty()) cache->add_builder(key_, *builder_);
  for (Failure& failure : failures_) add_failure(failures, std::move(failure));
  return status;
}

}  // namespace tgfs
