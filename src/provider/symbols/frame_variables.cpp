#include "provider/symbols/frame_variables.h"

#include <absl/cleanup/cleanup.h>
#include <dwarf.h>

#include <algorithm>
#include <set>

#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "provider/symbols/variable_tables.h"

namespace tgfs::symbols {
namespace {

constexpr size_t kMaxLineCount = 8192;
// Each caller that has passed on its own argument costs a round trip.
constexpr int kMaxCallerCount = 8;

// Returns the rules at the end of the prologue of a function that sets up its frame on only some paths, and
// has none yet at `address`. Clang describes the saved registers there, and pushes arguments only on an
// aligned stack.
std::optional<unwind::CompiledRules> find_body_rules(unwind::CodeMap& code_map,
                                                     const unwind::LoadedFilePointer& file,
                                                     uint64_t address) {
  constexpr int kStackAlignment = 16;
  std::optional<unwind::CompiledRules> body;
  while (true) {
    const auto rules = code_map.find_rules(file, file->load_bias + address);
    const auto& row = rules->compiled;
    if (!row || rules->row_end <= address) return std::nullopt;
    if (row->saved_count > 1) return row;  // The return address counts too.
    if (!body || (body->base_offset % kStackAlignment != 0 && row->base_offset > body->base_offset))
      body = row;
    address = rules->row_end;
    if (address >= rules->function_end) return body;
  }
}

// A negative size means that the frame is incomplete.
void add_pushed_size(VariableLocation& location, int64_t pushed_size) {
  if (pushed_size < 0) location.kind = VariableLocation::Kind::kUnsupported;
  Dwarf_Op& base = location.expression.operations.front();
  if (base.atom == DW_OP_bregx && base.number == unwind::kStackPointer) base.number2 += pushed_size;
  if (base.atom == DW_OP_breg0 + int{unwind::kStackPointer}) base.number += pushed_size;
}

// Returns the state after the instruction that follows the first realignment from `address` on, which
// allocates the frame. The frame pointer is set shortly before.
std::optional<unwind::StackState> find_realigned_state(unwind::CodeMap& code_map,
                                                       const unwind::LoadedFilePointer& file, uint64_t entry,
                                                       uint64_t address) {
  constexpr uint64_t kMaxPrologueBytes = 40;
  constexpr int64_t kProbeIntervalBytes = 4096;
  while (true) {
    const auto rules = code_map.find_rules(file, file->load_bias + address);
    if (!rules->compiled || rules->row_end <= address) return std::nullopt;
    if (rules->compiled->base_register != unwind::kStackPointer) break;
    address = rules->row_end;
  }
  std::optional<int64_t> aligned_height;
  for (uint64_t offset = 0; offset < kMaxPrologueBytes; ++offset) {
    const auto state = code_map.find_path(file->load_bias + entry, file->load_bias + address + offset).state;
    if (!state || state->alignment_slack == 0) continue;
    if (!aligned_height) aligned_height = state->height;
    // Stack probes allocate a large frame in several steps.
    if (state->height != *aligned_height)
      return state->height - *aligned_height == kProbeIntervalBytes ? std::nullopt : state;
  }
  return std::nullopt;
}

// The rules of a realigned frame use the frame pointer, so only the code shows how the stack pointer moves.
void correct_realigned_base(unwind::CodeMap& code_map, const unwind::Frame& frame,
                            VariableLocation& location) {
  if (unwind::kHasLinkRegister || location.frame_base_register != unwind::kStackPointer ||
      !frame.function_start)
    return;
  const uint64_t bias = frame.file->load_bias;
  auto body = code_map.find_path(bias + *frame.function_start, bias + location.body_address).state;
  const auto current = code_map.find_path(bias + *frame.function_start, bias + frame.address).state;
  if (!body || !current || body->is_dynamic || current->is_dynamic) return;
  if (body->alignment_slack == 0) {
    if (current->alignment_slack == 0) return;
    body = find_realigned_state(code_map, frame.file, *frame.function_start, location.body_address);
  }
  add_pushed_size(location, body && current->alignment_slack == body->alignment_slack
                                ? current->height - body->height
                                : -1);
}

// Compilers ignore that the stack pointer moves for the arguments of a call, and that an epilogue removes the
// frame.
void correct_frame_base(unwind::CodeMap& code_map, QueriedRules& file_rules, const unwind::Frame& frame,
                        VariableLocation& location) {
  if (location.body_address == 0 || location.expression.operations.empty()) return;
  const auto rules = code_map.find_rules(frame.file, frame.file->load_bias + frame.address);
  if (!rules->is_defined()) return;
  code_map.set_file_rule_source(&file_rules);
  const absl::Cleanup reset_source = [&code_map] { code_map.set_file_rule_source(nullptr); };
  const auto body_rules = code_map.find_rules(frame.file, frame.file->load_bias + location.body_address);
  // GCC stores the address of a realigned frame in that frame, and loads it in the epilogue.
  if (body_rules->frame_address.size() > 1 && rules->frame_address.size() == 1)
    location.kind = VariableLocation::Kind::kUnsupported;
  auto body = body_rules->compiled;
  const auto& current = rules->compiled;
  if (!body || !current) return;
  if (current->base_register != unwind::kStackPointer)
    return correct_realigned_base(code_map, frame, location);
  if (body->base_register != unwind::kStackPointer) {
    location.kind = VariableLocation::Kind::kUnsupported;
    return;
  }
  if (location.frame_base_register != unwind::kStackPointer) return;
  if (std::cmp_less_equal(body->base_offset, unwind::kCallStackBytes)) {
    if (unwind::kHasLinkRegister) return;  // Such a frame includes the arguments of its calls.
    body = find_body_rules(code_map, frame.file, location.body_address);
  }
  add_pushed_size(location, body ? current->base_offset - body->base_offset : -1);
}

// Where a host has its debug information, its locals such as `count` and `result` would hide the program's.
bool is_c_library(const unwind::LoadedFile& file) {
  return std::ranges::any_of(std::array{"libc.so", "libc-2.", "libpthread"},
                             [&](std::string_view prefix) { return file.get_name().starts_with(prefix); });
}

}  // namespace

std::string format_variable_line(std::string_view name, std::string_view value) {
  return escape_control_characters(fmt::format("{}: {}", name, value)) + '\n';
}

FrameVariables::FrameVariables(const NativeThread& thread, VariableBinder binder, QueryContext& queries)
    : thread_(thread), binder_(std::move(binder)), queries_(queries), file_rules_(queries) {
  const auto mark = std::ranges::find(thread_.frames, kInferredCallersFrame, &unwind::Frame::text);
  if (mark != thread_.frames.end()) first_proven_frame_ = &*mark + 1;
}

bool FrameVariables::is_shown(const unwind::Frame& frame) const {
  return frame.file && !(thread_.hides_frame && thread_.hides_frame(frame));
}

ValueContext FrameVariables::make_context(const unwind::Frame& frame) const {
  static const unwind::Registers kNoRegisters;
  // The registers of an inferred caller, and the frame address that leads to it, are not proven.
  const bool is_proven = first_proven_frame_ == nullptr || &frame >= first_proven_frame_;
  const bool has_frame_address = frame.frame_address != 0 && is_proven && &frame != first_proven_frame_;
  return {{is_proven && frame.registers ? *frame.registers : kNoRegisters, thread_.memory,
           has_frame_address ? std::optional(frame.frame_address) : std::nullopt},
          &frame == &thread_.frames.back() ? thread_.vector_registers : std::span<const uint64_t>()};
}

VariableLocation FrameVariables::find_entry_value(const unwind::Frame& frame, uint64_t argument_index,
                                                  int depth) {
  if (&frame == thread_.frames.data() || depth == kMaxCallerCount) return {};
  const unwind::Frame& caller = *std::prev(&frame);
  if (!caller.file) return {.kind = VariableLocation::Kind::kUnsupported};
  const CallSite own_site = find_call_site(queries_, frame);
  const CallSite site = find_call_site(queries_, caller);
  // After a tail call, even one that has come back to this function, the caller's arguments are not its own.
  if (site.callee != own_site.caller || own_site.may_caller_make_tail_call ||
      argument_index >= site.register_arguments.size())
    return {};
  VariableLocation location = site.register_arguments[argument_index].value;
  bind_location(caller, location, depth + 1);
  if (location.kind != VariableLocation::Kind::kValue) return {};
  const auto value = unwind::evaluate_value(location.expression.operations, make_context(caller).frame);
  return {.kind = value ? VariableLocation::Kind::kValue : VariableLocation::Kind::kUnsupported,
          .number = value.value_or(0)};
}

void FrameVariables::bind_location(const unwind::Frame& frame, VariableLocation& location, int depth) {
  correct_frame_base(thread_.code_map, file_rules_, frame, location);
  binder_.bind_location(*frame.file, location);
  for (Dwarf_Op& operation : location.expression.operations) {
    if (operation.atom != DW_OP_entry_value) continue;
    const VariableLocation value = find_entry_value(frame, operation.number, depth);
    if (value.kind != VariableLocation::Kind::kValue) location.kind = value.kind;
    operation = {.atom = DW_OP_const8u, .number = value.number};
  }
}

Result<values::Evaluation> FrameVariables::evaluate(const unwind::Frame& frame, Variable& variable,
                                                    const ValueRequest& request) {
  // `variables` would need further answers for nearly every frame.
  const int depth = request.form == values::Form::kLine ? kMaxCallerCount : 0;
  variable.visit_locations([&](VariableLocation& location) { bind_location(frame, location, depth); });
  Result<values::Evaluation> value = evaluate_variable(variable, request, make_context(frame));
  const auto* text = value ? std::get_if<std::string>(&*value) : nullptr;
  has_unavailable_value_ |= !value || (text != nullptr && text->find(kUnavailableMark) != std::string::npos);
  return value;
}

std::string FrameVariables::format_variables(const InterpretedVariables& interpreted) {
  std::set<std::string_view> unread_files;
  std::string text = interpreted.text;
  bool has_omissions = interpreted.has_omissions;
  size_t line_count = std::ranges::count(text, '\n');
  const auto append_line = [&](std::string_view name, std::string_view value) {
    if (line_count++ < kMaxLineCount) text += format_variable_line(name, value);
  };
  for (const unwind::Frame& frame : thread_.frames) {
    if (line_count > kMaxLineCount || !is_shown(frame)) continue;
    const auto variables = find_frame_variables(queries_, frame);
    if (!variables && unread_files.insert(frame.file->get_name()).second)
      append_line(fmt::format("[{}]", frame.file->get_name()), "<debug information not read>");
    has_omissions |= variables && variables->size() == kMaxFrameVariableCount;
    for (Variable& variable : variables.value_or(std::vector<Variable>())) {
      const auto line = std::get<std::string>(evaluate(frame, variable, {}).value_or("<unavailable>\n"));
      append_line(variable.name, std::string_view(line).substr(0, line.size() - 1));
    }
  }
  if (has_omissions || line_count > kMaxLineCount)
    text += format_variable_line("[omitted variables]", "<too many>");
  return text;
}

std::optional<Result<values::Evaluation>> FrameVariables::evaluate_local(const values::Expression& expression,
                                                                         values::Form form) {
  // One round trip asks about all frames, although an inner one may have the name.
  std::vector<std::pair<const unwind::Frame*, std::optional<std::vector<Variable>>>> candidates;
  for (const unwind::Frame& frame : thread_.frames) {
    if (is_shown(frame) && !is_c_library(*frame.file))
      candidates.emplace_back(&frame, find_frame_variables(queries_, frame));
  }
  for (; !candidates.empty(); candidates.pop_back()) {
    const auto& [frame, variables] = candidates.back();
    if (!variables) return values::Evaluation();
    for (size_t index = variables->size(); index-- > 0;) {
      const Variable& variable = (*variables)[index];
      const size_t name_count = values::match_local_name(expression, variable.name,
                                                         variable.notation == values::Notation::kFortran);
      if (name_count == 0) continue;
      const ValueRequest request{form, std::span(expression.steps).subspan(name_count)};
      auto parts = find_variable_parts(queries_, *frame, index, make_variable_path(request));
      if (!parts) return values::Evaluation();
      if (parts->size() == 1) return evaluate(*frame, parts->front(), request);
      if (!parts->empty())
        return make_error(ENOTUNIQ, "{} names an ambiguous member", quote_json(expression.text));
      return make_error(ENOENT, "the variable {} of type {} has no part {}", variable.name,
                        quote_json(variable.type.name), quote_json(expression.text));
    }
    if (variables->size() == kMaxFrameVariableCount) {
      return make_error(E2BIG,
                        "{} is not among the first {} variables of a frame; `::` before it selects a global",
                        quote_json(expression.text), kMaxFrameVariableCount);
    }
  }
  return std::nullopt;
}

}  // namespace tgfs::symbols
