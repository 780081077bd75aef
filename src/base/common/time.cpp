#include "base/common/time.h"

#include <fmt/format.h>

namespace tgfs {

std::string format_duration(Duration duration) {
  return fmt::format("{:.4g} s", std::chrono::duration<double>(duration).count());
}

}  // namespace tgfs
