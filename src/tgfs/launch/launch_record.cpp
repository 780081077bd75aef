#include "tgfs/launch/launch_record.h"

#include <filesystem>

#include "tgfs/launch/session_processes.h"

namespace tgfs {

Status save_launch_record(const SessionDirectory& session, const LaunchRecord& record) {
  return session.save_state(SavedState::kLaunchRecord, encode_value(record));
}

LaunchRecord load_launch_record(const SessionDirectory& session) {
  return session.load_state(SavedState::kLaunchRecord)
      .and_then(decode_value<LaunchRecord>)
      .value_or(LaunchRecord{});
}

std::string get_launch_tag(const SessionDirectory& session) {
  std::string tag = load_launch_record(session).session_tag;
  if (tag.empty()) return get_session_tag(session);
  // The tag belongs to the session at the original path, if there is one. This directory is then a copy, or
  // that session has taken over its stopped processes.
  const std::string original_path = tag.substr(tag.find(':') + 1);
  if (std::error_code error; std::filesystem::equivalent(original_path, session.get_path(), error))
    return tag;
  const Result<SessionDirectory> original = SessionDirectory::open(original_path);
  return original && load_launch_record(*original).session_tag == tag ? get_session_tag(session) : tag;
}

}  // namespace tgfs
