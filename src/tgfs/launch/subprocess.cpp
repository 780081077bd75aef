#include "tgfs/launch/subprocess.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/common/child_process.h"
#include "tgfs/launch/interruption.h"

namespace tgfs {
namespace {

constexpr int kPollIntervalMilliseconds = 10;

}  // namespace

std::string quote_for_shell(std::string_view word) {
  return fmt::format("'{}'", absl::StrReplaceAll({word.data(), word.size()}, {{"'", R"('\'')"}}));
}

std::vector<std::string> build_shell_arguments(const std::string& command,
                                               std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"/bin/sh", "-c", fmt::format(R"(exec {} "$@")", command), "sh"});
  return arguments;
}

Result<std::unique_ptr<Subprocess>> Subprocess::start(const SubprocessOptions& options) {
  std::unique_ptr<Subprocess> process(new Subprocess);
  process->is_persistent_ = options.is_persistent;

  // Unlike a pipe, a socket can be written without the risk of SIGPIPE.
  auto sockets = create_socket_pair(SOCK_STREAM);
  if (!sockets) return forward_error(sockets);
  auto& [child_input, input] = *sockets;
  process->input_ = std::move(input);
  const Result<FileDescriptor> child_output = process->open_output(options.log_file);
  if (!child_output) return forward_error(child_output);

  const Result<pid_t> pid = start_program(
      options.arguments, {.child = {.has_own_session = true},
                          .streams = {child_input.get(), child_output->get(), child_output->get()},
                          .environment_variable = options.environment_variable});
  if (!pid) return forward_error(pid);
  process->pid_ = *pid;
  return process;
}

// Opens `output_`, and returns the descriptor that the child writes to.
Result<FileDescriptor> Subprocess::open_output(const std::string& log_file) {
  has_log_file_ = !log_file.empty();
  if (has_log_file_) {
    FileDescriptor file(open(log_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600));
    if (file) output_.reset(open(log_file.c_str(), O_RDONLY | O_CLOEXEC));
    if (!output_) return make_system_error("cannot open " + log_file);
    return file;
  }
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  output_ = std::move(pipe->first);
  fcntl(output_.get(), F_SETFL, O_NONBLOCK);
  return std::move(pipe->second);
}

Subprocess::~Subprocess() {
  if (pid_ == 0 || is_persistent_) return;
  kill(-pid_, SIGKILL);
  wait_for_child(pid_);
}

void Subprocess::send_input(Bytes data) {
  if (!data.view.empty()) unsent_input_.push_back(std::move(data));
  flush_input();
}

void Subprocess::flush_input() {
  while (!unsent_input_.empty()) {
    std::string_view& data = unsent_input_.front().view;
    const ssize_t size = send(input_.get(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno == EPIPE) unsent_input_.clear();
    if (size < 0) return;
    input_time_ = Clock::now();
    data.remove_prefix(size);
    if (data.empty()) unsent_input_.pop_front();
  }
}

std::vector<std::string> Subprocess::read_lines() {
  if (is_finished_) return {};
  flush_input();
  if (has_log_file_ && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;

  std::array<char, 16384> buffer{};
  ssize_t size = 0;
  while ((size = read(output_.get(), buffer.data(), buffer.size())) > 0)
    partial_line_.append(buffer.data(), size);
  is_finished_ = has_log_file_ ? pid_ == 0 : size == 0;

  std::vector<std::string> lines = absl::StrSplit(partial_line_, '\n');
  if (!is_finished_) partial_line_ = std::exchange(lines.back(), {});
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  std::erase(lines, "");
  return lines;
}

Status Subprocess::read_lines_until(TimePoint deadline,
                                    const std::function<bool(const std::string&)>& on_line) {
  do {
    wait_for_output(std::array{this});
    if (Status status = check_interruption(); !status) return status;
  } while (std::ranges::none_of(read_lines(), on_line) && !is_finished_ && Clock::now() < deadline);
  return {};
}

void Subprocess::wait_for_output(std::span<const Subprocess* const> processes) {
  std::vector<pollfd> descriptors;
  for (const Subprocess* process : processes) {
    if (!process->is_finished_ && !process->has_log_file_)
      descriptors.push_back({process->output_.get(), POLLIN});
    if (!process->is_finished_ && !process->unsent_input_.empty())
      descriptors.push_back({process->input_.get(), POLLOUT});
  }
  poll(descriptors.data(), descriptors.size(), kPollIntervalMilliseconds);
}

}  // namespace tgfs
