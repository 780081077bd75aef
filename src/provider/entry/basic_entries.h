// Building blocks for providers' trees.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "provider/entry/entry.h"

namespace tgfs {

// The base class of read-only directories.
class Directory : public Entry {
 public:
  Attributes get_attributes() const override { return kDirectoryAttributes; }
};

struct NamedEntry {
  std::string name;
  EntryPointer entry;
};

// Returns a directory that lists `children` in the given order. A lookup is a linear search.
EntryPointer make_fixed_directory(std::vector<NamedEntry> children);

// Returns a read-only file that calls `generate` at each read, possibly from several threads at once.
EntryPointer make_generated_file(std::function<Result<std::string>(Blocking)> generate);

// The errors that every provider returns: ENOENT from find_child, and EWOULDBLOCK under Blocking::kForbidden.
tl::unexpected<Error> make_not_found_error(std::string_view name);
tl::unexpected<Error> make_would_block_error();
// ESRCH, from the files of a process that has exited.
tl::unexpected<Error> make_exited_error();

// Parses a rank or PID as a directory lists it: decimal, without a sign or leading zeros.
std::optional<uint32_t> parse_numeric_name(std::string_view name);

// Checks that the user's `name` for a job, export or view can be one component of a path.
Status check_entry_name(std::string_view name);

// Returns `text` with each `placeholder` replaced by `value`.
std::string expand_placeholder(std::string_view text, std::string_view placeholder, std::string_view value);

// Sorts into the order of Entry::list_children: numeric names by value, then the others. The sort is stable.
void sort_listing(std::vector<DirectoryEntry>& entries);

}  // namespace tgfs
