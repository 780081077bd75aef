#include "base/evidence/calls.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/common/communication_frames.h"
#include "base/common/lines.h"

namespace tgfs::evidence {
namespace {

// The functions of MPI 4.1 that can wait for another process or test for its action, in lower case and
// without `MPI_`. All others are local.
constexpr auto kMpiFunctions = std::to_array<std::pair<CallKind, std::string_view>>({
    {CallKind::kCollective,
     "allgather allgatherv allreduce alltoall alltoallv alltoallw barrier bcast exscan gather gatherv reduce "
     "reduce_scatter reduce_scatter_block scan scatter scatterv neighbor_allgather neighbor_allgatherv "
     "neighbor_alltoall neighbor_alltoallv neighbor_alltoallw init init_thread finalize session_finalize "
     "cart_create cart_sub graph_create dist_graph_create dist_graph_create_adjacent comm_accept "
     "comm_connect comm_create comm_create_from_group comm_create_group comm_disconnect comm_dup "
     "comm_dup_with_info comm_free comm_join comm_set_info comm_spawn comm_spawn_multiple comm_split "
     "comm_split_type intercomm_create intercomm_create_from_groups intercomm_merge win_allocate "
     "win_allocate_shared win_create win_create_dynamic win_fence win_free win_set_info file_close file_open "
     "file_preallocate file_seek_shared file_set_atomicity file_set_info file_set_size file_set_view "
     "file_sync file_read_all file_read_at_all file_read_ordered file_write_all file_write_at_all "
     "file_write_ordered"},
    {CallKind::kPointToPoint,
     "send ssend rsend recv mrecv sendrecv sendrecv_replace probe mprobe wait waitall waitany waitsome "
     "buffer_detach buffer_flush comm_detach_buffer comm_flush_buffer session_detach_buffer "
     "session_flush_buffer win_complete win_lock win_lock_all win_start win_unlock win_unlock_all win_wait"},
    {CallKind::kPoll,
     "test testall testany testsome iprobe improbe parrived request_get_status request_get_status_all "
     "request_get_status_any request_get_status_some win_test win_sync win_flush win_flush_all "
     "win_flush_local win_flush_local_all compare_and_swap fetch_and_op"},
});

// The operations of OpenSHMEM, NCCL and PyTorch.
const re2::LazyRE2 kPollCall{"_test(_all|_any|_some|_lock)?$|::isCompleted$|Store::check$"};
const re2::LazyRE2 kPointToPointCall{
    "(?i)(send|recv)(_object_list)?$|_wait(_until\\w*)?$|_set_lock$|Store::"};
const re2::LazyRE2 kCollectiveCall{
    "(?i)^[a-z0-9_]*(barrier|broadcast|reduce|gather|scatter|all_?to_?all|collect|_to_all|_sync|_group)\\w*"
    "$"};
const re2::LazyRE2 kDeviceApiFunction{"^(cuda|cu|hip)[A-Z]"};
const re2::LazyRE2 kClockFrame{
    "(?i)clock_?gettime|gettimeofday|wtime|_clock::now|system_clock|vdso|^(time|clock)\\b"};
const re2::LazyRE2 kWaitFrame{"sleep|futex|poll|select|wait|syscall_cancel"};
const re2::LazyRE2 kTransferFrame{
    "mem(cpy|move|set)|process_vm_|sort|^ompi_op_|^MPIR_(SUM|MAX|MIN|PROD)|^ADIOI?_|_(un)?pack|romio|ompio|"
    "fcoll"};

constexpr std::string_view kGradientReduction = "c10d::Reducer::finalize_backward";

bool contains_match(std::string_view text, const re2::LazyRE2& pattern) {
  return RE2::PartialMatch(re2::StringPiece(text.data(), text.size()), *pattern);
}

// Returns the name as kMpiFunctions has it, for a binding in any language and for the internal function that
// Open MPI's binding ends in. Returns an empty string for another function.
std::string parse_mpi_operation(std::string_view name) {
  static const re2::LazyRE2 pattern{
      "(?:p?mpir?|ompi)_([a-z_]+?)(?:_f08(?:ts)?(?:_large)?_|_f|_)|(?:ompi_mpi_|P?MPI_|P?MPI::(?:\\w+::)?)"
      "(\\w+?)(?:_c)?"};
  std::string fortran_name;
  std::string c_name;
  RE2::FullMatch(std::string(name), *pattern, &fortran_name, &c_name);
  return absl::AsciiStrToLower(fortran_name + c_name);
}

std::optional<CallKind> find_mpi_kind(std::string_view operation) {
  static const auto kinds = [] {
    std::map<std::string_view, CallKind> table;
    for (const auto& [kind, names] : kMpiFunctions) {
      for (const std::string_view name : split_fields(names, ' ')) table[name] = kind;
    }
    return table;
  }();
  // The two halves of a split collective.
  if (operation.ends_with("_begin") || operation.ends_with("_end"))
    operation = operation.substr(0, operation.rfind('_'));
  const auto entry = kinds.find(operation);
  return entry == kinds.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<Call> classify_call(std::span<const std::string> frames, size_t index, std::string_view name) {
  if (std::string operation = parse_mpi_operation(name); !operation.empty()) {
    auto kind = find_mpi_kind(operation);
    // A local call that lacks a resource waits in the progress engine.
    const auto is_progress_engine = [](const std::string& frame) {
      return get_function_name(frame).find("_progress") != std::string_view::npos;
    };
    if (!kind && std::ranges::none_of(frames.subspan(index), is_progress_engine)) return std::nullopt;
    const bool is_one_sided = operation.starts_with("win_lock") || operation.starts_with("win_unlock");
    operation.front() = absl::ascii_toupper(operation.front());
    return Call{index, "MPI_" + operation, kind.value_or(CallKind::kInternal), false, is_one_sided};
  }
  // PyTorch waits for every operation in the same native function, so the Python caller names the operation.
  const auto callers = frames.first(index);
  const auto caller = std::find_if(callers.rbegin(), callers.rend(), is_python_frame);
  if (name.starts_with("c10d::") && name.find("Store") == std::string_view::npos &&
      caller != callers.rend() && caller->find(" at distributed_c10d.py:") != std::string::npos) {
    name = get_function_name(*caller);
  }
  Call call{index, std::string(name), CallKind::kInternal};
  if (contains_match(name, kCollectiveCall)) call.kind = CallKind::kCollective;
  if (contains_match(name, kPointToPointCall)) call.kind = CallKind::kPointToPoint;
  if (contains_match(name, kPollCall)) call.kind = CallKind::kPoll;
  call.is_one_sided = name.find("Store::") != std::string_view::npos || name.ends_with("_set_lock");
  return call;
}

}  // namespace

std::string_view get_function_name(std::string_view frame) { return frame.substr(0, frame.rfind(" at ")); }

std::optional<Call> find_waiting_call(std::span<const std::string> frames, size_t min_index) {
  // A signal handler is not a part of the call that it interrupted.
  const size_t first_index = frames.rend() - std::find(frames.rbegin(), frames.rend(), "[signal frame]");
  for (size_t index = std::max(first_index, min_index); index < frames.size(); ++index) {
    const std::string_view frame = frames[index];
    if (frame.starts_with(kGradientReduction)) return Call{index, "the reduction of gradients"};
    const std::string_view name = get_function_name(frame).substr(0, frame.find('('));
    if (!is_communication_frame(frame)) continue;
    const DeviceFrame device_frame = classify_device_frame(frame);
    if (device_frame == DeviceFrame::kNone) return classify_call(frames, index, name);
    if (device_frame != DeviceFrame::kInternal) {
      return Call{index, std::string(name),
                  device_frame == DeviceFrame::kPoll ? CallKind::kPoll : CallKind::kInternal, true};
    }
    // An entry point such as cudaGetLastError is a local call.
    if (index > 0 && contains_match(frames[index - 1], kDeviceApiFunction)) return std::nullopt;
    return Call{index, "the GPU's driver", CallKind::kInternal, true};
  }
  return std::nullopt;
}

bool is_gathering_call(std::string_view name) {
  return name == "MPI_Reduce" || name == "MPI_Gather" || name == "MPI_Gatherv";
}

bool is_python_frame(std::string_view frame) { return frame.find(".py:") != std::string_view::npos; }

bool is_clock_frame(std::string_view frame) { return contains_match(get_function_name(frame), kClockFrame); }

bool is_wait_frame(std::string_view frame) { return contains_match(get_function_name(frame), kWaitFrame); }

bool is_transfer_frame(std::string_view frame) { return contains_match(frame, kTransferFrame); }

bool is_standard_library_frame(std::string_view frame) {
  // A demangled template starts with its return type.
  const std::string_view name = frame.substr(0, frame.find_first_of("<("));
  return name.starts_with("std::") || name.find(" std::") != std::string_view::npos ||
         name.starts_with("__gthread_") || name.starts_with("__gnu_cxx::");
}

}  // namespace tgfs::evidence
