// Open MPI with its messaging layers `ob1` and `ucx`. It exports its lists of requests and communicators, and
// the size of each class, against which the offsets here are checked.
#include <algorithm>
#include <map>
#include <set>

#include "provider/communication/mpi_libraries.h"
#include "provider/communication/ucx.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::communication {
namespace {

using evidence::OperationKind;

// Byte offsets that both versions share, by type.
// opal_class_t, opal_list_t and its items, opal_pointer_array_t, opal_datatype_t and mca_base_component_t
constexpr uint64_t kClassParent = 8, kClassSize = 56, kListSentinel = 16, kItemNext = 16,
                   kArraySize = 88 + kMutexShift, kArrayItems = 112 + kMutexShift, kDatatypeSize = 24,
                   kComponentName = 84;
// opal_free_list_t, from the end of its base class, whose size depends on the architecture
constexpr uint64_t kAllocatedCount = 8, kGrowthCount = 16, kItemSize = 32, kItemAlignment = 40,
                   kItemClass = 64;
// opal_free_list_t, and the header of each of its allocations
constexpr uint64_t kAllocations = 256, kAllocationHeaderBytes = 56;
// mca_pml_base_request_t. The fields after its convertor, whose size depends on the build, count from its
// end.
constexpr uint64_t kRequestHeaderBytes = 160, kCompletion = 88, kRequestState = 96, kRequestType = 168,
                   kRequestCommunicator = 176, kRequestDatatype = 184;
constexpr int64_t kElementCount = -32, kPeer = -24, kTag = -20, kSentByteCount = 8;
// ompi_communicator_t, ompi_group_t and opal_proc_t
constexpr uint64_t kQueues = 328 + kMutexShift, kGroupSize = 16, kGroupRank = 20, kGroupProcesses = 32,
                   kProcessName = 40;
// mca_pml_ob1_comm_t, mca_pml_ob1_comm_proc_t and mca_pml_ob1_recv_frag_t
constexpr uint64_t kWildcardReceives = 88 + kMutexShift, kPeerQueues = 216 + 2 * kMutexShift,
                   kPeerQueueCount = kPeerQueues + 8, kSpecificReceives = 40, kUnexpectedFragments = 104,
                   kFragmentType = 56, kFragmentSource = 60, kFragmentTag = 64, kRendezvousLength = 72,
                   kMatchHeaderBytes = 14;

constexpr uint64_t kCompleted = 1;
constexpr int kActiveState = 2, kProbeType = 4, kInterFlag = 1;
constexpr int kMatchFragment = 65, kLastRendezvousFragment = 67;
constexpr int kLastNonblockingTag = 1 - INT32_MAX / 2;
constexpr int kInitializedState = 2, kFinalizingState = 4;

struct VersionLayout {
  int major_version;
  uint64_t communicator_bytes;
  uint64_t context, flags, local_group, fortran_handle;  // In ompi_communicator_t.
  uint64_t segment_length;                               // In mca_pml_ob1_recv_frag_t.
  int first_nonblocking_tag;
};
// That of version 5 is known only for x86-64.
constexpr auto kLayouts =
    std::to_array<VersionLayout>({{4, 352 + kMutexShift, 224 + kMutexShift, 232 + kMutexShift,
                                   248 + kMutexShift, 296 + kMutexShift, 144, -27},
                                  {5, 384, 168, 224, 264, 256, 168, -34}});

class OpenMpiReader {
 public:
  explicit OpenMpiReader(const MpiLibrary& library) : library_(library), memory_(library.memory) {}

