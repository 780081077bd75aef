#include "provider/process/capture/mapped_file.h"

#include <sys/mman.h>

#include <algorithm>
#include <filesystem>

#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {
namespace {

constexpr std::string_view kDeletedSuffix = " (deleted)";
constexpr Duration kVersionTimeout = std::chrono::seconds(1);

bool has_bytes(const FileDescriptor& file, uint64_t offset, std::string_view expected) {
  std::string bytes(expected.size(), '\0');
  return pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) > 0 && bytes == expected;
}

// Returns the paths that may lead to the file, the most reliable first.
std::vector<std::string> list_candidate_paths(const MappedFile& file) {
  if (file.mapping.inode == 0) return {};
  std::vector<std::string> paths;
  // `exe` and `map_files` reach deleted files; `map_files` needs privileges. A library must not wait for the
  // executable's file system.
  std::error_code error;
  const std::string program_link = fmt::format("/proc/{}/exe", file.thread_id);
  if (get_file_path({.path = std::filesystem::read_symlink(program_link, error)}) == file.path)
    paths.push_back(program_link);
  paths.push_back(
      fmt::format("/proc/{}/map_files/{:x}-{:x}", file.thread_id, file.mapping.start, file.mapping.end));
  // `maps` shows a path from the root of the process's mount namespace, which a chroot does not change.
  const std::string root = std::filesystem::read_symlink(file.get_root_path(), error);
  if (root.size() > 1 && file.path.starts_with(root + '/'))
    paths.push_back(file.get_root_path() + file.path.substr(root.size()));
  paths.insert(paths.end(), {file.get_root_path() + file.path, file.path});
  return paths;
}

// On overlayfs and Btrfs, `stat` and `maps` give a file different devices. So this asks `maps`.
std::optional<uint64_t> find_mapped_device(const FileDescriptor& inode) {
  const FileDescriptor file(open(get_descriptor_path(inode).c_str(), O_RDONLY | O_CLOEXEC));
  void* page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0);
  if (page == MAP_FAILED) return std::nullopt;
  const std::vector<Mapping> mappings = parse_mappings(read_file("/proc/thread-self/maps").value_or(""));
  munmap(page, 1);
  const auto mapping =
      std::ranges::upper_bound(mappings, reinterpret_cast<uint64_t>(page), {}, &Mapping::end);
  return mapping == mappings.end() ? std::nullopt : std::optional(mapping->device);
}

bool is_mapped_inode(const FileDescriptor& inode, const FileAttributes& attributes, const Mapping& mapping) {
  // overlayfs may store a layer's number in the high bits of an inode number.
  return static_cast<uint32_t>(attributes.inode) == static_cast<uint32_t>(mapping.inode) &&
         (attributes.device == mapping.device || find_mapped_device(inode) == mapping.device);
}

}  // namespace

std::string get_file_path(const Mapping& mapping) {
  if (mapping.path == "[vdso]") return "vdso";
  return mapping.path.substr(
      0, mapping.path.size() - (mapping.path.ends_with(kDeletedSuffix) ? kDeletedSuffix.size() : 0));
}

Result<FileDescriptor> MappedFile::open_file() const {
  const unwind::ElfImage& image = code->get_image();
  const Elf64_Phdr* notes =
      image.build_id.empty() ? nullptr : image.find_loaded_segment(image.build_id_address);
  for (const std::string& candidate : list_candidate_paths(*this)) {
    const FileDescriptor inode(open(candidate.c_str(), O_PATH | O_CLOEXEC));
    if (!inode && errno == EMFILE) return make_system_error(path);
    const auto found = read_file_attributes(inode);
    if (!found) continue;
    // The change time would not do: a new hard link changes it too.
    const bool is_overwritten = attributes && attributes->modification_time_ns != found->modification_time_ns;
    // With a build ID, a copy that has taken the file's path is as good as the file.
    if (notes == nullptr && (!is_mapped_inode(inode, *found, mapping) || is_overwritten)) continue;
    FileDescriptor file(open(get_descriptor_path(inode).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno == EMFILE) return make_system_error(path);
    if (has_bytes(file, 0, {reinterpret_cast<const char*>(&image.header), sizeof(image.header)}) &&
        (notes == nullptr ||
         has_bytes(file, image.build_id_address - notes->p_vaddr + notes->p_offset, fingerprint)))
      return file;
  }
  return make_error(ENOENT, "the mapped file {} is deleted or unreadable", path);
}

InodePointer MappedFile::find_inode() const {
  for (const std::string& candidate : list_candidate_paths(*this)) {
    auto inode = std::make_shared<const FileDescriptor>(open(candidate.c_str(), O_PATH | O_CLOEXEC));
    if (const auto found = read_file_attributes(*inode); found && is_mapped_inode(*inode, *found, mapping))
      return inode;
  }
  return nullptr;
}

void MappedFile::load_version() const {
  static auto& lookups = *new BlockingCalls<const void*, bool>();  // Outlives blocked threads.
  lookups.run_call(version.get(), kVersionTimeout, [file = *this] {
    const InodePointer inode = file.find_inode();
    if (const auto found = inode ? read_file_attributes(*inode) : std::nullopt)
      *file.version = found->compute_version();
    return true;
  });
  uint64_t expected = kUnreadVersion;
  version->compare_exchange_strong(expected, kUnreachableVersion);
}

std::unique_ptr<unwind::Memory> MappedFile::open_memory() const {
  auto memory = Process::open(thread_id).and_then([this](const ProcessPointer& process) {
    return RemoteMemory::open(*process, thread_id, PageAccess::kDirect);
  });
  const auto image = memory ? unwind::read_elf_image(*memory, base_address) : std::nullopt;
  if (!image || image->serialize_headers() != code->get_image().serialize_headers()) return nullptr;
  return std::make_unique<RemoteMemory>(std::move(*memory));
}

}  // namespace tgfs::process
