#include "provider/communication/mpi_call.h"

#include <algorithm>

#include "base/common/stack_formats.h"
#include "base/evidence/calls.h"
#include "provider/symbols/name_table.h"
#include "provider/symbols/variable_binding.h"
#include "provider/symbols/variable_tables.h"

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

void read_arguments(MpiCall& call, symbols::CallSite& site, const unwind::Frame& caller,
                    unwind::Memory& memory, unwind::Memory& file_memory) {
  symbols::VariableBinder binder(file_memory);
  const size_t register_count = site.register_arguments.size();
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    std::optional<uint64_t>& value = call.arguments[index];
    if (index >= register_count) {
      value = memory.read_value<uint64_t>(caller.stack_pointer + (index - register_count) * sizeof(uint64_t));
    } else {
      symbols::VariableLocation& location = site.register_arguments[index];
      binder.bind_location(*caller.file, location);
      if (location.kind == symbols::VariableLocation::Kind::kValue)
        value = unwind::evaluate_value(location.expression.operations,
                                       {*caller.registers, memory, caller.frame_address});
    }
    if (value && site.passes_references) value = memory.read_value<uint32_t>(*value);
  }
}

}  // namespace

std::optional<MpiCall> find_mpi_call(const unwind::Stack& stack, unwind::Memory& memory,
                                     unwind::Memory& file_memory, QueryContext& queries) {
  const std::vector<unwind::Frame>& frames = stack.frames;
  const auto entry = std::ranges::find_if(frames, [](const unwind::Frame& frame) {
    return frame.file && frame.file->get_name().starts_with("libmpi");
  });
  if (entry == frames.end()) return std::nullopt;
  // The registers of an inferred caller are not proven.
  const bool is_proven =
      std::ranges::find(entry, frames.end(), kInferredCallersFrame, &unwind::Frame::text) == frames.end();
  if (entry != frames.begin() && is_proven && entry[-1].file && entry[-1].registers) {
    symbols::CallSite site = symbols::find_call_site(queries, entry[-1]);
    if (auto call = parse_call_name(site.callee)) {
      read_arguments(*call, site, entry[-1], memory, file_memory);
      return call;
    }
  }
  for (auto frame = entry; frame != frames.end() && frame - entry <= kMaxBindingFrameCount && frame->file;
       ++frame) {
    if (auto call = parse_call_name(symbols::find_function_label(queries, *frame).view)) return call;
  }
  return MpiCall{"the call of the main thread"};
}

}  // namespace tgfs::communication
