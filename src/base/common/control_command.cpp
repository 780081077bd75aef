#include "base/common/control_command.h"

#include <strings.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <optional>

#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs {
namespace {

using Kind = ControlCommand::Kind;

constexpr std::string_view kWhiteSpace = " \t\r\n";
constexpr size_t kMaxCommandBytes = 4096;
constexpr size_t kMaxLocationBytes = 256;
constexpr Duration kDefaultHoldDuration = std::chrono::minutes(1);

struct CommandSyntax {
  std::string_view verb;
  Kind kind;
  std::string_view argument_name;  // Empty if the command takes no argument.
};

constexpr std::array<CommandSyntax, 9> kCommands{{{"stop", Kind::kStop, ""},
                                                  {"stop_for", Kind::kStopFor, "DURATION"},
                                                  {"renew", Kind::kRenew, "DURATION"},
                                                  {"release", Kind::kRelease, ""},
                                                  {"resume", Kind::kResume, ""},
                                                  {"kill", Kind::kKill, ""},
                                                  {"signal", Kind::kSignal, "NAME"},
                                                  {"mark", Kind::kMark, "TEXT"},
                                                  {"step", Kind::kStep, ""}}};

bool consume_prefix_ignoring_case(std::string_view& text, std::string_view prefix) {
  if (text.size() < prefix.size() || strncasecmp(text.data(), prefix.data(), prefix.size()) != 0)
    return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Parses a decimal number from 0 to SIGRTMAX.
std::optional<int> parse_signal_number(std::string_view text) {
  const auto number = parse_unsigned<int>(text);
  return number > SIGRTMAX ? std::nullopt : number;
}

// Parses what follows RTMIN (`direction` 1) or RTMAX (`direction` -1).
std::optional<int> parse_real_time_offset(std::string_view text, int base, int direction) {
  if (text.empty()) return base;
  if (!consume_prefix(text, direction > 0 ? "+" : "-")) return std::nullopt;
  const std::optional<int> offset = parse_signal_number(text);
  if (!offset || *offset > SIGRTMAX - SIGRTMIN) return std::nullopt;
  return base + direction * *offset;
}

// Parses a signal as kill(1) does: `TERM`, `SIGTERM`, `15` or `RTMIN+1`.
std::optional<int> parse_signal(std::string_view name) {
  if (const std::optional<int> number = parse_signal_number(name); number > 0) return number;
  consume_prefix_ignoring_case(name, "SIG");
  if (consume_prefix_ignoring_case(name, "RTMIN")) return parse_real_time_offset(name, SIGRTMIN, 1);
  if (consume_prefix_ignoring_case(name, "RTMAX")) return parse_real_time_offset(name, SIGRTMAX, -1);
  for (int number = 1; number < SIGRTMIN; ++number) {
    const char* abbreviation = sigabbrev_np(number);
    std::string_view remainder = name;
    if (abbreviation != nullptr && consume_prefix_ignoring_case(remainder, abbreviation) && remainder.empty())
      return number;
  }
  return std::nullopt;
}

std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find_first_of(kWhiteSpace));
  text = trim_text(text.substr(word.size()));
  return word;
}

