#include "provider/process/capture/mapped_file.h"

#include <sys/stat.h>

#include "base/common/digest.h"
#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {
namespace {

constexpr std::string_view kDeletedSuffix = " (deleted)";

template <typename Element>
std::string_view get_raw_bytes(std::span<const Element> elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()};
}

// The header has the offset of the section table, which `strip` and `objcopy` change.
std::string serialize_headers(const unwind::ElfImage& image) {
  return fmt::format("{}{}{}", get_raw_bytes(std::span(&image.header, 1)),
                     get_raw_bytes(std::span(image.segments)), image.build_id);
}

// The thread's ID may be reused after its exit, so every access compares what it finds with the mapping.
class MappedFile : public unwind::LoadedFile {
 public:
  MappedFile(pid_t thread_id, Mapping mapping) : thread_id_(thread_id), mapping_(std::move(mapping)) {
    path = mapping_.path == "[vdso]" ? "vdso" : mapping_.path;
    if (path.ends_with(kDeletedSuffix)) path.resize(path.size() - kDeletedSuffix.size());
    base_address = mapping_.start;
  }

  Result<FileDescriptor> open_file() const override {
    struct statx status {};
    const FileDescriptor location = locate_file(status);
    if (!location) return make_error(ENOENT, "the mapped file {} is deleted or unreachable", path);
    FileDescriptor file(open(get_descriptor_path(location).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return make_system_error(path);
    return file;
  }

  std::unique_ptr<unwind::Memory> open_memory() const override {
    auto memory = std::make_unique<RemoteMemory>(
        FileDescriptor(open(get_process_path("mem").c_str(), O_RDONLY | O_CLOEXEC)));
    const auto image = unwind::read_elf_image(*memory, base_address);
    if (!image || serialize_headers(*image) != serialize_headers(code->get_image())) return nullptr;
    return memory;
  }

  std::string get_root_path() const override { return get_process_path("root"); }

  Digest make_identity(const unwind::ElfImage& image) const {
    std::string evidence = serialize_headers(image);
    if (image.build_id.empty()) evidence += describe_inode();
    return compute_digest(evidence);
  }

 private:
  std::string get_process_path(std::string_view name) const {
    return fmt::format("/proc/{}/{}", thread_id_, name);
  }

  // Returns an O_PATH descriptor, because opening a mapped device could have side effects.
  FileDescriptor locate_file(struct statx& status) const {
    if (mapping_.inode == 0) return {};
    // `exe` and `map_files` reach deleted files; `map_files` needs privileges. `maps` shows a path from the
    // root of the process's mount namespace, or from ours if the process is under a chroot.
    for (const std::string& candidate :
         {get_process_path("exe"),
          get_process_path(fmt::format("map_files/{:x}-{:x}", mapping_.start, mapping_.end)),
          get_root_path() + mapping_.path, mapping_.path}) {
      FileDescriptor location(open(candidate.c_str(), O_PATH | O_CLOEXEC));
      // overlayfs may store a layer's number in the high bits of an inode number.
      if (location &&
          statx(location.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) == 0 &&
          S_ISREG(status.stx_mode) &&
          static_cast<uint32_t>(status.stx_ino) == static_cast<uint32_t>(mapping_.inode)) {
        return location;
      }
    }
    return {};
  }

  // A shared file system shows these attributes on every host, and every write changes the change time.
  std::string describe_inode() const {
    struct statx status {};
    if (locate_file(status)) {
      return fmt::format("{} {} {}.{}", status.stx_ino, status.stx_size, status.stx_ctime.tv_sec,
                         status.stx_ctime.tv_nsec);
    }
    return fmt::format("{} {} {} {}", read_file("/proc/sys/kernel/random/boot_id").value_or(""), thread_id_,
                       mapping_.inode, mapping_.start);
  }

  const pid_t thread_id_;
  const Mapping mapping_;
};

}  // namespace

unwind::LoadedFilePointer load_mapped_file(pid_t thread_id, const Mapping& header_mapping,
                                           unwind::Memory& memory, ModuleCache& modules) {
  auto image = unwind::read_elf_image(memory, header_mapping.start);
  if (!image) return nullptr;
  auto file = std::make_shared<MappedFile>(thread_id, header_mapping);
  file->load_bias = file->base_address - image->get_header_address();
  const Digest identity = file->make_identity(*image);
  file->code = modules.files.find_or_create(
      identity, [&] { return std::make_shared<unwind::CodeFile>(identity, std::move(*image)); });
  return file;
}

}  // namespace tgfs::process
