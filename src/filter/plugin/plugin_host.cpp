#include "filter/plugin/plugin_host.h"

#include <sys/stat.h>

namespace tgfs {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(5);

}  // namespace

std::unique_ptr<PluginProcess> PluginHost::take_process(const FileVersion& version) {
  const std::lock_guard lock(mutex_);
  // Daemons without an idle process load a rebuilt file, and one result must not mix two builds.
  if (std::exchange(version_, version) != version) idle_processes_.clear();
  idle_since_.reset();
  if (idle_processes_.empty()) return std::make_unique<PluginProcess>();
  std::unique_ptr<PluginProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  return process;
}

Result<PluginReply> PluginHost::send_request(const PluginRequest& request) {
  struct stat file {};
  stat(path_.c_str(), &file);  // After a failure, a new process reports the cause.
  const FileVersion version = make_file_version(file);
  std::unique_ptr<PluginProcess> process = take_process(version);
  const Status status = process->is_running() ? Status() : process->start_process(path_);
  auto reply = status.and_then([&] { return process->send_request(request); });
  // A failure ends the process, so that no later request sees the global variables that it left.
  if (!reply || reply->error) return tl::unexpected(reply ? *reply->error : reply.error());
  const std::lock_guard lock(mutex_);
  if (version == version_) idle_processes_.push_back(std::move(process));
  return reply;
}

void PluginHost::stop_if_idle(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (!idle_since_) idle_since_ = now;
  if (now - *idle_since_ >= kIdleTimeout) idle_processes_.clear();
}

}  // namespace tgfs
