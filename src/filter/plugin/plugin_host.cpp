#include "filter/plugin/plugin_host.h"

namespace tgfs {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(5);

}  // namespace

std::unique_ptr<PluginProcess> PluginHost::take_process() {
  const std::lock_guard lock(mutex_);
  idle_since_.reset();
  if (idle_processes_.empty()) return std::make_unique<PluginProcess>();
  std::unique_ptr<PluginProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  return process;
}

Result<PluginReply> PluginHost::send_request(const PluginRequest& request) {
  std::unique_ptr<PluginProcess> process = take_process();
  const Status status = process->is_running() ? Status() : process->start_process(path_);
  auto reply = status.and_then([&] { return process->send_request(request); });
  // A failure ends the process, so that no later request sees the global variables that it left.
  if (!reply || reply->error) return tl::unexpected(reply ? *reply->error : reply.error());
  const std::lock_guard lock(mutex_);
  idle_processes_.push_back(std::move(process));
  return reply;
}

void PluginHost::stop_if_idle(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (!idle_since_) idle_since_ = now;
  if (now - *idle_since_ >= kIdleTimeout) idle_processes_.clear();
}

}  // namespace tgfs
