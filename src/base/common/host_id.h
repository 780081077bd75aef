// Identifies the running kernel. The containers of a host share it, as they can share its files.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/common/file_descriptor.h"

namespace tgfs {

inline uint64_t get_host_id() {
  static const uint64_t host_id =
      std::hash<std::string>()(read_file("/proc/sys/kernel/random/boot_id").value_or(""));
  return host_id;
}

}  // namespace tgfs
