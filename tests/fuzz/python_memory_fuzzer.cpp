// Corrupts the memory of a valid interpreter, and runs every reader on it.
#include "../unit/provider/python/fake_process.h"
#include "fuzz_target.h"
#include "provider/python/bindings.h"
#include "provider/python/expression_value.h"
#include "provider/python/line_table.h"
#include "provider/python/runtime.h"
#include "provider/python/state_leaves.h"
#include "provider/python/variables.h"

namespace tgfs::python {
namespace {

struct Patch {
  uint16_t word_index;
  uint16_t kind;
  uint32_t value;
};

void apply_patch(FakeProcess& process, const Patch& patch) {
  const auto get_word_address = [&](uint64_t index) {
    return FakeProcess::kStartAddress + index * sizeof(uint64_t) % process.get_used_size();
  };
  const uint64_t other_address = get_word_address(patch.value);
  const std::array<uint64_t, 5> values = {patch.value, -uint64_t{patch.value}, uint64_t{patch.value} << 32,
                                          other_address, *process.read_value<uint64_t>(other_address)};
  process.write_value(get_word_address(patch.word_index), values[patch.kind % values.size()]);
}

void run_readers(FakeProcess& process) {
  read_gil(process.interpreter, process);
  for (const ThreadState& state : list_thread_states(process.interpreter, process)) {
    ObjectReader reader(process.interpreter, process);
    const auto stack = read_frames(reader, state.address);
    if (!stack) continue;
    require_property(stack->frames.size() <= kMaxFrameCount, "the frame count is bounded");
    require_property(read_variables(reader, *stack, 0).size() <= kMaxVariableCount,
                     "the variable count is bounded");
    evaluate_expression(reader, *stack, find_main_interpreter(process.interpreter, process),
                        values::make_global_path("__name__.real"), values::Form::kLine);
    if (!stack->frames.empty()) {
      for (const Attribute& local : read_locals(reader, stack->frames.back()).variables) {
        for (const auto form : {values::Form::kLeaves, values::Form::kSummary})
          std::ignore = evaluate_steps(reader, local.value, {}, form);
      }
    }
    for (const Frame& frame : stack->frames)
      require_property(read_state_leaves(reader, frame).size() <= kMaxStateLeafCount,
                       "the leaf count is bounded");
  }
}

}  // namespace
}  // namespace tgfs::python

void tgfs::run_fuzz_input(std::string_view input) {
  if (input.empty()) return;
  const unsigned minor_version = 9 + static_cast<uint8_t>(input[0]) % 6;
  input.remove_prefix(1);
  python::find_line(minor_version, input, INT32_MAX, static_cast<int64_t>(input.size()));
  python::FakeProcess process(minor_version);
  for (python::Patch patch{}; input.size() >= sizeof(patch); input.remove_prefix(sizeof(patch))) {
    std::memcpy(&patch, input.data(), sizeof(patch));
    python::apply_patch(process, patch);
  }
  python::run_readers(process);
}
