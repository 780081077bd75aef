// The events that an operator needs afterwards: joins, suspicions, bypasses, refusals, stops and resumes.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace tgfs {

// Any thread may call it, and it must not block.
using EventSink = void (*)(std::string_view message);

// Set by a daemon before it starts a thread. Without a sink, events are dropped.
inline EventSink event_sink = nullptr;

// Not for the path of a successful read.
template <typename... Arguments>
void log_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (event_sink != nullptr) event_sink(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace tgfs
