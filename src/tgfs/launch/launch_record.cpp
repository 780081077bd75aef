#include "tgfs/launch/launch_record.h"

#include <filesystem>
#include <future>

#include "base/common/parsing.h"
#include "protocol/overlay/roster_format.h"
#include "provider/exports/inode.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

constexpr std::string_view kRecordHeader = "tgfs launch 2\n";
constexpr Duration kRecordTimeout = std::chrono::seconds(2);

std::string get_tag_path(const std::string& tag) { return tag.substr(tag.find(':') + 1); }

std::string resolve_saved_tag(const SessionDirectory& session, std::string LaunchRecord::*field) {
  const LaunchRecord record = load_launch_record(session);
  std::string tag = record.*field;
  if (tag.empty()) return get_session_tag(session);
  // The tag belongs to the session at the original path, if that has it too. This directory is then a copy,
  // or that session has taken over its stopped processes.
  const std::string original_path = get_tag_path(record.session_tag);
  if (std::error_code error; std::filesystem::equivalent(original_path, session.get_path(), error))
    return tag;
  const Result<SessionDirectory> original = SessionDirectory::open(original_path);
  return original && load_launch_record(*original).*field == tag ? get_session_tag(session) : tag;
}

std::set<std::string> load_agent_tags(const std::set<std::string>& session_tags) {
  std::set<std::string> tags;
  for (const std::string& session_tag : session_tags) {
    if (const auto session = SessionDirectory::open(get_tag_path(session_tag)))
      tags.insert(load_launch_record(*session).agent_tag);
  }
  return tags;
}

}  // namespace

void RemnantTable::encode(ByteWriter& writer) const { writer.write(static_cast<const map&>(*this)); }

void RemnantTable::decode(ByteReader& reader) {
  std::vector<std::pair<std::string, Remnant>> entries;
  reader.read(entries);
  insert(entries.begin(), entries.end());
}

std::string encode_launch_record(const LaunchRecord& record) {
  return fmt::format("{}{}", kRecordHeader, encode_value(record));
}

Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record) {
  const bool has_workload = record.plan && record.plan->workload_text;
  return (has_workload ? session.save_state(SavedState::kWorkload, *record.plan->workload_text) : Status())
      .and_then([&] { return session.save_state(SavedState::kLaunchRecord, encode_launch_record(record)); });
}

LaunchRecord load_launch_record(const SessionDirectory& session) {
  const std::string content = session.load_state(SavedState::kLaunchRecord).value_or("");
  std::string_view bytes = content;
  if (!consume_prefix(bytes, kRecordHeader)) return {};
  LaunchRecord record = decode_value<LaunchRecord>(bytes).value_or(LaunchRecord{});
  if (record.shutdown && session.load_state(SavedState::kEpoch).value_or("") != record.shutdown->epoch)
    record.shutdown.reset();
  return record;
}

Status update_launch_record(const SessionDirectory& session,
                            const std::function<void(LaunchRecord&)>& update) {
  LaunchRecord record = load_launch_record(session);
  update(record);
  return save_launch_record(session, record);
}

Status check_same_release(const SessionDirectory& session) {
  const std::string roster = session.load_state(SavedState::kRoster).value_or("");
  const bool has_other_roster = roster.starts_with(kRosterFormatName) &&
                                roster.size() >= kRosterFormatHeader.size() &&
                                !roster.starts_with(kRosterFormatHeader);
  // A power loss can leave a file that is empty or has only zeros.
  const std::string record = session.load_state(SavedState::kLaunchRecord).value_or("");
  const bool has_other_record = record.size() >= kRecordHeader.size() && !record.starts_with(kRecordHeader) &&
                                record.find_first_not_of('\0') != std::string::npos;
  if (!has_other_roster && !has_other_record) return {};
  return make_error(EPROTO,
                    "another release of tgfs has started the session in {}; end it with that release's `tgfs "
                    "down`, or resume its processes, end its daemons and delete the directory",
                    session.get_path());
}

Result<SessionDirectory> open_original_directory(const LaunchRecord& record) {
  return SessionDirectory::open(get_tag_path(record.session_tag));
}

std::string get_launch_tag(const SessionDirectory& session) {
  return resolve_saved_tag(session, &LaunchRecord::session_tag);
}

std::string get_agent_tag(const SessionDirectory& session) {
  return resolve_saved_tag(session, &LaunchRecord::agent_tag);
}

std::string choose_agent_tag(const SessionDirectory& session) {
  std::string tag = get_session_tag(session);
  std::set<std::string> running_tags = list_running_tags();
  running_tags.erase(tag);
  if (running_tags.empty()) return tag;
  // Another session's directory can be on a hung file system.
  const auto task = std::make_shared<std::packaged_task<std::set<std::string>()>>(
      std::bind_front(load_agent_tags, std::move(running_tags)));
  std::future<std::set<std::string>> result = task->get_future();
  run_detached([task] { (*task)(); });
  if (result.wait_for(kRecordTimeout) != std::future_status::ready) return tag;
  const std::set<std::string> used_tags = result.get();
  while (used_tags.contains(tag)) tag += '+';
  return tag;
}

}  // namespace tgfs
