#include "protocol/front_end/background_merge.h"

namespace tgfs {

void BackgroundMerge::add_state(const RangeSet& nodes, std::string_view state) {
  if (!merged_) {
    merged_ = make_bytes(std::string(state));
    return;
  }
  inputs_.push_back({nodes, make_bytes(std::string(state))});
  if (inputs_.size() == 1) start_merge();
}

void BackgroundMerge::start_merge() {
  // A merge that hangs costs a read one time limit, not one for each state.
  if (timeout_error_) fail_inputs(inputs_.size(), Outcome::kFailed, *timeout_error_);
  if (inputs_.empty()) return;
  const size_t input_count = merges_singly_ ? 1 : inputs_.size();
  Chunks states{merged_.value()};
  for (size_t index = 0; index < input_count; ++index) states.push_back(inputs_[index].state);
  auto merge_states = [filter = parameters_.filter, states = std::move(states)] {
    std::vector<std::string_view> views;
    for (const Bytes& state : states) views.push_back(state.view);
    return filter->merge_states(views);
  };
  jobs_.run_job<std::string>(
      parameters_.filter_name, parameters_.deadline, std::move(merge_states),
      std::bind_front(&BackgroundMerge::finish_merge, shared_from_this(), input_count));
}

void BackgroundMerge::finish_merge(size_t input_count, Result<std::string> state) {
  if (has_ended_) return;
  if (state) {
    merged_ = make_bytes(std::move(*state));
    inputs_.erase(inputs_.begin(), inputs_.begin() + static_cast<ptrdiff_t>(input_count));
  } else if (input_count > 1) {
    merges_singly_ = true;  // Each merge then has the whole time limit, and fails only its own state.
  } else {
    if (state.error().code == ETIMEDOUT) timeout_error_ = state.error();
    fail_inputs(1, Outcome::kFailed, state.error());
  }
  start_merge();
  if (!has_ended_ && is_idle()) parameters_.on_idle();
}

void BackgroundMerge::fail_inputs(size_t input_count, Outcome outcome, const Error& error) {
  for (; input_count > 0; --input_count, inputs_.pop_front()) {
    add_failure(failures_, {.outcome = outcome, .error = error, .nodes = inputs_.front().nodes});
  }
}

Bytes BackgroundMerge::take_state(std::vector<Failure>& failures) {
  has_ended_ = true;
  fail_inputs(
      inputs_.size(), Outcome::kTimedOut,
      {ETIMEDOUT, fmt::format("the node replied, but filter={} did not merge its state within the timeout",
                              parameters_.filter_name)});
  for (Failure& failure : std::exchange(failures_, {})) add_failure(failures, std::move(failure));
  return merged_.value_or(Bytes{});
}

}  // namespace tgfs
