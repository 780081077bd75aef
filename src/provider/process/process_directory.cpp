#include "provider/process/process_directory.h"

#include <algorithm>
#include <bit>

#include "base/common/control_command.h"
#include "base/common/digest.h"
#include "provider/entry/basic_entries.h"
#include "provider/process/capture/loaded_files.h"
#include "provider/process/capture/stack_read.h"
#include "provider/process/communication.h"
#include "provider/process/core/core_file.h"
#include "provider/process/expression_files.h"
#include "provider/process/facts.h"
#include "provider/process/profile/profiler.h"
#include "provider/process/variables.h"

namespace tgfs::process {
namespace {

using enum InterpreterView;
using enum symbols::FrameStyle;
using enum ThreadSelection;

constexpr std::string_view kChildrenName = "children";
constexpr std::string_view kCoreName = "core";
constexpr std::string_view kThreadsName = "threads";

enum class Content : uint8_t {
  kCommunication,
  kControl,
  kEvidence,
  kExpression,
  kGpus,
  kKernelStack,
  kLoadedFiles,
  kNcclIds,
  kNcclStatus,
  kProgress,
  kRegisters,
  kStacks,
  kStatus,
  kText,  // From `read_text`.
  kVariables,
  kWaits
};

struct FileType {
  std::string_view name;
  Content content;
  StackFormat stack_format;
  Result<std::string> (*read_text)(const Process&) = nullptr;
  values::Form form = values::Form::kLine;  // Of kExpression.

  // Whether `threads/N/` has such a file too.
  bool describes_thread() const {
    return (content == Content::kStacks && stack_format.selection == kMain) ||
           content == Content::kRegisters || content == Content::kStatus || content == Content::kVariables ||
           (content == Content::kExpression && form != values::Form::kLine);
  }
  Attributes get_attributes() const {
    if (content == Content::kExpression) return kDirectoryAttributes;
    return content == Content::kControl ? kWritableFileAttributes : kReadOnlyFileAttributes;
  }
};

// A read of these can crash the job. They are not listed, so that no recursive read includes them.
constexpr auto kUnlistedFileTypes =
    std::to_array<FileType>({{"gpu_stack", Content::kKernelStack}, {"nccl_status", Content::kNcclStatus}});
// An entry with kExpression is a directory of such files.
constexpr auto kFileTypes = std::to_array<FileType>({
    {"affinity", Content::kText, {}, read_affinity},
    {"cmdline", Content::kText, {}, read_command_line},
    {"communication", Content::kCommunication},
    {"ctl", Content::kControl},
    {"descriptors", Content::kText, {}, read_descriptors},
    {"environment", Content::kText, {}, read_environment},
    {"evidence", Content::kEvidence},
    {"globals", Content::kExpression},
    {"gpu", Content::kGpus},
    {"limits", Content::kText, {}, read_limits},
    {"maps", Content::kLoadedFiles},
    {"memory", Content::kText, {}, read_memory_usage},
    {"native_stack", Content::kStacks, {kMain, kFunction, kNativeFrames}},
    {"native_stack_source", Content::kStacks, {kMain, kSource, kNativeFrames}},
    {"native_thread_stacks", Content::kStacks, {kAll, kFunction, kNativeFrames}},
    {"native_thread_stacks_source", Content::kStacks, {kAll, kSource, kNativeFrames}},
    {"nccl_id", Content::kNcclIds},
    {"progress", Content::kProgress},
    {"registers", Content::kRegisters},
    {"stack", Content::kStacks, {kMain, kFunction}},
    {"stack_source", Content::kStacks, {kMain, kSource}},
    {"status", Content::kStatus},
    {"summaries", Content::kExpression, {}, nullptr, values::Form::kSummary},
    {"thread_stacks", Content::kStacks, {kAll, kFunction}},
    {"thread_stacks_source", Content::kStacks, {kAll, kSource}},
    {"values", Content::kExpression, {}, nullptr, values::Form::kLeaves},
    {"variables", Content::kVariables},
    {"wait", Content::kWaits},
});

// Whether `data` ends or extends an earlier stop, which must reach the process that was stopped.
bool continues_stop(std::string_view data) {
  using Kind = ControlCommand::Kind;
  const auto command = parse_control_command(data);
  return command &&
         (command->kind == Kind::kResume || command->kind == Kind::kRelease || command->kind == Kind::kRenew);
}

// What all files and directories of one process share.
class ProcessEntry : public Entry {
 public:
  ProcessEntry(StatePointer state, ProcessPointer process)
      : state_(std::move(state)), process_(std::move(process)) {}

