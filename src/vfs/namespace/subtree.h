// A top-level directory of the namespace.
#pragma once

#include <fcntl.h>

#include <optional>

#include "vfs/namespace/open_file.h"

namespace tgfs {

inline bool is_opened_for_writing(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// Paths include the top-level component. FileSystem documents the calls.
class Subtree {
 public:
  virtual ~Subtree() = default;

  virtual std::optional<Attributes> predict_attributes(const Path& /*path*/) { return std::nullopt; }
  virtual void stat_path(const Path& path, Callback<FileStatus> on_done) = 0;
  // Returns real names: a leading `@` is not escaped.
  virtual void list_directory(const Path& path, Callback<Listing> on_done) = 0;
  virtual void open_file(const Path& path, int flags, Callback<OpenFilePointer> on_done) = 0;
};

// Returns the error `code` with the message "<path>: <strerror>".
tl::unexpected<Error> make_path_error(int code, const Path& path);

}  // namespace tgfs
