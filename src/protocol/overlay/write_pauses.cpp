#include "protocol/overlay/write_pauses.h"

#include <algorithm>
#include <utility>

namespace tgfs {
namespace {

// Pauses take at most two thirds of the time, after a first burst.
constexpr double kDebtFactor = 1.5;
constexpr Duration kMaxDebt = std::chrono::seconds(1);
// Of the mean duration of a read. A read that outlasts its pause takes several times as long.
constexpr double kPauseFactor = 4;
// After the last reply, the fetch, the rendering and the client get this fraction of that duration.
constexpr int kTailDivisor = 8;
constexpr int kSmoothingDivisor = 4;

bool is_read(const OperationBody& body) {
  return std::holds_alternative<ReadOperation>(body) || std::holds_alternative<OpenOperation>(body) ||
         std::holds_alternative<ClaimCheckOperation>(body);
}

bool is_large_write(const OperationBody& body) {
  const auto* write = std::get_if<WriteOperation>(&body);
  return write != nullptr && write->request.data.size() > kMaxSmallWriteBytes;
}

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

Duration WritePauses::begin_operation(uint64_t id, const OperationFacts& facts, TimePoint now) {
  if (facts.is_upload || is_large_write(facts.body)) {
    write_half_times_[id] = now + (facts.deadline - now) / 2;
    const Duration pause = grant_pause(find_requested_end(), now);
    // A large request waits in the front end, so it reaches the relays after the pause.
    return is_large_write(facts.body) ? Duration() : pause;
  }
  if (!is_read(facts.body)) return {};
  const TimePoint end =
      now + std::min(scale_duration(read_duration_, facts.node_fraction * kPauseFactor), kMaxPause);
  reads_[id] = {now, end, facts.node_fraction > 0.5};
  return write_half_times_.empty() ? Duration() : grant_pause(end, now);
}

TimePoint WritePauses::find_requested_end() const {
  TimePoint end;
  for (const auto& [id, read] : reads_) end = std::max(end, read.pause_end);
  return end;
}

Duration WritePauses::grant_pause(TimePoint requested_end, TimePoint now) {
  debt_end_ = std::max(debt_end_, now);
  const TimePoint start = std::max(pause_end_, now);
  TimePoint end =
      std::min(requested_end, start + scale_duration(now + kMaxDebt - debt_end_, 1 / kDebtFactor));
  // Invariant: reads leave a write the second half of its timeout.
  for (const auto& [id, half_time] : write_half_times_) end = std::min(end, half_time);
  if (end > start) debt_end_ += scale_duration(end - start, kDebtFactor);
  pause_end_ = std::max(pause_end_, end);
  return std::max(end - now, Duration());
}

bool WritePauses::end_operation(uint64_t id, TimePoint now) {
  write_half_times_.erase(id);
  const auto read = reads_.extract(id);
  if (!read) return false;
  if (read.mapped().asks_most_nodes) {
    // A read that awaits a stuck member uses no processor.
    const Duration duration = std::min({now - read.mapped().start_time, 3 * read_duration_, kMaxPause});
    read_duration_ += (duration - read_duration_) / kSmoothingDivisor;
    read_duration_ = std::max<Duration>(read_duration_, std::chrono::milliseconds(1));
  }
  if (pause_end_ <= now) return false;
  const Duration tail = read_duration_ / kTailDivisor;
  const TimePoint end = std::max(find_requested_end(), now + tail);
  if (pause_end_ - end < tail) return false;  // That is not worth a message to each relay.
  debt_end_ -= scale_duration(std::exchange(pause_end_, end) - end, kDebtFactor);
  return true;
}

void send_pause_limit(Environment& environment, const PeerTable& peers, const Route& route,
                      PauseLimit limit) {
  for (const RoutePointer& child : route.children) {
    const Peer* peer = child->role == Role::kRelay ? peers.find_peer(*child) : nullptr;
    if (peer != nullptr && peer->link != kNoLink) send_message(environment, peer->link, limit);
  }
}

}  // namespace tgfs
