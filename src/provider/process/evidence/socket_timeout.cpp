#include "provider/process/evidence/socket_timeout.h"

#include <sys/socket.h>
#include <termios.h>

#include "provider/process/capture/socket_monitor.h"

namespace tgfs::process {
namespace {

constexpr Duration kMinReadInterval = std::chrono::milliseconds(100);

// Returns the largest VTIME if the terminal's settings are unreadable.
std::optional<uint64_t> read_terminal_timeout_ms(const Result<FileDescriptor>& terminal) {
  constexpr uint64_t kUnitMs = 100;
  termios settings{};
  if (!terminal || tcgetattr(terminal->get(), &settings) != 0) return UINT8_MAX * kUnitMs;
  if ((settings.c_lflag & ICANON) != 0 || settings.c_cc[VTIME] == 0) return std::nullopt;
  return settings.c_cc[VTIME] * kUnitMs;
}

// Returns nothing if the option is not set.
Result<std::optional<uint64_t>> read_timeout_ms(const Process& process, const SocketOption& option) {
  const auto socket = duplicate_socket(process, static_cast<int>(option.descriptor), option.link);
  if (option.link.starts_with("/dev/")) return read_terminal_timeout_ms(socket);
  if (!socket) return forward_error(socket);
  timeval timeout{};
  socklen_t size = sizeof(timeout);
  if (getsockopt(socket->get(), SOL_SOCKET, option.name, &timeout, &size) != 0)
    return make_system_error("the timeout of a socket");
  if (timeout.tv_sec == 0 && timeout.tv_usec == 0) return std::nullopt;
  return 1000 * static_cast<uint64_t>(timeout.tv_sec) + (timeout.tv_usec + 999) / 1000;
}

}  // namespace

void SocketTimeoutReader::add_timeout(const Process& process, uint64_t run_count, MeasuredWait& wait) {
  if (!wait.socket_option) return;
  if (std::exchange(option_, *wait.socket_option) != *wait.socket_option) {
    next_read_time_ = Clock::now() + kMinReadInterval;
    run_count_.reset();
  }
  // Without scheduler statistics, `run_count` is always 0.
  if ((run_count != run_count_ || run_count == 0) && Clock::now() >= next_read_time_) {
    timeout_ms_ = read_timeout_ms(process, option_);
    next_read_time_ = Clock::now() + kMinReadInterval;
    run_count_ = run_count;
  }
  if (!run_count_) return;
  wait.socket_option.reset();
  wait.timeout_ms = timeout_ms_.value_or(std::nullopt);
  wait.has_unknown_timeout |= !timeout_ms_;
}

}  // namespace tgfs::process
