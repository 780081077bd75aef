#include "tgfsd/session_record.h"

#include <openssl/sha.h>

#include <filesystem>
#include <future>
#include <map>

#include "base/common/event_log.h"
#include "base/common/file_descriptor.h"
#include "runtime/session/private_file.h"
#include "runtime/session/trusted_path.h"

namespace tgfs {
namespace {

constexpr std::string_view kFormatHeader = "tgfs session record 2\n";
constexpr Duration kMinWriteInterval = std::chrono::milliseconds(10);
// Building a record takes time in proportion to the roster.
constexpr Duration kWriteIntervalPerDaemon = std::chrono::microseconds(10);
// A renewal repeats a write that has failed, and replaces a record that was deleted.
constexpr Duration kRenewalInterval = std::chrono::seconds(30);
constexpr Duration kRemovalTimeout = std::chrono::seconds(1);

// The summary, and the folded names of the nodes of each generation.
using FileContent = std::pair<PlanSummary, std::vector<std::pair<uint64_t, std::string>>>;

// Returns nothing unless `path` is a regular file that only this user can write.
std::optional<std::string> read_own_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      !check_private_status(status, S_IWGRP | S_IWOTH, path)) {
    return std::nullopt;
  }
  return read_file(get_descriptor_path(file)).value_or("");
}

Result<RosterRecord> parse_record(std::string_view bytes) {
  if (!bytes.starts_with(kFormatHeader)) {
    // The daemons of a record without a header run another protocol version.
    using FirstFormat =
        std::pair<std::pair<PlanVersion, std::pair<uint64_t, uint64_t>>, std::pair<uint64_t, bool>>;
    return decode_value<FirstFormat>(bytes).map(
        [](const FirstFormat& /*summary*/) { return RosterRecord{}; });
  }
  const auto content = decode_value<FileContent>(bytes.substr(kFormatHeader.size()));
  if (!content) return forward_error(content);
  RosterRecord record{content->first};
  for (const auto& [generation, folded_names] : content->second) {
    const auto names = expand_node_names(folded_names);
    if (!names) return forward_error(names);
    record.node_names.insert(record.node_names.end(), names->begin(), names->end());
    record.generations.resize(record.node_names.size(), generation);
  }
  return record;
}

void write_record(const std::vector<std::string>& paths, const RosterRecord& record) {
  std::map<uint64_t, std::vector<std::string>> names_by_generation;
  for (size_t index = 0; index < record.node_names.size(); ++index)
    names_by_generation[record.generations[index]].push_back(record.node_names[index]);
  FileContent content{record.summary, {}};
  for (const auto& [generation, names] : names_by_generation)
    content.second.emplace_back(generation, fold_names(names));
  const std::string bytes = std::string(kFormatHeader) + encode_value(content);
  std::vector<std::string> causes;
  for (const std::string& path : paths) {
    const Status status = write_private_file(path, bytes, IfExists::kReplace);
    if (status) return;
    causes.push_back(status.error().message);
  }
  log_event("cannot record the session: {}", fmt::join(causes, "; "));
}

}  // namespace

SessionRecord::SessionRecord(EventLoop& loop, const std::string& key_file, const SessionKey& key,
                             const std::string& address)
    : write_timer_(loop.create_timer([this] { write_file(); })) {
  if (std::filesystem::path path = key_file; !path.empty())
    paths_.push_back(path.replace_filename(fmt::format(".{}.session-{}", path.filename().string(), address)));
  // Other users can list these directories, so the name must not reveal the key.
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(key.data(), key.size(), digest.data());
  for (const char* directory : {"/var/tmp", "/tmp"}) {
    paths_.push_back(fmt::format("{}/.tgfs-{:02x}.session-{}", directory,
                                 fmt::join(std::span(digest).first(8), ""), address));
  }
}

Result<RosterRecord> SessionRecord::load_record() const {
  RosterRecord newest;
  for (const std::string& path : paths_) {
    const std::optional<std::string> bytes = read_own_file(path);
    if (!bytes) continue;
    auto record = parse_record(*bytes);
    if (!record) return make_error(EINVAL, "{} is damaged: {}", path, record.error().message);
    if (record->summary.version > newest.summary.version) newest = std::move(*record);
  }
  return newest;
}

void SessionRecord::schedule_write(const Roster& roster) {
  roster_ = &roster;
  const std::pair state(roster.get_epoch(), roster.get_saved_version());
  if (!write_timer_ || std::exchange(scheduled_state_, state) == state) return;
  const auto daemon_count = static_cast<int64_t>(roster.get_entries().size());
  write_timer_->set_expiry(write_time_ + kMinWriteInterval + daemon_count * kWriteIntervalPerDaemon);
}

void SessionRecord::write_file() {
  write_time_ = Clock::now();
  write_timer_->set_expiry(write_time_ + kRenewalInterval);
  // While the file system hangs, only the latest record waits.
  latest_record_ = std::make_shared<const RosterRecord>(roster_->build_record());
  writer_.submit_job([paths = paths_, weak_record = std::weak_ptr(latest_record_)] {
    if (const auto record = weak_record.lock()) write_record(paths, *record);
  });
}

void SessionRecord::remove_file() {
  write_timer_.reset();
  const auto removal = std::make_shared<std::packaged_task<void()>>([paths = paths_] {
    for (const std::string& path : paths) unlink(path.c_str());
  });
  const std::future<void> completion = removal->get_future();
  writer_.submit_job([removal] { (*removal)(); });
  completion.wait_for(kRemovalTimeout);
}

}  // namespace tgfs
