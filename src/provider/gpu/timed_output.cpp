#include "provider/gpu/timed_output.h"

#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/common/isolated_fork.h"

namespace tgfs::gpu {
namespace {

constexpr size_t kMaxOutputBytes = size_t{64} << 20;
constexpr Duration kKillDelay = std::chrono::seconds(30);

bool reap_child(pid_t pid, TimePoint deadline) {
  for (Duration delay = std::chrono::microseconds(200); waitpid(pid, nullptr, WNOHANG) == 0;
       delay = std::min<Duration>(2 * delay, std::chrono::milliseconds(50))) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(delay);
  }
  return true;
}

}  // namespace

Status read_until_end(int descriptor, TimePoint deadline, std::string& output) {
  for (std::array<char, 16384> buffer; output.size() < kMaxOutputBytes;) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (timeout.count() <= 0) return make_error(ETIMEDOUT, "no response within the timeout");
    pollfd entry{descriptor, POLLIN};
    if (poll(&entry, 1, static_cast<int>(std::min<int64_t>(timeout.count(), INT32_MAX))) <= 0) continue;
    const ssize_t size = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()));
    if (size < 0) return make_system_error("cannot read the response");
    if (size == 0) return {};
    output.append(buffer.data(), size);
  }
  return make_error(EFBIG, "the response has more than {} MiB", kMaxOutputBytes >> 20);
}

Status HelperRunner::run_helper(const std::function<void()>& run_child, TimePoint deadline,
                                std::string& output) try {
  // The child of an operation with a later deadline may hold the lock. ThreadSanitizer knows only this clock.
  const std::unique_lock lock(mutex_, std::chrono::system_clock::now() +
                                          std::min<Duration>(deadline - Clock::now(), std::chrono::hours(1)));
  if (!lock || !late_child_.expired())
    return make_error(EBUSY, "{} has not finished an earlier query", name_);
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  const std::array<PassedDescriptor, 2> streams{
      {{pipe->second.get(), STDOUT_FILENO}, {pipe->second.get(), STDERR_FILENO}}};
  const auto pid =
      fork_isolated_child({.has_own_session = true, .parent_death_signal = end_signal_}, streams, [&] {
        run_child();
        _exit(EXIT_SUCCESS);
      });
  if (!pid) return forward_error(pid);
  pipe->second.reset();
  const Status status = read_until_end(pipe->first.get(), deadline, output);
  if (!status || !reap_child(*pid, deadline)) {
    kill(*pid, end_signal_);
    auto token = std::make_shared<FileDescriptor>(std::move(pipe->first));  // It prevents a SIGPIPE.
    late_child_ = token;
    std::thread([pid = *pid, token = std::move(token)] {
      if (reap_child(pid, Clock::now() + kKillDelay)) return;
      kill(pid, SIGKILL);
      wait_for_child(pid);
    }).detach();
  }
  return status ? status : make_error(status.error().code, "{}: {}", name_, status.error().message);
} catch (const std::system_error&) {
  return make_pid_limit_error("thread");
}

}  // namespace tgfs::gpu
