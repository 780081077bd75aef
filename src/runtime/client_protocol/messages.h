// The messages of the client socket. A client sends one request at a time and awaits its reply.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/common/codec.h"
#include "base/common/daemon_info.h"
#include "base/common/file_types.h"
#include "base/common/job_survey.h"
#include "base/common/stop_policy.h"

namespace tgfs::client_protocol {

// Identifies an open file within its connection.
using FileId = uint64_t;

struct EmptyReply {};

struct StatRequest {
  std::string_view path;
  TGFS_FIELDS(path)

  struct Reply {
    Attributes attributes;
    std::optional<uint64_t> size;
    TGFS_FIELDS(attributes, size)
  };
};

struct ListRequest {
  std::string_view path;
  TGFS_FIELDS(path)

  struct Reply {
    std::vector<DirectoryEntry> entries;
    std::string missing_nodes;
    TGFS_FIELDS(entries, missing_nodes)
  };
};

struct OpenRequest {
  std::string_view path;
  int flags = 0;
  TGFS_FIELDS(path, flags)

  using Reply = FileId;
};

// The bytes are the payload of the reply's frame.
struct ReadRequest {
  FileId file = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  TGFS_FIELDS(file, offset, size)

  struct Reply {
    bool is_complete = true;
    TGFS_FIELDS(is_complete)
  };
};

struct WriteFileRequest {
  FileId file = 0;
  uint64_t offset = 0;
  std::string_view data;
  TGFS_FIELDS(file, offset, data)

  struct Reply {
    std::optional<Error> error;
    bool is_complete = true;
    TGFS_FIELDS(error, is_complete)
  };
};

struct CloseRequest {
  FileId file = 0;
  bool should_finish = true;  // False drops the work that awaits the close, such as O_TRUNC.
  TGFS_FIELDS(file, should_finish)

  using Reply = EmptyReply;
};

struct MakeDirectoryRequest {
  std::string_view path;
  TGFS_FIELDS(path)

  using Reply = EmptyReply;
};

struct RemoveDirectoryRequest {
  std::string_view path;
  TGFS_FIELDS(path)

  using Reply = EmptyReply;
};

// Creates an empty named group that ends with the connection, and returns its path.
struct TemporaryGroupRequest {
  using Reply = std::string;
};

// The files and temporary groups then outlast the client while a child of it has the socket.
struct ShareConnectionRequest {
  using Reply = EmptyReply;
};

struct TopologyRequest {
  using Reply = std::vector<DaemonStatus>;
};

struct CountersRequest {
  using Reply = Counters;
};

struct RemoveDaemonsRequest {
  std::string_view names;
  TGFS_FIELDS(names)

  using Reply = EmptyReply;
};

struct ShutDownRequest {
  StopPolicy stop_policy = StopPolicy::kResumeProven;
  TGFS_FIELDS(stop_policy)

  using Reply = ShutdownReport;
};

// The remaining requests are the calls of GroupService with these names.
struct GuessJobsRequest {
  using Reply = ListRequest::Reply;
};

struct SurveyRequest {
  FileId file = 0;
  TGFS_FIELDS(file)

  using Reply = JobSurvey;
};

struct FormatNodesRequest {
  FileId file = 0;
  std::string_view members;
  TGFS_FIELDS(file, members)

  using Reply = std::string;
};

using Request =
    std::variant<StatRequest, ListRequest, OpenRequest, ReadRequest, WriteFileRequest, CloseRequest,
                 MakeDirectoryRequest, RemoveDirectoryRequest, TemporaryGroupRequest, TopologyRequest,
                 CountersRequest, RemoveDaemonsRequest, ShutDownRequest, GuessJobsRequest, SurveyRequest,
                 FormatNodesRequest, ShareConnectionRequest>;

// The body of a reply's frame.
template <typename Reply>
using ReplyBody = std::variant<Error, Reply>;

}  // namespace tgfs::client_protocol
