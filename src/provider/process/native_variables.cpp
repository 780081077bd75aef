#include "provider/process/native_variables.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "provider/process/capture/thread_capture.h"
#include "provider/python/variables.h"
#include "provider/symbols/queried_rules.h"
#include "provider/symbols/variable_binding.h"
#include "provider/symbols/variable_tables.h"
#include "provider/symbols/variable_value.h"

namespace tgfs::process {
namespace {

constexpr std::string_view kMissingAnswer = "<debug information not read>";
constexpr int kMaxCaptureCount = 4;
// A leaf function may keep its variables this far below the stack pointer.
constexpr uint64_t kRedZoneBytes = 128;

// Reads the thread's frames from a copy, and everything else from the live process.
class SnapshotMemory final : public unwind::Memory {
 public:
  SnapshotMemory(const unwind::Stack& stack, StackCopy& copy, unwind::Memory& live_memory)
      : stack_(stack), copy_(copy), live_memory_(live_memory) {}

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    const bool is_in_frame = std::ranges::any_of(stack_.frames, [address](const unwind::Frame& frame) {
      return address + kRedZoneBytes >= frame.stack_pointer && address < frame.frame_address;
    });
    return (is_in_frame ? copy_ : live_memory_).read_bytes(address, buffer);
  }

 private:
  const unwind::Stack& stack_;
  unwind::Memory& copy_;
  unwind::Memory& live_memory_;
};

// Keeps one capture while the answers arrive. A running thread would be at a new address in the next.
class FrameVariableRead {
 public:
  FrameVariableRead(VariableRead read, AddressSpace&& address_space, InterpretedVariables interpreted)
      : read_(std::move(read)),
        interpreted_(std::move(interpreted)),
        address_space_(std::move(address_space)),
        copy_(address_space_.get_memory()) {}

  Result<Bytes> read_variables(QueryContext& queries) {
    for (bool needs_capture = !thread_ || symbols::have_rules_arrived(queries, missing_rules_);;
         needs_capture = true) {
      if (const Status status = needs_capture ? capture_thread(queries) : Status(); !status)
        return forward_error(status);
      std::string text = format_frames(queries);
      // The variables of a large frame lie beyond the first copy. The next copy includes them.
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

  std::string format_frames(QueryContext& queries) {
    const std::vector<unwind::Frame>& frames = thread_->stack.frames;
    // The registers of an inferred caller, and the frame address that leads to it, are not proven.
    const auto mark = std::ranges::find(frames, kInferredCallersFrame, &unwind::Frame::text);
    const auto first_proven = mark == frames.end() ? frames.begin() : mark + 1;
    const unwind::Registers no_registers;
    SnapshotMemory memory(thread_->stack, copy_, address_space_.get_memory());
    std::set<std::string_view> unread_files;
    symbols::VariableBinder binder(address_space_.get_code_memory());
    std::string text = interpreted_.text;
    size_t line_count = std::ranges::count(text, '\n');
    const auto append_line = [&](std::string_view name, std::string_view value) {
      if (line_count++ < python::kMaxVariableCount)
        text += escape_control_characters(fmt::format("{}: {}", name, value)) + '\n';
    };
    for (auto frame = frames.begin(); frame != frames.end() && line_count < python::kMaxVariableCount;
         ++frame) {
      if (!frame->file || interpreted_.hides_frame(*frame)) continue;
      const auto variables = symbols::find_frame_variables(queries, *frame);
      if (!variables && unread_files.insert(frame->file->get_name()).second) {
        append_line(fmt::format("[{}]", frame->file->get_name()), kMissingAnswer);
      }
      const bool has_frame_address =
          frame->frame_address != 0 && (mark == frames.end() || frame > first_proven);
      const symbols::ValueContext context{
          {frame >= first_proven && frame->registers ? *frame->registers : no_registers, memory,
           has_frame_address ? std::optional(frame->frame_address) : std::nullopt},
          frame + 1 == frames.end() ? std::span(thread_->snapshot.vector_registers) : std::span<uint64_t>()};
      for (symbols::Variable& variable : variables.value_or(std::vector<symbols::Variable>())) {
        binder.bind_location(*frame->file, variable.location);
        append_line(variable.name, symbols::format_value(variable, context));
      }
    }
    return text;
  }

  VariableRead read_;
  InterpretedVariables interpreted_;
  AddressSpace address_space_;
  StackCopy copy_;
  std::optional<CapturedThread> thread_;
  symbols::CodeAddresses missing_rules_;
  int miss_count_ = 0;
};

Result<std::string> format_global(const VariableRead& read, const std::string& name, QueryContext& queries) {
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
    if (!has_all_answers) return std::string(kMissingAnswer);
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
    return symbols::format_value(first_global.variable, {{{}, address_space->get_memory()}});
  }
  return make_error(ENOENT, "the process has no global variable {}, or no debug information for it",
                    quote_json(name));
}

}  // namespace

Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read) {
  queries.set_continuation([process, read](QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return retry_after_exec(*process, [&] { return read(later_queries); });
  });
  return read(queries);
}

Result<Bytes> read_native_variables(const VariableRead& read, InterpretedVariables interpreted,
                                    QueryContext& queries) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  return read_until_answered(read.process, queries,
                             std::bind_front(&FrameVariableRead::read_variables,
                                             std::make_shared<FrameVariableRead>(
                                                 read, std::move(*address_space), std::move(interpreted))));
}

Result<Bytes> read_native_global(const VariableRead& read, const std::string& name,
                                 std::optional<Result<std::string>> fallback, QueryContext& queries) {
  return read_until_answered(
      read.process, queries, [read, name, fallback = std::move(fallback)](QueryContext& context) {
        Result<std::string> result = format_global(read, name, context);
        if (fallback && !result && result.error().code == ENOENT) result = *fallback;
        return result.map([&read](const std::string& value) {
          return select_range(make_bytes(escape_control_characters(value) + '\n'), read.range);
        });
      });
}

}  // namespace tgfs::process
