#include "tgfsd/anchored_start.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <filesystem>

#include "provider/process/stop_table.h"
#include "runtime/anchor/protocol.h"
#include "tgfsd/anchor_context.h"
#include "tgfsd/process_setup.h"

namespace tgfs {
namespace {

constexpr int kResponseTimeoutMs = 2000;
constexpr const char* kCallerVariable = "TGFS_CALLER_PID";

// The anchor is suspended with its job. It would run a queued request for a node server later, so it first
// gets that of a rank.
Status check_response(const process::AnchorPeer& anchor) {
  pollfd event{anchor.connection.get(), POLLIN};
  if (process::send_anchor_request(anchor, {}) && poll(&event, 1, kResponseTimeoutMs) == 1) return {};
  return make_error(ETIMEDOUT, "it did not respond within {} ms", kResponseTimeoutMs);
}

}  // namespace

void share_stops_with_caller() {
  if (const char* pid = std::getenv(kCallerVariable))
    process::share_stop_table(static_cast<pid_t>(parse_leading_number(pid)));
}

std::optional<int> run_below_anchor(std::vector<std::string> arguments, const DaemonOptions& options,
                                    std::string& warning) {
  auto anchor = process::connect_to_anchor();
  if (anchor && anchor->pid == getppid()) apply_settings_variable();
  const auto exports = parse_exports(options.exports);
  if (!anchor || anchor->pid == getppid() || !exports) return std::nullopt;
  std::vector<std::string> session_paths{options.join_address.empty() ? options.session_directory : "",
                                         options.key_file};
  std::erase_if(session_paths, [](const std::string& path) { return path.empty() || path == "-"; });
  anchor = check_response(*anchor)
               .and_then([&] { return check_anchor_context(anchor->pid, *exports, session_paths); })
               .and_then(process::connect_to_anchor);
  if (!anchor) {
    warning = "running without the tracing anchor, so Yama refuses the stacks: " + anchor.error().message;
    print_error(warning);
    return std::nullopt;
  }
  std::error_code error;
  process::AnchorRequest request{std::move(arguments), {}, std::filesystem::current_path(error)};
  for (char** variable = environ; *variable != nullptr; ++variable)
    request.environment.emplace_back(*variable);
  request.environment.push_back(format_settings_variable());
  request.environment.push_back(fmt::format("{}={}", kCallerVariable, getpid()));
  if (const Status sent = process::send_anchor_request(*anchor, request); !sent) {
    print_error(sent.error().message);
    return std::nullopt;
  }

  // The caller may wait for the end of the output, which the node server closes when it is ready.
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.get(), stream);
  const FileDescriptor signals = open_signal_descriptor({}).value_or(FileDescriptor());
  std::array<pollfd, 2> events = {{{anchor->connection.get(), POLLIN}, {signals.get(), POLLIN}}};
  while (poll(events.data(), events.size(), -1) < 0 || events[0].revents == 0) {
    if (read_signal(signals) != 0) shutdown(anchor->connection.get(), SHUT_WR);
  }
  const std::optional<int> status = process::receive_anchor_reply(*anchor);
  return status && WIFEXITED(*status) ? WEXITSTATUS(*status) : EXIT_FAILURE;
}

}  // namespace tgfs
