#include "protocol/overlay/write_pauses.h"

#include <algorithm>
#include <utility>

namespace tgfs {
namespace {

// The next write of a copy follows within this time.
constexpr Duration kMaxWriteGap = std::chrono::seconds(1);
// Pauses take at most two thirds of the time, after a first burst.
constexpr double kDebtFactor = 1.5;
constexpr Duration kMaxDebt = std::chrono::seconds(1);
constexpr double kPauseFactor = 1.25;  // Of the mean duration of a read.
constexpr int kSmoothingDivisor = 4;

bool is_read(const OperationBody& body) {
  return std::holds_alternative<ReadOperation>(body) || std::holds_alternative<OpenOperation>(body);
}

bool is_large_write(const OperationBody& body) {
  const auto* write = std::get_if<WriteOperation>(&body);
  return write != nullptr && write->request.data.size() > kMaxSmallWriteBytes;
}

}  // namespace

Duration WritePauses::begin_operation(uint64_t id, const OperationFacts& facts, TimePoint now) {
  if (is_large_write(facts.body)) write_half_times_[id] = now + (facts.deadline - now) / 2;
  if (!is_read(facts.body)) return {};
  if (facts.node_fraction > 0.5) read_start_times_[id] = now;
  if (write_half_times_.empty() && now > last_write_time_ + kMaxWriteGap) return {};
  return grant_pause(
      std::chrono::duration_cast<Duration>(read_duration_ * facts.node_fraction * kPauseFactor), now);
}

Duration WritePauses::grant_pause(Duration expected_duration, TimePoint now) {
  debt_end_ = std::max(debt_end_, now);
  const TimePoint start = std::max(pause_end_, now);
  const auto credit = std::chrono::duration_cast<Duration>((now + kMaxDebt - debt_end_) / kDebtFactor);
  TimePoint end = std::min(now + std::min(expected_duration, kMaxPause), start + credit);
  // Invariant: reads leave a write the second half of its timeout.
  for (const auto& [id, half_time] : write_half_times_) end = std::min(end, half_time);
  if (end > start) debt_end_ += std::chrono::duration_cast<Duration>((end - start) * kDebtFactor);
  pause_end_ = std::max(pause_end_, end);
  return std::max(end - now, Duration());
}

void WritePauses::end_operation(uint64_t id, TimePoint now) {
  if (write_half_times_.erase(id) != 0) last_write_time_ = now;
  if (const auto read = read_start_times_.extract(id)) {
    // A read that awaits a stuck member uses no processor.
    const Duration duration = std::min({now - read.mapped(), 3 * read_duration_, kMaxPause});
    read_duration_ += (duration - read_duration_) / kSmoothingDivisor;
    read_duration_ = std::max<Duration>(read_duration_, std::chrono::milliseconds(1));
  }
}

}  // namespace tgfs
