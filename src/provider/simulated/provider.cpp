// The tree of one node's simulated processes: `proc/PID/` and `jobs/JOB/RANK/`.
#include <algorithm>
#include <iterator>

#include "provider/entry/basic_entries.h"
#include "provider/entry/composition.h"
#include "provider/simulated/process.h"

namespace tgfs {
namespace {

constexpr uint32_t kFirstPid = 1000;

using ReadFunction = Bytes (SimulatedProcess::*)() const;

struct FileDefinition {
  std::string_view name;
  ReadFunction read;  // Null for `ctl`.

  Attributes get_attributes() const {
    return read != nullptr ? kReadOnlyFileAttributes : kWritableFileAttributes;
  }
};

constexpr std::array<FileDefinition, 17> kFiles{
    {{"stack", &SimulatedProcess::read_stack},
     {"ctl", nullptr},
     {"status", &SimulatedProcess::read_status},
     {"stack_source", &SimulatedProcess::read_stack_source},
     {"thread_stacks", &SimulatedProcess::read_thread_stacks},
     {"thread_stacks_source", &SimulatedProcess::read_thread_stacks_source},
     {"native_stack", &SimulatedProcess::read_stack},
     {"native_stack_source", &SimulatedProcess::read_stack_source},
     {"native_thread_stacks", &SimulatedProcess::read_thread_stacks},
     {"native_thread_stacks_source", &SimulatedProcess::read_thread_stacks_source},
     {"registers", &SimulatedProcess::read_registers},
     {"cmdline", &SimulatedProcess::read_command_line},
     {"communication", &SimulatedProcess::read_communication},
     {"wait", &SimulatedProcess::read_wait},
     {"profile", &SimulatedProcess::read_profile},
     {"progress", &SimulatedProcess::read_progress},
     {"history", &SimulatedProcess::read_history}}};
constexpr const FileDefinition& kStackFile = kFiles[0];

constexpr std::string_view kChildrenName = "children";

class ProcessFile final : public Entry {
 public:
  ProcessFile(SimulatedProcess& process, const FileDefinition& definition)
      : process_(&process), definition_(&definition) {}

  Status append_child_files(std::vector<EntryPointer>& files, Blocking blocking) override;
  Attributes get_attributes() const override { return definition_->get_attributes(); }
  bool is_shareable() const override { return true; }
  uint64_t get_ordering_key() const override { return process_->get_pid(); }
  Duration get_delay() const override { return process_->get_delay(); }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (process_->has_exited()) return make_exited_error();
    if (definition_->read == nullptr) return Entry::read(range, blocking);
    if (range == ByteRange()) return (process_->*definition_->read)();
    return select_range((process_->*definition_->read)(), range);
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (process_->has_exited()) return make_exited_error();
    if (definition_->read != nullptr) return Entry::write(request, blocking);
    return parse_control_command(request.data).and_then([&](const ControlCommand& command) {
      return process_->apply_command(command, request.lease_owner, request.open_lease_owners);
    });
  }

 private:
  SimulatedProcess* process_;
  const FileDefinition* definition_;
};

constexpr std::string_view kEvidenceName = "evidence";

// Compares each read with the first one of the open file.
class EvidenceFile final : public Entry {
 public:
  EvidenceFile(std::shared_ptr<const JobContext> job, const SimulatedProcess& process)
      : job_(std::move(job)), process_(process) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  uint64_t get_ordering_key() const override { return process_.get_pid(); }
  Duration get_delay() const override { return process_.get_delay(); }

  Result<Bytes> read(const ByteRange& range, Blocking /*blocking*/) override {
    if (process_.has_exited()) return make_exited_error();
    Bytes content = process_.read_evidence(first_step_count_);
    if (!first_step_count_) first_step_count_ = process_.get_step_count();
    return select_range(std::move(content), range);
  }

 private:
  std::shared_ptr<const JobContext> job_;  // Owns the process.
  const SimulatedProcess& process_;
  std::optional<uint64_t> first_step_count_;
};

class EventFile final : public Entry {
 public:
  EventFile(std::shared_ptr<const JobContext> job, SimulatedProcess& process)
      : job_(std::move(job)), process_(process), queue_(process.create_event_queue()) {}

  Attributes get_attributes() const override { return kReadOnlyFileAttributes; }
  uint64_t get_ordering_key() const override { return process_.get_pid(); }

  EventQueue* get_event_queue() override {
    process_.publish_state();
    return queue_.get();
  }
  Result<Bytes> read(const ByteRange& range, Blocking /*blocking*/) override {
    return select_range(make_bytes(get_event_queue()->format_events()), range);
  }

