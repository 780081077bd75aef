// Apart from error.cpp, because the protocol's code makes no system call and has no state of a thread.
#include <system_error>

#include "base/common/descriptor_shortage.h"
#include "base/common/error.h"

namespace tgfs {

tl::unexpected<Error> make_system_error(std::string_view context) {
  const int code = errno;
  count_descriptor_shortage(code);
  return make_error(code, "{}: {}", context, std::generic_category().message(code));
}

}  // namespace tgfs
