// A node that awaits a stuck member replies only at its deadline, when no time is left for a pause of the
// node or for the transfer of its contents. So the front end gets the results of its other members in
// advance. See journal/read-previews.md.
#pragma once

#include <memory>
#include <optional>

#include "protocol/front_end/content_fetcher.h"
#include "protocol/front_end/membership.h"

namespace tgfs {

class ReadPreview {
 public:
  // More awaited nodes are rather a lost or overloaded machine, to which further requests would add.
  static constexpr uint64_t kMaxNodeCount = 64;

  struct Parameters {
    std::shared_ptr<const Membership> membership;
    std::shared_ptr<Filter> filter;
    ReadOperation operation;  // With `previewed_number`.
    RangeSet nodes;
    Deadlines deadlines;
    uint64_t max_bytes = 0;
    Format format = Format::kText;
  };

  // Asks the nodes, and fetches their contents into the cache.
  ReadPreview(Coordinator& coordinator, ReadResources& resources, Parameters parameters);
  ReadPreview(const ReadPreview&) = delete;
  ReadPreview& operator=(const ReadPreview&) = delete;

  // Ends the operation, which must precede destruction while the coordinator lives. Returns a result for each
  // node that has replied.
  std::vector<PartialResult> take_results();

 private:
  void ask_node(NodeId node);
  void fetch_contents();
  void end_operation();

  Coordinator& coordinator_;
  Parameters parameters_;
  uint64_t number_;
  MemoryReservation state_memory_;    // Counts `results_`.
  MemoryReservation content_memory_;  // Counts `collector_`.
  std::unique_ptr<Collector> collector_;
  std::optional<ContentFetcher> fetcher_;  // Empty once the operation has ended.
  std::map<NodeId, GatherId> exchanges_;   // The running ones.
  Coordinator::TimerId end_timer_;
  std::vector<PartialResult> results_;
};

}  // namespace tgfs
