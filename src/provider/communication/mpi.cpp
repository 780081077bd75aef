#include "provider/communication/mpi.h"

#include <algorithm>
#include <set>

namespace tgfs::communication {
namespace {

using evidence::OperationKind;

// The indexes of a function's arguments.
struct Signature {
  std::string_view name;
  size_t communicator;
  std::optional<size_t> peer;  // The root or the peer, which the tag then follows.
};
// clang-format off
constexpr auto kSignatures = std::to_array<Signature>({
    {"MPI_Bcast", 4, 3}, {"MPI_Reduce", 6, 5}, {"MPI_Gather", 7, 6}, {"MPI_Scatter", 7, 6},
    {"MPI_Gatherv", 8, 7}, {"MPI_Scatterv", 8, 7}, {"MPI_Barrier", 0}, {"MPI_Allreduce", 5},
    {"MPI_Allgather", 6}, {"MPI_Allgatherv", 7}, {"MPI_Alltoall", 6}, {"MPI_Alltoallv", 8},
    {"MPI_Alltoallw", 8}, {"MPI_Scan", 5}, {"MPI_Exscan", 5}, {"MPI_Reduce_scatter", 5},
    {"MPI_Reduce_scatter_block", 5}, {"MPI_Comm_dup", 0}, {"MPI_Comm_split", 0},
    {"MPI_Send", 5, 3}, {"MPI_Ssend", 5, 3}, {"MPI_Recv", 5, 3}, {"MPI_Probe", 2, 0}, {"MPI_Mprobe", 2, 0}});
// clang-format on

constexpr std::string_view kArgumentReason = "the caller's debug information does not locate the arguments";

constexpr std::string_view kSizeReason = "the size is not read from the arguments of a call";

const Signature* find_signature(const MpiCall& call) {
  const auto* signature = std::ranges::find(kSignatures, call.name, &Signature::name);
  return signature == kSignatures.end() ? nullptr : signature;
}

std::optional<int64_t> read_integer(const MpiCall& call, size_t index) {
  const auto value = call.arguments.at(index);
  return value ? std::optional<int64_t>(static_cast<int32_t>(*value)) : std::nullopt;
}

void merge_collectives(std::vector<Request>& requests) {
  std::set<std::pair<GroupPointer, std::optional<int64_t>>> collectives;
  std::erase_if(requests, [&](const Request& request) {
    return request.kind == OperationKind::kCollective &&
           !collectives
                .emplace(request.group,
                         request.is_nonblocking ? std::optional(request.internal_tag) : std::nullopt)
                .second;
  });
  for (Request& request : requests) {
    if (request.kind == OperationKind::kCollective && request.unknown_reason.empty())
      request.unknown_reason = "the main thread is in no call that names this collective";
  }
}

void add_collective_call(State& state, const MpiCall& call) {
  const auto is_part_of_call = [&](const Request& request) {
    return request.kind == OperationKind::kCollective && !request.is_nonblocking;
  };
  Request collective{.group = state.argument_group, .call = call.name};
  if (!collective.group && std::ranges::count_if(state.requests, is_part_of_call) == 1) {
    collective.group = std::ranges::find_if(state.requests, is_part_of_call)->group;
    if (!collective.group) collective.unknown_reason = kForeignGroupReason;
  }
  if (const auto part = std::ranges::find_if(state.requests, is_part_of_call);
      part != state.requests.end() && part->group == collective.group)
    collective.awaited_peer = part->awaited_peer;
  if (collective.group || !collective.unknown_reason.empty()) std::erase_if(state.requests, is_part_of_call);
  const Signature* signature = find_signature(call);
  const bool has_root = signature != nullptr && signature->peer;
  if (has_root && collective.group &&
      (state.argument_group || !state.has_internal_groups || collective.group->context.empty()))
    collective.peer = read_integer(call, *signature->peer);
  if (collective.unknown_reason.empty() && (!collective.group || (has_root && !collective.peer)))
    collective.unknown_reason = kArgumentReason;
  state.requests.push_back(std::move(collective));
}

// The arguments stand in for a request that cannot be read, or that does not exist, as in MPICH's probe.
void add_message_call(State& state, const MpiCall& call, size_t peer_index) {
  const OperationKind kind = call.name.ends_with("end") ? OperationKind::kSend : OperationKind::kReceive;
  Request message{kind, state.argument_group, read_integer(call, peer_index),
                  read_integer(call, peer_index + 1)};
  if (message.peer && *message.peer < 0) message.peer = kAnySource;
  if (!message.group || !message.peer || !message.tag) message.unknown_reason = kArgumentReason;
  const bool is_probe = call.name.ends_with("robe");
  if (is_probe) message.byte_count = 0;
  if (!is_probe && message.unknown_reason.empty()) message.unknown_reason = kSizeReason;
  const auto count = std::ranges::count(state.requests, kind, &Request::kind);
  const auto request = std::ranges::find(state.requests, kind, &Request::kind);
  if (count == 0 || (is_probe && !state.has_probe_requests)) {
    state.requests.push_back(std::move(message));
  } else if (count == 1 && !request->peer && message.peer && state.unknown_reason.empty()) {
    request->peer = message.peer;
    if (!request->tag) request->tag = message.tag;
    request->unknown_reason = !request->tag ? kArgumentReason : request->byte_count ? "" : kSizeReason;
  }
}

// Replaces the messages of each collective by one request, and adds what only the blocking `call` tells.
void apply_call(State& state, const std::optional<MpiCall>& call) {
  merge_collectives(state.requests);
  if (!call) return;
  if (call->is_collective) return add_collective_call(state, *call);
  if (const Signature* signature = find_signature(*call); signature != nullptr && signature->peer)
    add_message_call(state, *call, *signature->peer);
  const auto is_pending = [](const Request& request) { return request.kind != OperationKind::kUnmatched; };
  if (state.unknown_reason.empty() && std::ranges::none_of(state.requests, is_pending))
    state.unknown_reason = call->name + " waits for no message that the library lists";
}

evidence::Communication read_one_pass(MpiLibrary& library, const std::optional<MpiCall>& call) {
  const Signature* signature = call ? find_signature(*call) : nullptr;
  library.argument_handle =
      call && signature != nullptr ? call->arguments.at(signature->communicator) : std::nullopt;
  Result<State> state = is_open_mpi(library) ? read_open_mpi_state(library) : read_mpich_state(library);
  const bool is_readable = state.has_value();
  if (!is_readable) state = State{.unknown_reason = state.error().message};
  if (state->requests.size() >= kMaxRequestCount)
    state->unknown_reason = fmt::format("only the first {} operations were read", kMaxRequestCount);
  apply_call(*state, call);
  if (state->has_foreign_group && !state->argument_group && !state->unknown_reason.empty())
    state->unknown_reason += evidence::kIntercommunicatorSuffix;
  for (Request& request : state->requests) {
    if (!is_readable) request.unknown_reason = state->unknown_reason;
  }
  return describe_state(*state);
}

}  // namespace

bool is_mpi_library(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.starts_with("libmpi.") || name.starts_with("libmpich.");
}

Result<evidence::Communication> read_mpi_communication(
    MpiLibrary library, const std::function<Result<std::optional<MpiCall>>()>& find_call) {
  constexpr int kMaxPassCount = 4;
  evidence::Communication previous;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    const auto call = find_call();
    if (!call) return forward_error(call);
    evidence::Communication current = read_one_pass(library, *call);
    if (current == previous) return current;
    previous = std::move(current);
  }
  return evidence::Communication{.library = previous.library,
                                 .world_size = previous.world_size,
                                 .unknown_reason = "the operations changed during the read"};
}

}  // namespace tgfs::communication