  Attributes get_attributes() const override { return kDirectoryAttributes; }
  uint64_t get_ordering_key() const override { return process_->get_key(); }
  bool has_exited() const override { return process_->has_exited(); }
  // Below `threads/N/` it is the thread's, so that `where` examines the thread.
  EntryPointer get_process_directory() const override;
  const QualifiedRank* get_qualified_rank() const override { return qualified_rank_.get(); }

 protected:
  Status check_rank(Blocking blocking, TimePoint min_scan_time = {}) const {
    return state_->scanner.check_rank(*process_, rank_evidence_, blocking, min_scan_time);
  }

  // Each file has its own key, so a read that hangs holds up neither `ctl` nor the other files. All files of
  // a directory of expressions share one, which bounds the threads that its names can block.
  uint64_t make_call_key(std::span<const std::string> path) const {
    const auto* type = std::ranges::find(kFileTypes, path.empty() ? "" : path.front(), &FileType::name);
    return type != kFileTypes.end() ? make_call_key(type->name)
                                    : make_call_key(fmt::to_string(fmt::join(path, "/")));
  }
  uint64_t make_call_key(std::string_view name) const {
    return compute_digest(name).low + process_->get_key() +
           (thread_ ? std::rotl<uint64_t>(thread_->id, 40) : 0);
  }

  StatePointer state_;
  ProcessPointer process_;
  RankEvidence rank_evidence_ = RankEvidence::kProof;  // At its lookup, if it was found as a rank.
  QualifiedRankPointer qualified_rank_;
  bool is_rank_ = false;                // It was found as that rank, not as its descendant.
  std::optional<PinnedThread> thread_;  // Set in and below `threads/N/`.
};

class ProcessFile : public ProcessEntry {
 public:
  ProcessFile(const ProcessEntry& directory, const FileType& type, std::string_view expression = {})
      : ProcessEntry(directory),
        type_(type),
        expression_(expression),
        evidence_(type.content == Content::kEvidence ? std::make_shared<EvidenceReader>() : nullptr) {}

  Attributes get_attributes() const override {
    return type_.content == Content::kExpression ? kReadOnlyFileAttributes : type_.get_attributes();
  }
  // A later open may find another thread at the index.
  bool is_shareable() const override { return !evidence_ && !thread_; }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(type_.name);
  }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return read_with_local_answers(
        [&](QueryContext& queries) { return read_with_queries(range, blocking, queries); });
  }

  Result<Bytes> read_with_queries(const ByteRange& range, Blocking blocking, QueryContext& queries) override {
    if (const Status status = check_rank(blocking); !status) return forward_error(status);
    if (blocking == Blocking::kForbidden) {
      return type_.content == Content::kStacks && !thread_
                 ? read_stacks(make_stack_read(range), blocking, queries)
                 : make_would_block_error();
    }
    if (const Status status = check_thread(*process_, get_thread()); !status) return forward_error(status);
    Result<Bytes> content = retry_after_exec(*process_, [&] { return generate_content(range, queries); });
    return check_thread(*process_, get_thread()).and_then([&] { return std::move(content); });
  }

  Status append_child_files(std::vector<EntryPointer>& files, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return state_->scanner.list_descendants(*process_).map([&](const std::vector<ProcessPointer>& children) {
      for (const ProcessPointer& child : children)
        files.push_back(std::make_shared<ProcessFile>(ProcessEntry(state_, child), type_, expression_));
    });
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (type_.content != Content::kControl) return Entry::write(request, blocking);
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    if (const auto command = parse_control_command(request.data);
        command && command->kind == ControlCommand::Kind::kClear)
      return state_->breakpoints.clear_breakpoints(*process_, command->location, command->lease_name);
    if (!continues_stop(request.data)) {
      if (Status status = check_rank(blocking, request.arrival_time); !status) return status;
    }
    return state_->command_retrier.run_command(state_->modules, continues_stop(request.data), [&] {
      return state_->controller.apply_command(*process_, request, is_rank_ ? qualified_rank_.get() : nullptr);
    });
  }

