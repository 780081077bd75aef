#include "provider/process/process_directory.h"

#include "base/common/digest.h"
#include "provider/entry/basic_entries.h"
#include "provider/process/capture/loaded_files.h"
#include "provider/process/capture/stack_read.h"
#include "provider/process/communication.h"
#include "provider/process/variables.h"

namespace tgfs::process {
namespace {

using symbols::FrameStyle;

// One file of each process. Its functions run on a worker thread.
struct FileType {
  std::string_view name;
  Result<std::string> (*generate_content)(ProviderState&, const Process&) = nullptr;
  Status (*apply_write)(ProviderState&, const ProcessPointer&, std::string_view data) = nullptr;
  // Replaces `generate_content` for content that needs answers about files.
  Result<Bytes> (*read_with_queries)(const std::shared_ptr<ProviderState>&, const ProcessPointer&,
                                     const ByteRange&, QueryContext&) = nullptr;
  std::optional<StackFormat> stack_format;  // Replaces both for a file of stacks.

  Attributes get_attributes() const {
    return apply_write != nullptr ? kWritableFileAttributes : kReadOnlyFileAttributes;
  }
};

constexpr FileType make_stack_type(std::string_view name, ThreadSelection selection, FrameStyle style,
                                   InterpreterView view = InterpreterView::kPythonFrames) {
  return {.name = name, .stack_format = StackFormat{selection, style, view}};
}

constexpr std::string_view kEvidenceName = "evidence";
constexpr std::string_view kGlobalsName = "globals";

constexpr auto kFileTypes =
    std::to_array<FileType>({
        {"cmdline", [](ProviderState&, const Process& process) { return read_command_line(process); }},
        {"ctl", [](ProviderState&, const Process&) { return Result<std::string>(); },
         [](ProviderState& state, const ProcessPointer& process, std::string_view data) {
           return state.controller.apply_command(process, data);
         }},
        {"maps", [](ProviderState& state,
                    const Process& process) { return read_loaded_files(process, state.modules); }},
        make_stack_type("native_stack", ThreadSelection::kMain, FrameStyle::kFunction,
                        InterpreterView::kNativeFrames),
        make_stack_type("native_stack_source", ThreadSelection::kMain, FrameStyle::kSource,
                        InterpreterView::kNativeFrames),
        make_stack_type("native_thread_stacks", ThreadSelection::kAll, FrameStyle::kFunction,
                        InterpreterView::kNativeFrames),
        make_stack_type("native_thread_stacks_source", ThreadSelection::kAll, FrameStyle::kSource,
                        InterpreterView::kNativeFrames),
        {.name = kEvidenceName},
        {.name = "progress",
         .read_with_queries =
             [](const std::shared_ptr<ProviderState>& state, const ProcessPointer& process,
                const ByteRange& range, QueryContext& queries) {
               return state->progress.read_progress(*process, state->get_evidence_sources(), range, queries);
             }},
        {"wait", [](ProviderState& state,
                    const Process& process) { return read_waits(process, state.get_evidence_sources()); }},
        {.name = "registers",
         .read_with_queries =
             [](const std::shared_ptr<ProviderState>& state, const ProcessPointer& process,
                const ByteRange& range, QueryContext& queries) {
               return read_registers(*state->modules.get_target(*process), queries.get_times().deadline)
                   .map([&](std::string&& text) { return select_range(make_bytes(std::move(text)), range); });
             }},
        make_stack_type("stack", ThreadSelection::kMain, FrameStyle::kFunction),
        make_stack_type("stack_source", ThreadSelection::kMain, FrameStyle::kSource),
        {"status",
         [](ProviderState& state, const Process& process) {
           return read_status(process, state.node_name, state.scanner, state.cpu_usage)
               .map([&](std::string&& text) {
                 return text +
                        state.python_status.read_fields(process, {state.shared_from_this(), &state.modules});
               });
         }},
        make_stack_type("thread_stacks", ThreadSelection::kAll, FrameStyle::kFunction),
        make_stack_type("thread_stacks_source", ThreadSelection::kAll, FrameStyle::kSource),
        {.name = "communication",
         .read_with_queries =
             [](const std::shared_ptr<ProviderState>& state, const ProcessPointer& process,
                const ByteRange& range, QueryContext& queries) {
               return read_communication({process, {state, &state->modules}, range}, queries);
             }},
        {.name = "variables",
         .read_with_queries =
             [](const std::shared_ptr<ProviderState>& state, const ProcessPointer& process,
                const ByteRange& range, QueryContext& queries) {
               return read_variables({process, {state, &state->modules}, range}, queries);
             }},
    });

// Each file of a process has its own key, so a read that hangs holds up neither `ctl` nor the other files.
uint64_t make_call_key(const Process& process, std::string_view path) {
  return compute_digest(path).low + process.get_key();
}

class ProcessFile : public Entry {
 public:
  ProcessFile(std::shared_ptr<ProviderState> state, ProcessPointer process, const FileType& type)
      : state_(std::move(state)),
        process_(std::move(process)),
        type_(type),
        evidence_(type.name == kEvidenceName ? std::make_shared<EvidenceReader>() : nullptr) {}

  Attributes get_attributes() const override { return type_.get_attributes(); }
  bool is_shareable() const override { return type_.stack_format || type_.generate_content != nullptr; }
  uint64_t get_ordering_key() const override { return process_->get_key(); }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(*process_, type_.name);
  }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return read_with_local_answers(
        [&](QueryContext& queries) { return read_with_queries(range, blocking, queries); });
  }

