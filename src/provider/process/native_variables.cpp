#include "provider/process/native_variables.h"

#include <absl/strings/str_replace.h>
#include <dwarf.h>

#include <algorithm>

#include "base/common/text.h"
#include "provider/process/capture/thread_capture.h"
#include "provider/symbols/queried_rules.h"
#include "provider/symbols/variable_binding.h"
#include "provider/symbols/variable_tables.h"
#include "provider/symbols/variable_value.h"

namespace tgfs::process {
namespace {

constexpr int kMaxCaptureCount = 8;

// Keeps one capture while the answers arrive. A running thread would be at a new address in the next.
class FrameVariableRead {
 public:
  FrameVariableRead(VariableRead read, AddressSpace&& address_space,
                    symbols::InterpretedVariables interpreted)
      : read_(std::move(read)),
        interpreted_(std::move(interpreted)),
        address_space_(std::move(address_space)),
        copy_(address_space_.get_memory()) {}

  Result<Bytes> read_variables(QueryContext& queries) {
    for (bool needs_capture = !thread_ || symbols::have_rules_arrived(queries, missing_rules_);;
         needs_capture = true) {
      if (const Status status = needs_capture ? capture_thread(queries) : Status(); !status)
        return forward_error(status);
      std::string text = symbols::format_frame_variables(
          interpreted_, thread_->stack.frames, thread_->snapshot.vector_registers, copy_,
          symbols::VariableBinder(address_space_.get_code_memory()), queries);
      // Variables of a large frame, static ones and the heap lie beyond the first copy. The next copy
      // includes them.
      if (!copy_.has_missed() || miss_count_ == kMaxCaptureCount)
        return select_range(make_bytes(std::move(text)), read_.range);
      ++miss_count_;
    }
  }

 private:
  Status capture_thread(QueryContext& queries) {
    symbols::QueriedRules rules(queries);
    address_space_.set_file_rule_source(&rules);
    const SnapshotHook hook = [this](const ThreadSnapshot& snapshot) {
      copy_.copy_stack(snapshot.registers[unwind::kStackPointer].value_or(0));
    };
    auto threads = capture_threads(address_space_, ThreadSelection::kMain, hook,
                                   {.thread_id = read_.process->get_pid(),
                                    .keeps_registers = true,
                                    .deadline = queries.get_times().deadline});
    address_space_.set_file_rule_source(nullptr);
    missing_rules_ = rules.take_missing_addresses();
    if (miss_count_ == kMaxCaptureCount) copy_.freeze();
    return threads.map(
        [this](std::vector<CapturedThread>& captured) { thread_ = std::move(captured.front()); });
  }

  VariableRead read_;
  symbols::InterpretedVariables interpreted_;
  AddressSpace address_space_;
  StackCopy copy_;
  std::optional<CapturedThread> thread_;
  symbols::CodeAddresses missing_rules_;
  int miss_count_ = 0;
};

// A value that takes several reads could combine a pointer with what was later stored at its address.
Result<std::string> format_stable_value(const symbols::Variable& variable, AddressSpace& address_space,
                                        TimePoint deadline) {
  using Kind = symbols::VariableType::Kind;
  const bool is_one_word =
      variable.type.kind < Kind::kStringPointer &&
      std::ranges::count(variable.location.expression.operations, DW_OP_deref, &Dwarf_Op::atom) == 0;
  CaptureTarget& target = address_space.get_target();
  const auto list_threads = [&] {
    return is_one_word ? std::vector<pid_t>() : target.process->list_threads().value_or(std::vector<pid_t>());
  };
  std::string value;
  const auto read_value = [&] {
    value = symbols::format_value(variable, {{{}, address_space.get_memory()}});
    return true;
  };
  const Status status = run_while_paused(target, list_threads, read_value, deadline);
  if (address_space.get_memory().is_released()) return make_exited_error();
  return status.map([&] { return value; });
}

}  // namespace

Result<std::string> format_native_global(const VariableRead& read, const std::string& name,
                                         QueryContext& queries) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  std::vector<unwind::LoadedFilePointer> files =
      address_space->list_files([](std::string_view /*path*/) { return true; });
  const std::string program_path = get_file_path({.path = read.process->read_link("exe")});
  const auto libraries = std::stable_partition(files.begin(), files.end(),
                                               [&](const auto& file) { return file->path == program_path; });
  const std::string path = absl::StrReplaceAll(name, {{"::", "."}, {"%", "."}, {"->", "."}});
  // The libraries, some of which have large debug files, are searched only for a name that the program lacks.
  for (const auto group : {std::span(files.begin(), libraries), std::span(libraries, files.end())}) {
    std::vector<std::pair<unwind::LoadedFilePointer, symbols::GlobalVariable>> definitions;
    bool has_all_answers = true;
    for (const unwind::LoadedFilePointer& file : group) {
      auto found = symbols::find_global_variables(queries, file, path);
      has_all_answers &= found.has_value();
      for (auto& global : std::move(found).value_or(std::vector<symbols::GlobalVariable>()))
        definitions.emplace_back(file, std::move(global));
    }
    if (!has_all_answers) return std::string();
    if (definitions.empty()) continue;
    symbols::VariableBinder binder(address_space->get_code_memory());
    const auto& [first_file, first_global] = definitions.front();
    for (auto& [file, global] : definitions) {
      if (const Status bound = binder.bind_global(files, *file, global); !bound) return forward_error(bound);
      if (encode_value(global.variable.location) != encode_value(first_global.variable.location)) {
        return make_error(ENOTUNIQ, "the global variable {} has a definition in {} and another in {}",
                          quote_json(name), first_file->get_name(), file->get_name());
      }
    }
    return format_stable_value(first_global.variable, *address_space, queries.get_times().deadline);
  }
  return make_error(ENOENT, "the process has no global variable {}, or no debug information for it",
                    quote_json(name));
}

Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read) {
  queries.set_continuation([process, read](QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return retry_after_exec(*process, [&] { return read(later_queries); });
  });
  return read(queries);
}

Result<Bytes> read_native_variables(const VariableRead& read, symbols::InterpretedVariables interpreted,
                                    QueryContext& queries) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  return read_until_answered(read.process, queries,
                             std::bind_front(&FrameVariableRead::read_variables,
                                             std::make_shared<FrameVariableRead>(
                                                 read, std::move(*address_space), std::move(interpreted))));
}

}  // namespace tgfs::process
