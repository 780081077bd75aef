#include "protocol/node_server/member_calls.h"

namespace tgfs {

WriteAccess get_write_access(std::span<const EntryPointer> files) {
  WriteAccess access = WriteAccess::kNone;
  for (const EntryPointer& file : files) {
    if (!file->get_attributes().is_writable) continue;
    // The only writable file of a process is `ctl`.
    if (!file->is_shareable()) return WriteAccess::kData;
    access = WriteAccess::kControlCommands;
  }
  return access;
}

uint64_t MemberCalls::get_ordering_key(size_t index) const {
  const EntryPointer& member = (*members_)[index];
  const uint64_t key = member->get_call_key(relative_path_);
  return key != 0 ? key : std::hash<EntryPointer>{}(member);
}

// The buffers of reads limit their number.
uint64_t MemberCalls::get_device_id(size_t index) const {
  if (!std::holds_alternative<WriteRequest>(access_)) return 0;
  return (*members_)[index]->get_device_id();
}

Result<Bytes> MemberCalls::run_call(size_t index, Blocking blocking) {
  if (relative_path_.empty()) return access_file(index, *(*members_)[index], blocking);
  return find_file(index, blocking).and_then([&](const EntryPointer& file) {
    return access_file(index, *file, blocking);
  });
}

Result<EntryPointer> MemberCalls::find_file(size_t index, Blocking blocking) const {
  Result<EntryPointer> file = (*members_)[index];
  for (const std::string& name : relative_path_) {
    if (file) file = (*file)->find_child(name, blocking);
  }
  return file;
}

Result<Bytes> MemberCalls::access_file(size_t index, Entry& file, Blocking blocking) {
  if (const auto* reader = std::get_if<MemberReader>(&access_)) {
    return (*reader)(suspended_reads_, index, file, blocking);
  }
  const auto& request = std::get<WriteRequest>(access_);
  if (const Status status = request.check_expiry(); !status) return forward_error(status);
  if (request.mode == WriteMode::kDiscard && !file.get_size())
    return make_error(EINPROGRESS,
                      "the write was abandoned, and only a file of `files/` can discard its start");
  if (!has_data(request.mode) && !file.get_size()) return Bytes{};
  return file.write(request, blocking).map([] { return Bytes{}; });
}

}  // namespace tgfs