  Result<Bytes> read_with_queries(const ByteRange& range, Blocking blocking, QueryContext& queries) override {
    if (blocking == Blocking::kAllowed)
      return retry_after_exec(*process_, [&] { return generate_content(range, queries); });
    return type_.stack_format ? read_stacks_without_blocking(make_stack_read(range), queries)
                              : make_would_block_error();
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (type_.apply_write == nullptr) return Entry::write(request, blocking);
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return type_.apply_write(*state_, process_, request.data);
  }

 private:
  Result<Bytes> generate_content(const ByteRange& range, QueryContext& queries) {
    if (evidence_) return evidence_->read_evidence(*process_, state_->get_evidence_sources(), range, queries);
    if (type_.read_with_queries != nullptr) return type_.read_with_queries(state_, process_, range, queries);
    if (type_.stack_format) return read_stacks(make_stack_read(range), queries);
    return type_.generate_content(*state_, *process_).map([&](std::string&& content) {
      return select_range(make_bytes(std::move(content)), range);
    });
  }

  StackRead make_stack_read(const ByteRange& range) const {
    return {type_.stack_format.value_or(StackFormat()),
            state_->modules.get_target(*process_),
            {state_, &state_->modules},
            range};
  }

  std::shared_ptr<ProviderState> state_;
  ProcessPointer process_;
  const FileType& type_;
  std::shared_ptr<EvidenceReader> evidence_;  // Only of `evidence`, which remembers its earlier reads.
};

class GlobalFile : public Entry {
 public:
  GlobalFile(std::shared_ptr<ProviderState> state, ProcessPointer process, std::string_view name)
      : state_(std::move(state)), process_(std::move(process)), name_(name) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  uint64_t get_ordering_key() const override { return process_->get_key(); }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(*process_, kGlobalsName);
  }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    return read_with_local_answers(
        [&](QueryContext& queries) { return read_with_queries(range, blocking, queries); });
  }

  Result<Bytes> read_with_queries(const ByteRange& range, Blocking blocking, QueryContext& queries) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return retry_after_exec(*process_, [&] {
      return read_global_variable({process_, {state_, &state_->modules}, range}, name_, queries);
    });
  }

 private:
  std::shared_ptr<ProviderState> state_;
  ProcessPointer process_;
  std::string name_;
};

// Has a file of every name and lists none, so that only a read examines the process.
class GlobalsDirectory : public Directory {
 public:
  GlobalsDirectory(std::shared_ptr<ProviderState> state, ProcessPointer process)
      : state_(std::move(state)), process_(std::move(process)) {}

  uint64_t get_ordering_key() const override { return process_->get_key(); }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(*process_, kGlobalsName);
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    return std::make_shared<GlobalFile>(state_, process_, name);
  }
  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    return std::vector<DirectoryEntry>();
  }

 private:
  std::shared_ptr<ProviderState> state_;
  ProcessPointer process_;
};

constexpr std::string_view kChildrenName = "children";

class ProcessDirectory : public Directory {
 public:
  // `children/` holds all descendants, so the directories in it have none of their own.
  ProcessDirectory(std::shared_ptr<ProviderState> state, ProcessPointer process, SnapshotPointer snapshot,
                   bool has_children_directory)
      : state_(std::move(state)),
        process_(std::move(process)),
        snapshot_(std::move(snapshot)),
        has_children_directory_(has_children_directory) {}

  uint64_t get_ordering_key() const override { return process_->get_key(); }
  uint64_t get_call_key(std::span<const std::string> relative_path) const override {
    // All of `globals/` shares one key, which bounds the threads that its names can block.
    if (!relative_path.empty() && relative_path[0] == kGlobalsName) relative_path = relative_path.first(1);
    return make_call_key(*process_, fmt::to_string(fmt::join(relative_path, "/")));
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (has_children_directory_ && name == kChildrenName) return open_children_directory(blocking);
    if (name == kGlobalsName) return std::make_shared<GlobalsDirectory>(state_, process_);
    for (const FileType& type : kFileTypes) {
      if (type.name == name) return std::make_shared<ProcessFile>(state_, process_, type);
    }
    return make_not_found_error(name);
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    std::vector<DirectoryEntry> entries;
    entries.reserve(kFileTypes.size() + 2);
    if (has_children_directory_) entries.push_back({std::string(kChildrenName), kDirectoryAttributes});
    for (const FileType& type : kFileTypes)
      entries.push_back({std::string(type.name), type.get_attributes()});
    entries.push_back({std::string(kGlobalsName), kDirectoryAttributes});
    sort_listing(entries);
    return entries;
  }

 private:
  Result<EntryPointer> open_children_directory(Blocking blocking) const {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    const auto descendants =
        snapshot_ ? snapshot_->list_descendants(*process_) : state_->scanner.list_descendants(*process_);
    if (!descendants) return forward_error(descendants);
    std::vector<NamedEntry> children;
    for (const ProcessPointer& descendant : *descendants) {
      children.push_back({std::to_string(children.size()),
                          std::make_shared<ProcessDirectory>(state_, descendant, nullptr, false)});
    }
    return make_fixed_directory(std::move(children));
  }

  std::shared_ptr<ProviderState> state_;
  ProcessPointer process_;
  SnapshotPointer snapshot_;
  bool has_children_directory_;
};

}  // namespace

EntryPointer make_process_directory(std::shared_ptr<ProviderState> state, ProcessPointer process,
                                    SnapshotPointer snapshot) {
  return std::make_shared<ProcessDirectory>(std::move(state), std::move(process), std::move(snapshot), true);
}

}  // namespace tgfs::process
