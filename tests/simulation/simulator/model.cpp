#include "simulator/model.h"

#include <numeric>

#include "provider/entry/basic_entries.h"
#include "provider/entry/composition.h"

namespace tgfs::simulation {
namespace {

uint64_t hash_integer(uint64_t value) { return std::hash<std::string>()(std::to_string(value)); }

const std::vector<DirectoryEntry> kProcessFiles = {{"ctl", kWritableFileAttributes},
                                                   {"stack", kReadOnlyFileAttributes},
                                                   {"status", kReadOnlyFileAttributes}};

const DirectoryEntry kEventsFile{"events", kReadOnlyFileAttributes};

}  // namespace

// A process's directory or one of its files. Reading `ctl` gives the stack, so one group can do both.
class Model::ProcessEntry final : public Entry {
 public:
  // `file` is an element of kProcessFiles, or null for the directory.
  ProcessEntry(Model& model, ModelProcess& process, const DirectoryEntry* file)
      : model_(model), process_(process), file_(file) {
    ++model_.pin_count_;
  }
  ~ProcessEntry() override { --model_.pin_count_; }

  Attributes get_attributes() const override { return file_ ? file_->attributes : kDirectoryAttributes; }
  uint64_t get_ordering_key() const override { return process_.id + 1; }
  Duration get_delay() const override { return process_.delay; }
  EventQueue* get_event_queue() override { return events_.get(); }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (file_) return Entry::find_child(name, blocking);
    if (name == kEventsFile.name) {
      const auto entry = std::make_shared<ProcessEntry>(model_, process_, &kEventsFile);
      process_.event_queues.push_back(entry->events_ = std::make_shared<EventQueue>(nullptr));
      return entry;
    }
    const auto file = std::ranges::find(kProcessFiles, name, &DirectoryEntry::name);
    if (file == kProcessFiles.end()) return make_not_found_error(name);
    return std::make_shared<ProcessEntry>(model_, process_, &*file);
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking blocking) override {
    return file_ ? Entry::list_children(blocking) : kProcessFiles;
  }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (!file_) return Entry::read(range, blocking);
    return check_access(blocking).map(
        [&] { return select_range(model_.read_file(process_, file_->name == "status"), range); });
  }

  Result<Bytes> read_with_queries(const ByteRange& range, Blocking blocking, QueryContext& queries) override {
    auto content = read(range, blocking);
    if (!content || !model_.options_.has_symbols || file_->name == "status") return content;
    // Either content is right: the name may be missing at the deadline.
    const Step step = process_.reads.back().step;
    for (const std::string& frame : {SymbolModel::format_frame(content->view, AnswerQuality::kFull),
                                     std::string(SymbolModel::kUnnamedFrame)}) {
      process_.reads.push_back(
          {step, std::make_shared<const std::string>(std::string(content->view) + frame)});
    }
    return model_.symbols_.name_stack(process_.node, *content, queries);
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (!get_attributes().is_writable) return Entry::write(request, blocking);
    Status status = check_access(blocking);
    if (status) model_.write_mark(process_, std::stoul(request.data.substr(request.data.find(' '))));
    return status;
  }

 private:
  Status check_access(Blocking blocking) const {
    const bool would_block = process_.needs_worker || process_.stuck_until > model_.scheduler_.get_time();
    if (would_block && blocking == Blocking::kForbidden) return make_would_block_error();
    if (process_.exit_step != kNoStep) return make_error(ESRCH, "process exited");
    return {};
  }

  Model& model_;
  ModelProcess& process_;
  const DirectoryEntry* file_;
  std::shared_ptr<EventQueue> events_;
};

class Model::JobDirectory final : public Directory {
 public:
  JobDirectory(Model& model, uint32_t node) : model_(model), node_index_(node), node_(model.nodes_[node]) {}

  Result<std::optional<JobRanks>> describe_job(Blocking /*blocking*/) override {
    JobRanks ranks = model_.job_ranks;
    if (model_.extra_claims.contains(node_index_)) ranks.absent_ranks = model_.extra_claims.at(node_index_);
    return ranks;
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    const auto found = node_.live_processes.find(parse_numeric_name(name).value_or(UINT32_MAX));
    if (found == node_.live_processes.end()) return make_not_found_error(name);
    return std::make_shared<ProcessEntry>(model_, *found->second, nullptr);
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    std::vector<DirectoryEntry> entries;
    for (const auto& [rank, process] : node_.live_processes)
      entries.push_back({std::to_string(rank), kDirectoryAttributes});
    return entries;
  }

 private:
  Model& model_;
  uint32_t node_index_;
  const Node& node_;
};

int64_t ModelProcess::get_weight() const { return static_cast<int64_t>(hash_integer(id) >> 24); }

std::string get_node_name(uint32_t node) { return fmt::format("sim{}", node); }

