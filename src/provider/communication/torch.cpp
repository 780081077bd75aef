#include "provider/communication/torch.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "provider/communication/library_memory.h"
#include "provider/python/bindings.h"
#include "provider/python/values.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::communication {
namespace {

using evidence::OperationKind;

// A function of distributed_c10d.py that waits, and its parameter with the peer or root.
struct Function {
  std::string_view name;
  std::string_view peer_parameter;
  OperationKind kind = OperationKind::kCollective;
};
// clang-format off
constexpr auto kFunctions = std::to_array<Function>({
    {"all_gather"}, {"all_gather_coalesced"}, {"all_gather_into_tensor"}, {"all_gather_single"}, {"all_reduce"},
    {"all_reduce_coalesced"}, {"all_to_all"}, {"all_to_all_single"}, {"barrier"}, {"monitored_barrier"},
    {"reduce_scatter"}, {"reduce_scatter_single"}, {"reduce_scatter_tensor"},
    {"broadcast", "src"}, {"scatter", "src"}, {"gather", "dst"}, {"reduce", "dst"},
    {"recv", "src", OperationKind::kReceive}, {"send", "dst", OperationKind::kSend}});
// clang-format on

// Byte offsets in a pybind11 instance, and in c10d::ProcessGroup.
constexpr uint64_t kNativeObject = 16, kGroupRank = 24, kGroupSize = 28;

constexpr size_t kMaxListedGroupCount = 64;

class TorchReader {
 public:
  TorchReader(python::ObjectReader& reader, uint64_t module) : reader_(reader), module_(module) {}

  std::optional<TorchState> read_state(const python::Stack& stack) && {
    default_group_ =
        python::find_member(reader_, python::find_member(reader_, module_, "_world"), "_default_pg");
    if (!is_set(default_group_)) return std::nullopt;
    State& state = torch_.state;
    state.library = "torch.distributed";
    state.unknown_reason =
        "PyTorch lists no asynchronous operations, such as those of DistributedDataParallel";
    state.rank = reader_.read_value<uint32_t>(get_native_group(default_group_) + kGroupRank);
    state.world_size = reader_.read_value<uint32_t>(get_native_group(default_group_) + kGroupSize);
    const python::Value ranks =
        python::read_value(reader_, find_group_entry("_pg_group_ranks", default_group_));
    if (state.rank >= state.world_size || state.world_size != ranks.integer)
      return TorchState{{.library = state.library,
                         .unknown_reason = "a process group of this build has an unknown layout"}};
    const std::vector<python::Binding> groups = list_table("_pg_names");
    for (const python::Binding& entry : groups)
      torch_.native_groups.emplace_back(get_native_group(entry.name), nullptr);
    if (!stack.frames.empty()) add_call(stack.frames.back());
    // The members come last, because those of large groups can use up the bytes that the reader may copy.
    for (size_t index = 0; index < std::min(groups.size(), kMaxListedGroupCount); ++index)
      torch_.native_groups[index].second = read_group(groups[index].name);
    return std::move(torch_);
  }

 private:
  bool is_set(uint64_t object) {
    return python::read_value(reader_, object).kind > python::Value::Kind::kNone;
  }
  uint64_t get_native_group(uint64_t group) { return reader_.read_word(group + kNativeObject); }

  std::optional<int64_t> read_integer(uint64_t object) {
    const python::Value value = python::read_value(reader_, object);
    return value.kind == python::Value::Kind::kInteger ? std::optional(static_cast<int64_t>(value.integer))
                                                       : std::nullopt;
  }

  std::vector<python::Binding> list_table(std::string_view name) {
    return python::list_dict_items(reader_, python::find_member(reader_, module_, name), kMaxRankCount);
  }

  uint64_t find_group_entry(std::string_view table_name, uint64_t group) {
    const std::vector<python::Binding> entries = list_table(table_name);
    const auto entry = std::ranges::find(entries, group, &python::Binding::name);
    return entry == entries.end() ? 0 : entry->value;
  }

  GroupPointer read_group(uint64_t object) {
    if (object == default_group_) return std::make_shared<Group>(Group{"", torch_.state.world_size});
    Group group{reader_.read_string(find_group_entry("_pg_names", object), 80),
                reader_.read_value<uint32_t>(get_native_group(object) + kGroupSize)};
    if (reader_.take_failure()) return nullptr;
    // The dictionary maps world ranks to those of the group, in the order of the latter.
    for (const python::Binding& entry :
         python::list_dict_items(reader_, find_group_entry("_pg_group_ranks", object), kMaxRankCount)) {
      const auto world_rank = read_integer(entry.name);
      if (!world_rank || read_integer(entry.value) != std::ssize(group.world_ranks)) return nullptr;
      group.world_ranks.push_back(*world_rank);
    }
    return group.size != 0 && group.size == group.world_ranks.size()
               ? std::make_shared<Group>(std::move(group))
               : nullptr;
  }

