#include "provider/process/evidence/counter_detector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ctime>

namespace tgfs::process {
namespace {

// Whether `seconds` is a recent or an imminent time of the real or the monotonic clock.
bool is_time_point(double seconds) {
  constexpr double kMaxDistanceSeconds = 3600;
  const double uptime = std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
  return std::ranges::any_of(std::array{uptime, static_cast<double>(std::time(nullptr))}, [&](double now) {
    return std::abs(seconds - now) < std::min(kMaxDistanceSeconds, now / 10);
  });
}

}  // namespace

void CounterDetector::add_variables(std::span<const StateWord> variables) {
  constexpr size_t kMaxSeriesCount = 4096;
  for (const StateWord& variable : variables) {
    const uint64_t key = variable.key;
    if (series_.size() == kMaxSeriesCount && !series_.contains(key)) continue;
    const auto value = static_cast<int64_t>(variable.value);
    Series& series = series_.try_emplace(key, Series{value}).first->second;
    if (value == series.last_value || is_time_point(std::bit_cast<double>(value))) continue;
    (value > series.last_value ? series.has_increased : series.has_decreased) = true;
    series.last_value = value;
  }
}

bool CounterDetector::has_counter() const {
  return std::ranges::any_of(
      series_, [](const auto& entry) { return entry.second.has_increased != entry.second.has_decreased; });
}

size_t CounterDetector::count_bytes() const {
  constexpr size_t kNodeBytes = 64;
  return series_.size() * kNodeBytes;
}

}  // namespace tgfs::process
