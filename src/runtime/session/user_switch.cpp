#include "runtime/session/user_switch.h"

#include <grp.h>
#include <pwd.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"

namespace tgfs {
namespace {

// The user can read the environment of each daemon, and root's may hold credentials.
void replace_environment(const passwd& account) {
  constexpr std::array kKeptPrefixes = {
      "PATH=", "TERM=",       "TZ=",       "LANG=",          "LC_", "NO_COLOR=",
      "TGFS_", "SLURM_CONF=", "FLUX_URI=", "PBS_CONF_FILE=", "LSF_"};
  std::vector<std::string> variables = {fmt::format("HOME={}", account.pw_dir),
                                        fmt::format("USER={}", account.pw_name),
                                        fmt::format("LOGNAME={}", account.pw_name)};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (std::ranges::any_of(kKeptPrefixes, [&](const char* prefix) { return text.starts_with(prefix); }))
      variables.emplace_back(text);
  }
  clearenv();
  for (const std::string& variable : variables) {
    if (const size_t separator = variable.find('='); separator != std::string::npos)
      setenv(variable.substr(0, separator).c_str(), &variable[separator + 1], 1);
  }
}

// The user can trace the programs that this process starts, and with TIOCSTI make them type into root's
// shell. The process stays in its process group, so it still gets the terminal's signals. The leader of a
// session has no such shell.
void release_controlling_terminal() {
  if (getsid(0) == getpid()) return;
  if (const FileDescriptor terminal{open("/dev/tty", O_RDONLY | O_NOCTTY | O_CLOEXEC)})
    ioctl(terminal.get(), TIOCNOTTY);
}

}  // namespace

Status switch_user(const std::string& user) {
  const passwd* account = getpwnam(user.c_str());
  if (const auto id = parse_unsigned<uid_t>(user); account == nullptr && id) account = getpwuid(*id);
  if (account == nullptr) return make_error(ENOENT, "--user {}: no such user", user);
  const uid_t user_id = account->pw_uid;
  const gid_t group_id = account->pw_gid;
  const std::string name = account->pw_name;
  if (user_id == geteuid()) return {};
  if (geteuid() != 0) return make_error(EPERM, "--user {}: only root can act as another user", user);
  replace_environment(*account);
  release_controlling_terminal();
  if (initgroups(name.c_str(), group_id) != 0 || setresgid(group_id, group_id, group_id) != 0 ||
      setresuid(user_id, user_id, user_id) != 0)
    return make_system_error("--user " + user);
  // With SECBIT_NO_SETUID_FIXUP, the capabilities survive.
  if (setuid(0) == 0) return make_error(EPERM, "--user {}: cannot drop root's privileges", user);
  if (access(".", X_OK) != 0 && chdir("/") != 0) return make_system_error("/");
  return {};
}

}  // namespace tgfs