 private:
  std::shared_ptr<const JobContext> job_;  // Owns the process.
  SimulatedProcess& process_;
  std::shared_ptr<EventQueue> queue_;
};

// The directory and its `stack` are parts of their LocalJob, so that opening all stacks allocates nothing.
class ProcessDirectory final : public Directory {
 public:
  explicit ProcessDirectory(const ProcessIdentity& identity) : process_(identity) {}

  SimulatedProcess& get_process() { return process_; }
  bool has_exited() const override { return process_.has_exited(); }
  uint64_t get_ordering_key() const override { return process_.get_pid(); }
  Duration get_delay() const override { return process_.get_delay(); }
  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override;

  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    std::vector<DirectoryEntry> entries;
    entries.reserve(kFiles.size());
    entries.push_back({std::string(kEvidenceName), kReadOnlyFileAttributes});
    entries.push_back({std::string(kEventsFileName), kReadOnlyFileAttributes});
    for (const FileDefinition& file : kFiles)
      entries.push_back({std::string(file.name), file.get_attributes()});
    if (has_children_directory()) entries.push_back({std::string(kChildrenName), kDirectoryAttributes});
    return entries;
  }

 private:
  bool has_children_directory() const {
    return process_.is_rank() && !process_.get_context().job->children.empty();
  }

  SimulatedProcess process_;
  ProcessFile stack_file_{process_, kStackFile};
};

// The processes of one job on this node, in ascending order of both rank and PID. Every entry shares its
// ownership.
struct LocalJob : JobContext, std::enable_shared_from_this<LocalJob> {
  std::shared_ptr<const WorkloadTable> table_owner;
  // Mutable, because a process reaches its job as const.
  mutable std::vector<ProcessDirectory> processes;
  mutable std::vector<ProcessDirectory> children;  // Those of each process in turn.

  // Includes those that have exited.
  std::span<ProcessDirectory> get_children(const SimulatedProcess& process) const {
    if (!process.is_rank()) return {};
    const size_t index = process.get_pid() - processes.front().get_process().get_pid();
    return std::span(children).subspan(index * job->children.size(), job->children.size());
  }
};

std::shared_ptr<const LocalJob> share_job(const SimulatedProcess& process) {
  return static_cast<const LocalJob&>(process.get_context()).shared_from_this();
}

Status ProcessFile::append_child_files(std::vector<EntryPointer>& files, Blocking /*blocking*/) {
  if (process_->has_exited()) return make_exited_error();
  using Owner = std::pair<std::shared_ptr<const LocalJob>, std::vector<ProcessFile>>;
  const auto owner = std::make_shared<Owner>(share_job(*process_), std::vector<ProcessFile>());
  const std::span<ProcessDirectory> children = owner->first->get_children(*process_);
  owner->second.reserve(children.size());
  for (ProcessDirectory& child : children) {
    if (!child.has_exited())
      files.emplace_back(owner, &owner->second.emplace_back(child.get_process(), *definition_));
  }
  return {};
}

Result<EntryPointer> ProcessDirectory::find_child(std::string_view name, Blocking /*blocking*/) {
  std::shared_ptr<const LocalJob> job = share_job(process_);
  if (name == kStackFile.name) return EntryPointer(std::move(job), &stack_file_);
  if (name == kEvidenceName) return std::make_shared<EvidenceFile>(std::move(job), process_);
  if (name == kEventsFileName) return std::make_shared<EventFile>(std::move(job), process_);
  if (name == kChildrenName && has_children_directory()) {
    std::vector<NamedEntry> children;
    for (ProcessDirectory& child : job->get_children(process_)) {
      if (!child.has_exited())
        children.push_back({std::to_string(children.size()), EntryPointer(job, &child)});
    }
    return make_fixed_directory(std::move(children));
  }
  const auto* definition = std::ranges::find(kFiles, name, &FileDefinition::name);
  if (definition == kFiles.end()) return make_not_found_error(name);
  const auto owner = std::make_shared<std::pair<decltype(job), ProcessFile>>(
      std::move(job), ProcessFile(process_, *definition));
  return EntryPointer(owner, &owner->second);
}

