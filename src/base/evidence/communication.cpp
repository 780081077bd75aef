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
// By NcclOutlier::Kind.
constexpr auto kOutlierNames =
    std::to_array<std::string_view>({"unresponsive", "lagging", "failed", "other status", "leading"});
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

void append_group_counter(std::string& text, const GroupCounter& counter) {
  append_field(text, "process_group", counter.backend);
  append_field(text, "  member_count", std::to_string(counter.member_count));
  if (counter.member_stride != 0)
    append_field(text, "  member_stride", std::to_string(counter.member_stride));
  append_field(text, "  members", counter.members);
  append_field(text, "  collective_count", std::to_string(counter.collective_count));
}

void append_nccl_report(std::string& text, const NcclReport& report) {
  append_field(text, "nccl_version", report.version);
  append_field(text, "nccl_unknown", report.unknown_reason);
  for (const NcclCommunicators& communicators : report.communicators) {
    append_field(text, "nccl_communicators", std::to_string(communicators.count));
    append_field(text, "  member_count", std::to_string(communicators.member_count));
    append_field(text, "  status", communicators.status);
    append_field(text, "  errors", communicators.errors);
  }
  for (const NcclOutlier& outlier : report.outliers) {
    append_field(text, "nccl_outlier", outlier.process_id);
    append_field(text, "  rank", format_number(outlier.rank));
    append_field(text, "  state", kOutlierNames[static_cast<size_t>(outlier.kind)]);
    append_field(text, "  communicator", outlier.communicator);
    append_field(text, "  detail", outlier.detail);
    append_field(text, "  collective_count", format_number(outlier.collective_count));
    append_field(text, "  other_count", format_number(outlier.other_count));
  }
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

bool parse_outlier_field(std::string_view name, std::string_view value, NcclOutlier& outlier) {
  if (name == "rank") return parse_number(value, outlier.rank);
  if (name == "collective_count") return parse_number(value, outlier.collective_count);
  if (name == "other_count") return parse_number(value, outlier.other_count);
  if (name == "communicator") outlier.communicator = value;
  if (name == "detail") outlier.detail = value;
  if (name != "state") return true;
  const auto* match = std::ranges::find(kOutlierNames, value);
  if (match != kOutlierNames.end())
    outlier.kind = static_cast<NcclOutlier::Kind>(match - kOutlierNames.begin());
  return match != kOutlierNames.end();
}

// `section` is the name of the last field without indentation.
bool parse_inner_field(std::string_view section, std::string_view name, std::string_view value,
                       Communication& communication) {
  if (section == "operation") return parse_operation_field(name, value, communication.operations.back());
  if (section == "nccl_outlier") return parse_outlier_field(name, value, communication.nccl.outliers.back());
  if (section == "process_group") {
    GroupCounter& counter = communication.group_counters.back();
    if (name == "member_count") counter.member_count = parse_leading_number(value);
    if (name == "member_stride") counter.member_stride = parse_leading_number(value);
    if (name == "members") counter.members = value;
    if (name == "collective_count")
      counter.collective_count = static_cast<int64_t>(parse_leading_number(value));
  } else if (section == "nccl_communicators") {
    NcclCommunicators& communicators = communication.nccl.communicators.back();
    if (name == "member_count") communicators.member_count = parse_leading_number(value);
    if (name == "status") communicators.status = value;
    if (name == "errors") communicators.errors = value;
  }
  return true;
}

bool parse_outer_field(std::string_view name, std::string_view value, Communication& communication) {
  if (name == "library") communication.library = value;
  if (name == "gpu_library") communication.gpu_library = value;
  if (name == "world_size") communication.world_size = parse_leading_number(value);
  if (name == "total_collective_count") communication.total_collective_count = parse_leading_number(value);
  if (name == "unknown") communication.unknown_reason = value;
  if (name == "process_group") communication.group_counters.push_back({std::string(value)});
  if (name == "nccl_version") communication.nccl.version = value;
  if (name == "nccl_unknown") communication.nccl.unknown_reason = value;
  if (name == "nccl_communicators")
    communication.nccl.communicators.push_back({static_cast<uint32_t>(parse_leading_number(value))});
  if (name == "nccl_outlier") communication.nccl.outliers.push_back({std::string(value)});
  if (name != "operation") return true;
  const auto kind = parse_operation_kind(value);
  if (kind) communication.operations.push_back({*kind});
  return kind.has_value();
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
  append_field(text, "gpu_library", communication.gpu_library);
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
  for (const GroupCounter& counter : communication.group_counters) append_group_counter(text, counter);
  append_nccl_report(text, communication.nccl);
  return text;
}

std::string format_nccl_report(const NcclReport& report) {
  std::string text;
  append_nccl_report(text, report);
  return text;
}

Result<Communication> parse_communication(std::string_view text) {
  Communication communication;
  std::string_view section;
  for (const std::string_view line : split_fields(text, '\n')) {
    const size_t colon = line.find(": ");
    std::string_view name = line.substr(0, colon);
    const std::string_view value = colon == std::string_view::npos ? "" : line.substr(colon + 2);
    const bool is_inner = consume_prefix(name, "  ");
    if (!is_inner) section = name;
    const bool is_valid = is_inner ? parse_inner_field(section, name, value, communication)
                                   : parse_outer_field(name, value, communication);
    if (!is_valid)
      return make_error(EBADMSG, "invalid value in the communication line '{}'", trim_text(line));
  }
  return communication;
}

}  // namespace tgfs::evidence