  void add_call(const python::Frame& frame) {
    const auto* function = std::ranges::find(kFunctions, frame.code->name, &Function::name);
    if (function == kFunctions.end() || !frame.code->file.ends_with("/distributed_c10d.py")) return;
    const std::vector<python::Attribute> locals = python::read_locals(reader_, frame).variables;
    uint64_t group = python::find_value(locals, "group");
    if (group != 0 && !is_set(group)) group = default_group_;
    torch_.waiting_native_group = get_native_group(group);
    Request& request = torch_.state.requests.emplace_back(Request{function->kind, read_group(group)});
    if (function->kind == OperationKind::kCollective) {
      request.call = function->name;
    } else {
      request.tag = read_integer(python::find_value(locals, "tag"));
      request.unknown_reason = "the size of a tensor is not read";
    }
    if (!request.group) request.unknown_reason = "the process group is not registered";
    if (!request.group || function->peer_parameter.empty()) return;
    // The peer is given as a rank of the group or of the world.
    const uint64_t world_peer = python::find_value(locals, function->peer_parameter);
    const uint64_t group_peer = python::find_value(locals, fmt::format("group_{}", function->peer_parameter));
    request.peer = is_set(world_peer) || is_set(group_peer) ? read_integer(group_peer) : kAnySource;
    const auto world_rank = read_integer(world_peer);
    for (uint32_t rank = 0; world_rank && rank < request.group->size; ++rank) {
      if (request.group->find_world_rank(rank) == world_rank) request.peer = rank;
    }
  }

  python::ObjectReader& reader_;
  const uint64_t module_;
  uint64_t default_group_ = 0;
  TorchState torch_;
};

struct Counter {
  std::string_view backend;
  uint32_t offset = 0;
};
using Counters = std::map<uint64_t, Counter>;  // By the first word of the back end's objects.

// The offset differs between builds, so it comes from the code of the counter's accessor.
Counters find_counters(std::span<const unwind::LoadedFilePointer> libraries, unwind::Memory& memory) {
  constexpr uint64_t kVirtualTableHeaderBytes = 16;
  Counters counters;
  for (const unwind::LoadedFilePointer& file : libraries) {
    for (const std::string_view backend : {"Gloo", "NCCL"}) {
      const auto table =
          unwind::find_dynamic_symbol(memory, *file, fmt::format("_ZTVN4c10d16ProcessGroup{}E", backend));
      const auto accessor = unwind::find_dynamic_symbol(
          memory, *file, fmt::format("_ZN4c10d16ProcessGroup{}25getSequenceNumberForGroupEv", backend));
      const auto code = table && accessor ? memory.read_value<std::array<char, 12>>(*accessor) : std::nullopt;
      if (!code) continue;
      // `endbr64`, `mov OFFSET(%rdi),%rax` and `ret`.
      std::string_view bytes(code->data(), code->size());
      if (bytes.starts_with("\xf3\x0f\x1e\xfa")) bytes.remove_prefix(4);
      if (!bytes.starts_with("\x48\x8b\x87") || bytes[7] != '\xc3') continue;
      Counter& counter = counters[*table + kVirtualTableHeaderBytes] = {backend};
      std::memcpy(&counter.offset, &bytes[3], sizeof counter.offset);
    }
  }
  return counters;
}

// Returns the count of each back end, or none if one is unknown. A group holds its back ends in hash tables,
// whose nodes have a link, a key and a value.
std::map<std::string_view, int64_t> read_collective_counts(LibraryMemory& memory, uint64_t group,
                                                           const Counters& counters) {
  constexpr uint64_t kSearchedBytes = 256, kNodeValue = 16, kMaxNodeCount = 8;
  std::map<std::string_view, int64_t> counts;
  for (uint64_t field = group; field < group + kSearchedBytes && counts.empty(); field += sizeof(uint64_t)) {
    uint64_t node = memory.probe_word(field);
    for (uint64_t index = 0; node != 0 && index < kMaxNodeCount; ++index, node = memory.probe_word(node)) {
      const uint64_t backend = memory.probe_word(node + kNodeValue);
      const auto counter = counters.find(memory.probe_word(backend));
      if (counter == counters.end() && index > 0) return {};
      if (counter == counters.end()) break;
      counts[counter->second.backend] =
          static_cast<int64_t>(memory.probe_word(backend + counter->second.offset));
    }
  }
  return counts;
}

}  // namespace

std::optional<TorchState> read_torch_state(python::ObjectReader& reader, const python::Stack& stack,
                                           uint64_t interpreter_state) {
  const uint64_t module =
      python::find_module(reader, interpreter_state, "torch.distributed.distributed_c10d");
  return module == 0 ? std::nullopt : TorchReader(reader, module).read_state(stack);
}

void add_collective_counts(TorchState& torch, std::span<const unwind::LoadedFilePointer> libraries,
                           unwind::Memory& memory, unwind::Memory& file_memory) {
  const Counters counters = find_counters(libraries, file_memory);
  LibraryMemory library_memory(memory);
  std::optional<int64_t>& total = torch.state.total_collective_count;
  if (!torch.native_groups.empty()) total = 0;
  for (const auto& [group, members] : torch.native_groups) {
    std::optional<int64_t> count;
    for (const auto& [backend, backend_count] : read_collective_counts(library_memory, group, counters)) {
      count = count.value_or(0) + backend_count;
      if (members && members->size > 1) torch.state.group_counts.push_back({members, backend, backend_count});
    }
    total = total && count ? std::optional(*total + *count) : std::nullopt;
    for (Request& request : torch.state.requests) {
      if (group == torch.waiting_native_group && request.kind == OperationKind::kCollective)
        request.collective_count = count;
    }
  }
}

}  // namespace tgfs::communication