  Status write_with_queries(const WriteRequest& request, Blocking blocking, QueryContext& queries) override {
    const auto command = parse_control_command(request.data);
    if (type_.content != Content::kControl || blocking == Blocking::kForbidden || !command ||
        command->kind != ControlCommand::Kind::kBreak)
      return write(request, blocking);
    if (Status status = check_rank(blocking, request.arrival_time); !status) return status;
    const Breakpoint breakpoint{std::string(command->location), std::string(command->lease_name),
                                get_lease_owner(command->lease_name, request.lease_owner),
                                command->lease_duration, command->breakpoint_lifetime};
    const auto set_breakpoint =
        [state = state_, process = process_, breakpoint,
         path = state_->controller.format_path(*process_, is_rank_ ? qualified_rank_.get() : nullptr)](
            QueryContext& context) {
          return state->breakpoints.set_breakpoint(*process, breakpoint, path, context).map([] {
            return Bytes();
          });
        };
    return read_until_answered(process_, queries, set_breakpoint).map([](const Bytes& /*empty*/) {});
  }

 private:
  Result<Bytes> generate_content(const ByteRange& range, QueryContext& queries) {
    const auto select_text = [&](std::string text) {
      return select_range(make_bytes(std::move(text)), range);
    };
    const Process& process = *process_;
    switch (type_.content) {
      case Content::kCommunication:
        return read_communication({process_, get_modules(), range}, queries);
      case Content::kControl:
        break;
      case Content::kEvidence:
        return evidence_->read_evidence(process, state_->get_evidence_sources(), range, queries);
      case Content::kExpression:
        return read_expression({process_, get_modules(), range, get_thread()}, expression_, type_.form,
                               queries);
      case Content::kGpus:
        return state_->gpus.read_devices(process, queries.get_times()).map(select_text);
      case Content::kKernelStack:
        return state_->gpus.read_kernel_stack(process, queries.get_times()).map(select_text);
      case Content::kNcclIds:
        return read_nccl_ids(process, state_->get_evidence_sources()).map(select_text);
      case Content::kNcclStatus:
        return select_text(
            read_nccl_status(process, state_->get_evidence_sources(), queries.get_times().deadline));
      case Content::kLoadedFiles:
        return read_loaded_files(process, state_->modules, queries).map(select_text);
      case Content::kProgress:
        return state_->progress.read_progress(process, state_->get_evidence_sources(), range, queries);
      case Content::kRegisters:
        return read_registers(*state_->modules.get_target(process), get_thread().id,
                              queries.get_times().deadline)
            .map(select_text);
      case Content::kStacks:
        return read_stacks(make_stack_read(range), Blocking::kAllowed, queries);
      case Content::kStatus:
        if (thread_) {
          return read_thread_summary(process, *thread_, state_->node_name, state_->scanner, state_->cpu_usage)
              .map(select_text);
        }
        return read_status(process, state_->node_name, state_->scanner, state_->cpu_usage)
            .map([&](const std::string& text) {
              return select_text(text + state_->python_status.read_fields(process, get_modules()));
            });
      case Content::kText:
        return type_.read_text(process).map(select_text);
      case Content::kVariables:
        return read_variables({process_, get_modules(), range, get_thread()}, queries);
      case Content::kWaits:
        return read_waits(process, state_->get_evidence_sources()).map(select_text);
    }
    return select_text({});
  }

  std::shared_ptr<ModuleCache> get_modules() const { return {state_, &state_->modules}; }
  PinnedThread get_thread() const { return thread_.value_or(get_main_thread(*process_)); }

  StackRead make_stack_read(const ByteRange& range) const {
    StackRead read{type_.stack_format, state_->modules.get_target(*process_), get_modules(), range};
    if (thread_) {
      read.thread_id = thread_->id;
      read.check_thread = [process = process_, thread = *thread_] { return check_thread(*process, thread); };
    }
    return read;
  }

  const FileType& type_;
  std::string expression_;
  std::shared_ptr<EvidenceReader> evidence_;  // Only of `evidence`, which remembers its earlier reads.
};

