#include "vfs/fuse/connection_record.h"

#include <linux/fuse.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tgfs::fuse {
namespace {

constexpr int kGenerationShift = 44;

// The poll slots follow. Each is the kernel's ID of a polled file, or 0.
struct RecordHeader {
  uint64_t generation = 0;
  uint64_t init_size = 0;
  std::array<char, 1024> init_request{};
};

// The body of each starts with the handle.
constexpr std::array kHandleOpcodes{FUSE_READ,  FUSE_WRITE,   FUSE_RELEASE,    FUSE_FSYNC,
                                    FUSE_FLUSH, FUSE_READDIR, FUSE_RELEASEDIR, FUSE_FSYNCDIR,
                                    FUSE_GETLK, FUSE_SETLK,   FUSE_SETLKW,     FUSE_IOCTL,
                                    FUSE_POLL,  FUSE_LSEEK,   FUSE_FALLOCATE,  FUSE_READDIRPLUS};

off_t get_slot_offset(size_t index) {
  return static_cast<off_t>(sizeof(RecordHeader) + index * sizeof(uint64_t));
}

template <typename Value>
Value read_prefix(std::string_view bytes) {
  Value value{};
  std::memcpy(&value, bytes.data(), std::min(bytes.size(), sizeof value));
  return value;
}

}  // namespace

Result<ConnectionRecord> ConnectionRecord::create(std::string_view init_request) {
  ConnectionRecord record{FileDescriptor(::memfd_create("tgfs-mount", MFD_CLOEXEC))};
  RecordHeader header;
  header.init_size = init_request.copy(header.init_request.data(), header.init_request.size());
  if (!record.file_ || ::pwrite(record.file_.get(), &header, sizeof header, 0) != sizeof header)
    return make_system_error("cannot create the mount's record");
  return record;
}

Result<ConnectionRecord> ConnectionRecord::resume(FileDescriptor file) {
  ConnectionRecord record{std::move(file)};
  RecordHeader header;
  if (::pread(record.file_.get(), &header, sizeof header, 0) != sizeof header)
    return make_system_error("cannot read the mount's record");
  record.generation_ = ++header.generation;
  record.init_request_.assign(header.init_request.data(), header.init_size);
  if (::pwrite(record.file_.get(), &header.generation, sizeof header.generation, 0) < 0)
    return make_system_error("cannot write the mount's record");
  return record;
}

uint64_t ConnectionRecord::get_base_id() const { return (generation_ << kGenerationShift) + FUSE_ROOT_ID; }

void ConnectionRecord::wake_inherited_polls(int device) {
  struct {
    fuse_out_header header;
    fuse_notify_poll_wakeup_out body;
  } notification{{.len = sizeof notification, .error = FUSE_NOTIFY_POLL}, {}};
  for (size_t index = 0;
       ::pread(file_.get(), &notification.body.kh, sizeof notification.body.kh, get_slot_offset(index)) > 0;
       ++index)
    std::ignore = ::write(device, &notification, sizeof notification);
  std::ignore = ::ftruncate(file_.get(), get_slot_offset(0));
}

// A request without a handle needs no check: an unknown inode gives ESTALE, and the kernel walks the path
// again.
bool ConnectionRecord::intercept_request(int device, std::string_view request) {
  const auto header = read_prefix<fuse_in_header>(request);
  if (std::ranges::count(kHandleOpcodes, static_cast<fuse_opcode>(header.opcode)) == 0) return false;
  const std::string_view body = request.substr(sizeof header);
  const auto handle = read_prefix<uint64_t>(body);
  if (handle >> kGenerationShift != generation_) {
    const fuse_out_header reply{.len = sizeof reply, .error = -ENOTCONN, .unique = header.unique};
    std::ignore = ::write(device, &reply, sizeof reply);
    return true;
  }
  if (header.opcode == FUSE_POLL) add_poll(handle, read_prefix<fuse_poll_in>(body).kh);
  if (header.opcode == FUSE_RELEASE) remove_poll(handle);
  return false;
}

void ConnectionRecord::add_poll(uint64_t handle, uint64_t poll_id) {
  const size_t index = free_poll_slots_.empty() ? poll_slots_.size() : free_poll_slots_.back();
  if (!poll_slots_.emplace(handle, index).second) return;
  if (!free_poll_slots_.empty()) free_poll_slots_.pop_back();
  write_poll_slot(index, poll_id);
}

void ConnectionRecord::remove_poll(uint64_t handle) {
  const auto removed = poll_slots_.extract(handle);
  if (removed.empty()) return;
  free_poll_slots_.push_back(removed.mapped());
  write_poll_slot(removed.mapped(), 0);
}

void ConnectionRecord::write_poll_slot(size_t index, uint64_t poll_id) {
  std::ignore = ::pwrite(file_.get(), &poll_id, sizeof poll_id, get_slot_offset(index));
}

}  // namespace tgfs::fuse
