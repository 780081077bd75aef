// The name of this host.
#pragma once

#include <sys/utsname.h>

#include <string>

namespace tgfs {

inline std::string get_host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

}  // namespace tgfs
