#include "provider/unwind/code_map.h"

#include <algorithm>

#include "base/common/stack_formats.h"
#include "provider/arch/signal_frame.h"
#include "provider/unwind/frame_entry.h"

namespace tgfs::unwind {
namespace {

// Returns the call instructions that can end at `return_address`, the most probable first.
std::vector<Instruction> decode_preceding_calls(Memory& code, uint64_t return_address) {
  std::vector<Instruction> calls;
  std::array<uint8_t, kMaxInstructionBytes> bytes{};
  for (const size_t size : list_call_sizes(return_address)) {
    const auto buffer = std::span(bytes).first(size);
    if (code.read_bytes(return_address - size, std::as_writable_bytes(buffer)) != size) continue;
    const auto call = decode_instruction(buffer, return_address - size);
    if (call && call->size == size && call->is_call()) calls.push_back(*call);
  }
  return calls;
}

std::optional<uint64_t> find_stub_slot(Memory& code, uint64_t address) {
  const auto bytes = code.read_value<std::array<uint8_t, kStubBytes>>(address);
  return bytes ? decode_stub(*bytes, address) : std::nullopt;
}

// Whether `address` is in a signal trampoline, or just before it, where a handler's return address leads.
bool is_signal_trampoline(Memory& code, const LoadedFile& file, uint64_t address) {
  const std::span<const uint8_t> expected = get_signal_trampoline_code();
  const Elf64_Phdr* segment = file.code->get_image().find_loaded_segment(address);
  if (segment == nullptr) return false;
  const uint64_t start = address - std::min<uint64_t>(address - segment->p_vaddr, expected.size() - 1);
  const uint64_t end = std::min(address + 1 + expected.size(), segment->p_vaddr + segment->p_memsz);
  std::vector<uint8_t> bytes(end - start);
  bytes.resize(code.read_bytes(file.load_bias + start, std::as_writable_bytes(std::span(bytes))));
  return std::search(bytes.begin(), bytes.end(), expected.begin(), expected.end()) != bytes.end();
}

}  // namespace

LoadedFilePointer CodeMap::find_file(uint64_t address) {
  auto region = find_region(address);
  return region ? std::move(region->file) : nullptr;
}

bool CodeMap::is_cacheable(const LoadedFile& file, size_t earlier_failed_read_count) {
  return get_failed_read_count() == earlier_failed_read_count && is_still_loaded(file);
}

std::shared_ptr<const FrameRules> CodeMap::find_rules(const LoadedFilePointer& file, uint64_t address) {
  static const auto no_rules = std::make_shared<const FrameRules>();
  if (!file) {
    const auto region = is_code(address) ? find_region(address) : std::nullopt;
    auto rules =
        region && region->label == kGeneratedCodeFrame ? find_generated_function(address).rules : nullptr;
    return rules ? rules : no_rules;
  }
  address -= file->load_bias;
  if (auto cached = file->code->rules.find_value(address)) return cached;

  const size_t failed_read_count = get_failed_read_count();
  auto rules = read_frame_rules(get_code_memory(), file->code->get_image(), file->load_bias, address);
  // musl's trampoline has no rules. That of aarch64's vDSO has none, or before Linux 5.8 incomplete ones.
  if ((!rules || (kHasLinkRegister && file->path == "vdso")) &&
      is_signal_trampoline(get_code_memory(), *file, address)) {
    rules = make_signal_frame_rules();
  }
  if (!is_cacheable(*file, failed_read_count)) return no_rules;
  if (!rules) {
    if (file_rule_source_ == nullptr) return no_rules;
    auto file_rules = file_rule_source_->find_rules(file, address);
    if (!file_rules) return no_rules;
    rules = std::move(*file_rules);
  }
  if (rules) rules->compiled = compile_rules(*rules);
  auto shared_rules = rules ? std::make_shared<const FrameRules>(std::move(*rules)) : no_rules;
  file->code->rules.store_value(address, shared_rules);
  return shared_rules;
}

// The ranks of a node have the same frames, and several threads unwind them at once. A cache for each thread
// spares them the lock and the reference counts of the shared one, whose cache lines would move between CPUs.
const CompiledFrame* CodeMap::find_compiled_frame(const LoadedFilePointer& file, uint64_t address) {
  struct Slot {
    Digest file_identity;
    uint64_t address = 0;
    CompiledFrame frame;
  };
  constexpr int kIndexBitCount = 9;
  constexpr uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;
  thread_local const auto slots = std::make_unique<std::array<Slot, size_t{1} << kIndexBitCount>>();
  const Digest& identity = file->code->get_identity();
  const uint64_t link_address = address - file->load_bias;
  Slot& slot = (*slots)[((identity.low ^ link_address) * kHashMultiplier) >> (64 - kIndexBitCount)];
  if (slot.address != link_address || slot.file_identity != identity) {
    const auto rules = find_rules(file, address);
    if (!rules->compiled || rules->function_end == link_address + 1) return nullptr;
    slot = {identity, link_address, {*rules->compiled, rules->function_start}};
  }
  return &slot.frame;
}

std::optional<Instruction> CodeMap::find_call(uint64_t return_address) {
  const auto region = find_region(return_address - 1);
  if (!region) return std::nullopt;
  const LoadedFile* file = region->file.get();
  const uint64_t bias = file != nullptr ? file->load_bias : 0;
  const auto add_offset = [](std::optional<Instruction> call, uint64_t offset) {
    if (call) call->value = static_cast<int64_t>(call->value + offset);
    return call;
  };
  if (file != nullptr) {
    if (const auto cached = file->code->calls.find_value(return_address - bias))
      return add_offset(*cached, bias);
  }
  const size_t failed_read_count = get_failed_read_count();
  const auto calls = decode_preceding_calls(get_code_memory(), return_address);
  const auto found = std::ranges::find_if(calls, [&](const Instruction& call) {
    if (call.kind == InstructionKind::kCallIndirect) return true;
    if (file == nullptr) return call.kind != InstructionKind::kCall || is_code(call.value);
    return file->code->get_image().find_loaded_segment(call.value - bias) != nullptr;
  });
  const auto call = found == calls.end() ? std::nullopt : std::optional(*found);
  if (file != nullptr && is_cacheable(*file, failed_read_count)) {
    file->code->calls.store_copy(return_address - bias, add_offset(call, -bias));
  }
  return call;
}

std::optional<uint64_t> CodeMap::find_call_target(const Instruction& call) {
  if (call.kind == InstructionKind::kCallIndirect) return std::nullopt;
  const auto address = static_cast<uint64_t>(call.value);
  const auto slot =
      call.kind == InstructionKind::kCall ? find_stub_slot(get_code_memory(), address) : address;
  return slot ? get_code_memory().read_value<uint64_t>(*slot) : address;
}

bool CodeMap::is_entry_trampoline(uint64_t return_address) {
  const LoadedFilePointer file = find_file(return_address);
  return file && find_rules(file, return_address)->function_start == return_address - file->load_bias &&
         !find_rules(file, return_address - 1)->is_signal_frame && !find_call(return_address);
}

std::optional<ReturnLocation> CodeMap::find_return_location(uint64_t address) {
  const LoadedFilePointer file = find_file(address);
  if (!file) return trace_to_return(get_code_memory(), address);
  if (const auto cached = file->code->return_locations.find_value(address - file->load_bias)) return *cached;
  const size_t failed_read_count = get_failed_read_count();
  const auto location = trace_to_return(get_code_memory(), address);
  if (is_cacheable(*file, failed_read_count))
    file->code->return_locations.store_copy(address - file->load_bias, location);
  return location;
}

std::vector<uint64_t> CodeMap::list_calls(uint64_t entry) {
  const LoadedFilePointer file = find_file(entry);
  if (!file) return trace_calls(get_code_memory(), entry, std::nullopt);
  const uint64_t bias = file->load_bias;
  const auto cached = file->code->return_addresses.find_value(entry - bias);
  auto addresses = cached ? *cached : std::vector<uint64_t>();
  if (!cached) {
    const size_t failed_read_count = get_failed_read_count();
    addresses = trace_calls(get_code_memory(), entry, find_function_end(file, entry));
    for (uint64_t& address : addresses) address -= bias;
    if (is_cacheable(*file, failed_read_count))
      file->code->return_addresses.store_copy(entry - bias, addresses);
  }
  for (uint64_t& address : addresses) address += bias;
  return addresses;
}

std::optional<uint64_t> CodeMap::find_function_end(const LoadedFilePointer& file, uint64_t entry) {
  const auto end = find_rules(file, entry)->function_end;
  return end ? std::optional(*end + file->load_bias) : std::nullopt;
}

CodePath CodeMap::find_path(uint64_t entry, uint64_t goal) {
  const LoadedFilePointer file = find_file(entry);
  if (!file) return trace_code_path(get_code_memory(), entry, std::nullopt, goal);
  const uint64_t bias = file->load_bias;
  // No direct jump leaves a file, so all goals outside it have one answer.
  const std::pair key(entry - bias, file->code->get_image().contains_code(goal - bias) ? goal - bias : 0);
  const auto cached = file->code->paths.find_value(key);
  CodePath path = cached ? *cached : CodePath();
  if (!cached) {
    const size_t failed_read_count = get_failed_read_count();
    path = trace_code_path(get_code_memory(), entry, find_function_end(file, entry), goal);
    if (path.state) path.state->function_start -= bias;
    if (is_cacheable(*file, failed_read_count)) file->code->paths.store_copy(key, path);
  }
  if (path.state) path.state->function_start += bias;
  return path;
}

}  // namespace tgfs::unwind
