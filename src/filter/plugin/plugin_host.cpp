#include "filter/plugin/plugin_host.h"

#include <elf.h>
#include <sys/stat.h>

#include "base/common/digest.h"

namespace tgfs {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(5);
// The start of a larger file has its build ID.
constexpr size_t kMaxDigestedBytes = 64 << 10;

PluginBuild read_build(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::string bytes(kMaxDigestedBytes, '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(pread(file.get(), bytes.data(), bytes.size(), 0));
  if (size <= 0) return {};
  Elf64_Ehdr header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  return {compute_digest(std::string_view(bytes).substr(0, size)).low, header.e_machine};
}

}  // namespace

tl::unexpected<Error> make_replacement_error() {
  return make_error(EAGAIN, "its file was replaced, and this read has used both builds; read again");
}

FileVersion PluginHost::read_version() const {
  struct stat file {};
  stat(path_.c_str(), &file);  // After a failure, a new process reports the cause.
  return make_file_version(file);
}

std::pair<std::unique_ptr<PluginProcess>, PluginBuild> PluginHost::take_process(const FileVersion& version) {
  std::unique_lock lock(mutex_);
  if (version != version_) {
    lock.unlock();
    const PluginBuild build = read_build(path_);
    lock.lock();
    // Daemons without an idle process load a rebuilt file, and one result must not mix two builds.
    idle_processes_.clear();
    if (build != build_ && build_.digest != 0) replaced_builds_.push_back(build_);
    version_ = build.digest != 0 ? version : FileVersion();
    build_ = build;
  }
  idle_since_.reset();
  if (idle_processes_.empty()) return {std::make_unique<PluginProcess>(), build_};
  std::unique_ptr<PluginProcess> process = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  return {std::move(process), build_};
}

Result<BuildReply> PluginHost::send_request(const PluginRequest& request) {
  const FileVersion version = read_version();
  auto [process, build] = take_process(version);
  const bool is_new_process = !process->is_running();
  if (const Status status = is_new_process ? process->start_process(path_) : Status(); !status)
    return forward_error(status);
  auto reply = process->send_request(request);
  // A failure ends the process, so that no later request sees the global variables that it left.
  if (!reply || reply->error) return tl::unexpected(reply ? *reply->error : reply.error());
  if (is_new_process && read_version() != version && read_build(path_) != build)
    return make_replacement_error();
  const std::lock_guard lock(mutex_);
  if (version == version_) idle_processes_.push_back(std::move(process));
  return BuildReply{std::move(*reply), build};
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