  Result<State> read_state() && {
    const int mpi_state = memory_.read_int(find_symbol("ompi_mpi_state"));
    if (memory_.get_status() && (mpi_state < kInitializedState || mpi_state > kFinalizingState))
      return make_uninitialized_error();
    layout_ = std::ranges::find(kLayouts, read_class_size("ompi_communicator_t"),
                                &VersionLayout::communicator_bytes);
    request_bytes_ = read_class_size("mca_pml_base_request_t");
    if (!memory_.require(
            layout_ != kLayouts.end() && read_class_size("ompi_request_t") == kRequestHeaderBytes,
            "a communicator or request"))
      return forward_error(memory_.get_status());
    read_world();
    const std::vector<uint64_t> communicators = list_communicators();
    for (const uint64_t communicator : communicators) {
      if (library_.argument_handle == communicator ||
          library_.argument_handle == memory_.read_value<uint32_t>(communicator + layout_->fortran_handle))
        state_.argument_group = get_group(communicator);
    }
    const std::string layer =
        memory_.probe_string(find_symbol("mca_pml_base_selected_component") + kComponentName);
    if (layer == "ob1") {
      state_.has_probe_requests = true;
      add_requests("mca_pml_base_recv_requests", OperationKind::kReceive);
      add_requests("mca_pml_base_send_requests", OperationKind::kSend);
      for (const uint64_t communicator : communicators) add_queues(communicator);
    } else if (layer == "ucx") {
      state_.unknown_reason = "pml=ucx lists no sends";
      add_ucx_queues();
    } else {
      state_.unknown_reason = fmt::format("the requests of pml={} cannot be read", layer);
    }
    return memory_.get_status().map([this] { return std::move(state_); });
  }

 private:
  uint64_t find_symbol(std::string_view name) const {
    return unwind::find_dynamic_symbol(library_.file_memory, library_.file, name).value_or(0);
  }
  uint64_t read_class_size(std::string_view name) {
    return memory_.read_word(find_symbol(fmt::format("{}_class", name)) + kClassSize);
  }

  void read_world() {
    // The symbol ompi_mpi_comm_world can be a copy in the executable.
    world_ = read_communicator(0);
    world_group_ = memory_.read_word(world_ + layout_->local_group);
    state_.library = fmt::format("Open MPI {}", layout_->major_version);
    state_.world_size = memory_.read_int(world_group_ + kGroupSize);
    state_.rank = memory_.read_int(world_group_ + kGroupRank);
    state_.has_internal_groups = layout_->major_version >= 5;  // Those of the component `han`.
    memory_.require(memory_.read_word(world_group_) == find_symbol("ompi_group_t_class") &&
                        state_.rank < state_.world_size && state_.world_size <= kMaxRankCount,
                    "MPI_COMM_WORLD");
    const auto [job_id, rank] = read_process_name(world_group_, state_.rank);
    memory_.require(rank == state_.rank, "a process name");
    job_id_ = job_id;
  }

  // Returns the job's ID and the world rank.
  std::pair<uint32_t, uint32_t> read_process_name(uint64_t group, uint64_t index) {
    const uint64_t entry =
        memory_.read_word(memory_.read_word(group + kGroupProcesses) + index * sizeof(uint64_t));
    // Until its first use, an entry holds the name itself, with bit 0 set.
    if (entry % 2 != 0) return {(entry & 0xffff0000) | (entry & 0xffff) >> 1, entry >> 32};
    const uint64_t name = memory_.read_word(entry + kProcessName);
    return {name, name >> 32};
  }

  GroupPointer read_group(uint64_t communicator) {
    if (communicator == world_) return std::make_shared<Group>(Group{"", state_.world_size});
    if ((memory_.read_int(communicator + layout_->flags) & kInterFlag) != 0) return nullptr;
    const uint64_t address = memory_.read_word(communicator + layout_->local_group);
    const uint64_t context = communicator + layout_->context;
    Group group{.size = memory_.read_value<uint32_t>(address + kGroupSize)};
    group.context = layout_->major_version == 4 ? std::to_string(memory_.read_int(context))
                                                : fmt::format("{}.{}", memory_.read_word(context),
                                                              memory_.read_word(context + sizeof(uint64_t)));
    if (!memory_.require(group.size > 0, "a group") || group.size > state_.world_size) return nullptr;
    for (uint32_t index = 0; address != world_group_ && index < group.size; ++index) {
      const auto [job_id, rank] = read_process_name(address, index);
      if (job_id != job_id_ || !memory_.require(rank < state_.world_size, "a group")) return nullptr;
      group.world_ranks.push_back(rank);
    }
    return std::make_shared<Group>(std::move(group));
  }

  GroupPointer get_group(uint64_t communicator) {
    const auto [entry, is_new] = groups_.try_emplace(communicator);
    if (is_new) entry->second = read_group(communicator);
    return entry->second;
  }

  uint64_t read_communicator(uint64_t index) {
    return memory_.read_word(memory_.read_word(communicator_array_ + kArrayItems) + index * sizeof(uint64_t));
  }

