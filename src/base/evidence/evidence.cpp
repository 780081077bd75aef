#include "base/evidence/evidence.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/common/lines.h"
#include "base/common/parsing.h"

namespace tgfs::evidence {
namespace {

// Each is indexed by its enumeration.
constexpr auto kWaitNames = std::to_array<std::string_view>(
    {"nothing", "resume", "sleep", "signal", "mutex", "join", "gil", "condition", "child", "pipe", "socket",
     "connection", "terminal", "file", "file lock", "event", "other"});
constexpr auto kPeerNames =
    std::to_array<std::string_view>({"unknown", "thread", "exited thread", "other host", "other process",
                                     "self", "rank", "rank 0", "parent", "child"});
constexpr auto kActivityNames =
    std::to_array<std::string_view>({"unknown", "idle", "repeats", "changes", "advances"});
constexpr auto kHiddenWakerNames = std::to_array<std::string_view>(
    {"none", "signal handler", "shared memory", "timer", "thread", "library", "lease", "device"});
constexpr auto kVolumeNames = std::to_array<std::string_view>({"none", "little", "bulk"});

// Ranks start their waits at different times, so a few steps keep their text equal.
uint64_t round_up_timeout_ms(uint64_t milliseconds) {
  uint64_t bound = 1000;
  for (const uint64_t next : {3'000, 10'000, 60'000, 3'600'000, 86'400'000, 2'000'000'000}) {
    if (milliseconds > bound) bound = next;
  }
  return bound;
}

template <typename Enumeration>
bool parse_name(std::span<const std::string_view> names, std::string_view text, Enumeration& value) {
  const auto match = std::ranges::find(names, text);
  if (match != names.end()) value = static_cast<Enumeration>(match - names.begin());
  return match != names.end();
}

std::string format_peer(const Peer& peer) {
  if (peer.kind == Peer::Kind::kThread) return fmt::format("thread {}", peer.number);
  if (peer.kind == Peer::Kind::kRelativeRank) return fmt::format("rank {:+}", peer.number);
  return std::string(kPeerNames[static_cast<size_t>(peer.kind)]);
}

bool parse_peer(std::string_view text, Peer& peer) {
  if (parse_name(kPeerNames, text, peer.kind)) return true;
  const size_t space = text.find(' ');
  std::string_view digits = text.substr(space + 1);
  const int64_t sign = consume_prefix(digits, "-") ? -1 : 1;
  consume_prefix(digits, "+");
  const auto number = parse_unsigned<uint32_t>(digits);
  peer.number = sign * number.value_or(0);
  return number && parse_name(kPeerNames, text.substr(0, space), peer.kind);
}

void append_field(std::string& text, std::string_view name, std::string_view value) {
  if (!value.empty()) text.append("  ").append(name).append(": ").append(value).push_back('\n');
}

bool parse_field(std::string_view name, std::string_view value, Thread& thread) {
  if (name == "activity") return parse_name(kActivityNames, value, thread.activity);
  if (name == "waits_for") return parse_name(kWaitNames, value, thread.wait.kind);
  if (name == "hidden_waker") return parse_name(kHiddenWakerNames, value, thread.hidden_waker);
  if (name == "moved_data") return parse_name(kVolumeNames, value, thread.moved_data);
  if (name == "peer") return parse_peer(value, thread.wait.peer);
  if (name == "frame") thread.frames.emplace_back(value);
  if (name == "loop") thread.loop_locations.emplace_back(value);
  if (name == "location") thread.location = value;
  if (name == "orphan") thread.is_orphan = value == "true";
  if (name == "unknown_owner") thread.has_unknown_owner = value == "true";
  if (name == "may_send_datagrams") thread.may_send_datagrams = value == "true";
  if (name == "busy") thread.is_busy = value == "true";
  if (name == "library_thread") thread.is_library_thread = value == "true";
  if (name == "pending_timer") thread.has_pending_timer = value == "true";
  if (name == "program_frames") thread.program_frame_count = parse_leading_number(value);
  if (name == "library_location") thread.library_location = value;
  if (name == "system_call") thread.wait.system_call = value;
  if (name == "object") thread.wait.object = value;
  if (name == "timeout_ms") thread.wait.timeout_ms = parse_leading_number(value);
  return true;
}

Thread parse_thread_name(std::string_view line) {
  Thread thread;
  if (consume_prefix(line, "child ")) thread.child_index = parse_leading_number(line);
  thread.index = parse_leading_number(line.substr(line.rfind(' ') + 1));
  return thread;
}

}  // namespace

std::string_view get_activity_name(Activity activity) {
  return kActivityNames[static_cast<size_t>(activity)];
}

std::string format_thread_name(const Thread& thread) {
  return thread.child_index ? fmt::format("child {} thread {}", *thread.child_index, thread.index)
                            : fmt::format("thread {}", thread.index);
}

void append_wait(std::string& text, const Wait& wait) {
  append_field(text, "waits_for", kWaitNames[static_cast<size_t>(wait.kind)]);
  append_field(text, "system_call", wait.system_call);
  append_field(text, "object", wait.object);
  if (wait.peer.kind != Peer::Kind::kUnknown) append_field(text, "peer", format_peer(wait.peer));
  if (wait.timeout_ms)
    append_field(text, "timeout_ms", std::to_string(round_up_timeout_ms(*wait.timeout_ms)));
}

void append_frame(std::string& text, std::string_view frame) { append_field(text, "frame", frame); }

std::string format_evidence(const Evidence& evidence) {
  std::string text = fmt::format("traffic: {}\n", kVolumeNames[static_cast<size_t>(evidence.traffic)]);
  if (evidence.unlisted_work != Volume::kNone)
    text += fmt::format("unlisted_work: {}\n", kVolumeNames[static_cast<size_t>(evidence.unlisted_work)]);
  if (!evidence.unanswered_address.empty())
    text += fmt::format("connecting: {}\n", evidence.unanswered_address);
  for (const Thread& thread : evidence.threads) {
    text.append(format_thread_name(thread)).push_back('\n');
    append_field(text, "activity", get_activity_name(thread.activity));
    append_field(text, "busy", thread.is_busy ? "true" : "false");
    append_field(text, "moved_data", kVolumeNames[static_cast<size_t>(thread.moved_data)]);
    if (thread.hidden_waker != HiddenWaker::kNone)
      append_field(text, "hidden_waker", kHiddenWakerNames[static_cast<size_t>(thread.hidden_waker)]);
    if (thread.is_orphan) append_field(text, "orphan", "true");
    if (thread.has_unknown_owner) append_field(text, "unknown_owner", "true");
    if (thread.may_send_datagrams) append_field(text, "may_send_datagrams", "true");
    if (thread.is_library_thread) append_field(text, "library_thread", "true");
    if (thread.has_pending_timer) append_field(text, "pending_timer", "true");
    if (thread.program_frame_count > 0)
      append_field(text, "program_frames", std::to_string(thread.program_frame_count));
    append_wait(text, thread.wait);
    append_field(text, "location", thread.location);
    append_field(text, "library_location", thread.library_location);
    for (const std::string& location : thread.loop_locations) append_field(text, "loop", location);
    for (const std::string& frame : thread.frames) append_frame(text, frame);
  }
  return text;
}

Result<Evidence> parse_evidence(std::string_view text) {
  Evidence evidence;
  for (std::string_view line : split_fields(text, '\n')) {
    if (line.starts_with("thread ") || line.starts_with("child ")) {
      evidence.threads.push_back(parse_thread_name(line));
    } else if (consume_prefix(line, "unlisted_work: ")) {
      if (!parse_name(kVolumeNames, line, evidence.unlisted_work))
        return make_error(EBADMSG, "unknown amount of unlisted work: {}", line);
    } else if (consume_prefix(line, "connecting: ")) {
      evidence.unanswered_address = line;
    } else if (consume_prefix(line, "traffic: ")) {
      if (!parse_name(kVolumeNames, line, evidence.traffic))
        return make_error(EBADMSG, "unknown traffic '{}' in the evidence", line);
    } else if (const size_t colon = line.find(": "); colon != std::string_view::npos) {
      if (evidence.threads.empty()) continue;
      if (!parse_field(trim_text(line.substr(0, colon)), line.substr(colon + 2), evidence.threads.back()))
        return make_error(EBADMSG, "unknown value in the evidence line '{}'", trim_text(line));
    }
  }
  if (evidence.threads.empty()) return make_error(EBADMSG, "the evidence has no thread");
  return evidence;
}

}  // namespace tgfs::evidence
