#include "filter/plugin/plugin_host.h"

namespace tgfs {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(5);
constexpr Duration kVersionTimeout = std::chrono::seconds(1);

}  // namespace

std::unique_ptr<PluginProcess> PluginHost::take_process() {
  std::unique_lock lock(mutex_);
  idle_since_.reset();
  if (idle_processes_.empty()) return std::make_unique<PluginProcess>();
  std::unique_ptr<PluginProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  const FileVersion loaded_version = version_;
  lock.unlock();
  // Daemons without an idle process load a rebuilt file. While its file system hangs, none can.
  const auto read_version = [path = path_] { return read_plugin_version(path); };
  const std::optional<FileVersion> version =
      get_background_threads().reserve_thread()
          ? version_reads_.run_call(path_, kVersionTimeout, read_version)
          : read_version();
  if (version && version != loaded_version) process->stop_process();
  return process;
}

Result<PluginReply> PluginHost::send_request(const PluginRequest& request) {
  std::unique_ptr<PluginProcess> process = take_process();
  const bool is_new_process = !process->is_running();
  const Status status = is_new_process ? process->start_process(path_) : Status();
  auto reply = status.and_then([&] { return process->send_request(request); });
  // A failure ends the process, so that no later request sees the global variables that it left.
  if (!reply || reply->error) return tl::unexpected(reply ? *reply->error : reply.error());
  std::vector<std::unique_ptr<PluginProcess>> stale_processes;  // They end without the lock.
  const std::lock_guard lock(mutex_);
  if (is_new_process && (reply->version != version_ || reply->build != build_)) {
    stale_processes.swap(idle_processes_);
    if (reply->build != build_ && build_.digest != 0) replaced_builds_.push_back(build_);
    version_ = reply->version;
    build_ = reply->build;
  }
  if (reply->version == version_) idle_processes_.push_back(std::move(process));
  return reply;
}

std::vector<PluginBuild> PluginHost::list_replaced_builds() const {
  const std::lock_guard lock(mutex_);
  return replaced_builds_;
}

void PluginHost::stop_if_idle(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (!idle_since_) idle_since_ = now;
  if (now - *idle_since_ >= kIdleTimeout) idle_processes_.clear();
}

}  // namespace tgfs
