#include "protocol/front_end/early_expiry.h"

namespace tgfs {
namespace {

// As long as a late node has. A node of spinning ranks finishes one of them well within it.
constexpr Duration kMaxStallTime = std::chrono::milliseconds(400);
constexpr Duration kProgressCheckInterval = std::chrono::milliseconds(100);

// `cancel_time` bounds the wait for a hung node, which the exchange `id` observes anyway.
void send_expiry(Coordinator& coordinator, ExchangeProgress progress, uint64_t operation_number,
                 ExpiryOperation expiry, TimePoint cancel_time) {
  progress.deadlines.end = progress.deadlines.node = cancel_time;
  coordinator.start_exchange({.operation_number = operation_number,
                              .body = std::move(expiry),
                              .targets = std::move(progress.awaited_nodes),
                              .deadlines = progress.deadlines,
                              .on_done = [](const Coverage& /*coverage*/) {}});
}

// While responses still arrive, a further request to each awaited node would only add to the load.
void schedule_progress_check(Coordinator& coordinator, GatherId id, uint64_t operation_number, Duration delay,
                             uint64_t awaited_count) {
  coordinator.start_timer(coordinator.get_time() + delay, [=, &coordinator] {
    std::optional<ExchangeProgress> progress = coordinator.find_exchange(id);
    if (!progress) return;
    if (const uint64_t count = progress->awaited_nodes.size(); count != awaited_count)
      return schedule_progress_check(coordinator, id, operation_number, kProgressCheckInterval, count);
    const Error cause{EINPROGRESS, "no response yet, and stragglers=skip does not wait"};
    const TimePoint end_time = progress->deadlines.end;
    send_expiry(coordinator, std::move(*progress), operation_number,
                {kMaxStallTime, cause, /*awaits_symbols=*/true}, end_time);
  });
}

}  // namespace

void skip_stuck_members(Coordinator& coordinator, GatherId id, uint64_t operation_number) {
  schedule_progress_check(coordinator, id, operation_number, kMaxStallTime - kProgressCheckInterval, 0);
}

void expire_members(Coordinator& coordinator, GatherId id, uint64_t operation_number, Error cause,
                    TimePoint end_time) {
  std::optional<ExchangeProgress> progress = coordinator.find_exchange(id);
  if (!progress) return;
  send_expiry(coordinator, std::move(*progress), operation_number, {.cause = std::move(cause)}, end_time);
  coordinator.start_timer(end_time, [&coordinator, id] { coordinator.finish_exchange(id); });
}

}  // namespace tgfs
