#include "provider/exports/staged_writes.h"

#include <map>
#include <mutex>

#include "base/common/memory_budget.h"
#include "provider/exports/staged_file.h"

namespace tgfs {
namespace {

constexpr uint64_t kMinBufferBytes = uint64_t{1} << 20;
// One system call appends this much, so no other process's append comes between these bytes.
constexpr uint64_t kMaxAppendBytes = uint64_t{16} << 20;
// A file that has these bytes before its old end is taken to have only grown.
constexpr uint64_t kOldEndBytes = 4096;

struct Replacements {
  std::mutex mutex;
  std::multimap<uint64_t, std::weak_ptr<StagedWrites>> by_key;
};

// Never destroyed, because a blocked worker thread can outlive `main`.
Replacements& get_replacements() {
  static Replacements& replacements = *new Replacements;
  return replacements;
}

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

Digest compute_end_digest(FileReader& reader, uint64_t end) {
  const uint64_t size = std::min(end, kOldEndBytes);
  return compute_digest(reader.read_bytes(end - size, size).value_or(""));
}

// Whether `reader` has the bytes of `file` in a range. A hole matches any bytes, because another commit of
// the same content may have yet to fill it.
bool has_staged_range(FileReader& reader, const FileDescriptor& file, uint64_t begin, uint64_t end) {
  for (; begin < end; begin += kMinBufferBytes) {
    const std::string bytes = reader.read_bytes(begin, std::min(end - begin, kMinBufferBytes)).value_or("");
    std::string staged(bytes.size(), '\0');
    if (pread(file.get(), staged.data(), staged.size(), static_cast<off_t>(begin)) != std::ssize(staged) ||
        !std::ranges::equal(bytes, staged, [](char byte, char other) { return byte == other || byte == 0; }))
      return false;
  }
  return true;
}

}  // namespace

std::shared_ptr<StagedWrites> StagedWrites::create_for(Kind kind, uint64_t ordering_key,
                                                       InodePointer directory,
                                                       std::shared_ptr<const WritableInode> target) {
  std::shared_ptr<StagedWrites> staged(new StagedWrites(kind, std::move(directory), std::move(target)));
  if (kind == Kind::kAppend) return staged;
  staged->record_old_end();
  const std::scoped_lock lock(get_replacements().mutex);
  std::erase_if(get_replacements().by_key, [](const auto& entry) { return entry.second.expired(); });
  get_replacements().by_key.emplace(ordering_key, staged);
  return staged;
}

bool StagedWrites::commit_replacements(uint64_t ordering_key) {
  for (bool has_committed = false;;) {
    std::unique_lock lock(get_replacements().mutex);
    const auto entry = get_replacements().by_key.extract(ordering_key);
    lock.unlock();
    if (!entry) return has_committed;
    if (const auto staged = entry.mapped().lock(); staged && !staged->is_committed()) {
      std::ignore = staged->commit_writes();  // Its own open gets the status.
      has_committed = true;
    }
  }
}

StagedWrites::~StagedWrites() {
  if (file_) run_detached([descriptor = file_.release()] { close(descriptor); });
}

Status StagedWrites::open_temporary_file() {
  if (file_) return {};
  Result<FileDescriptor> file = open_unnamed_file(directory_);
  // A writable file can be in a directory that is not writable.
  if (!file && (file.error().code == EACCES || file.error().code == EPERM || file.error().code == EROFS))
    file = Inode::pin_path(AT_FDCWD, "/tmp", O_DIRECTORY, Blocking::kAllowed).and_then(open_unnamed_file);
  if (!file) return forward_error(file);
  file_ = std::move(*file);
  return {};
}

Status StagedWrites::write_data(std::string_view data, uint64_t offset) {
  if (data.empty()) return {};
  size_ = std::max(size_, offset + data.size());
  if (Status status = open_temporary_file(); !status) return status;
  if (lseek(file_.get(), static_cast<off_t>(offset), SEEK_SET) < 0) return make_system_error("lseek");
  if (Status status = write_all(file_.get(), data); !status) return status;
  // A network file system reports a full disk only at a close.
  return directory_->is_local() || close(dup(file_.get())) == 0 ? Status() : make_system_error("write");
}

Status StagedWrites::set_size(uint64_t size) {
  if (std::exchange(size_, size) == size) return {};
  if (Status status = open_temporary_file(); !status) return status;
  return ftruncate(file_.get(), static_cast<off_t>(size)) == 0 ? Status() : make_system_error("ftruncate");
}

Status StagedWrites::commit_writes() {
  if (commit_status_) return *commit_status_;
  const bool is_append = kind_ == Kind::kAppend;
  commit_status_ = target_->change_file(is_append, [&](const FileDescriptor& target) -> Status {
    if (is_append) return mark_unknown(move_range(target, 0, size_));
    const uint64_t own_size = size_;
    if (Status status = stage_later_bytes(); !status) return status;
    // While a job appends, the file gets its final size at once, so that the copy overwrites no further
    // append.
    const bool is_growing = size_ > own_size;
    if (ftruncate(target.get(), is_growing ? static_cast<off_t>(size_) : 0) != 0)
      return make_system_error("ftruncate");
    if (is_growing && lseek(target.get(), 0, SEEK_SET) < 0) return mark_unknown(make_system_error("lseek"));
    return mark_unknown(is_growing ? move_range(target, 0, size_) : replace_content(target));
  });
  file_.reset();
  return *commit_status_;
}

void StagedWrites::record_old_end() {
  Result<FileReader> reader = FileReader::open_inode(*target_->get_inode(), Blocking::kAllowed);
  if (!reader) return;
  old_size_ = reader->get_size();
  old_end_digest_ = compute_end_digest(*reader, old_size_);
}

// Returns the offset from which the target has bytes that are neither old nor staged, unless it has been
// rewritten. It has the staged ones if it is their source, or if another member has committed to the same
// file.
std::optional<uint64_t> StagedWrites::find_later_bytes(FileReader& reader) const {
  const uint64_t size = reader.get_size();
  const bool was_truncated = size < old_size_;
  const bool has_old_end = !was_truncated && compute_end_digest(reader, old_size_) == old_end_digest_;
  if (has_old_end)
    return has_staged_range(reader, file_, old_size_, std::min(size, size_)) ? std::max(old_size_, size_)
                                                                             : old_size_;
  // Without any staged byte, only the size shows that the old content is gone.
  const bool has_staged_bytes =
      (was_truncated || size_ > 0) && size > size_ && has_staged_range(reader, file_, 0, size_);
  return has_staged_bytes && (was_truncated || size_ >= old_size_) ? std::optional(size_) : std::nullopt;
}

// Ends with a read that finds nothing, so that only an append between two system calls is lost.
Status StagedWrites::stage_later_bytes() {
  constexpr uint64_t kMaxFurtherReadCount = 1000;  // A job may append as fast as this copies.
  Result<FileReader> reader = FileReader::open_inode(*target_->get_inode(), Blocking::kAllowed);
  std::optional<uint64_t> offset = reader ? find_later_bytes(*reader) : std::nullopt;
  for (uint64_t further_count = 0; offset && further_count < kMaxFurtherReadCount;) {
    const Result<std::string> bytes = reader->read_bytes(*offset, kMinBufferBytes);
    if (!bytes) return forward_error(bytes);
    if (bytes->empty()) break;
    if (Status status = write_data(*bytes, size_); !status) return status;
    *offset += bytes->size();
    further_count += *offset > reader->get_size() ? 1 : 0;
  }
  return {};
}

// Keeps the holes.
Status StagedWrites::replace_content(const FileDescriptor& target) const {
  for (off_t end = 0; std::cmp_less(end, size_);) {
    const off_t begin = lseek(file_.get(), end, SEEK_DATA);
    if (begin < 0 && errno == ENXIO)
      return ftruncate(target.get(), static_cast<off_t>(size_)) == 0 ? Status()
                                                                     : make_system_error("ftruncate");
    if (begin < 0 || (end = lseek(file_.get(), begin, SEEK_HOLE)) < 0 ||
        lseek(target.get(), begin, SEEK_SET) < 0)
      return make_system_error("lseek");
    if (Status status = move_range(target, begin, end); !status) return status;
  }
  return {};
}

// Writes the range at the position of `target`. Where the file system can, frees the blocks of each part
// first, so that the commit needs no further space.
Status StagedWrites::move_range(const FileDescriptor& target, uint64_t begin, uint64_t end) const {
  MemoryReservation memory(get_process_budget(), MemoryUse::kFileContent);
  if (kind_ != Kind::kAppend || !memory.resize(std::min(end - begin, kMaxAppendBytes)))
    memory.force_size(std::min(end - begin, kMinBufferBytes));
  std::string buffer(memory.size(), '\0');
  while (begin < end) {
    const auto offset = static_cast<off_t>(begin);
    const ssize_t size =
        TEMP_FAILURE_RETRY(pread(file_.get(), buffer.data(), std::min(buffer.size(), end - begin), offset));
    if (size <= 0)
      return size < 0 ? make_system_error("read") : make_error(EIO, "the staged bytes end at {}", begin);
    // Only a whole block is freed.
    const off_t hole_size = begin + size == size_ ? size + static_cast<off_t>(kMinBufferBytes) : size;
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, hole_size);
    std::string_view data(buffer.data(), size);
    if (Status status = write_all(target.get(), data); !status) return status;
    begin += size;
  }
  return {};
}

}  // namespace tgfs
