#include "base/common/undecided.h"

#include "base/common/text.h"

namespace tgfs {

std::string format_error_record(const ErrorRecord& record) {
  return fmt::format("{}: {}{}{}: {}", get_error_name(record.error.code), record.members,
                     record.members.empty() ? "" : " on ", record.nodes,
                     escape_control_characters(record.error.message));
}

std::string format_undecided(const Undecided& undecided) {
  std::vector<std::string> parts;
  if (undecided.missing_nodes.count > 0) parts.push_back("missing nodes: " + undecided.missing_nodes.names);
  if (undecided.missing_members.count > 0)
    parts.push_back("missing members: " + undecided.missing_members.names);
  for (const ErrorRecord& cause : undecided.causes) parts.push_back(format_error_record(cause));
  return fmt::to_string(fmt::join(parts, "; "));
}

tl::unexpected<Error> make_no_match_error(std::string_view description, const Undecided& undecided) {
  int code = undecided.missing_nodes.count > 0 ? EHOSTUNREACH : ENOENT;
  for (const ErrorRecord& cause : undecided.causes) {
    if (code == EHOSTUNREACH || cause.error.code == ESRCH) continue;
    code = cause.error.code == ENOTUNIQ ? ENOTUNIQ : EHOSTUNREACH;
  }
  if (code == ENOENT && undecided.causes.empty()) return make_error(code, "{}", description);
  return make_error(code, "{}{}; {}", description, code == ENOENT ? "" : " so far as the answers decide",
                    format_undecided(undecided));
}

}  // namespace tgfs
