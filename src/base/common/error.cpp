#include "base/common/error.h"

#include <cstring>

namespace tgfs {

std::string_view get_error_name(int code) {
  const char* name = strerrorname_np(code);
  return name != nullptr ? name : "EUNKNOWN";
}

}  // namespace tgfs
