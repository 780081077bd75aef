#include "tgfs/remote/credential.h"

#include <sys/stat.h>

#include "base/common/file_descriptor.h"
#include "base/common/lines.h"

namespace tgfs::remote {
namespace {

constexpr off_t kMaxCredentialBytes = 16 << 10;

}  // namespace

std::string format_credential(const Credential& credential) {
  return fmt::format("tgfs_credential: 1\njob: {}\nexpires: {}\naddress: {}\nsecret: {}", credential.job,
                     credential.expiry, credential.address, format_key(credential.secret));
}

Result<Credential> load_credential(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return make_system_error(path);
  const Result<std::string> content = status.st_size <= kMaxCredentialBytes ? read_file(path) : std::string();
  if (!content) return forward_error(content);
  const std::string_view text = trim_text(*content);
  const auto get_field = [text](std::string_view name) {
    return std::string(find_field(text, name).value_or(""));
  };
  const Result<SessionKey> secret = parse_key(get_field("secret"));
  if (get_field("tgfs_credential") != "1" || get_field("address").empty() || !secret)
    return make_error(EINVAL, "{} is neither a session directory nor a whole credential of `tgfs share`",
                      path);
  if ((status.st_mode & S_IRWXO) != 0)
    return make_error(EACCES, "other users have access to the credential {0}; run `chmod 600 {0}`", path);
  return Credential{get_field("address"), *secret, get_field("job"), get_field("expires")};
}

}  // namespace tgfs::remote
