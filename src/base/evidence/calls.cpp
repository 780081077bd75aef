#include "base/evidence/calls.h"

#include <re2/re2.h>

#include <algorithm>

#include "base/common/communication_frames.h"

namespace tgfs::evidence {
namespace {

bool contains_match(std::string_view text, const re2::LazyRE2& pattern) {
  return RE2::PartialMatch(re2::StringPiece(text.data(), text.size()), *pattern);
}

// These apply to the names of MPI in every language and implementation, of OpenSHMEM and of PyTorch.
const re2::LazyRE2 kClockCall{"(?i)wtime|wtick"};
const re2::LazyRE2 kPollCall{
    "(?i)test|_im?probe|get_status|iscompleted|parrived|fetch|swap|_flush|_atomic|_progress|comm_(rank|size)|"
    "mpi_(i[^n]|r?get|r?put|r?accumulate|start|type|pack|unpack)|::check"};
const re2::LazyRE2 kPointToPointCall{"(?i)send|recv|probe|wait|lock|store|buffer_detach"};
const re2::LazyRE2 kRootedCall{"(?i)bcast|broadcast|scan|(^|[^l]_)(reduce|gather|scatter)v?(_f.*|_)?$"};
const re2::LazyRE2 kDeviceCall{"^(cu|cuda|hip|ze)\\w*(Synchronize|Memcpy)|^cl(Finish|WaitForEvents)"};
const re2::LazyRE2 kClockFrame{
    "(?i)clock_?gettime|gettimeofday|wtime|_clock::now|system_clock|vdso|^(time|clock)\\b"};
const re2::LazyRE2 kTransferFrame{"mem(cpy|move)|process_vm_|^ompi_op_|^MPIR_(SUM|MAX|MIN|PROD)"};

constexpr std::string_view kGradientReduction = "c10d::Reducer::finalize_backward";

CallKind classify_call(std::string_view name) {
  if (contains_match(name, kPollCall)) return CallKind::kPoll;
  if (contains_match(name, kPointToPointCall)) return CallKind::kPointToPoint;
  return contains_match(name, kRootedCall) ? CallKind::kRootedCollective : CallKind::kCollective;
}

std::string_view get_plain_name(std::string_view frame) {
  const std::string_view name = get_function_name(frame);
  return name.substr(0, name.find('('));
}

// Returns the C name for a Fortran binding, and for an internal function that a call ends in.
std::string normalize_mpi_name(std::string_view name) {
  static const re2::LazyRE2 pattern{"(?:p?mpir?|ompi)_([a-z_]+?)(?:_f08(?:ts)?_|_f|_)|ompi_mpi_([a-z_]+)"};
  std::string binding;
  std::string internal;
  if (!RE2::FullMatch(std::string(name), *pattern, &binding, &internal)) return std::string(name);
  std::string operation = binding + internal;
  operation.front() = static_cast<char>(std::toupper(operation.front()));
  return "MPI_" + operation;
}

// PyTorch waits for every operation in the same native function, so the Python caller names the operation.
std::string_view find_torch_operation(std::span<const std::string> callers) {
  const auto caller = std::find_if(callers.rbegin(), callers.rend(), is_python_frame);
  const bool is_library =
      caller != callers.rend() && caller->find(" at distributed_c10d.py:") != std::string::npos;
  return is_library ? get_function_name(*caller) : "";
}

}  // namespace

std::string_view get_function_name(std::string_view frame) { return frame.substr(0, frame.rfind(" at ")); }

std::optional<Call> find_waiting_call(std::span<const std::string> frames) {
  // A signal handler is not a part of the call that it interrupted.
  const size_t first_index = frames.rend() - std::find(frames.rbegin(), frames.rend(), "[signal frame]");
  for (size_t index = first_index; index < frames.size(); ++index) {
    const std::string_view frame = frames[index];
    if (frame == kUnseenPollFrame) return Call{index, "a loop that polls MPI", CallKind::kPoll};
    if (frame.starts_with(kGradientReduction)) return Call{index, "the reduction of gradients"};
    const bool may_be_device_call =
        frame.starts_with('c') || frame.starts_with("hip") || frame.starts_with("ze");
    if (may_be_device_call && contains_match(frame, kDeviceCall))
      return Call{index, std::string(get_plain_name(frame)), CallKind::kDevice};
    if (!is_communication_frame(frame)) continue;

    std::string_view name = get_plain_name(frame);
    if (contains_match(name, kClockCall)) return std::nullopt;
    if (name.starts_with("PMPI")) name.remove_prefix(1);
    if (name.starts_with("c10d::") && name.find("Store") == std::string_view::npos) {
      const std::string_view operation = find_torch_operation(frames.first(index));
      if (!operation.empty()) name = operation;
    }
    return Call{index, normalize_mpi_name(name), classify_call(name)};
  }
  return std::nullopt;
}

bool is_python_frame(std::string_view frame) { return frame.find(".py:") != std::string_view::npos; }

bool is_clock_frame(std::string_view frame) { return contains_match(get_function_name(frame), kClockFrame); }

bool is_transfer_frame(std::string_view frame) { return contains_match(frame, kTransferFrame); }

bool is_standard_library_frame(std::string_view frame) {
  // A demangled template starts with its return type.
  const std::string_view name = frame.substr(0, frame.find_first_of("<("));
  return name.starts_with("std::") || name.find(" std::") != std::string_view::npos ||
         name.starts_with("__gthread_") || name.starts_with("__gnu_cxx::");
}

}  // namespace tgfs::evidence
