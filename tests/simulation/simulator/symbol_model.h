// The executable of the simulated job, as each node sees it, with a log of the nodes that read it.
#pragma once

#include <vector>

#include "provider/entry/file_query.h"
#include "simulator/scheduler.h"

namespace tgfs::simulation {

struct NodeExecutable {
  AnswerQuality quality = AnswerQuality::kFull;
  bool is_provisional = false;
  std::string version;  // Nodes with different versions have different files, and so different function IDs.
  TimePoint stuck_until;        // No read returns before this time.
  bool has_progress = false;    // A stuck read is slow, not hung.
  uint32_t answered_count = 0;  // Of questions.
};

class SymbolModel {
 public:
  static constexpr std::string_view kUnnamedFrame = "[solver+0x10]\n";

  SymbolModel(Scheduler& scheduler, uint32_t node_count) : scheduler_(scheduler), executables_(node_count) {}

  // Returns `stack` followed by its last frame, whose name depends on `stack` and is asked for.
  Result<Bytes> name_stack(uint32_t node, const Bytes& stack, QueryContext& queries);
  // Returns the last frame as a node with `quality` names it.
  static std::string format_frame(std::string_view function, AnswerQuality quality);

  NodeExecutable& get_executable(uint32_t node) { return executables_.at(node); }
  // Returns the nodes that have answered a question.
  std::vector<uint32_t> list_resolvers() const;

 private:
  class File;

  Scheduler& scheduler_;
  std::vector<NodeExecutable> executables_;
};

}  // namespace tgfs::simulation
