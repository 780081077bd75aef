#include "vfs/fuse/slow_lookups.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <climits>
#include <optional>
#include <sstream>

#include "base/common/file_descriptor.h"
#include "base/common/lines.h"

namespace tgfs::fuse {
namespace {

constexpr Duration kSlowLookupDuration = std::chrono::milliseconds(10);

// Returns the path of the open or stat in which `thread` is blocked, an empty string if that is unknown, and
// nothing if `thread` has not blocked yet.
std::optional<std::string> read_path_argument(pid_t thread) {
  std::istringstream fields(read_file(fmt::format("/proc/{}/syscall", thread)).value_or(""));
  if (fields.str().starts_with("running")) return std::nullopt;
  long number = 0;
  std::array<uintptr_t, 2> arguments{};
  if (!(fields >> number >> std::hex >> arguments[0] >> arguments[1])) return "";
  uintptr_t address = 0;
  if (number == SYS_openat || number == SYS_newfstatat || number == SYS_statx) address = arguments[1];
#ifdef SYS_openat2
  if (number == SYS_openat2) address = arguments[1];
#endif
#ifdef SYS_open
  if (number == SYS_open || number == SYS_creat || number == SYS_stat || number == SYS_lstat)
    address = arguments[0];
#endif
  if (address == 0) return "";
  std::string path(PATH_MAX, '\0');
  const iovec local{path.data(), path.size()};
  const iovec remote{reinterpret_cast<void*>(address), path.size()};  // NOLINT(performance-no-int-to-ptr)
  const ssize_t size = process_vm_readv(thread, &local, 1, &remote, 1, 0);
  const size_t end = path.find('\0');
  return std::cmp_less(end, size) ? path.substr(0, end) : "";
}

// Returns whether the walk of `path` continues from a component `name` to a selector with a `timeout`.
bool precedes_timeout(std::string_view name, std::string_view path) {
  bool has_name = false;
  bool has_timeout = false;
  for (const std::string_view component : split_fields(path, '/')) {
    // After `..`, the walk can end at `name`.
    if (has_name && component == "..") return false;
    has_timeout |= has_name && component.starts_with('@') && !component.starts_with("@@") &&
                   component.find(":timeout=") != std::string_view::npos;
    has_name |= component == name;
  }
  return has_timeout;
}

}  // namespace

uint64_t SlowLookups::add_lookup(pid_t thread, std::string name, std::function<void()> on_skippable) {
  const uint64_t id = ++last_id_;
  timers_[id] = loop_.create_timer([=, this, name = std::move(name), on_skippable = std::move(on_skippable)] {
    const auto path = std::make_shared<std::optional<std::string>>();
    // While the lookup is pending, `thread` is still in the same system call.
    workers_.submit_job([path, thread] { *path = read_path_argument(thread); },
                        [=, this] {
                          if (!timers_.contains(id)) return;
                          if (!*path) return timers_[id]->set_expiry(Clock::now() + kSlowLookupDuration);
                          if (precedes_timeout(name, **path) && remove_lookup(id)) on_skippable();
                        });
  });
  timers_[id]->set_expiry(Clock::now() + kSlowLookupDuration);
  return id;
}

}  // namespace tgfs::fuse
