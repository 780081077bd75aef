// MPICH with the device ch4. Its requests are in pools. UCX holds their envelopes, except that version 5
// holds those of its own shared-memory transport.
#include <map>
#include <set>

#include "provider/communication/mpich_globals.h"
#include "provider/communication/ucx.h"

namespace tgfs::communication {
namespace {

using evidence::OperationKind;

// Byte offsets in MPIR_Request and every other object.
constexpr uint64_t kReferenceCount = 4, kRequestKind = 8, kCompletionCounter = 16;
// Only in version 5.
constexpr uint64_t kRequestCommunicator = 32, kStatusByteCount = 40, kStatusSource = 48, kStatusTag = 52,
                   kWildcardPartner = 240, kDeviceType = 248, kElementCount = 480, kDatatype = 488,
                   kReceiveContext = 496;
constexpr int kSendKind = 1, kReceiveKind = 2, kActiveMessageType = 1, kMpichAnySource = -2;
constexpr uint64_t kRequestPoolCount = 64, kBuiltinCommunicatorCount = 2;
constexpr int kFirstNonblockingTag = 287;
// The low bits of a context mark the messages of collectives, and the communicators that these derive.
constexpr uint32_t kContextSuffixCount = 16;
constexpr uint64_t kUcxRankCount = 1U << 16;

constexpr std::string_view kTransportReason =
    "a request is on a transport whose layout is unknown, such as OFI";
constexpr std::string_view kDestinationReason =
    "MPICH keeps no destination of this send; see `unmatched` at its receiver";

class MpichReader {
 public:
  MpichReader(const MpiLibrary& library, const MpichGlobals& globals)
      : library_(library),
        globals_(globals),
        layout_(*globals.layout),
        memory_(library.memory),
        load_bias_(library.file.load_bias),
        world_(load_bias_ + globals.world) {}

  Result<State> read_state() && {
    state_.library = fmt::format("MPICH {}", layout_.major_version);
    state_.rank = memory_.read_int(world_ + layout_.rank);
    state_.world_size = memory_.read_int(world_ + layout_.size);
    if (memory_.read_int(world_ + kReferenceCount) <= 0) return make_uninitialized_error();
    memory_.require(state_.rank < state_.world_size && state_.world_size <= kMaxRankCount, "MPI_COMM_WORLD");
    read_communicators();
    for (uint64_t index = 0; index < kRequestPoolCount; ++index) {
      const uint64_t pool = load_bias_ + globals_.request_pools + index * layout_.pool_bytes;
      for (const uint64_t request : list_live_objects(pool, layout_.request_bytes)) add_request(request);
    }
    // Without a request, only the endpoint of the rank itself leads to the worker.
    for (const uint64_t pointer : globals_.address_table_pointers)
      workers_.insert(memory_.probe_word(read_endpoint(pointer, state_.rank)));
    for (const UcxWorker& worker : find_ucx_workers(memory_, workers_)) {
      for (const UcxMessage& message : list_unmatched_ucx_messages(memory_, worker, kMaxRequestCount))
        add_ucx_message(OperationKind::kUnmatched, message);
    }
    // An unread request may be on any communicator, such as a merged one with the processes of another job.
    if (!state_.unknown_reason.empty()) {
      for (const auto& [context, communicator] : communicators_)
        state_.has_foreign_group |= context % kContextSuffixCount == 0 && !get_group(context);
    }
    return memory_.get_status().map([this] { return std::move(state_); });
  }

 private:
  std::vector<uint64_t> list_live_objects(uint64_t pool, uint32_t object_bytes) {
    memory_.require(memory_.read_word(pool + layout_.pool_kind) >> 32 == object_bytes, "a pool");
    std::vector<uint64_t> objects;
    const auto add_block = [&](uint64_t object, int count) {
      for (; count > 0 && memory_.get_status(); --count, object += object_bytes) {
        if (memory_.read_int(object + kReferenceCount) > 0) objects.push_back(object);
      }
    };
    const int direct_count = memory_.read_int(pool + kPoolDirectCount);
    add_block(memory_.read_word(pool + kPoolDirectObjects), direct_count);
    const int block_count = memory_.read_int(pool + kPoolBlockCount);
    for (int index = 0; index < block_count && memory_.get_status(); ++index) {
      add_block(memory_.read_word(memory_.read_word(pool + kPoolBlocks) + index * sizeof(uint64_t)),
                (memory_.read_int(pool + layout_.pool_allocated_count) - direct_count) / block_count);
    }
    return objects;
  }

  uint32_t read_context(uint64_t communicator) {
    return memory_.read_value<uint16_t>(communicator + layout_.context);
  }