  std::vector<uint64_t> list_communicators() {
    std::vector<uint64_t> communicators;
    for (int index = 0; index < memory_.read_int(communicator_array_ + kArraySize); ++index) {
      if (const uint64_t item = read_communicator(index)) communicators.push_back(item);
    }
    return communicators;
  }

  std::vector<uint64_t> list_items(uint64_t list) {
    std::vector<uint64_t> items;
    const uint64_t sentinel = list + kListSentinel;
    for (uint64_t item = memory_.read_word(sentinel + kItemNext);
         item != sentinel && items.size() < kMaxRequestCount && memory_.get_status();
         item = memory_.read_word(item + kItemNext))
      items.push_back(item);
    return items;
  }

  void add_message(OperationKind kind, uint64_t communicator, int64_t peer, int64_t tag,
                   std::optional<int64_t> byte_count) {
    const bool is_internal = tag < evidence::kAnyTag;
    if ((is_internal && kind == OperationKind::kUnmatched) || state_.requests.size() == kMaxRequestCount)
      return;
    Request request = is_internal ? Request{.is_nonblocking = tag <= layout_->first_nonblocking_tag &&
                                                              tag >= kLastNonblockingTag,
                                            .internal_tag = tag}
                                  : Request{kind, nullptr, peer, tag, byte_count};
    if (is_internal && kind == OperationKind::kReceive) request.awaited_peer = peer;
    request.group = get_group(communicator);
    if (!request.group) request.unknown_reason = kForeignGroupReason;
    memory_.require(!request.group || peer == kAnySource || request.group->find_world_rank(peer),
                    "a request");
    state_.requests.push_back(std::move(request));
  }

  void add_request(OperationKind kind, uint64_t request, std::optional<int64_t> byte_count) {
    const uint64_t end = request + request_bytes_;
    add_message(kind, memory_.read_word(request + kRequestCommunicator), memory_.read_int(end + kPeer),
                memory_.read_int(end + kTag), byte_count);
  }

  uint64_t read_byte_count(OperationKind kind, uint64_t request) {
    const uint64_t end = request + request_bytes_;
    if (kind == OperationKind::kSend) return memory_.read_word(end + kSentByteCount);
    return memory_.read_word(end + kElementCount) *
           memory_.read_word(memory_.read_word(request + kRequestDatatype) + kDatatypeSize);
  }

  // A free list links only its unused items, so this visits all that it has allocated.
  void add_requests(std::string_view list_name, OperationKind kind) {
    const uint64_t list = find_symbol(list_name);
    const uint64_t base_class = memory_.read_word(memory_.read_word(list) + kClassParent);
    const uint64_t fields = list + memory_.read_word(base_class + kClassSize);
    const uint64_t alignment = std::max<uint64_t>(memory_.read_word(fields + kItemAlignment), 1);
    const auto align_up = [&](uint64_t value) { return (value + alignment - 1) / alignment * alignment; };
    const uint64_t stride = align_up(memory_.read_word(fields + kItemSize));
    const uint64_t growth_count = memory_.read_word(fields + kGrowthCount);
    const uint64_t item_class = memory_.read_word(fields + kItemClass);
    const std::vector<uint64_t> allocations = list_items(list + kAllocations);
    uint64_t count = memory_.read_word(fields + kAllocatedCount) - (allocations.size() - 1) * growth_count;
    for (const uint64_t allocation : allocations) {
      for (uint64_t request = align_up(allocation + kAllocationHeaderBytes); count > 0;
           --count, request += stride) {
        if (!memory_.require(memory_.read_word(request) == item_class, "a list of requests")) return;
        if (memory_.read_int(request + kRequestState) == kActiveState &&
            memory_.read_word(request + kCompletion) != kCompleted)
          add_request(kind, request, read_byte_count(kind, request));
      }
      count = growth_count;
    }
  }

  // The request of MPI_Probe is on its stack, and in no free list.
  void add_probes(uint64_t list) {
    for (const uint64_t request : list_items(list)) {
      if (memory_.read_int(request + kRequestType) == kProbeType)
        add_request(OperationKind::kReceive, request, 0);
    }
  }