// Has the samples since its lookup.
class ProfileFile : public ProcessEntry {
 public:
  ProfileFile(const ProcessEntry& directory, std::shared_ptr<Profiler> profiler)
      : ProcessEntry(directory), profiler_(std::move(profiler)) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(kProfileFileName);
  }
  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return read_with_local_answers(
        [&](QueryContext& queries) { return read_with_queries(range, blocking, queries); });
  }
  Result<Bytes> read_with_queries(const ByteRange& range, Blocking blocking, QueryContext& queries) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return profiler_->copy_samples().and_then([&](CallTree&& samples) {
      return read_until_answered(
          process_, queries,
          [tree = std::make_shared<CallTree>(std::move(samples)), range](QueryContext& context) {
            return select_range(make_bytes(tree->format_profile(context)), range);
          });
    });
  }

 private:
  std::shared_ptr<Profiler> profiler_;
};

// A group takes the events from the queue. A read of the single file leaves them there.
class EventFile : public ProcessEntry {
 public:
  EventFile(const ProcessEntry& directory, std::shared_ptr<EventQueue> queue)
      : ProcessEntry(directory), queue_(std::move(queue)) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(kEventsFileName);
  }
  EventQueue* get_event_queue() override { return queue_.get(); }
  Result<Bytes> read(const ByteRange& range, Blocking /*blocking*/) override {
    return select_range(make_bytes(queue_->format_events()), range);
  }

 private:
  std::shared_ptr<EventQueue> queue_;
};

class CoreFile : public ProcessEntry {
 public:
  explicit CoreFile(const ProcessEntry& directory)
      : ProcessEntry(directory), reader_(process_, {state_, &state_->modules}) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  std::optional<uint64_t> get_size() const override { return 0; }
  std::optional<FileVersion> get_version() const override { return reader_.get_initial_version(); }
  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(kCoreName);
  }
  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    return check_read(blocking).and_then([&] { return reader_.read(range); });
  }
  Status read_parts(const ByteRange& range, Blocking blocking, const PartVisitor& visit) override {
    return check_read(blocking).and_then([&] { return reader_.read_parts(range, visit); });
  }

 private:
  Status check_read(Blocking blocking) const {
    return blocking == Blocking::kAllowed ? check_rank(blocking) : make_would_block_error();
  }

  CoreReader reader_;
};

// Has a file of every name and lists none, so that only a read examines the process.
class ExpressionDirectory : public ProcessEntry {
 public:
  ExpressionDirectory(const ProcessEntry& directory, const FileType& type)
      : ProcessEntry(directory), type_(type) {}

  uint64_t get_call_key(std::span<const std::string> /*relative_path*/) const override {
    return make_call_key(type_.name);
  }
  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    return std::make_shared<ProcessFile>(*this, type_, name);
  }
  Result<Listing> list_children(Blocking /*blocking*/) override { return Listing(); }

 private:
  const FileType& type_;
};

EntryPointer make_child(const ProcessEntry& directory, const FileType& type) {
  if (type.content == Content::kExpression) return std::make_shared<ExpressionDirectory>(directory, type);
  return std::make_shared<ProcessFile>(directory, type);
}

class ThreadDirectory : public ProcessEntry {
 public:
  ThreadDirectory(const ProcessEntry& parent, const PinnedThread& thread) : ProcessEntry(parent) {
    thread_ = thread;
  }

  uint64_t get_call_key(std::span<const std::string> relative_path) const override {
    return make_call_key(relative_path);
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    const auto* type = std::ranges::find(kFileTypes, name, &FileType::name);
    if (type == kFileTypes.end() || !type->describes_thread()) return make_not_found_error(name);
    return make_child(*this, *type);
  }

  Result<Listing> list_children(Blocking /*blocking*/) override {
    Listing entries;
    for (const FileType& type : kFileTypes) {
      if (type.describes_thread()) entries.push_back({std::string(type.name), type.get_attributes()});
    }
    return entries;
  }
};

EntryPointer ProcessEntry::get_process_directory() const {
  if (thread_) return std::make_shared<ThreadDirectory>(*this, *thread_);
  return make_process_directory(state_, process_, nullptr);
}

// Has the threads that existed at its lookup.
class ThreadsDirectory : public ProcessEntry {
 public:
  ThreadsDirectory(const ProcessEntry& parent, std::vector<PinnedThread> threads)
      : ProcessEntry(parent), threads_(std::move(threads)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    const auto index = parse_numeric_name(name);
    if (!index || *index >= threads_.size()) return make_not_found_error(name);
    return std::make_shared<ThreadDirectory>(*this, threads_[*index]);
  }

