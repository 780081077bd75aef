// The line of the file `profile` from which the filter `profile` finds the stragglers.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace tgfs::evidence {

enum class TimeUse : uint8_t {
  kWork,           // Also I/O, and a wait for a device or for a thread of the process.
  kSleep,          // It can stand for work, or be part of a poll.
  kCommunication,  // A call that waits for other ranks.
  kCpuWait,        // The thread is runnable, and has no CPU.
  kHiddenWork,     // The part of kSleep and kCommunication that may be work: see CallTree::compute_shares.
  kHelperWait,   // The part of kWork in which the thread is idle, while another thread or a descendant works.
  kHelperWork,   // The sum of the CPU time, sleep and I/O of those helpers.
  kHelperSleep,  // Their sleep, weighted by its length: see HelperObservation::weighted_sleep_time.
};
inline constexpr size_t kTimeUseCount = 8;

// A profile is split into this many periods of equal length, whose differences give the error of their mean.
inline constexpr size_t kPeriodCount = 8;
inline constexpr uint16_t kWholePermille = 1000;

constexpr uint16_t get_max_permille(TimeUse use) {
  return use == TimeUse::kHelperWork || use == TimeUse::kHelperSleep ? 64 * kWholePermille : kWholePermille;
}

// By period and then by TimeUse, in permille of the period. The rest was not sampled.
using TimeShares = std::array<std::array<uint16_t, kTimeUseCount>, kPeriodCount>;

// The remainders of a profile, whose frames are unknown.
inline constexpr std::string_view kCpuWaitFrame = "[waiting for a CPU]";
inline constexpr std::string_view kKernelFrame = "[in the kernel]";
inline constexpr std::string_view kUnsampledFrame = "[not sampled]";

inline constexpr std::string_view kTimeSharesPrefix = "# shares:";

// Returns one of the first three, or `default_use` instead of kWork unless the stack waits for a device.
// `frames` are the names of a stack, outermost first.
TimeUse classify_time_use(std::span<const std::string> frames, TimeUse default_use = TimeUse::kWork);

// The line has the prefix, and for each period a space and its shares, separated by `/`.
std::string format_time_shares(const TimeShares& shares);
std::optional<TimeShares> parse_time_shares(std::string_view line);

}  // namespace tgfs::evidence