  void read_communicators() {
    std::vector<uint64_t> communicators =
        list_live_objects(load_bias_ + globals_.communicator_pool, layout_.communicator_bytes);
    for (uint64_t index = 0; index < kBuiltinCommunicatorCount; ++index)
      communicators.push_back(world_ + index * layout_.communicator_bytes);
    for (const uint64_t communicator : communicators) {
      if (memory_.read_int(communicator + layout_.communicator_kind) != 0) {
        state_.has_foreign_group = true;
        continue;
      }
      communicators_[read_context(communicator)] = communicator;
      if (static_cast<uint32_t>(library_.argument_handle.value_or(0)) ==
          memory_.read_value<uint32_t>(communicator))
        state_.argument_group = get_group(read_context(communicator));
    }
  }

  // MPIDI_rank_map_t. Each mode has two numbers. Returns -1 for a process of another job.
  int64_t read_mapped_rank(uint64_t map, int64_t rank) {
    enum Mode : uint8_t { kDirect, kOffset, kStride, kBlocks, kTable };
    const auto [mode, job_index, size, offset, stride, block_size] =
        memory_.read_value<std::array<int32_t, 6>>(map);
    if (job_index != 0) return -1;
    switch (mode / 2) {
      case kDirect:
        return rank;
      case kOffset:
        return rank + offset;
      case kStride:
        return rank * stride + offset;
      case kBlocks:
        return block_size > 0 ? rank / block_size * stride + rank % block_size + offset : -1;
      case kTable:
        return memory_.read_int(memory_.read_word(map + 4 * sizeof(uint64_t)) + rank * sizeof(int32_t));
      default:
        return -1;
    }
  }

  // MPIR_Group of version 5. A process of another job has higher bits.
  uint64_t read_group_member(uint64_t group, uint64_t rank) {
    const auto [header, size, has_table, table_or_offset, stride] =
        memory_.read_value<std::array<uint64_t, 5>>(group);
    return static_cast<uint8_t>(has_table) != 0 ? memory_.read_word(table_or_offset + rank * sizeof(uint64_t))
                                                : table_or_offset + rank * stride;
  }

  GroupPointer read_group(uint64_t communicator) {
    if (communicator == world_) return std::make_shared<Group>(Group{"", state_.world_size});
    Group group{std::to_string(read_context(communicator) / kContextSuffixCount),
                memory_.read_value<uint32_t>(communicator + layout_.size)};
    if (group.size == 0 || group.size > state_.world_size) return nullptr;
    const uint64_t map = communicator + layout_.rank_map;
    for (uint32_t rank = 0; rank < group.size; ++rank) {
      const uint64_t world_rank = layout_.major_version == 4
                                      ? read_mapped_rank(map, rank)
                                      : read_group_member(memory_.read_word(map), rank);
      if (world_rank >= state_.world_size) return nullptr;
      group.world_ranks.push_back(world_rank);
    }
    memory_.require(group.find_world_rank(memory_.read_int(communicator + layout_.rank)) == state_.rank,
                    "a communicator");
    return std::make_shared<Group>(std::move(group));
  }

  GroupPointer get_group(uint32_t context) {
    const auto communicator = communicators_.find(context - context % kContextSuffixCount);
    if (communicator == communicators_.end()) return nullptr;
    const auto [entry, is_new] = groups_.try_emplace(communicator->second);
    if (is_new) entry->second = read_group(communicator->second);
    return entry->second;
  }

  void add_message(uint32_t context, Request request) {
    const bool is_internal = context % kContextSuffixCount != 0;
    if ((is_internal && request.kind == OperationKind::kUnmatched) ||
        state_.requests.size() == kMaxRequestCount)
      return;
    if (is_internal)
      request = {.is_nonblocking = request.tag >= kFirstNonblockingTag,
                 .internal_tag = request.tag.value_or(0),
                 .awaited_peer = request.kind == OperationKind::kReceive ? request.peer : std::nullopt};
    request.group = get_group(context);
    if (!request.group) {
      const bool is_freed =
          !state_.has_foreign_group && !communicators_.contains(context - context % kContextSuffixCount);
      request.unknown_reason = is_freed ? "the communicator has been freed" : kForeignGroupReason;
    }
    memory_.require(!request.group || request.peer < request.group->size, "a request");
    state_.requests.push_back(std::move(request));
  }

  // An entry of MPICH's address table starts with UCX's endpoint.
  uint64_t read_endpoint(uint64_t table_pointer, uint64_t world_rank) {
    return memory_.probe_word(memory_.read_word(load_bias_ + table_pointer) + layout_.first_address +
                              world_rank * layout_.address_bytes);
  }