// `break LOCATION [TIME [NAME [LIFETIME]]]` or `clear [LOCATION [NAME]]`
Result<ControlCommand> parse_breakpoint_command(Kind kind, std::string_view line,
                                                std::string_view arguments) {
  ControlCommand command{.kind = kind, .line = line, .location = take_word(arguments)};
  const std::string_view duration = kind == Kind::kBreak ? take_word(arguments) : "";
  command.lease_name = take_word(arguments);
  const std::string_view lifetime = kind == Kind::kBreak ? take_word(arguments) : "";
  if (!arguments.empty() || (kind == Kind::kBreak && command.location.empty())) {
    return make_error(
        EINVAL, "expected `break LOCATION [TIME [NAME [LIFETIME]]]` or `clear [LOCATION [NAME]]`, got {:?}",
        line);
  }
  if (command.location.size() > kMaxLocationBytes) {
    return make_error(EINVAL, "a location has at most {} bytes, got {}", kMaxLocationBytes,
                      command.location.size());
  }
  if (command.location.find('(') != std::string_view::npos ||
      (command.location.starts_with('@') && command.location != kCrashLocation)) {
    return make_error(EINVAL, "a location is FUNCTION without its parameters, FILE:LINE or {}, got {:?}",
                      kCrashLocation, command.location);
  }
  return (duration.empty() ? kDefaultHoldDuration : parse_duration(duration))
      .and_then([&](Duration hold_duration) {
        command.lease_duration = hold_duration;
        return lifetime.empty() ? Duration() : parse_duration(lifetime);
      })
      .and_then([&](Duration breakpoint_lifetime) -> Result<ControlCommand> {
        if (!lifetime.empty() && breakpoint_lifetime == Duration())
          return make_error(EINVAL, "the LIFETIME of a breakpoint must be positive, got {:?}", lifetime);
        command.breakpoint_lifetime = breakpoint_lifetime;
        return command;
      });
}

}  // namespace

bool is_break_command(std::string_view data) {
  return data.size() <= kMaxCommandBytes && trim_text(data).starts_with("break") &&
         parse_control_command(data).has_value();
}

Result<ControlCommand> parse_control_command(std::string_view data) {
  if (data.size() > kMaxCommandBytes) {
    return make_error(EINVAL, "a command has at most {} bytes, got {}", kMaxCommandBytes, data.size());
  }
  const std::string_view line = trim_text(data);
  if (line.find('\n') != std::string_view::npos) {
    return make_error(EINVAL, "ctl takes one command a write, got several lines: {:?}", line);
  }
  const std::string_view verb = line.substr(0, line.find_first_of(kWhiteSpace));
  std::string_view argument = trim_text(line.substr(verb.size()));
  if (verb == "break" || verb == "clear")
    return parse_breakpoint_command(verb == "break" ? Kind::kBreak : Kind::kClear, line, argument);
  const auto* syntax = std::ranges::find(kCommands, verb, &CommandSyntax::verb);
  if (syntax == kCommands.end()) {
    return make_error(
        EINVAL,
        "unknown command {:?}: expected stop, resume, kill or signal NAME, stop_for DURATION, "
        "renew DURATION or release, break LOCATION or clear, or for simulated processes mark TEXT or step",
        verb);
  }
  std::string_view lease_name;
  if (syntax->kind == Kind::kStopFor || syntax->kind == Kind::kRenew || syntax->kind == Kind::kRelease) {
    const size_t duration_size =
        syntax->kind == Kind::kRelease ? 0 : std::min(argument.find_first_of(kWhiteSpace), argument.size());
    lease_name = trim_text(argument.substr(duration_size));
    argument = argument.substr(0, duration_size);
    if (lease_name.find_first_of(kWhiteSpace) != std::string_view::npos)
      return make_error(EINVAL, "the name of a lease is one word, got {:?}", lease_name);
  }
  if (syntax->argument_name.empty() && !argument.empty()) {
    return make_error(EINVAL, "command '{}' takes no argument, got {:?}", verb, argument);
  }
  if (!syntax->argument_name.empty() && argument.empty()) {
    return make_error(EINVAL, "command '{0}' needs an argument: {0} {1}", verb, syntax->argument_name);
  }
  if (syntax->kind == Kind::kStopFor || syntax->kind == Kind::kRenew) {
    return parse_duration(argument).map([&](Duration duration) {
      return ControlCommand{syntax->kind, 0, line, duration, lease_name};
    });
  }
  if (syntax->kind != Kind::kSignal) return ControlCommand{syntax->kind, 0, line, {}, lease_name};
  const std::optional<int> signal_number = parse_signal(argument);
  if (!signal_number) {
    return make_error(EINVAL, "unknown signal {:?}: expected a name such as TERM, USR1 or RTMIN+1", argument);
  }
  return ControlCommand{Kind::kSignal, *signal_number, line};
}

}  // namespace tgfs
