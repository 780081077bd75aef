// A C++ wrapper of the public client library, for the bundled tools. <tgfs/tgfs.h> documents the calls.
#pragma once

#include <tgfs/tgfs.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/error.h"
#include "base/common/file_types.h"
#include "base/common/job_survey.h"
#include "runtime/client_protocol/remote_name.h"

namespace tgfs::client {

// A whole result of a read, or report of a write.
struct Content {
  std::string data;
  bool is_complete = true;
};

struct DirectoryListing {
  std::vector<DirectoryEntry> entries;  // Path components: a leading `@` is doubled.
  std::string missing_nodes;            // Empty if the listing is complete.
};

class File {
 public:
  explicit File(tgfs_file* file) : file_(file, tgfs_discard) {}

  Result<size_t> read(std::span<char> buffer, uint64_t offset);
  // The view is valid until the next call on this file.
  Result<std::string_view> read_all();
  // As `read_all`, but the result keeps its memory.
  Result<Bytes> read_shared();
  // For a file that was opened with a flag of job_survey.h.
  Result<JobSurvey> get_survey();
  // Returns the nodes that have one of the group's `members`. Both sets are folded.
  Result<std::string> find_nodes(std::string_view members);
  Status write(std::string_view data, uint64_t offset = 0);
  // Writes to a group and reads the report. A write that some members did not apply is a partial report, not
  // an error.
  Result<Content> write_and_read_report(std::string_view data, uint64_t offset = 0);
  bool is_complete() const { return tgfs_is_complete(file_.get()); }
  // The destructor closes too, as tgfs_discard does.
  Status close();

 private:
  bool has_report(const Error& write_error) const;

  std::unique_ptr<tgfs_file, decltype(&tgfs_close)> file_;
};

class Session {
 public:
  // An empty `session_directory` means $TGFS_SESSION, or else the default.
  static Result<Session> connect(const std::string& session_directory);

  Result<File> open_file(const std::string& path, int flags = O_RDONLY);
  // Opens `path`, reads all of it and closes it.
  Result<Content> read_file(const std::string& path);
  Result<tgfs_status> stat_path(const std::string& path);
  Result<DirectoryListing> list_directory(const std::string& path);
  // Returns the jobs of one node, or none. It costs no trip to all nodes.
  std::vector<std::string> guess_jobs();
  // As stat_path, with the permissions.
  Result<client_protocol::StatRequest::Reply> query_status(const std::string& path);
  // Also makes and removes a named group.
  client_protocol::NameOutcome change_name(const std::string& path, const NameChange& change);
  // Returns the path of a new named group, which is removed when this connection ends.
  Result<std::string> create_group(const std::string& selection);
  // Keeps the files and groups after the exit of this process, until its forked children have exited.
  void share_with_children();
  // Whether the front end is on another host.
  bool is_remote() const;

 private:
  explicit Session(tgfs_session* session) : session_(session, tgfs_disconnect) {}

  std::unique_ptr<tgfs_session, decltype(&tgfs_disconnect)> session_;
};

Result<std::vector<std::string>> expand_set(const std::string& set);
Result<std::string> fold_set(std::span<const std::string> names);

}  // namespace tgfs::client
