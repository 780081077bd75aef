#include "provider/process/capture/mapped_file.h"

#include <cstring>
#include <filesystem>

#include "base/common/digest.h"
#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {
namespace {

constexpr std::string_view kDeletedSuffix = " (deleted)";

bool has_headers(unwind::Memory& memory, uint64_t address, const unwind::ElfImage& expected) {
  const auto image = unwind::read_elf_image(memory, address);
  return image && image->serialize_headers() == expected.serialize_headers();
}

FileDescriptor open_for_reading(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// A shared file system shows these attributes on every host, and every write changes the change time.
std::string format_attributes(const struct statx& status) {
  return fmt::format("{} {} {}.{}", status.stx_ino, status.stx_size, status.stx_ctime.tv_sec,
                     status.stx_ctime.tv_nsec);
}

}  // namespace

bool has_linked_file(const Mapping& mapping) {
  return mapping.inode != 0 && !mapping.path.ends_with(kDeletedSuffix);
}

std::string get_file_path(const Mapping& mapping) {
  if (mapping.path == "[vdso]") return "vdso";
  return mapping.path.substr(
      0, mapping.path.size() - (mapping.path.ends_with(kDeletedSuffix) ? kDeletedSuffix.size() : 0));
}

MappedFile::MappedFile(pid_t thread_id, Mapping mapping, uint64_t header_address,
                       const unwind::ElfImage& image)
    : thread_id_(thread_id), mapping_(std::move(mapping)) {
  path = get_file_path(mapping_);
  base_address = header_address;
  load_bias = header_address - image.get_header_address();
}

Result<FileDescriptor> MappedFile::open_file() const {
  const unwind::ElfImage& image = code->get_image();
  const FileDescriptor location =
      find_candidate([&](const FileDescriptor& candidate, const struct statx& status) {
        // With a build ID, a copy that has taken the file's path is as good as the file.
        if (image.build_id.empty() && (!has_mapped_inode(status) || is_overwritten(status))) return false;
        RemoteMemory content(open_for_reading(get_descriptor_path(candidate)));
        const auto header = content.read_value<Elf64_Ehdr>(0);
        if (!header || std::memcmp(&*header, &image.header, sizeof(*header)) != 0) return false;
        // The notes are at other offsets in the file than in memory if a tool such as patchelf has moved
        // them.
        return has_mapped_inode(status) || has_headers(content, 0, image);
      });
  if (!location) return make_error(ENOENT, "the mapped file {} is deleted or unreadable", path);
  FileDescriptor file = open_for_reading(get_descriptor_path(location));
  if (!file) return make_system_error(path);
  return file;
}

std::unique_ptr<unwind::Memory> MappedFile::open_memory() const {
  auto memory = std::make_unique<RemoteMemory>(open_for_reading(get_process_path("mem")));
  if (!has_headers(*memory, base_address, code->get_image())) return nullptr;
  return memory;
}

std::string MappedFile::get_process_path(std::string_view name) const {
  return fmt::format("/proc/{}/{}", thread_id_, name);
}

FileDescriptor MappedFile::find_candidate(
    const std::function<bool(const FileDescriptor&, const struct statx&)>& is_match) const {
  if (mapping_.inode == 0) return {};
  std::vector<std::string> candidates;
  // `exe` and `map_files` reach deleted files; `map_files` needs privileges. A library must not wait for the
  // executable's file system.
  std::error_code error;
  const std::string program_path = std::filesystem::read_symlink(get_process_path("exe"), error);
  if (get_file_path({.path = program_path}) == path) candidates.push_back(get_process_path("exe"));
  candidates.push_back(get_process_path(fmt::format("map_files/{:x}-{:x}", mapping_.start, mapping_.end)));
  // `maps` shows a path from the root of the process's mount namespace, which a chroot does not change.
  const std::string root = std::filesystem::read_symlink(get_root_path(), error);
  if (root.size() > 1 && path.starts_with(root + '/'))
    candidates.push_back(get_root_path() + path.substr(root.size()));
  candidates.insert(candidates.end(), {get_root_path() + path, path});
  for (const std::string& candidate : candidates) {
    FileDescriptor location(open(candidate.c_str(), O_PATH | O_CLOEXEC));
    struct statx status {};
    if (location &&
        statx(location.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) == 0 &&
        S_ISREG(status.stx_mode) && is_match(location, status)) {
      return location;
    }
  }
  return {};
}

bool MappedFile::has_mapped_inode(const struct statx& status) const {
  // overlayfs may store a layer's number in the high bits of an inode number.
  return static_cast<uint32_t>(status.stx_ino) == static_cast<uint32_t>(mapping_.inode);
}

// The change time would not do: a new hard link changes it too.
bool MappedFile::is_overwritten(const struct statx& status) const {
  return modification_time_ && (modification_time_->tv_sec != status.stx_mtime.tv_sec ||
                                modification_time_->tv_nsec != status.stx_mtime.tv_nsec);
}

std::optional<struct statx> MappedFile::find_inode_status() const {
  std::optional<struct statx> inode_status;
  find_candidate([&](const FileDescriptor& /*candidate*/, const struct statx& status) {
    if (has_mapped_inode(status)) inode_status = status;
    return inode_status.has_value();
  });
  return inode_status;
}

std::shared_ptr<unwind::CodeFile> CodeFileTable::identify_file(MappedFile& file, unwind::ElfImage image,
                                                               FileSystemTimeout& timeout) {
  std::string description = image.serialize_headers();
  PendingCall<std::optional<struct statx>> lookup;
  if (image.build_id.empty()) {
    lookup = start_inode_lookup(file);
    if (const auto status = timeout.wait_for_result(lookup).value_or(std::nullopt)) {
      file.attributes_ = format_attributes(*status);
      description += file.attributes_;
      file.modification_time_ = status->stx_mtime;
    } else {
      // Without the attributes, nothing shows that another process has the same file.
      description += fmt::format("{} {} {}", read_file("/proc/sys/kernel/random/boot_id").value_or(""),
                                 file.thread_id_, Clock::now().time_since_epoch().count());
    }
  }
  const Digest identity = compute_digest(description);
  file.check_times =
      check_times_.find_or_create({identity, file.location, file.mapping_.device, file.mapping_.inode},
                                  [] { return std::make_shared<FileCheckTimes>(); });
  file.check_times->attributes = lookup.start_time;
  return files_.find_or_create(
      identity, [&] { return std::make_shared<unwind::CodeFile>(identity, std::move(image)); });
}

bool CodeFileTable::has_same_attributes(const MappedFile& file, FileSystemTimeout& timeout) {
  const auto lookup = start_inode_lookup(file);
  const auto status = timeout.wait_for_result(lookup).value_or(std::nullopt);
  if (!status || format_attributes(*status) != file.attributes_) return false;
  file.check_times->attributes = lookup.start_time;
  return true;
}

PendingCall<std::optional<struct statx>> CodeFileTable::start_inode_lookup(const MappedFile& file) {
  const Mapping& mapping = file.get_mapping();
  return inode_lookups_.start_call(fmt::format("{} {} {}", mapping.device, mapping.inode, mapping.path),
                                   [file] { return file.find_inode_status(); });
}

}  // namespace tgfs::process
