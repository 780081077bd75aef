// The files of a read: that of each member and, for a filter that takes them, those of the members' children.
#pragma once

#include "protocol/node_server/node_read.h"

namespace tgfs {

// Describes a vector of the members' files, which those of their children follow.
struct ChildFiles {
  std::vector<uint32_t> parent_indexes;  // The member of each child.
  std::map<uint32_t, Error> causes;      // By member, why it may lack a child.

  // Takes the contents of the children, which are the last ones of `contents`. Children come and go, so only
  // another failure than an exit is added to `causes`.
  std::vector<ChildContent> take_contents(std::span<Result<Bytes>> contents);
  // Adds the cause of a child's failure or undecided content.
  void add_cause(size_t child_index, const Error& cause);
  // Makes the result partial for each member that has contributed, but has a cause.
  void report_causes(NodeId node, std::span<const Result<Bytes>> members,
                     std::vector<Failure>& failures) const;
};

// Appends the files of the children of `files`. Returns nothing if that would block, or fails.
std::optional<ChildFiles> append_children_at_once(std::vector<EntryPointer>& files);

// Looks up the file at `relative_path` of each member, and those of its children. That may take half of the
// time until the deadline.
void find_process_files(NodeResources& resources, const OperationContext& context,
                        std::shared_ptr<const std::vector<EntryPointer>> members,
                        std::vector<std::string> relative_path,
                        std::function<void(std::vector<EntryPointer>, ChildFiles)> on_done);

}  // namespace tgfs