// Names the live ones of a job's `processes` by `get_number`: the rank or the PID.
template <uint32_t (SimulatedProcess::*get_number)() const>
class ProcessIndex : public Directory {
 public:
  ProcessIndex(std::shared_ptr<LocalJob> job, std::span<ProcessDirectory> processes)
      : job_(std::move(job)), processes_(processes) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    const auto get_key = [](ProcessDirectory& directory) { return (directory.get_process().*get_number)(); };
    const std::optional<uint32_t> number = parse_numeric_name(name);
    const std::span<ProcessDirectory> processes = processes_;
    auto match = processes.begin() + next_index_.load(std::memory_order_relaxed);
    if (match == processes.end() || get_key(*match) != number)
      match = std::ranges::lower_bound(processes, number.value_or(0), {}, get_key);
    if (match == processes.end() || get_key(*match) != number || match->get_process().has_exited()) {
      return make_not_found_error(name);
    }
    next_index_.store(match - processes.begin() + 1, std::memory_order_relaxed);
    return EntryPointer(job_, &*match);
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    std::vector<DirectoryEntry> entries;
    entries.reserve(processes_.size());
    for (ProcessDirectory& directory : processes_) {
      const SimulatedProcess& process = directory.get_process();
      if (!process.has_exited())
        entries.push_back({fmt::format_int((process.*get_number)()).str(), kDirectoryAttributes});
    }
    return entries;
  }

 protected:
  const LocalJob& get_job() const { return *job_; }

 private:
  const std::shared_ptr<LocalJob> job_;
  const std::span<ProcessDirectory> processes_;
  // A search hint, at most the process count: an expansion looks up the names in ascending order.
  std::atomic<ptrdiff_t> next_index_ = 0;
};

class JobDirectory final : public ProcessIndex<&SimulatedProcess::get_rank> {
 public:
  using ProcessIndex::ProcessIndex;
  Result<std::optional<JobRanks>> describe_job(Blocking /*blocking*/) override {
    return JobRanks{.size = get_job().rank_count,
                    .version = uint64_t{1} + get_job().exited_process_count,
                    .name = get_job().name,
                    .has_unique_ranks = true,
                    .has_unique_name = !get_job().job->is_name_reusable};
  }
};

// A forked node server maps the workload's table on first access. A process has its stack from its start.
void map_pages(std::string_view stack) {
  if (!stack.empty())
    std::ignore =
        *static_cast<const volatile char*>(stack.data()) + *static_cast<const volatile char*>(&stack.back());
}

using PidIndex = ProcessIndex<&SimulatedProcess::get_pid>;

void create_processes(LocalJob& job, uint32_t& next_pid) {
  std::vector<ProcessIdentity> identities;
  for (const uint32_t rank : job.table->get_ranks(job)) identities.push_back({&job, rank, next_pid++});
  // A ProcessDirectory is not movable, which only the range constructor accepts.
  job.processes = std::vector<ProcessDirectory>(identities.begin(), identities.end());
  identities.clear();
  for (ProcessDirectory& directory : job.processes) {
    const SimulatedProcess& process = directory.get_process();
    map_pages(process.read_stack().view);
    for (uint32_t index = 1; index <= job.job->children.size(); ++index)
      identities.push_back({&job, process.get_rank(), next_pid++, &process, index});
  }
  job.children = std::vector<ProcessDirectory>(identities.begin(), identities.end());
}

class SimulatedProvider final : public ProcessProvider {
 public:
  // A node of a job that has none of its ranks still has the job's directory, and so reports its size.
  SimulatedProvider(const std::shared_ptr<const WorkloadTable>& table, uint32_t node_index) {
    std::vector<NamedEntry> job_directories;
    std::vector<EntryPointer> pid_indexes;
    uint32_t next_pid = kFirstPid;
    for (JobLocation& location : table->find_jobs(node_index)) {
      const auto job = jobs_.emplace_back(std::make_shared<LocalJob>());
      static_cast<JobLocation&>(*job) = std::move(location);
      job->table = table.get();
      job->table_owner = table;
      job->stacks = table->stacks;
      job->main_thread = job->job->threads.front();
      job->rank_count = job->job->rank_count;
      create_processes(*job, next_pid);
      job_directories.push_back({job->name, std::make_shared<JobDirectory>(job, job->processes)});
      pid_indexes.push_back(std::make_shared<PidIndex>(job, job->processes));
      if (!job->children.empty()) pid_indexes.push_back(std::make_shared<PidIndex>(job, job->children));
    }
    root_ = make_fixed_directory({{"jobs", make_fixed_directory(std::move(job_directories))},
                                  {"proc", merge_trees(std::move(pid_indexes))}});
  }

  EntryPointer get_root() override { return root_; }

 private:
  std::vector<std::shared_ptr<LocalJob>> jobs_;
  EntryPointer root_;
};

}  // namespace

std::unique_ptr<ProcessProvider> create_simulated_provider(const Workload& workload, uint32_t node_index) {
  return std::make_unique<SimulatedProvider>(workload.table, node_index);
}

}  // namespace tgfs
