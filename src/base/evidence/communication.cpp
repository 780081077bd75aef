#include "base/evidence/communication.h"

#include <algorithm>
#include <array>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/common/text.h"

namespace tgfs::evidence {
namespace {

using PeerKind = MessagePeer::Kind;

// By OperationKind.
constexpr auto kKindNames = std::to_array<std::string_view>({"collective", "receive", "send", "unmatched"});
constexpr std::string_view kUnknown = "unknown";
constexpr std::string_view kAny = "any";

void append_field(std::string& text, std::string_view name, std::string_view value) {
  if (!value.empty()) text += fmt::format("{}: {}\n", name, escape_control_characters(value));
}

std::string format_number(std::optional<int64_t> number, std::string_view empty_text = {}) {
  return number ? std::to_string(*number) : std::string(empty_text);
}

std::string format_peer(const MessagePeer& peer) {
  if (peer.kind == PeerKind::kRelative) return fmt::format("{:+}", peer.number);
  if (peer.kind == PeerKind::kAbsolute) return std::to_string(peer.number);
  return std::string(peer.kind == PeerKind::kAny ? kAny : kUnknown);
}

void append_operation(std::string& text, const Operation& operation) {
  append_field(text, "operation", kKindNames[static_cast<size_t>(operation.kind)]);
  append_field(text, "  call", operation.call);
  append_field(text, "  communicator", operation.communicator ? operation.communicator->name : kUnknown);
  if (operation.communicator) {
    append_field(text, "  member_count", std::to_string(operation.communicator->size));
    append_field(text, "  members", operation.communicator->members);
  }
  if (operation.awaited_peer.kind != PeerKind::kUnknown)
    append_field(text, "  awaited_peer", format_peer(operation.awaited_peer));
  if (operation.kind != OperationKind::kCollective) {
    append_field(text, "  peer", format_peer(operation.peer));
    append_field(text, "  tag", operation.tag == kAnyTag ? kAny : format_number(operation.tag, kUnknown));
    append_field(text, "  bytes", format_number(operation.byte_count, kUnknown));
  }
  append_field(text, "  root", format_number(operation.root));
  append_field(text, "  collective_count", format_number(operation.collective_count));
  append_field(text, "  unknown", operation.unknown_reason);
}

bool parse_number(std::string_view text, std::optional<int64_t>& number) {
  if (text == kUnknown) return true;
  const int64_t sign = consume_prefix(text, "-") ? -1 : 1;
  consume_prefix(text, "+");
  if (const auto magnitude = parse_unsigned<int64_t>(text)) number = sign * *magnitude;
  return number.has_value();
}

bool parse_peer(std::string_view text, MessagePeer& peer) {
  std::optional<int64_t> number;
  if (text == kAny) peer.kind = PeerKind::kAny;
  if (!parse_number(text, number)) return text == kAny;
  if (number) peer = {is_digit(text[0]) ? PeerKind::kAbsolute : PeerKind::kRelative, *number};
  return true;
}

bool parse_operation_field(std::string_view name, std::string_view value, Operation& operation) {
  if (name == "awaited_peer") return parse_peer(value, operation.awaited_peer);
  if (name == "peer") return parse_peer(value, operation.peer);
  if (name == "tag") return parse_number(value == kAny ? "-1" : value, operation.tag);
  if (name == "root") return parse_number(value, operation.root);
  if (name == "bytes") return parse_number(value, operation.byte_count);
  if (name == "collective_count") return parse_number(value, operation.collective_count);
  if (name == "call") operation.call = value;
  if (name == "unknown") operation.unknown_reason = value;
  if (name == "communicator" && value != kUnknown) operation.communicator = {std::string(value)};
  if (name == "member_count" && operation.communicator)
    operation.communicator->size = parse_leading_number(value);
  if (name == "members" && operation.communicator) operation.communicator->members = value;
  return true;
}

}  // namespace

MessagePeer make_message_peer(uint32_t peer_rank, uint32_t rank, uint32_t world_size, bool is_first_member) {
  int64_t offset = (int64_t{peer_rank} - rank + world_size) % world_size;
  if (offset > world_size / 2) offset -= world_size;
  if (is_first_member && std::abs(offset) > 1) return {PeerKind::kAbsolute, peer_rank};
  return {PeerKind::kRelative, offset};
}

std::optional<uint32_t> resolve_message_peer(const MessagePeer& peer, uint32_t rank, uint32_t world_size) {
  if (peer.kind == PeerKind::kAbsolute) return peer.number;
  if (peer.kind != PeerKind::kRelative || world_size == 0) return std::nullopt;
  return (peer.number % world_size + world_size + rank) % world_size;
}

std::optional<OperationKind> parse_operation_kind(std::string_view name) {
  const auto* match = std::ranges::find(kKindNames, name);
  if (match == kKindNames.end()) return std::nullopt;
  return static_cast<OperationKind>(match - kKindNames.begin());
}

std::string format_communication(const Communication& communication) {
  std::string text;
  append_field(text, "library", communication.library);
  if (communication.world_size != 0)
    append_field(text, "world_size", std::to_string(communication.world_size));
  append_field(text, "total_collective_count", format_number(communication.total_collective_count));
  const auto pending_count = std::ranges::count_if(communication.operations, [](const Operation& operation) {
    return operation.kind <= OperationKind::kSend;
  });
  append_field(text, "pending_count",
               communication.unknown_reason.empty() ? std::to_string(pending_count) : kUnknown);
  append_field(text, "unknown", communication.unknown_reason);
  for (const Operation& operation : communication.operations) append_operation(text, operation);
  return text;
}

Result<Communication> parse_communication(std::string_view text) {
  Communication communication;
  bool is_in_operation = false;
  for (const std::string_view line : split_fields(text, '\n')) {
    const size_t colon = line.find(": ");
    std::string_view name = line.substr(0, colon);
    const std::string_view value = colon == std::string_view::npos ? "" : line.substr(colon + 2);
    bool is_valid = true;
    if (consume_prefix(name, "  ")) {
      is_valid = !is_in_operation || parse_operation_field(name, value, communication.operations.back());
    } else {
      if (name == "library") communication.library = value;
      if (name == "world_size") communication.world_size = parse_leading_number(value);
      if (name == "total_collective_count")
        communication.total_collective_count = parse_leading_number(value);
      if (name == "unknown") communication.unknown_reason = value;
      is_in_operation = name == "operation";
      const auto kind = parse_operation_kind(value);
      is_valid = !is_in_operation || kind;
      if (is_in_operation && kind) communication.operations.push_back({*kind});
    }
    if (!is_valid)
      return make_error(EBADMSG, "invalid value in the communication line '{}'", trim_text(line));
  }
  return communication;
}

}  // namespace tgfs::evidence
