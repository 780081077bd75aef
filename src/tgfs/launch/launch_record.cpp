#include "tgfs/launch/launch_record.h"

#include <filesystem>
#include <future>

#include "provider/exports/inode.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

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

Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record) {
  return session.save_state(SavedState::kLaunchRecord, encode_value(record));
}

LaunchRecord load_launch_record(const SessionDirectory& session) {
  return session.load_state(SavedState::kLaunchRecord)
      .and_then(decode_value<LaunchRecord>)
      .value_or(LaunchRecord{});
}

Status save_inherited_hosts(const SessionDirectory& session, std::vector<std::string> hosts) {
  LaunchRecord record = load_launch_record(session);
  record.inherited_hosts = std::move(hosts);
  return save_launch_record(session, record);
}

Result<SessionDirectory> open_original_directory(const SessionDirectory& session) {
  return SessionDirectory::open(get_tag_path(load_launch_record(session).session_tag));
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
