// While clients are reading, sends a large write to its nodes in parts, at a fraction of the rate that the
// tree has sustained. The reads keep the remaining CPU time and bandwidth. See journal/admission.md.
#pragma once

#include "base/selectors/path.h"
#include "protocol/front_end/load_limits.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class WritePacer {
 public:
  WritePacer(Coordinator& coordinator, const LoadLimits& limits)
      : coordinator_(coordinator), limits_(limits) {}

  // Ignores all but generated files, because a writer reads its destination too.
  void record_read(const Path& path);
  // Each target is in one part, and the last part starts within a quarter of the time.
  void start_write(Exchange write);

 private:
  class PacedWrite;

  // The duration of the first part of a write, which had the tree to itself.
  struct Sample {
    TimePoint time;
    uint64_t volume = 0;  // The bytes of the whole write times its nodes.
    Duration duration{};
  };

  // Returns the time over which to spread a write, if there is a sample for it.
  std::optional<Duration> find_paced_duration(uint64_t volume) const;

  Coordinator& coordinator_;
  LoadLimits limits_;
  std::optional<TimePoint> last_read_time_;
  std::optional<Sample> sample_;
};

}  // namespace tgfs
