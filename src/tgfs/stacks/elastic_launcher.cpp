#include "tgfs/stacks/elastic_launcher.h"

#include <re2/re2.h>

#include "base/common/lines.h"

namespace tgfs::stacks {
namespace {

constexpr int kMaxWrapperCount = 8;

// The programs that run PyTorch's elastic agent.
const re2::LazyRE2 kLauncherCommand{
    "^\\S*python\\S* (-\\w*[WX] \\S+ |--check-hash-based-pycs \\S+ |-\\S+ "
    ")*(-m)?(torch\\.distributed\\.(run|launch)|"
    "(\\S*/)?(torchrun|ft_launcher|accelerate(-launch)?|deepspeed))\\s"};

// A process that has exited or belongs to another user is no launcher.
Result<std::optional<ElasticLauncher>> ignore_absence(const Error& error) {
  if (error.code == ENOENT || error.code == ESRCH || error.code == EACCES || error.code == EPERM)
    return std::nullopt;
  return tl::unexpected(error);
}

}  // namespace

Result<std::optional<ElasticLauncher>> ElasticLauncher::find(client::Session& session,
                                                             const std::string& job) {
  if (!job.starts_with("torch-")) return std::nullopt;
  std::string path = fmt::format("jobs/{}/0", job);
  for (int count = 0; count <= kMaxWrapperCount; ++count) {
    const auto status = session.read_file(path + "/status");
    if (!status) return count == 0 ? forward_error(status) : ignore_absence(status.error());
    path = fmt::format("nodes/{}/proc/{}", find_field(status->data, "node").value_or(""),
                       find_field(status->data, "parent_pid").value_or(""));
    const auto command = session.read_file(path + "/cmdline");
    // Every user may read `cmdline`, so only a credential refuses it.
    if (!command && (command.error().code == EACCES || !ignore_absence(command.error())))
      return forward_error(command);
    if (!command || !RE2::PartialMatch(command->data, *kLauncherCommand)) continue;
    auto file = session.open_file(path + "/status");
    if (!file) return ignore_absence(file.error());
    return ElasticLauncher(path, std::move(*file));
  }
  return std::nullopt;
}

bool ElasticLauncher::has_started(client::Session& session, const std::string& job) const {
  const auto launcher = find(session, job);
  return launcher && *launcher && (*launcher)->path_ == path_;
}

bool ElasticLauncher::may_be_alive() {
  const auto status = status_file_.read_all();
  return status ? find_field(*status, "state") != "zombie" : status.error().code != ESRCH;
}

}  // namespace tgfs::stacks
