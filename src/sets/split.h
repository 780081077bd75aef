// Iteration over the fields of delimited text, without allocation.
#pragma once

#include <string_view>

#include "common/error.h"

namespace tgfs {

// Calls `visit`, which returns a Status, for each field of `text`, empty ones included. Stops at an error.
template <typename Visitor>
Status for_each_field(std::string_view text, char delimiter, Visitor&& visit) {
  while (true) {
    const size_t end = text.find(delimiter);
    Status status = visit(text.substr(0, end));
    if (!status || end == std::string_view::npos) return status;
    text.remove_prefix(end + 1);
  }
}

}  // namespace tgfs
