// Decides from periodic samples whether a front end hangs.
#pragma once

#include <cstdint>

#include "base/common/time.h"

namespace tgfs {

// Of the front end's event loop, and of its supervisor's samples.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);

struct ProcessActivity {
  uint64_t heartbeat_count = 0;
  Duration cpu_time{};
  bool is_runnable = false;
};

// It counts samples and reads no clock, so a pause of the whole host, which includes the supervisor, is no
// hang.
class HangDetector {
 public:
  // A process that is stopped or blocked.
  static constexpr int kMaxIdleSampleCount = 8;
  // One that computes or waits for a core. Its successor would get the same work.
  static constexpr int kMaxBusySampleCount = 240;

  // Returns true if the process hangs.
  bool add_sample(const ProcessActivity& sample) {
    const bool has_heartbeat = sample.heartbeat_count != last_sample_.heartbeat_count;
    const bool is_busy = sample.is_runnable || sample.cpu_time != last_sample_.cpu_time;
    silent_count_ = has_heartbeat ? 0 : silent_count_ + 1;
    idle_count_ = has_heartbeat || is_busy ? 0 : idle_count_ + 1;
    last_sample_ = sample;
    return idle_count_ >= kMaxIdleSampleCount || silent_count_ >= kMaxBusySampleCount;
  }

 private:
  ProcessActivity last_sample_;
  int silent_count_ = 0;
  int idle_count_ = 0;
};

}  // namespace tgfs