  Result<Listing> list_children(Blocking /*blocking*/) override {
    Listing entries;
    for (const PinnedThread& thread : threads_)
      entries.push_back({std::to_string(thread.index), kDirectoryAttributes});
    return entries;
  }

 private:
  const std::vector<PinnedThread> threads_;
};

class ProcessDirectory : public ProcessEntry {
 public:
  // `children/` holds all descendants, so the directories in it have none of their own.
  ProcessDirectory(StatePointer state, ProcessPointer process, SnapshotPointer snapshot,
                   QualifiedRankPointer qualified_rank, bool has_children_directory)
      : ProcessEntry(std::move(state), std::move(process)),
        snapshot_(std::move(snapshot)),
        has_children_directory_(has_children_directory) {
    qualified_rank_ = std::move(qualified_rank);
    is_rank_ = qualified_rank_ && has_children_directory;
    if (snapshot_)
      rank_evidence_ =
          classify_rank_evidence(snapshot_->tree, *snapshot_->tree.find_process(process_->get_pid()));
  }

  uint64_t get_call_key(std::span<const std::string> relative_path) const override {
    return make_call_key(relative_path);
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (has_children_directory_ && name == kChildrenName) return open_children_directory(blocking);
    if (const auto* type = std::ranges::find(kUnlistedFileTypes, name, &FileType::name);
        type != kUnlistedFileTypes.end())
      return make_child(*this, *type);
    if (name == kCoreName) return std::make_shared<CoreFile>(*this);
    if (name == kThreadsName) return open_threads_directory(blocking);
    if (name == kProfileFileName) {
      if (blocking == Blocking::kForbidden) return make_would_block_error();
      return Profiler::start(process_, {state_, &state_->modules}).map([this](auto profiler) -> EntryPointer {
        return std::make_shared<ProfileFile>(*this, std::move(profiler));
      });
    }
    if (name == kEventsFileName) {
      if (blocking == Blocking::kForbidden) return make_would_block_error();
      return state_->events.create_queue(process_).map([this](auto queue) -> EntryPointer {
        return std::make_shared<EventFile>(*this, std::move(queue));
      });
    }
    const auto* type = std::ranges::find(kFileTypes, name, &FileType::name);
    if (type == kFileTypes.end()) return make_not_found_error(name);
    return make_child(*this, *type);
  }

  Result<Listing> list_children(Blocking /*blocking*/) override {
    Listing entries{{std::string(kThreadsName), kDirectoryAttributes}};
    entries.push_back({std::string(kCoreName), kReadOnlyFileAttributes});
    for (const std::string_view name : {kEventsFileName, kProfileFileName})
      entries.push_back({std::string(name), kReadOnlyFileAttributes});
    if (has_children_directory_) entries.push_back({std::string(kChildrenName), kDirectoryAttributes});
    for (const FileType& type : kFileTypes)
      entries.push_back({std::string(type.name), type.get_attributes()});
    sort_listing(entries);
    return entries;
  }

 private:
  Result<EntryPointer> open_threads_directory(Blocking blocking) const {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return pin_threads(*process_).map([this](std::vector<PinnedThread>&& threads) -> EntryPointer {
      return std::make_shared<ThreadsDirectory>(*this, std::move(threads));
    });
  }

  Result<EntryPointer> open_children_directory(Blocking blocking) const {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    const auto descendants =
        snapshot_ ? snapshot_->list_descendants(*process_) : state_->scanner.list_descendants(*process_);
    if (!descendants) return forward_error(descendants);
    std::vector<NamedEntry> children;
    for (const ProcessPointer& descendant : *descendants) {
      children.push_back(
          {std::to_string(children.size()),
           std::make_shared<ProcessDirectory>(state_, descendant, nullptr, qualified_rank_, false)});
    }
    return make_fixed_directory(std::move(children));
  }

  SnapshotPointer snapshot_;
  bool has_children_directory_;
};

}  // namespace

EntryPointer make_process_directory(StatePointer state, ProcessPointer process, SnapshotPointer snapshot,
                                    QualifiedRankPointer qualified_rank) {
  return std::make_shared<ProcessDirectory>(std::move(state), std::move(process), std::move(snapshot),
                                            std::move(qualified_rank), true);
}

}  // namespace tgfs::process
