#include "provider/communication/mpi_call.h"

#include <algorithm>

#include "base/common/stack_formats.h"
#include "base/evidence/calls.h"
#include "provider/symbols/name_table.h"
#include "provider/symbols/variable_binding.h"
#include "provider/symbols/variable_tables.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::communication {
namespace {

// A binding for another language can add this many frames before the function for C.
constexpr int kMaxBindingFrameCount = 3;

std::optional<MpiCall> parse_call_name(std::string_view function) {
  // Only with its prefix for profilers is the name of a Fortran binding unambiguous.
  const std::string frame = fmt::format("{}{}", function.starts_with("mpi_") ? "p" : "", function);
  auto call = evidence::find_waiting_call(std::span(&frame, 1));
  if (call && call->name.starts_with("PMPI_")) call->name.erase(0, 1);
  if (!call || call->kind > evidence::CallKind::kPointToPoint || !call->name.starts_with("MPI_"))
    return std::nullopt;
  return MpiCall{call->name, call->kind != evidence::CallKind::kPointToPoint};
}

class CallReader {
 public:
  CallReader(const unwind::Stack& stack, unwind::Memory& memory, unwind::Memory& file_memory,
             QueryContext& queries)
      : frames_(stack.frames),
        memory_(memory),
        file_memory_(file_memory),
        binder_(file_memory),
        queries_(queries) {
    // The registers of an inferred caller are not proven.
    const auto mark = std::ranges::find(frames_, kInferredCallersFrame, &unwind::Frame::text);
    if (mark != frames_.end()) first_proven_index_ = mark - frames_.begin();
  }

  std::optional<MpiCall> find_call() {
    const auto is_mpi = [](const unwind::Frame& frame) {
      return frame.file && frame.file->get_name().starts_with("libmpi");
    };
    const size_t entry_index = std::ranges::find_if(frames_, is_mpi) - frames_.begin();
    if (entry_index == frames_.size()) return std::nullopt;
    const symbols::CallSite site = find_site_before(entry_index);
    std::optional<MpiCall> call = parse_call_name(site.callee);
    for (size_t index = 0; call && index < call->arguments.size(); ++index) {
      const auto value = read_argument(site, entry_index - 1, index);
      const bool is_fortran = site.callee.ends_with('_');
      call->arguments[index] = value;
      if (value && is_fortran) call->arguments[index] = memory_.read_value<uint32_t>(*value);
    }
    for (size_t index = entry_index;
         !call && index < std::min(frames_.size(), entry_index + kMaxBindingFrameCount + 1); ++index) {
      if (frames_[index].file)
        call = parse_call_name(symbols::find_function_label(queries_, frames_[index]).view);
    }
    if (call && call->name == "MPI_Bcast") add_broadcast_root(*call, entry_index);
    return call.value_or(MpiCall{"the call of the main thread"});
  }

 private:
  symbols::CallSite find_site_before(size_t frame_index) {
    if (frame_index <= first_proven_index_) return {};
    const unwind::Frame& caller = frames_[frame_index - 1];
    return caller.file && caller.registers ? symbols::find_call_site(queries_, caller) : symbols::CallSite();
  }

  // NOLINTNEXTLINE(misc-no-recursion): each call moves one frame outward.
  std::optional<uint64_t> read_argument(const symbols::CallSite& site, size_t frame_index, size_t index) {
    const unwind::Frame& caller = frames_[frame_index];
    const size_t register_count = site.register_arguments.size();
    if (index >= register_count)
      return memory_.read_value<uint64_t>(caller.stack_pointer + (index - register_count) * sizeof(uint64_t));
    auto [location, parameter_index] = site.register_arguments[index];
    if (parameter_index) {
      const symbols::CallSite outer_site = find_site_before(frame_index);
      // Otherwise a tail call lies between the two.
      if (outer_site.callee.empty() || outer_site.callee != site.caller) return std::nullopt;
      return read_argument(outer_site, frame_index - 1, *parameter_index);
    }
    binder_.bind_location(*caller.file, location);
    if (location.kind != symbols::VariableLocation::Kind::kValue) return std::nullopt;
    return unwind::evaluate_value(location.expression.operations,
                                  {*caller.registers, memory_, caller.frame_address});
  }

  // Most of Open MPI's algorithms pass their tree, which starts with the root, as the eighth argument of one
  // function. That is a rank in the communicator of the pending messages, which need not be the program's.
  void add_broadcast_root(MpiCall& call, size_t entry_index) {
    constexpr size_t kRootIndex = 3, kCommunicatorIndex = 4, kTreeIndex = 7;
    if (call.arguments[kRootIndex] || kTreeIndex < arch::kCallArgumentRegisters.size()) return;
    for (const unwind::Frame& frame : std::span(frames_).subspan(entry_index)) {
      if (!frame.file || !frame.function_start ||
          unwind::find_dynamic_symbol(file_memory_, *frame.file, "ompi_coll_base_bcast_intra_generic") !=
              frame.file->load_bias + *frame.function_start) {
        continue;
      }
      const uint64_t slot =
          frame.frame_address + (kTreeIndex - arch::kCallArgumentRegisters.size()) * sizeof(uint64_t);
      call.arguments[kRootIndex] =
          memory_.read_value<uint32_t>(memory_.read_value<uint64_t>(slot).value_or(0));
      call.arguments[kCommunicatorIndex].reset();
    }
  }

  const std::vector<unwind::Frame>& frames_;
  unwind::Memory& memory_;
  unwind::Memory& file_memory_;
  symbols::VariableBinder binder_;
  QueryContext& queries_;
  size_t first_proven_index_ = 0;
};

}  // namespace

std::optional<MpiCall> find_mpi_call(const unwind::Stack& stack, unwind::Memory& memory,
                                     unwind::Memory& file_memory, QueryContext& queries) {
  return CallReader(stack, memory, file_memory, queries).find_call();
}

}  // namespace tgfs::communication
