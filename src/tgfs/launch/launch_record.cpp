#include "tgfs/launch/launch_record.h"

#include "base/common/parsing.h"
#include "protocol/overlay/roster_format.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

constexpr std::string_view kRecordHeader = "tgfs launch 2\n";

}  // namespace

void Remnant::add_removed_daemon(const DaemonIdentity& daemon) {
  is_unconfirmed = is_removed = daemon.role == Role::kNode;
  // Without its host, `tgfs down` only sends it an exit, and never kills it.
  if (daemon.incarnation != 0) daemons.emplace_back(daemon).host.clear();
}

void RemnantTable::encode(ByteWriter& writer) const { writer.write(static_cast<const map&>(*this)); }

void RemnantTable::decode(ByteReader& reader) {
  std::vector<std::pair<std::string, Remnant>> entries;
  reader.read(entries);
  insert(entries.begin(), entries.end());
}

std::optional<RemoteFrontEnd> LaunchRecord::find_peer() const {
  if (!plan || plan->has_remote_front_end() || front_ends.empty() || front_ends.front().address.empty())
    return std::nullopt;
  return front_ends.front();
}

LaunchRecord decode_launch_record(std::string_view bytes) {
  const LaunchRecord damaged_record{.is_damaged = true};
  return consume_prefix(bytes, kRecordHeader) ? decode_value<LaunchRecord>(bytes).value_or(damaged_record)
                                              : damaged_record;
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
  // Only `tgfs up` starts a forwarder, so its directory had a record.
  if (!session.has_state(SavedState::kLaunchRecord))
    return {.is_damaged = session.has_state(SavedState::kForwarded)};
  LaunchRecord record = decode_launch_record(session.load_state(SavedState::kLaunchRecord).value_or(""));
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

LaunchRecord make_peer_record(const SessionDirectory& session, LaunchRecord record,
                              const std::string& peer_host) {
  record.front_ends = {{std::exchange(record.own_host, peer_host), session.get_path(), get_tgfs_path(),
                        session.load_state(SavedState::kAddress).value_or("")}};
  if (record.plan) record.plan->mount_point.clear();
  return record;
}

std::string get_session_tag(const SessionDirectory& session) {
  // A daemon replaces a deleted marker with a new ID.
  std::string session_id = load_launch_record(session).session_id;
  return session_id.empty() ? session.load_session_id() : session_id;
}

}  // namespace tgfs