  void add_unmatched_message(uint64_t communicator, uint64_t fragment) {
    const int type = memory_.read_value<uint8_t>(fragment + kFragmentType);
    memory_.require(type >= kMatchFragment && type <= kLastRendezvousFragment, "an unexpected message");
    add_message(OperationKind::kUnmatched, communicator, memory_.read_int(fragment + kFragmentSource),
                memory_.read_int(fragment + kFragmentTag),
                type == kMatchFragment
                    ? memory_.read_word(fragment + layout_->segment_length) - kMatchHeaderBytes
                    : memory_.read_word(fragment + kRendezvousLength));
  }

  void add_queues(uint64_t communicator) {
    // A communicator has 8 bytes for each member, so a large one is searched only if it is in use.
    constexpr uint64_t kMaxIdlePeerCount = 4096;
    const uint64_t queues = memory_.read_word(communicator + kQueues);
    if (queues == 0) return;
    add_probes(queues + kWildcardReceives);
    const uint64_t peer_count = memory_.read_word(queues + kPeerQueueCount);
    const uint64_t peers = memory_.read_word(queues + kPeerQueues);
    if (peer_count > kMaxIdlePeerCount && !groups_.contains(communicator)) return;
    for (uint64_t index = 0; index < peer_count && memory_.get_status(); ++index) {
      const uint64_t peer = memory_.read_word(peers + index * sizeof(uint64_t));
      if (peer == 0) continue;
      add_probes(peer + kSpecificReceives);
      for (const uint64_t fragment : list_items(peer + kUnexpectedFragments))
        add_unmatched_message(communicator, fragment);
    }
  }

  // UCX's tag has 24 bits of MPI's tag, 20 of the sender's rank, and 20 of the communicator's index.
  void add_ucx_message(OperationKind kind, const UcxMessage& message) {
    constexpr uint64_t kFieldMask = (1U << 20) - 1;
    memory_.require((message.tag_mask & kFieldMask) == kFieldMask, "UCX's tag");
    add_message(
        kind, read_communicator(message.tag & kFieldMask),
        (message.tag_mask >> 20) % 2 == 0 ? kAnySource : static_cast<int>(message.tag >> 20 & kFieldMask),
        (message.tag_mask >> 40) % 2 == 0 ? evidence::kAnyTag : static_cast<int64_t>(message.tag) >> 40,
        message.byte_count);
  }

  // The component's module starts with the original of `mca_pml`, and the worker is among its next fields.
  void add_ucx_queues() {
    constexpr uint64_t kModuleBytes = 320;
    const uint64_t copy = find_symbol("mca_pml");
    const uint64_t first_function = memory_.read_word(copy);
    std::set<uint64_t> candidates;
    memory_.visit_data_words(library_.ucx_component ? *library_.ucx_component : library_.file,
                             [&](uint64_t address, uint64_t word) {
                               if (word != first_function || address == copy) return;
                               for (uint64_t offset = 0; offset < kModuleBytes; offset += sizeof word)
                                 candidates.insert(memory_.probe_word(address + offset));
                             });
    for (const UcxWorker& worker : find_ucx_workers(memory_, candidates)) {
      for (const UcxMessage& message : list_posted_ucx_receives(memory_, worker, kMaxRequestCount))
        add_ucx_message(OperationKind::kReceive, message);
      for (const UcxMessage& message : list_unmatched_ucx_messages(memory_, worker, kMaxRequestCount))
        add_ucx_message(OperationKind::kUnmatched, message);
    }
  }

  const MpiLibrary& library_;
  LibraryMemory memory_;
  const uint64_t communicator_array_ = find_symbol("ompi_mpi_communicators");
  const VersionLayout* layout_ = nullptr;
  uint64_t request_bytes_ = 0;
  uint64_t world_ = 0;
  uint64_t world_group_ = 0;
  uint32_t job_id_ = 0;
  std::map<uint64_t, GroupPointer> groups_;  // By communicator.
  State state_;
};

}  // namespace

bool is_open_mpi(const MpiLibrary& library) {
  return unwind::find_dynamic_symbol(library.file_memory, library.file, "ompi_mpi_communicators").has_value();
}

Result<State> read_open_mpi_state(const MpiLibrary& library) { return OpenMpiReader(library).read_state(); }

}  // namespace tgfs::communication
