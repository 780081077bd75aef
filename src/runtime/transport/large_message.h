// The memory of a large message is reserved before a link buffers it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/common/memory_budget.h"

namespace tgfs {

inline constexpr size_t kMaxSmallMessageBytes = size_t{64} << 10;

// Returns the short message that stands for the one that starts with `prefix`, or nothing if none can.
using MessageReplacer = std::optional<std::string> (*)(std::string_view prefix, const Error& error);

// Returns the replacement of a message if the daemon's budget lacks `byte_count` for it. A message without
// one belongs to an operation that has been admitted, such as a write's request.
inline std::optional<std::string> replace_refused_message(MessageReplacer replace_message,
                                                          std::string_view prefix, uint64_t byte_count) {
  const Status status = MemoryReservation(get_process_budget()).reserve(byte_count);
  return status || replace_message == nullptr ? std::nullopt : replace_message(prefix, status.error());
}

}  // namespace tgfs