Model::Model(Scheduler& scheduler, const ModelOptions& options)
    : job_ranks{.size = options.rank_count, .name = "sim"},
      scheduler_(scheduler),
      options_(options),
      symbols_(scheduler, options.node_count),
      processes_by_rank_(options.rank_count),
      nodes_(options.node_count) {
  const uint32_t block_size = (options.rank_count + options.node_count - 1) / options.node_count;
  std::vector<uint32_t> nodes(options.node_count);
  std::iota(nodes.begin(), nodes.end(), 0);
  if (options.is_shuffled) std::ranges::sort(nodes, {}, hash_integer);
  for (uint32_t rank = 0; rank < options.rank_count; ++rank) {
    spawn_process(nodes[options.is_cyclic ? rank % options.node_count : rank / block_size], rank);
  }
}

class Model::UploadEntry final : public Entry {
 public:
  UploadEntry(Model& model, uint32_t node) : model_(model), node_(node) {}

  Attributes get_attributes() const override { return {FileType::kFile, /*is_writable=*/true}; }
  Status write(const WriteRequest& request, Blocking /*blocking*/) override {
    model_.on_upload(node_, request.data);
    return {};
  }

 private:
  Model& model_;
  uint32_t node_;
};

EntryPointer Model::create_root(uint32_t node) {
  const NamedEntry jobs{"jobs", make_fixed_directory({{"sim", std::make_shared<JobDirectory>(*this, node)}})};
  const NamedEntry upload{"upload",
                          make_fixed_directory({{"file", std::make_shared<UploadEntry>(*this, node)}})};
  const NamedEntry own_directory{get_node_name(node), make_fixed_directory({jobs, upload})};
  std::vector<NamedEntry> files;
  if (has_data_file(node))
    files.push_back({"file", make_generated_file([](Blocking) { return std::string("data"); })});
  const EntryPointer views =
      make_fixed_directory({{"data", make_fixed_directory(files)},
                            {"job", select_subtree(make_fixed_directory({jobs}), {"jobs", "sim"})}});
  return make_fixed_directory({jobs, {"nodes", make_fixed_directory({own_directory})}, {"views", views}});
}

ModelProcess& Model::spawn_process(uint32_t node, uint32_t rank) {
  if (!processes_by_rank_[rank].empty()) end_process(rank);
  processes_.push_back({.id = static_cast<uint32_t>(processes_.size()),
                        .node = node,
                        .rank = rank,
                        .start_step = scheduler_.take_step()});
  processes_by_rank_[rank].push_back(&processes_.back());
  nodes_[node].live_processes[rank] = &processes_.back();
  return processes_.back();
}

void Model::end_process(uint32_t rank) {
  ModelProcess& process = get_latest_process(rank);
  if (process.exit_step != kNoStep) return;
  scheduler_.print_trace("rank {} on sim{} exits", rank, process.node);
  process.exit_step = scheduler_.take_step();
  nodes_[process.node].live_processes.erase(rank);
}

Bytes Model::read_file(ModelProcess& process, bool is_status) {
  const auto content =
      is_status ? std::make_shared<const std::string>(fmt::format("weight: {}\n", process.get_weight()))
                : get_stack(process);
  scheduler_.block_worker_until(process.stuck_until);
  if (options_.should_log_reads) process.reads.push_back({scheduler_.take_step(), content});
  return {*content, content};
}

void Model::write_mark(ModelProcess& process, OperationIndex operation) {
  const auto apply_write = [this, &process, operation, crash_count = nodes_[process.node].crash_count] {
    if (nodes_[process.node].crash_count != crash_count) return;
    scheduler_.print_trace("rank {} on sim{} applies write {}", process.rank, process.node, operation);
    on_write(process, operation);
    for (const auto& weak_queue : process.event_queues) {
      if (const auto queue = weak_queue.lock()) queue->add_event({fmt::format("mark {}", operation)});
    }
    process.writes.emplace(operation, scheduler_.take_step());
  };
  if (process.stuck_until <= scheduler_.get_time()) return apply_write();
  scheduler_.block_worker_until(process.stuck_until);
  scheduler_.schedule_at(process.stuck_until, apply_write);
}

// Consecutive versions share all but one class, so a read mixes cached and new contents.
std::shared_ptr<const std::string> Model::get_stack(const ModelProcess& process) {
  const uint64_t version = stack_version_ + process.writes.size();
  const uint64_t stack_class = version + hash_integer(version << 32 | process.id) % options_.class_count;
  auto& stack = stacks_[stack_class];
  if (!stack)
    stack = std::make_shared<const std::string>(
        fmt::format("main\n{:_<{}}\n", stack_class, options_.stack_bytes));
  return stack;
}

}  // namespace tgfs::simulation
