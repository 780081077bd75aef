#include "provider/exports/inode_state.h"

#include <map>

#include "base/common/memory_budget.h"
#include "provider/exports/running_commit.h"

namespace tgfs {
namespace {

// One system call appends this much, so no other process's append comes between these bytes.
constexpr uint64_t kMaxAppendBytes = uint64_t{16} << 20;

using InodeKey = std::pair<dev_t, ino_t>;

struct Registry {
  std::mutex mutex;
  std::map<InodeKey, std::weak_ptr<InodeState>> states;
};

// Never destroyed, because a blocked worker thread can outlive `main`.
Registry& get_registry() {
  static Registry& registry = *new Registry;
  return registry;
}

// Counts the buffers above kCopyChunkBytes, which may take half of the daemon's budget. A commit can do
// without one, whereas the next request of another write fails without memory.
const std::shared_ptr<MemoryBudget>& get_append_buffer_budget() {
  // Never destroyed, as the registry.
  static const auto& budget = *new std::shared_ptr(std::make_shared<MemoryBudget>());
  return budget;
}

InodeKey get_inode_key(const Inode& inode) { return {inode.get_status().st_dev, inode.get_status().st_ino}; }

}  // namespace

std::shared_ptr<InodeState> InodeState::share_state(const InodePointer& inode) {
  const std::scoped_lock lock(get_registry().mutex);
  std::weak_ptr<InodeState>& shared = get_registry().states[get_inode_key(*inode)];
  std::shared_ptr<InodeState> state = shared.lock();
  if (!state) shared = state = std::make_shared<InodeState>(inode);
  return state;
}

InodeState::~InodeState() {
  const std::scoped_lock lock(get_registry().mutex);
  const auto position = get_registry().states.find(get_inode_key(*inode_));
  if (position != get_registry().states.end() && position->second.expired())
    get_registry().states.erase(position);
}

std::vector<std::shared_ptr<StagedReplacement>> InodeState::list_replacements() {
  std::vector<std::shared_ptr<StagedReplacement>> replacements;
  replacements_.remove_if([&](const std::weak_ptr<StagedReplacement>& entry) {
    const std::shared_ptr<StagedReplacement> replacement = entry.lock();
    if (replacement) replacements.push_back(replacement);
    return !replacement;
  });
  return replacements;
}

std::shared_ptr<StagedReplacement> InodeState::create_replacement(
    InodePointer directory, std::shared_ptr<const WritableInode> target) {
  ++replacement_count_;
  std::shared_ptr<StagedReplacement> replacement(
      new StagedReplacement(std::move(directory), std::move(target)), [this](const StagedReplacement* ended) {
        --replacement_count_;
        delete ended;
      });
  replacements_.remove_if([](const auto& entry) { return entry.expired(); });
  replacements_.push_back(replacement);
  return replacement;
}

Status InodeState::commit_replacement(StagedReplacement& replacement, const WriteRequest& request) {
  return replacement.commit_content(request).map([&] {
    for (const auto& other : list_replacements()) {
      if (other.get() != &replacement) other->record_commit(replacement);
    }
  });
}

void InodeState::add_appends(std::shared_ptr<StagedAppends> appends) {
  appends_.push_back(std::move(appends));
  has_staged_appends_ = true;
}

void InodeState::remove_appends(const std::shared_ptr<StagedAppends>& appends) {
  appends_.remove(appends);
  has_staged_appends_ = !appends_.empty();
}

Status InodeState::commit_appends(StagedAppends& appends, uint64_t end) {
  const RunningCommit commit;
  const uint64_t size = end - std::min<uint64_t>(end, appends.committed_size);
  MemoryReservation memory(get_process_budget(), MemoryUse::kFileContent);
  MemoryReservation share(get_append_buffer_budget());
  share.force_size(size > kCopyChunkBytes ? std::min(size, kMaxAppendBytes) : 0);
  if (share.get_budget()->get_used_bytes() > memory.get_budget()->get_limit_bytes() / 2 ||
      !memory.resize(std::min(size, kMaxAppendBytes))) {
    share.force_size(0);
    memory.force_size(std::min(size, kCopyChunkBytes));
  }
  while (appends.status && appends.committed_size < end) {
    const uint64_t offset = appends.committed_size;
    appends.status = mark_unknown(appends.bytes.read_bytes(offset, std::min(memory.size(), end - offset))
                                      .and_then([&](const std::string& data) {
                                        appends.bytes.release_range(offset, data.size());
                                        appends.committed_size += data.size();
                                        return append_data(*appends.target, data);
                                      })
                                      .map([&](uint64_t file_end) {
                                        if (!appends.first_commit_end) appends.first_commit_end = file_end;
                                      }));
    RunningCommit::record_progress();
  }
  return appends.status;
}

void InodeState::commit_earlier_appends(TimePoint time) {
  for (const auto& appends : appends_) {
    if (appends->last_write_time < time && !appends->is_running_copy)
      std::ignore = commit_appends(*appends, appends->returned_size);
  }
}

void InodeState::commit_all_appends() {
  for (const auto& appends : appends_) std::ignore = commit_appends(*appends, appends->returned_size);
}

Result<uint64_t> InodeState::append_data(const WritableInode& target, std::string_view data) {
  return target.append_data(data).map([&](uint64_t end) {
    for (const auto& replacement : list_replacements()) replacement->record_append(data, end);
    return end;
  });
}

Status InodeState::change_range(const WritableInode& target, uint64_t end,
                                const std::function<Status(const FileDescriptor&)>& change,
                                const std::function<Status(StagedBytes&)>& apply) {
  return target.change_file(/*is_append=*/false, change).map([&] {
    for (const auto& replacement : list_replacements()) replacement->record_change(apply, end);
  });
}

void finish_commits(Duration stall_timeout) {
  std::vector<std::shared_ptr<InodeState>> states;
  std::unique_lock lock(get_registry().mutex);
  for (const auto& [key, state] : get_registry().states) states.push_back(state.lock());
  lock.unlock();
  for (const auto& state : states) {
    if (!state || !state->has_staged_appends()) continue;
    run_detached([state, commit = std::make_shared<RunningCommit>()] {
      const auto inode_lock = state->lock_inode();
      state->commit_all_appends();
    });
  }
  wait_for_running_commits(stall_timeout);
}

}  // namespace tgfs