  std::optional<int64_t> find_destination(const Group& group, uint64_t endpoint) {
    for (const uint64_t pointer : globals_.address_table_pointers) {
      for (uint32_t rank = 0; rank < group.size; ++rank) {
        if (read_endpoint(pointer, group.find_world_rank(rank).value_or(0)) == endpoint) return rank;
      }
    }
    return std::nullopt;
  }

  // UCX's tag has 16 bits of the context, 16 of the sender's rank, and MPI's tag.
  void add_ucx_message(OperationKind kind, const UcxMessage& message) {
    const auto context = static_cast<uint16_t>(message.tag >> 48);
    memory_.require(message.tag_mask >> 48 == UINT16_MAX && state_.world_size <= kUcxRankCount, "UCX's tag");
    Request request{
        .kind = kind,
        .peer = (message.tag_mask >> 32) % 2 == 0 ? kAnySource : static_cast<uint16_t>(message.tag >> 32),
        .tag = message.tag_mask % 2 == 0 ? evidence::kAnyTag : static_cast<uint32_t>(message.tag),
        .byte_count = message.byte_count};
    if (kind == OperationKind::kSend) {
      const GroupPointer group = context % kContextSuffixCount == 0 ? get_group(context) : nullptr;
      memory_.require(!group || group->find_world_rank(request.peer.value_or(0)) == state_.rank, "UCX's tag");
      request.peer = group ? find_destination(*group, message.endpoint) : std::nullopt;
      if (!request.peer) request.unknown_reason = kDestinationReason;
    }
    add_message(context, std::move(request));
  }

  void add_shared_memory_request(OperationKind kind, uint64_t address) {
    const uint64_t communicator = memory_.read_word(address + kRequestCommunicator);
    // Only some protocols store the destination, and nothing tells it from that of an earlier request.
    if (kind == OperationKind::kSend)
      return add_message(read_context(communicator),
                         {.kind = kind, .unknown_reason = std::string(kDestinationReason)});
    const int source = memory_.read_int(address + kStatusSource);
    Request request{.kind = communicator == 0 ? OperationKind::kUnmatched : kind,
                    .peer = source == kMpichAnySource ? kAnySource : source,
                    .tag = memory_.read_int(address + kStatusTag)};
    // The handle of a built-in datatype holds its size. The count in a status has the flag `cancelled` in
    // bit 32.
    const auto datatype = memory_.read_value<uint32_t>(address + kDatatype);
    if (communicator == 0) {
      const uint64_t count = memory_.read_word(address + kStatusByteCount);
      request.byte_count = count >> 33 << 32 | static_cast<uint32_t>(count);
    } else if (datatype >> 30 == 1) {
      request.byte_count = memory_.read_word(address + kElementCount) * static_cast<uint8_t>(datatype >> 8);
    } else {
      request.unknown_reason = "the size of a derived datatype is not read";
    }
    add_message(memory_.read_value<uint16_t>(address + kReceiveContext), std::move(request));
  }

  // Persistent requests and nonblocking collectives start requests of these two kinds.
  void add_request(uint64_t request) {
    const int type = memory_.read_int(request + kRequestKind);
    if (type != kSendKind && type != kReceiveKind) return;
    if (memory_.read_int(memory_.read_word(request + kCompletionCounter)) == 0) return;
    const OperationKind kind = type == kSendKind ? OperationKind::kSend : OperationKind::kReceive;
    if (layout_.major_version == 5) {
      if (memory_.read_int(request + kDeviceType) == kActiveMessageType)
        return add_shared_memory_request(kind, request);
      // A receive from any source is posted on both transports.
      if (kind == OperationKind::kReceive && memory_.read_word(request + kWildcardPartner) != 0) return;
    }
    const uint64_t handle = memory_.read_word(request + layout_.ucx_request);
    const auto message =
        (kind == OperationKind::kSend ? read_ucx_send : read_ucx_receive)(memory_, handle, request);
    if (!message) {
      state_.unknown_reason = kTransportReason;
      return;
    }
    workers_.insert(message->worker);
    add_ucx_message(kind, *message);
  }

  const MpiLibrary& library_;
  const MpichGlobals& globals_;
  const MpichLayout& layout_;
  LibraryMemory memory_;
  const uint64_t load_bias_;
  const uint64_t world_;
  std::map<uint32_t, uint64_t> communicators_;  // By context.
  std::map<uint64_t, GroupPointer> groups_;     // By communicator.
  std::set<uint64_t> workers_;
  State state_;
};

}  // namespace

Result<State> read_mpich_state(const MpiLibrary& library) {
  return find_mpich_globals(library).and_then(
      [&](const auto& globals) { return MpichReader(library, *globals).read_state(); });
}

}  // namespace tgfs::communication
