// The entries behind `files/`, `follow/` and `upload/`: three trees with the same directories and names,
// whose files behave differently.
#pragma once

#include <span>
#include <string>

#include "provider/exports/exports.h"
#include "provider/exports/location.h"

namespace tgfs {

// The result of looking up a name that is not a directory.
struct FileLookup {
  std::string node_name;
  bool is_writable = false;
  LocationPointer directory;
  std::string name;
  LocationPointer target;  // Where `name` leads. The file may be missing.
  // Only in `follow/`: the export's directory, and the path from it to `directory`, without resolved links.
  std::string root_path;
  std::string directory_path;
  std::string link_name;  // Only for a name: the last directory of its path that is a symbolic link.
  bool allows_mount_unlink = false;  // See Export.
};

// The base class of these files.
class ExportedEntry : public Entry {
 public:
  explicit ExportedEntry(FileLookup lookup) : lookup_(std::move(lookup)) {}

  Attributes get_attributes() const override { return {FileType::kFile, lookup_.is_writable}; }
  // Depends on the file's directory and name, because a replacement changes its inode.
  uint64_t get_ordering_key() const override;
  uint64_t get_device_id() const override;

 protected:
  const FileLookup& get_lookup() const { return lookup_; }

 private:
  const FileLookup lookup_;
};

using FileFactory = EntryPointer (*)(FileLookup lookup);

// `files/`: the file's own bytes.
EntryPointer make_regular_file(FileLookup lookup);
// `follow/`: the lines that the reader has not yet acknowledged.
EntryPointer make_followed_file(FileLookup lookup);
// `upload/`: takes a new content in several writes, and installs it once it is complete.
EntryPointer make_uploaded_file(FileLookup lookup);

// The last component of a path that is opened with OpenMode::kName. `lookup.target` is that name itself, also
// if it is a symbolic link. `ancestors` are the directories of the path above `lookup.directory`.
EntryPointer make_name_entry(FileLookup lookup, std::vector<LocationPointer> ancestors);

// Returns the directory of `exports`, in which `make_file` makes the files.
EntryPointer make_exports_directory(const std::string& node_name, std::span<const Export> exports,
                                    FileFactory make_file);

// `links/`: as `files/`, but a symbolic link is an entry of its own and is not followed. The mount takes the
// types and listings of `files/` from here.
EntryPointer make_links_directory(const std::string& node_name, std::span<const Export> exports);

tl::unexpected<Error> make_read_only_error();

}  // namespace tgfs
