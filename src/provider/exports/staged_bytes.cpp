#include "provider/exports/staged_bytes.h"

#include <algorithm>

#include "provider/exports/temporary_name.h"

namespace tgfs {
namespace {

Result<FileDescriptor> open_unnamed_file(const InodePointer& directory) {
  constexpr int kFlags = O_RDWR | O_EXCL | O_CLOEXEC;
  constexpr mode_t kMode = S_IRUSR | S_IWUSR;
  FileDescriptor file(openat(directory->get_descriptor(), ".", kFlags | O_TMPFILE, kMode));
  if (file) return file;
  if (errno != EOPNOTSUPP) return make_system_error("create a temporary file");
  // The name's destructor unlinks the file. NFS and FUSE remove it at its close, also after a crash.
  const auto name = TemporaryName::reserve_in(directory);
  if (!name) return forward_error(name);
  file.reset(openat(directory->get_descriptor(), (*name)->get_text(), kFlags | O_CREAT, kMode));
  if (!file) return make_system_error("create a temporary file");
  return file;
}

}  // namespace

StagedBytes::~StagedBytes() {
  if (file_) run_detached([descriptor = file_.release()] { close(descriptor); });
}

Status StagedBytes::open_temporary_file() {
  if (file_) return {};
  Result<FileDescriptor> file = open_unnamed_file(directory_);
  // A writable file can be in a directory that is not writable.
  if (!file && (file.error().code == EACCES || file.error().code == EPERM || file.error().code == EROFS))
    file = Inode::pin_path(AT_FDCWD, "/tmp", O_DIRECTORY, Blocking::kAllowed).and_then(open_unnamed_file);
  if (!file) return forward_error(file);
  return check_descriptor_reserve(*file, "a temporary file").map([&] { file_ = std::move(*file); });
}

Status StagedBytes::write_data(std::string_view data, uint64_t offset) {
  if (data.empty()) return {};
  const uint64_t end = offset + data.size();
  if (Status status = open_temporary_file(); !status) return status;
  if (lseek(file_.get(), static_cast<off_t>(offset), SEEK_SET) < 0) return make_system_error("lseek");
  if (Status status = write_all(file_.get(), data); !status) return status;
  // A network file system reports a full disk only at a close.
  if (!directory_->is_local() && close(dup(file_.get())) != 0) return make_system_error("write");
  size_ = std::max(get_size(), end);
  return {};
}

Status StagedBytes::set_size(uint64_t size) {
  if (size_ == size) return {};
  if (Status status = open_temporary_file(); !status) return status;
  if (ftruncate(file_.get(), static_cast<off_t>(size)) != 0) return make_system_error("ftruncate");
  size_ = size;
  return {};
}

Result<std::string> StagedBytes::read_bytes(uint64_t offset, uint64_t length) const {
  std::string bytes(std::min(length, size_ - std::min(get_size(), offset)), '\0');
  for (size_t size = 0; size < bytes.size();) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(file_.get(), &bytes[size], bytes.size() - size, static_cast<off_t>(offset + size)));
    if (count < 0) return make_system_error("read the staged bytes");
    if (count == 0) return make_error(EIO, "the staged bytes end at {} of {}", offset + size, get_size());
    size += count;
  }
  return bytes;
}

Result<Range> StagedBytes::find_data(uint64_t offset) const {
  const off_t begin = lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
  if (begin < 0 && errno == ENXIO) return Range{size_, size_};
  const off_t end = begin < 0 ? begin : lseek(file_.get(), begin, SEEK_HOLE);
  if (end < 0) return make_system_error("lseek");
  // A failed write may have left bytes beyond the size.
  return Range{std::min<uint64_t>(begin, size_), std::min<uint64_t>(end, size_)};
}

Result<uint64_t> StagedBytes::count_equal_bytes(FileReader& reader) const {
  for (uint64_t end = 0;; end += kCopyChunkBytes) {
    const Result<std::string> staged = read_bytes(end, kCopyChunkBytes);
    const Result<std::string> other = staged ? reader.read_bytes(end, staged->size()) : staged;
    if (!other) return forward_error(other);
    if (other->size() < kCopyChunkBytes || *other != *staged)
      return end + (std::ranges::mismatch(*other, *staged).in1 - other->begin());
  }
}

void StagedBytes::release_range(uint64_t offset, uint64_t length) {
  // Only a whole block is freed.
  const uint64_t hole_length = offset + length == size_ ? length + kCopyChunkBytes : length;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(hole_length));
}

void StagedBytes::clear_bytes() {
  file_.reset();
  size_ = 0;
}

}  // namespace tgfs
