// Starts processes and reads them through a real provider.
#pragma once

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <map>

#include "provider/process/polling.h"
#include "provider/process/procfs.h"
#include "provider/process/provider.h"
#include "unit/base/common/temporary_directory.h"

namespace tgfs::process {

inline constexpr auto kTestTimeout = std::chrono::seconds(20);

// Runs a shell command in its own process group, and waits until it has written a PID.
class Target {
 public:
  explicit Target(const std::string& command) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
    group_id_ = fork();
    if (group_id_ == 0) {
      setpgid(0, 0);
      prctl(PR_SET_PDEATHSIG, SIGKILL);  // After a crash of the test, ctest waits for every holder of stderr.
      std::signal(SIGTSTP, SIG_DFL);     // A shell ignores it in a command substitution.
      dup2(descriptors[1], STDOUT_FILENO);
      execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      _exit(127);
    }
    close(descriptors[1]);
    output_ = fdopen(descriptors[0], "r");
    pid_ = read_number().value_or(group_id_);
  }
  Target(const Target&) = delete;
  ~Target() {
    kill_and_reap();
    fclose(output_);
  }

  pid_t get_pid() const { return pid_; }
  std::string get_path(std::string_view file) const { return fmt::format("proc/{}/{}", pid_, file); }
  std::string read_proc_file(std::string_view name) const {
    return read_file(fmt::format("/proc/{}/{}", pid_, name)).value();
  }
  char get_state() const { return parse_process_stat(read_proc_file("stat")).value().state; }
  bool wait_for_state(char state) const {
    return wait_until(kTestTimeout, [&] { return get_state() == state; });
  }

  // A target writes its PID just before it is ready. Waits until each thread sleeps, has exited, or has since
  // run for 3 clock ticks.
  bool wait_until_settled() const {
    std::map<pid_t, uint64_t> start_ticks;
    const auto is_settled = [&](pid_t thread_id) {
      const ProcessStat stat =
          parse_process_stat(read_proc_file(fmt::format("task/{}/stat", thread_id))).value();
      const uint64_t start = start_ticks.emplace(thread_id, stat.user_ticks).first->second;
      return stat.state == 'S' || stat.state == 'Z' || stat.user_ticks >= start + 3;
    };
    return wait_until(kTestTimeout, [&] {
      return std::ranges::all_of(list_ids(fmt::format("/proc/{}/task", pid_).c_str()).value(), is_settled);
    });
  }

  std::optional<int> read_number() {
    int number = 0;
    if (fscanf(output_, "%d", &number) == 1) return number;
    ADD_FAILURE() << "the target wrote no number";
    return std::nullopt;
  }

  void kill_and_reap() {
    if (group_id_ <= 0) return;
    killpg(group_id_, SIGKILL);
    waitpid(std::exchange(group_id_, 0), nullptr, 0);
  }

 private:
  pid_t group_id_ = 0;
  pid_t pid_ = 0;
  FILE* output_ = nullptr;
};

inline Target start_target(std::string_view arguments) {
  return Target(fmt::format("exec '{}' {}", TARGET_PROGRAM, arguments));
}

class ProviderTest : public testing::Test {
 protected:
  Result<EntryPointer> open_path(std::string_view path) {
    Result<EntryPointer> entry = provider_->get_root();
    for (const std::string_view name : split_fields(path, '/')) {
      if (entry) entry = (*entry)->find_child(name, Blocking::kAllowed);
    }
    return entry;
  }

  // Returns the content, or `ERRNO: message`.
  std::string read_path(std::string_view path) {
    const auto bytes =
        open_path(path).and_then([](auto entry) { return entry->read({}, Blocking::kAllowed); });
    return bytes ? std::string(bytes->view) : format_error(bytes.error());
  }

  // Reads `file` once, after `target` has reached its wait or its loop. The content must end with `suffix`.
  std::string read_settled_file(const Target& target, std::string_view file, std::string_view suffix) {
    EXPECT_TRUE(target.wait_until_settled());
    std::string content = read_path(target.get_path(file));
    EXPECT_THAT(content, testing::EndsWith(std::string(suffix)));
    return content;
  }

  // Returns `ok`, or `ERRNO: message`.
  std::string write_path(std::string_view path, const std::string& command) {
    const Status status =
        open_path(path).and_then([&](auto entry) { return entry->write({command}, Blocking::kAllowed); });
    return status ? "ok" : format_error(status.error());
  }

  std::vector<std::string> list_path(std::string_view path) {
    std::vector<std::string> names;
    const auto entries = open_path(path).value()->list_children(Blocking::kAllowed);
    for (const auto& entry : entries.value()) names.push_back(entry.name);
    return names;
  }

  // Copies the target to `./program` and its library to `./library.so`, and runs `command` there.
  Target start_copy(std::string_view command) {
    return Target(fmt::format("cd '{}' && cp '{}' program && cp '{}' library.so && {}", directory_,
                              TARGET_PROGRAM, TARGET_LIBRARY, command));
  }

  static std::string format_error(const Error& error) {
    return fmt::format("{}: {}", get_error_name(error.code), error.message);
  }

  std::unique_ptr<ProcessProvider> provider_ = create_real_process_provider("test-node");
  const TemporaryDirectory temporary_directory_;
  const std::string directory_ = temporary_directory_.get_path();
};

}  // namespace tgfs::process
