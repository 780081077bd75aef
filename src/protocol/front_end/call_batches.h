// Admits opens or reads. A call that is admitted takes along the compatible calls that wait for their
// admission, so batches grow with the load, and no call waits for a batch to form.
#pragma once

#include "protocol/front_end/admission_control.h"

namespace tgfs {

template <typename Request, typename Value>
class CallBatches {
 public:
  struct Call {
    AdmissionRequest admission;
    std::optional<Digest> batch_key;  // Equal for calls that one operation can serve.
    Digest key;                       // Among those, equal for calls that have the same result.
    Request request;
    Callback<Value> on_done;
  };
  // Starts an operation for `calls`, which differ in `key`, and of which the first is the earliest. An error
  // refuses the only call. Otherwise the runner releases the ticket.
  using Runner = std::function<void(const Result<AdmissionControl::Ticket>& ticket, std::vector<Call> calls)>;

  CallBatches(AdmissionControl& admission, Runner run_batch)
      : admission_(admission), run_batch_(std::move(run_batch)) {}

  // Invariant: a call joins only an operation that has not started, so its result is no older than the call.
  void add_call(Call call) {
    if (const auto ticket = admission_.try_admit(call.admission))
      return run_batch_(*ticket, {std::move(call)});
    const Position position{call.batch_key.value_or(Digest{}), admission_.select_lane(call.admission),
                            call.admission.call_time, next_id_++};
    const Ticket ticket = admission_.enqueue_request(
        call.admission, [this, position](const Result<Ticket>& running) { start_batch(position, running); });
    waiting_.emplace(position, std::pair(ticket, std::move(call)));
  }

 private:
  using Ticket = AdmissionControl::Ticket;

  struct Position {
    Digest batch_key;
    size_t lane = 0;
    TimePoint call_time;
    uint64_t id = 0;

    auto operator<=>(const Position&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  // The operation has the deadline of the earliest call, so the calls of a batch are close in time.
  void start_batch(const Position& admitted, const Result<Ticket>& ticket) {
    const Call& call = waiting_.at(admitted).second;
    if (!ticket || !call.batch_key)
      return run_batch_(ticket, {std::move(waiting_.extract(admitted).mapped().second)});
    const Duration max_delay = call.admission.make_shared_call(call.key).get_max_delay();
    auto next = waiting_.lower_bound({admitted.batch_key, admitted.lane, admitted.call_time - max_delay});
    const Position last{admitted.batch_key, admitted.lane, next->first.call_time + max_delay, UINT64_MAX};
    std::vector<Call> calls;
    std::map<Digest, std::vector<Callback<Value>>> callbacks_by_key;
    for (; next != waiting_.end() && next->first <= last; next = waiting_.erase(next)) {
      auto& [waiting_ticket, waiting_call] = next->second;
      if (waiting_ticket != *ticket) admission_.merge_ticket(*ticket, waiting_ticket);
      std::vector<Callback<Value>>& callbacks = callbacks_by_key[waiting_call.key];
      callbacks.push_back(std::exchange(waiting_call.on_done, nullptr));
      if (callbacks.size() == 1) calls.push_back(std::move(waiting_call));
    }
    for (Call& distinct : calls) {
      distinct.on_done = [callbacks =
                              std::move(callbacks_by_key.at(distinct.key))](const Result<Value>& result) {
        for (const Callback<Value>& on_done : callbacks) on_done(result);
      };
    }
    run_batch_(ticket, std::move(calls));
  }

  AdmissionControl& admission_;
  Runner run_batch_;
  std::map<Position, std::pair<Ticket, Call>> waiting_;
  uint64_t next_id_ = 0;
};

}  // namespace tgfs
