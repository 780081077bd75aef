#include "common/file_descriptor.h"

#include <array>

namespace tgfs {

Result<std::string> read_file(const std::string& path, int directory_descriptor) {
  const FileDescriptor file(openat(directory_descriptor, path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(path);
  std::string content;
  std::array<char, 16384> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()))) {
    if (size < 0) return make_system_error(path);
    content.append(buffer.data(), size);
  }
  return content;
}

}  // namespace tgfs
