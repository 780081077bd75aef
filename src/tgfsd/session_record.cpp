#include "tgfsd/session_record.h"

#include <openssl/sha.h>

#include <filesystem>

#include "base/common/file_descriptor.h"
#include "base/common/thread_pool.h"
#include "base/sets/name_table.h"
#include "runtime/session/private_file.h"
#include "runtime/session/trusted_path.h"

namespace tgfs {
namespace {

constexpr std::string_view kFormatName = "tgfs session record ";
constexpr std::string_view kFormatHeader = "tgfs session record 3\n";
// The key may be on a shared file system that hangs.
constexpr Duration kKeyPathTimeout = std::chrono::seconds(2);

struct FileContent {
  uint64_t session_id = 0;
  PlanSummary summary;
  std::vector<std::pair<uint64_t, std::string>> names_by_generation;  // Folded.

  TGFS_FIELDS(session_id, summary, names_by_generation)
};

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
  if (!bytes.starts_with(kFormatName)) return make_error(EINVAL, "it has no header");
  // The daemons of another format run another protocol version, and cannot join.
  if (!bytes.starts_with(kFormatHeader)) return RosterRecord{};
  const auto content = decode_value<FileContent>(bytes.substr(kFormatHeader.size()));
  if (!content) return forward_error(content);
  RosterRecord record{content->session_id, content->summary};
  uint64_t node_count = 0;
  for (const auto& [generation, folded_names] : content->names_by_generation) {
    const auto names = NameSet::parse(folded_names);
    if (!names) return forward_error(names);
    for (const NameRun& run : record.node_names[generation] = names->get_runs()) node_count += run.count;
    if (node_count > kMaxSavedNodeCount)
      return make_error(E2BIG, "more than {} node names", kMaxSavedNodeCount);
  }
  return record;
}

std::string encode_record(const RosterRecord& record) {
  FileContent content{record.session_id, record.summary};
  for (const auto& [generation, runs] : record.node_names) {
    const NameTable names(runs);
    content.names_by_generation.emplace_back(generation,
                                             names.format_names(RangeSet::from_range(0, names.size())));
  }
  return std::string(kFormatHeader) + encode_value(content);
}

}  // namespace

SessionRecord::SessionRecord(const std::string& key_file, const SessionKey& key, const std::string& address)
    : has_key_path_(!key_file.empty()) {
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
    if (std::tie(record->summary.version, record->summary.roster.version) >
        std::tie(newest.summary.version, newest.summary.roster.version))
      newest = std::move(*record);
  }
  return newest;
}

Status SessionRecord::save_record(const RosterRecord& record) {
  const std::lock_guard lock(mutex_);
  bytes_ = encode_record(record);
  return write_file();
}

void SessionRecord::renew_record() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && !bytes_.empty()) std::ignore = write_file();
}

Status SessionRecord::write_file() {
  if (is_removed_) return {};
  const auto is_done = [this](Duration timeout) {
    return key_path_write_.wait_for(timeout) == std::future_status::ready;
  };
  if (has_key_path_ && (!key_path_write_.valid() || is_done({}))) {
    const auto write =
        std::make_shared<std::packaged_task<Status()>>([path = paths_.front(), bytes = bytes_] {
          return write_private_file(path, bytes, IfExists::kReplace);
        });
    key_path_write_ = write->get_future();
    get_background_threads().submit_job([write] { (*write)(); });
    if (is_done(kKeyPathTimeout) && key_path_write_.get()) return {};
  }
  std::vector<std::string> causes;
  for (const std::string& path : std::span(paths_).subspan(has_key_path_ ? 1 : 0)) {
    const Status status = write_private_file(path, bytes_, IfExists::kReplace);
    if (status) return {};
    causes.push_back(status.error().message);
  }
  return make_error(EIO, "cannot record the session: {}", fmt::join(causes, "; "));
}

void SessionRecord::remove_record(std::optional<uint64_t> session_id) {
  const std::lock_guard lock(mutex_);
  is_removed_ = true;
  // The path that may hang is the last.
  for (auto path = paths_.rbegin(); path != paths_.rend(); ++path) {
    if (key_path_write_.valid() && &*path == paths_.data()) key_path_write_.wait();
    if (!session_id ||
        parse_record(read_own_file(*path).value_or("")).value_or(RosterRecord{}).session_id == session_id)
      unlink(path->c_str());
  }
}

void remove_session_record(const SessionDirectory& session) {
  const Result<SessionKey> key = load_key(session.find_key_file());
  Roster roster;
  if (!key || !roster.restore_daemons(session.load_state(SavedState::kRoster).value_or(""))) return;
  SessionRecord(session.load_state(SavedState::kKeyFile).value_or(""), *key,
                session.load_state(SavedState::kAddress).value_or(""))
      .remove_record(roster.get_session_id());
}

}  // namespace tgfs
