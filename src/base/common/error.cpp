#include "base/common/error.h"

#include <cstring>
#include <system_error>

#include "base/common/descriptor_shortage.h"

namespace tgfs {

tl::unexpected<Error> make_system_error(std::string_view context) {
  const int code = errno;
  count_descriptor_shortage(code);
  return make_error(code, "{}: {}", context, std::generic_category().message(code));
}

std::string_view get_error_name(int code) {
  const char* name = strerrorname_np(code);
  return name != nullptr ? name : "EUNKNOWN";
}

}  // namespace tgfs
