// closefrom of glibc 2.34. It runs between fork and exec, so it must not allocate memory.
#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <string_view>

#include "base/glibc_backports/backport.h"

namespace {

// Returns false if /proc/self/fd cannot be listed.
bool close_listed_descriptors(int first_descriptor) {
  close(first_descriptor);  // Lets `open` succeed in a process that has used all of its descriptors.
  const int directory = open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return false;
  alignas(dirent64) std::array<char, 4096> buffer{};
  ssize_t size = 0;
  // The position in this directory is a descriptor number, so closing a descriptor skips no other.
  while ((size = syscall(SYS_getdents64, directory, buffer.data(), buffer.size())) > 0) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      const std::string_view name = entry->d_name;
      int descriptor = -1;
      std::from_chars(name.begin(), name.end(), descriptor);
      if (descriptor >= first_descriptor && descriptor != directory) close(descriptor);
      offset += entry->d_reclen;
    }
  }
  close(directory);
  return size == 0;
}

}  // namespace

TGFS_HIDE_SYMBOL(closefrom);
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" void closefrom(int first_descriptor) noexcept {
  first_descriptor = std::max(first_descriptor, 0);
  // close_range needs Linux 5.9. As in glibc, a descriptor that stays open is fatal.
  if (syscall(SYS_close_range, first_descriptor, ~0U, 0) == 0) return;
  if (!close_listed_descriptors(first_descriptor)) std::abort();
}
