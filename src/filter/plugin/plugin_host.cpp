#include "filter/plugin/plugin_host.h"

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <cstdlib>

#include "base/common/parsing.h"
#include "filter/plugin/fault_guard.h"

namespace tgfs {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(5);
// Long, because abandoning the dynamic loader leaves it unusable.
constexpr std::chrono::seconds kLoaderTimeout{60};

// Returns whether more than half of the host's PIDs are in use.
bool are_pids_scarce() {
  const uint64_t max_pid_count = parse_leading_number(read_file("/proc/sys/kernel/pid_max").value_or(""));
  const std::string load = read_file("/proc/loadavg").value_or("");
  const uint64_t task_count = parse_leading_number(load.substr(load.find('/') + 1));
  return max_pid_count > 0 && task_count > max_pid_count / 2;
}

// Returns an anonymous copy of the file at `path`, or no descriptor if the file is large or unreadable. The
// kernel serializes all mappings of one file, which takes seconds when 16,000 node servers load it at once.
FileDescriptor copy_small_file(const std::string& path) {
  constexpr off_t kMaxCopyBytes = off_t{256} << 10;
  const FileDescriptor source(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (::fstat(source.get(), &status) != 0 || status.st_size > kMaxCopyBytes) return {};
  FileDescriptor copy(::memfd_create("tgfs-filter", MFD_CLOEXEC));
  if (::sendfile(copy.get(), source.get(), nullptr, status.st_size) != status.st_size) return {};
  return copy;
}

std::unique_ptr<PluginLibrary> load_library(const FileDescriptor& copy, const std::string& path) {
  if (copy) {
    // A copy does not find dependencies that are relative to $ORIGIN.
    auto library = std::make_unique<PluginLibrary>(get_descriptor_path(copy));
    if (library->is_loaded()) return library;
  }
  return std::make_unique<PluginLibrary>(path);
}

}  // namespace

Result<PluginReply> PluginHost::send_request(const PluginRequest& request) {
  idle_since_.reset();
  auto reply = dispatch_request(request);
  if (reply && !reply->error) return reply;
  // The next request loads the file again, which resets its global variables.
  unload_plugin();
  return tl::unexpected(reply ? *reply->error : reply.error());
}

void PluginHost::stop_if_idle(TimePoint now) {
  if (!idle_since_) idle_since_ = now;
  if (now - *idle_since_ >= kIdleTimeout) unload_plugin();
}

Result<PluginReply> PluginHost::dispatch_request(const PluginRequest& request) {
  if (library_) return call_library(request);
  if (process_.is_running()) return process_.send_request(request);
  if (isolation_ == PluginIsolation::kFaultGuard ||
      (isolation_ == PluginIsolation::kProcessUnlessPidsAreScarce && are_pids_scarce())) {
    return call_library(request);
  }
  return process_.start_process(path_).and_then([&] { return process_.send_request(request); });
}

Result<PluginReply> PluginHost::call_library(const PluginRequest& request) {
  std::optional<int> wait_status;
  if (!library_) {
    private_copy_ = copy_small_file(path_);
    wait_status = run_guarded(kLoaderTimeout, [this] { library_ = load_library(private_copy_, path_); });
  }
  PluginReply reply;
  if (!wait_status)
    wait_status = run_guarded(kPluginTimeout, [&] { reply = library_->handle_request(request); });
  if (wait_status) return make_termination_error(*wait_status);
  return reply;
}

void PluginHost::unload_plugin() {
  process_.stop_process();
  if (library_) run_guarded(kLoaderTimeout, [this] { library_.reset(); });
  // The loader finds a library by its path, so a descriptor stays reserved if its library cannot be unloaded.
  if (private_copy_ &&
      ::dlopen(get_descriptor_path(private_copy_).c_str(), RTLD_NOW | RTLD_NOLOAD) != nullptr) {
    private_copy_.release();
  }
  private_copy_.reset();
}

}  // namespace tgfs
