#include "runtime/session/private_file.h"

#include <cstdio>
#include <cstdlib>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

bool publish_file(const std::string& temporary_path, const std::string& path, IfExists if_exists) {
  if (if_exists == IfExists::kReplace) return rename(temporary_path.c_str(), path.c_str()) == 0;
  return link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST;
}

}  // namespace

Status write_private_file(const std::string& path, std::string_view content, IfExists if_exists) {
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return make_system_error("cannot create " + path);
  Status status;
  if (!write_all(file.get(), content) || !publish_file(temporary_path, path, if_exists)) {
    status = make_system_error("cannot write " + path);
  }
  unlink(temporary_path.c_str());
  return status;
}

}  // namespace tgfs
