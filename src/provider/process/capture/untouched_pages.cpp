#include "provider/process/capture/untouched_pages.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

namespace tgfs::process {

size_t UntouchedPages::read_bytes(uint64_t address, std::span<std::byte> buffer, DirectReader read_directly) {
  size_t done = 0;
  while (done < buffer.size() && select_mapping(address + done)) {
    const uint64_t start = address + done;
    const std::span part = buffer.subspan(done, std::min(buffer.size() - done, mapping_.end - start));
    size_t size = part.size();
    if (source_ == Source::kProcess) size = read_directly(start, part);
    if (source_ == Source::kZeros) std::ranges::fill(part, std::byte());
    if (source_ == Source::kFile) {
      const auto offset = static_cast<off_t>(mapping_.file_offset + (start - mapping_.start));
      const ssize_t file_size = pread(file_.get(), part.data(), part.size(), offset);
      // The rest of the file's last page is mapped, and has zeros.
      const size_t excess = (start + std::max<ssize_t>(file_size, 0)) % getpagesize();
      size = file_size <= 0 ? 0 : std::min(size, file_size + (excess == 0 ? 0 : getpagesize() - excess));
      if (size != 0) std::ranges::fill(part.first(size).subspan(file_size), std::byte());
    }
    done += size;
    if (size < part.size()) break;
  }
  return done;
}

bool UntouchedPages::select_mapping(uint64_t address) {
  if (mapping_.start <= address && address < mapping_.end) return true;
  const std::string maps_name = fmt::format("task/{}/maps", thread_id_);
  const auto queried = process_->open_file(maps_name).and_then(
      [&](const FileDescriptor& file) { return query_mapping(file, address); });
  if (!queried && queried.error().code == ENOENT) return false;
  const std::vector<Mapping> mappings =
      queried ? std::vector{*queried} : parse_mappings(process_->read_file(maps_name).value_or(""));
  const Mapping* mapping = find_mapping(mappings, address);
  if (mapping == nullptr) return false;
  mapping_ = *mapping;
  file_.reset();
  // The kernel's own mappings, such as the vDSO, are not writable. The first System V segment has the inode
  // 0.
  source_ = mapping_.device == 0 && mapping_.is_writable ? Source::kZeros : Source::kProcess;
  if (!is_memory_file()) return true;
  const FileDescriptor inode = find_file();
  // A removed program has no name to open. Its pages exist, so a read allocates none.
  if (!inode && !mapping_.is_shared) return true;
  // A container has its devices in a tmpfs.
  if (struct stat status{}; fstat(inode.get(), &status) == 0 && !S_ISREG(status.st_mode)) return true;
  source_ = Source::kFile;
  if (inode) file_.reset(open(get_descriptor_path(inode).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return true;
}

bool UntouchedPages::is_memory_file() const {
  if (mapping_.device == 0 || major(mapping_.device) != 0) return false;
  const std::string device = fmt::format(" 0:{} ", minor(mapping_.device));
  const auto mounts = process_->read_thread_file(thread_id_, "mountinfo");
  if (!mounts) return true;
  for (const std::string_view line : split_fields(*mounts, '\n')) {
    if (line.find(device) == line.npos) continue;
    return std::ranges::any_of(std::array{" - tmpfs ", " - hugetlbfs ", " - ramfs "},
                               [&](std::string_view type) { return line.find(type) != line.npos; });
  }
  // Anonymous shared memory, System V segments and memfd files are on mounts of the kernel's own.
  return mapping_.path.ends_with(" (deleted)") || mapping_.path.starts_with("[anon_shmem:");
}

FileDescriptor UntouchedPages::find_file() const {
  const auto open_inode = [&](const std::string& name) {
    FileDescriptor inode(openat(process_->get_directory(), name.c_str(), O_PATH | O_CLOEXEC));
    struct stat status {};
    const bool is_mapped = fstat(inode.get(), &status) == 0 && status.st_dev == mapping_.device &&
                           status.st_ino == mapping_.inode;
    return is_mapped ? std::move(inode) : FileDescriptor();
  };
  if (!mapping_.path.ends_with(" (deleted)"))
    return open_inode(fmt::format("task/{}/root{}", thread_id_, mapping_.path));
  const auto descriptors = list_ids(fmt::format("/proc/{}/fd", thread_id_).c_str());
  for (const int descriptor : descriptors.value_or(std::vector<pid_t>())) {
    const std::string name = fmt::format("task/{}/fd/{}", thread_id_, descriptor);
    if (process_->read_link(name) != mapping_.path) continue;
    if (FileDescriptor inode = open_inode(name)) return inode;
  }
  return {};
}

}  // namespace tgfs::process
