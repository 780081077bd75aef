// The events that an operator needs afterwards: joins, suspicions, bypasses, refusals, stops and resumes.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace tgfs {

// Any thread may call it, and no call blocks.
class EventLog {
 public:
  virtual ~EventLog() = default;

  virtual void append_event(std::string_view message) = 0;
  // Returns the latest lines.
  virtual std::string get_text() = 0;
};

// Set by a daemon before it starts a thread. Without it, events are dropped.
inline EventLog* event_log = nullptr;

// Not for the path of a successful read.
template <typename... Arguments>
void log_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (event_log != nullptr)
    event_log->append_event(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::string read_event_log() { return event_log != nullptr ? event_log->get_text() : ""; }

}  // namespace tgfs
