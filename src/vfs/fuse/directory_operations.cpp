// Listings. opendir and rewinddir list a directory afresh.
#include <fcntl.h>

#include "vfs/fuse/request.h"
#include "vfs/namespace/partial_listing.h"

namespace tgfs::fuse {
namespace {

// For the directories of jobs, ranks, nodes and processes. `ls -l` calls stat on the entries of each batch
// before it reads the next, and each stat would otherwise query the nodes.
constexpr double kListedAttributesTimeoutSeconds = 1.0;

struct ListRequest {
  fuse_req_t request;
  InodePointer directory;
  size_t size;
  size_t offset;
  bool has_attributes;  // READDIRPLUS.
};

// Appends the entry if it fits into `buffer`, and returns its size in either case.
size_t append_entry(const ListRequest& list, const DirectoryEntry& entry, bool is_predicted,
                    off_t next_offset, std::span<char> buffer) {
  MountState& state = get_state(list.request);
  const char* name = entry.name.c_str();
  std::string path = list.directory->get_child_path(entry.name);
  fuse_entry_param parameters{};
  parameters.attr.st_ino = get_serial_number(path);
  parameters.attr.st_mode = get_file_format(entry.attributes.type);
  if (!list.has_attributes)
    return fuse_add_direntry(list.request, buffer.data(), buffer.size(), name, &parameters.attr, next_offset);

  const size_t entry_size = fuse_add_direntry_plus(list.request, nullptr, 0, name, nullptr, 0);
  if (entry_size > buffer.size()) return entry_size;
  // A listing lacks the sizes and times of real files and directories, which are left to their own lookups.
  const PathStatus status{{entry.attributes},
                          entry.attributes.type == FileType::kDirectory &&
                              (is_predicted || RemoteNamespace::predict_attributes(path))};
  if (entry.name != "." && entry.name != ".." && is_virtual_directory(path, status)) {
    parameters = add_entry(state, list.directory, std::move(path), status);
    parameters.attr_timeout = kListedAttributesTimeoutSeconds;
  }
  return fuse_add_direntry_plus(list.request, buffer.data(), buffer.size(), name, &parameters, next_offset);
}

void reply_entries(const ListRequest& list, const RemoteListing& content) {
  const Listing& listing = content.listing;
  constexpr size_t kDotEntryCount = 2;
  std::vector<char> buffer(list.size);
  size_t used_size = 0;
  for (size_t index = list.offset; index < kDotEntryCount + listing.size(); ++index) {
    const DirectoryEntry entry = index < kDotEntryCount
                                     ? DirectoryEntry{std::string(index + 1, '.'), kDirectoryAttributes}
                                     : listing.get_entry(index - kDotEntryCount);
    const size_t entry_size =
        append_entry(list, entry, content.has_predicted_directories, static_cast<off_t>(index + 1),
                     std::span(buffer).subspan(used_size));
    if (used_size + entry_size > buffer.size()) break;
    used_size += entry_size;
  }
  fuse_reply_buf(list.request, buffer.data(), used_size);
}

RemoteListing add_partial_entry(RemoteListing content) {
  Listing& listing = content.listing;
  if (!listing.undecided.empty()) listing.add_entry(std::string(kPartialEntryName), kReadOnlyFileAttributes);
  return content;
}

// The listing is fetched here because the kernel blocks a directory's lookups during READDIR: libfuse 3.14
// does not pass FUSE_CAP_PARALLEL_DIROPS on.
void open_listing(fuse_req_t request, const InodePointer& inode) {
  MountState& state = get_state(request);
  const auto reply = [&state, request, inode](RemoteListing listing) {
    const fuse_file_info opened{.fh = ++state.last_handle};
    if (fuse_reply_open(request, &opened) != 0) return;
    state.directories[opened.fh] = {add_partial_entry(std::move(listing)), inode};
    ++inode->open_count;
  };
  const Callback<RemoteListing> finish = make_callback<RemoteListing>(request, OnInterrupt::kFail, reply);
  state.file_system.list_directory(get_lookup_path(inode->path), [finish](Result<RemoteListing> listing) {
    // A file has replaced the directory. After ESTALE, the kernel looks the path up again.
    if (!listing && listing.error().code == ENOTDIR) listing.error().code = ESTALE;
    finish(std::move(listing));
  });
}

// A selector can match files beside directories. Its lookup gives a directory, so that a walk can continue,
// and an open without O_DIRECTORY then gets the group of the files: after ESTALE, the kernel repeats the
// lookup.
void open_directory(fuse_req_t request, const InodePointer& inode, fuse_file_info* info) {
  MountState& state = get_state(request);
  if ((info->flags & O_DIRECTORY) != 0) return open_listing(request, inode);
  // An entry that may be a file is a directory only so that a walk can reach its nodes.
  if (!inode->status.undecided.empty()) return reply_status(request, make_error(EHOSTUNREACH, ""));
  const std::string& path = inode->path;
  if (path.find("/files/") == std::string::npos || !has_selector(path.substr(path.rfind('/'))))
    return open_listing(request, inode);
  const pid_t thread = fuse_req_ctx(request)->pid;
  const auto reply =
      make_callback<bool>(request, OnInterrupt::kFail, [&state, request, inode, thread](bool has_files) {
        if (!has_files) return open_listing(request, inode);
        state.sources.record_file_retry(thread, inode->path);
        fuse_reply_err(request, ESTALE);
      });
  state.file_system.open_file(path, O_RDONLY, {.pid = thread},
                              [reply](const Result<FilePointer>& file) { reply(file.has_value()); });
}

template <bool kHasAttributes>
void read_directory(fuse_req_t request, fuse_ino_t /*id*/, size_t size, off_t offset, fuse_file_info* info) {
  MountState& state = get_state(request);
  DirectoryHandle& directory = state.directories.at(info->fh);
  const ListRequest list{request, directory.inode, size, static_cast<size_t>(offset), kHasAttributes};
  const bool is_rewound = std::exchange(directory.has_been_read, true) && offset == 0;
  if (!is_rewound) return reply_entries(list, directory.content);
  const auto reply = [&state, list, handle = info->fh](RemoteListing listing) {
    reply_entries(list, state.directories.at(handle).content = add_partial_entry(std::move(listing)));
  };
  state.file_system.list_directory(get_lookup_path(directory.inode->path),
                                   make_callback<RemoteListing>(request, OnInterrupt::kFail, reply));
}

void release_directory(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info) {
  --get_state(request).directories.extract(info->fh).mapped().inode->open_count;
  fuse_reply_err(request, 0);
}

}  // namespace

void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = pass_inode<open_directory>;
  operations.readdir = read_directory<false>;
  operations.readdirplus = read_directory<true>;
  operations.releasedir = release_directory;
}

}  // namespace tgfs::fuse
