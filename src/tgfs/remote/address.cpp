#include "tgfs/remote/address.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <filesystem>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "runtime/transport/socket_address.h"

namespace tgfs::remote {
namespace {

std::string quote_for_shell(const std::string& word) {
  return fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}));
}

std::string get_variable(const char* name, const char* default_value) {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : default_value;
}

// Returns the arguments on the remote host. Its shell has read no login profile, so `tgfs` may be missing
// from $PATH; the hosts of a cluster usually have it in the same directory.
std::vector<std::string> build_remote_arguments(const std::vector<std::string>& words,
                                                std::string_view directory) {
  std::error_code error;
  const std::filesystem::path own_program = std::filesystem::read_symlink("/proc/self/exe", error);
  std::vector<std::string> arguments = {"/bin/sh", "-c", R"(PATH=$0:$PATH:$HOME/.local/bin; exec "$@")",
                                        own_program.parent_path(), get_variable("TGFS_REMOTE_TGFS", "tgfs")};
  arguments.insert(arguments.end(), words.begin(), words.end());
  consume_prefix(directory, "/~/");  // The command starts in the home directory.
  if (directory.size() > (directory.starts_with('/') ? 1 : 0))
    arguments.push_back(fmt::format("--session={}", directory));
  return arguments;
}

Result<GatewayCommand> build_ssh_command(std::string_view authority,
                                         const std::vector<std::string>& remote_arguments) {
  const size_t host_index = authority.rfind('@') + 1;
  const Result<HostAndPort> target = split_host_and_port(authority.substr(host_index));
  // A leading `-` would make the name an option of ssh.
  if (!target || target->host.empty() || authority.starts_with('-') || target->host.starts_with('-'))
    return make_error(EINVAL, "expected [USER@]HOST[:PORT] after ssh://, got {:?}", authority);
  std::string command_line = "exec";
  for (const std::string& argument : remote_arguments) command_line += ' ' + quote_for_shell(argument);
  const auto build_arguments = [&](LoginKind kind) {
    const std::string ssh_command = add_ssh_options(get_variable("TGFS_SSH_COMMAND", "ssh"), kind);
    std::vector<std::string> arguments = {"/bin/sh", "-c", fmt::format(R"(exec {} "$@")", ssh_command), "sh"};
    if (target->port != 0) arguments.insert(arguments.end(), {"-p", std::to_string(target->port)});
    arguments.insert(arguments.end(),
                     {std::string(authority.substr(0, host_index)) + target->host, command_line});
    return arguments;
  };
  return GatewayCommand{target->host, build_arguments(LoginKind::kTunnel),
                        build_arguments(LoginKind::kDirectTunnel)};
}

// OpenSSH passes no option to its login to a ProxyJump host, but starts that command line with its own
// argv[0]. Only Bash can set that, and another program than `ssh` may depend on it. See
// journal/jump-hosts.md.
std::string add_jump_options(const std::string& ssh_command, LoginKind kind) {
  if (ssh_command.substr(0, ssh_command.find(' ')) != "ssh" || access("/bin/bash", X_OK) != 0)
    return ssh_command;
  return fmt::format(R"(/bin/bash --posix -c 'exec -a "$0" "$@"' 'ssh -o ControlMaster=no{}' {})",
                     kind == LoginKind::kDirectTunnel ? " -o ControlPath=none -o BatchMode=yes" : "",
                     ssh_command);
}

}  // namespace

// tgfs ends its logins with SIGKILL, so none may carry the user's other logins or forwardings.
std::string add_ssh_options(const std::string& ssh_command, LoginKind kind) {
  return fmt::format(
      "{} -T -x -o BatchMode=yes -o ControlMaster=no -o ClearAllForwardings=yes -o Tunnel=no "
      "-o PermitLocalCommand=no -o RemoteCommand=none{}{}",
      add_jump_options(ssh_command, kind), kind != LoginKind::kLaunch ? " -o ForwardAgent=no" : "",
      kind == LoginKind::kDirectTunnel ? " -o ControlPath=none" : "");
}

Result<std::vector<GatewayCommand>> parse_session_address(std::string_view address,
                                                          const std::string& gateway_name) {
  return list_remote_commands(address, {"gateway", "--name=" + gateway_name});
}

Result<std::vector<GatewayCommand>> list_remote_commands(std::string_view address,
                                                         const std::vector<std::string>& words) {
  std::string_view rest = address;
  if (!consume_prefix(rest, "ssh://")) {
    return make_error(EINVAL,
                      "expected ssh://[USER@]HOST[:PORT][/DIRECTORY] or the file of a credential, got {:?}",
                      address);
  }
  const size_t directory_index = std::min(rest.find('/'), rest.size());
  const std::vector<std::string> remote_arguments =
      build_remote_arguments(words, rest.substr(directory_index));
  std::vector<GatewayCommand> commands;
  return for_each_field(
             rest.substr(0, directory_index), ',',
             [&](std::string_view authority) {
               return build_ssh_command(authority, remote_arguments).map([&](GatewayCommand command) {
                 commands.push_back(std::move(command));
               });
             })
      .map([&] { return std::move(commands); });
}

}  // namespace tgfs::remote
