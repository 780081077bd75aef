#include "tgfsd/anchor_context.h"

#include <absl/strings/escaping.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "base/common/child_process.h"
#include "base/common/file_descriptor.h"
#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSettingsVariable = "TGFS_ANCHOR_SETTINGS";
constexpr size_t kMountPointField = 4;

bool is_equivalent(const fs::path& first, const fs::path& second) {
  std::error_code error;
  return fs::equivalent(first, second, error);
}

Status check_release(const fs::path& process) {
  std::error_code error;
  const fs::path path = fs::read_symlink(process / "exe", error).replace_filename("tgfsd");
  const fs::path program = process / "root" / path.relative_path();
  if (error || is_equivalent(program, "/proc/self/exe")) return {};
  Result<DescriptorPair> pipe = create_pipe();
  const Result<pid_t> pid =
      pipe ? start_program({program, "--version"}, {.streams = {-1, pipe->second.get(), -1}})
           : forward_error(pipe);
  if (!pid) return make_error(ENOENT, "its program {} does not run", path.native());
  wait_for_child(*pid);
  pipe->second.reset();
  std::string version(256, '\0');
  version.resize(std::max<ssize_t>(::read(pipe->first.get(), version.data(), version.size()), 0));
  if (trim_text(version) == "tgfsd " TGFS_VERSION) return {};
  return make_error(EPROTONOSUPPORT, "its program {} is {}", path.native(), trim_text(version));
}

// Returns the device, root and mount point of each mount strictly below `directory`.
std::set<std::string> list_mounts_below(const fs::path& process, const fs::path& directory) {
  const std::string table = read_file(process / "mountinfo").value_or("");
  const std::string prefix = directory / "";
  std::set<std::string> mounts;
  for (const std::string_view line : split_fields(table, '\n')) {
    const std::vector<std::string_view> fields = split_fields(line, ' ');
    if (std::string point; fields.size() > kMountPointField &&
                           absl::CUnescape(std::string(fields[kMountPointField]), &point) &&
                           point.starts_with(prefix))
      mounts.insert(fmt::format("{} {} {}", fields[2], fields[3], point));
  }
  return mounts;
}

// An export's directory need not exist yet, so its deepest existing ancestor decides.
bool has_same_tree(const fs::path& process, fs::path directory) {
  const auto get_anchor_path = [&] { return process / "root" / directory.relative_path(); };
  std::error_code error;
  directory = fs::weakly_canonical(directory, error);
  while (directory.has_relative_path() && !fs::exists(directory, error) &&
         !fs::exists(get_anchor_path(), error))
    directory = directory.parent_path();
  return is_equivalent(directory, get_anchor_path()) &&
         list_mounts_below("/proc/self", directory) == list_mounts_below(process, directory);
}

}  // namespace

Status check_anchor_context(pid_t anchor_pid, std::span<const Export> exports,
                            std::span<const std::string> session_paths) {
  const fs::path process = fmt::format("/proc/{}", anchor_pid);
  struct stat status {};
  const bool has_same_group = ::stat(process.c_str(), &status) == 0 && status.st_gid == ::getegid();
  const bool has_same_mounts =
      is_equivalent(process / "ns/mnt", "/proc/self/ns/mnt") && is_equivalent(process / "root", "/");
  for (const Export& item : exports) {
    if (item.is_writable && !has_same_group)
      return make_error(EXDEV, "it would create the files of the export '{}' with the group {}", item.name,
                        status.st_gid);
    if (!has_same_mounts && !has_same_tree(process, item.directory))
      return make_error(EXDEV, "its job has other files in {}, the export '{}'", item.directory, item.name);
  }
  for (const std::string& path : session_paths) {
    if (!has_same_mounts && !has_same_tree(process, fs::absolute(path)))
      return make_error(EXDEV, "its job has other files at {}", path);
  }
  return check_release(process);
}

std::string format_settings_variable() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  std::string variable = fmt::format("{}={}", kSettingsVariable, mask);
  rlimit limit{};
  for (int resource = 0; resource < RLIMIT_NLIMITS && ::getrlimit(resource, &limit) == 0; ++resource)
    variable += fmt::format(" {}", limit.rlim_cur);
  return variable;
}

void apply_settings_variable() {
  const char* value = std::getenv(kSettingsVariable);
  const std::vector<std::string_view> fields = split_fields(value != nullptr ? value : "", ' ');
  if (fields.empty()) return;
  ::umask(static_cast<mode_t>(parse_leading_number(fields[0])));
  rlimit limit{};
  for (int resource = 0; resource + 1 < std::ssize(fields) && ::getrlimit(resource, &limit) == 0;
       ++resource) {
    limit.rlim_cur = std::min<rlim_t>(parse_leading_number(fields[resource + 1]), limit.rlim_max);
    ::setrlimit(resource, &limit);
  }
}

}  // namespace tgfs
