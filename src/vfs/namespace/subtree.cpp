#include "vfs/namespace/subtree.h"

#include <system_error>

namespace tgfs {

tl::unexpected<Error> make_path_error(int code, const Path& path) {
  return make_error(code, "'{}': {}", format_components(path), std::generic_category().message(code));
}

}  // namespace tgfs
