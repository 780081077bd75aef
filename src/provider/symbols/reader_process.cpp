#include "provider/symbols/reader_process.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "base/common/isolated_fork.h"
#include "base/common/socket_message.h"
#include "provider/symbols/paged_section.h"

namespace tgfs::symbols {
namespace {

using std::chrono::milliseconds;

constexpr char kAnswerMarker = 'A';
constexpr size_t kMaxMessageBytes = size_t{64} << 20;
// An idle process stays for this multiple of the time that its indexes took to build.
constexpr int kIdleTimeFactor = 100;
constexpr Duration kMinIdleTimeout = milliseconds(2000);
constexpr Duration kMaxIdleTimeout = milliseconds(300'000);

// A stopped child would block its table for good, so it is ended, and the next question starts another.
void reap_child(pid_t pid) {
  int status = 0;
  while (TEMP_FAILURE_RETRY(waitpid(pid, &status, WUNTRACED)) == pid && WIFSTOPPED(status))
    kill(pid, SIGKILL);
}

}  // namespace

void ReaderProcess::run_child(int socket) const noexcept try {
  prctl(PR_SET_NAME, "tgfs-dwarf");
  const rlimit no_core_files{};
  setrlimit(RLIMIT_CORE, &no_core_files);
  Answerer answer_question;
  std::string buffer;
  Duration idle_timeout = kMinIdleTimeout;
  while (auto texts = receive_socket_message(socket, buffer, kMaxMessageBytes)
                          .and_then(decode_value<std::vector<std::string>>)) {
    const TimePoint start_time = Clock::now();
    // The daemon serves pages only after it has sent its questions.
    if (!answer_question) answer_question = initialize_(map_paged_sections(socket, sections_));
    for (std::string& text : *texts) text = answer_question(text);
    if (!send_socket_message(socket, kAnswerMarker + encode_value(*texts))) break;
    release_section_pages();
    idle_timeout = std::min(idle_timeout + kIdleTimeFactor * (Clock::now() - start_time), kMaxIdleTimeout);
    pollfd request{socket, POLLIN};
    if (poll(&request, 1, static_cast<int>(idle_timeout / milliseconds(1))) == 0) break;
  }
  shutdown(socket, SHUT_RDWR);  // The exit may block on a file first.
  _exit(EXIT_SUCCESS);
} catch (const std::exception&) {
  _exit(EXIT_FAILURE);
}

Status ReaderProcess::start_process() try {
  auto sockets = create_socket_pair(SOCK_STREAM);
  if (!sockets) return forward_error(sockets);
  const int socket = sockets->second.get();
  std::vector<PassedDescriptor> descriptors{{socket, socket}};
  std::vector<FileDescriptor> paths;
  for (const FileDescriptor* file : files_) {
    paths.emplace_back(open(get_descriptor_path(*file).c_str(), O_PATH | O_CLOEXEC));
    if (*file && !paths.back()) return make_system_error("cannot reopen the debug file");
    descriptors.push_back({paths.back().get(), file->get()});
  }
  std::promise<pid_t> started;
  std::thread([pid = started.get_future()]() mutable {
    if (const pid_t child = pid.get(); child > 0) reap_child(child);
  }).detach();
  const Result<pid_t> pid =
      fork_isolated_child({.parent_death_signal = SIGKILL}, descriptors, [&] { run_child(socket); });
  started.set_value(pid.value_or(0));
  return pid.map([&](pid_t /*pid*/) { socket_ = std::move(sockets->first); });
} catch (const std::system_error&) {
  return make_pid_limit_error("thread");
}

Result<std::vector<std::string>> ReaderProcess::exchange_messages(std::string_view request) {
  std::string buffer;
  std::string pages;
  for (std::string_view output = request;; output = pages) {
    const auto message = send_socket_message(socket_.get(), output).and_then([&] {
      return receive_socket_message(socket_.get(), buffer, kMaxMessageBytes);
    });
    if (!message) return forward_error(message);
    if (message->starts_with(kAnswerMarker))
      return decode_value<std::vector<std::string>>(message->substr(1));
    PageRequest range;
    message->copy(reinterpret_cast<char*>(&range), sizeof range);
    SectionReader* section =
        range.section_index < sections_.size() ? sections_[range.section_index].get() : nullptr;
    if (section == nullptr || range.offset > section->get_size() ||
        range.size > std::min(kMaxPageRequestBytes, section->get_size() - range.offset))
      return make_error(EBADMSG, "tgfs-dwarf asked for {} bytes at offset {} of section {}", range.size,
                        range.offset, range.section_index);
    pages.assign(range.size, '\0');
    if (!pages.empty()) section->read_bytes(range.offset, pages);
  }
}

Result<std::vector<std::string>> ReaderProcess::answer_questions(std::span<const std::string> questions) {
  const std::string request = encode_value(std::vector(questions.begin(), questions.end()));
  // This fails without a process, and if the last one has exited.
  auto answers = exchange_messages(request);
  if (!answers) answers = start_process().and_then([&] { return exchange_messages(request); });
  for (const auto& section : sections_) section->release_memory();
  return answers;
}

}  // namespace tgfs::symbols
