// Remembers which nodes have the ranks of a job, so that an open of a few ranks for reading reaches no
// others.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/selectors/path.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

// The locations are only a hint: the caller asks every node unless the hinted ones have all that the path
// names. That misses one change, a second process that claims a rank on another node, and so the locations
// expire.
class RankLocations {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(10);
  // An open of every node of a smaller session costs little more, and finds a second claimant at once.
  static constexpr uint64_t kMinNodeCount = 65;

  explicit RankLocations(Coordinator& coordinator) : coordinator_(coordinator) {}

  // Takes the result of an open that asked every node. `plan_count` is that at its start.
  void record_open(const Path& path, const std::shared_ptr<const Membership>& membership,
                   uint64_t plan_count);
  // Returns the nodes of the ranks that `path` names, or nothing if the open must ask every node.
  std::optional<RangeSet> find_nodes(const Path& path, OpenMode mode);
  // Takes a `path` for which `find_nodes` was wrong.
  void forget_job(const Path& path) { get_job(path).membership.reset(); }

 private:
  struct Job {
    std::shared_ptr<const Membership> membership;
    uint64_t plan_count = 0;  // Each join, removal and failed relay causes a new plan.
    TimePoint expiry;
    TimePoint miss_time;  // Of the last open that found no valid `membership`.
    TimePoint refresh_time;
  };

  bool is_rank_path(const Path& path) const;
  Job& get_job(const Path& path);
  void record_miss(const Path& path, Job& job);

  Coordinator& coordinator_;
  std::map<std::string, Job> jobs_;
};

}  // namespace tgfs
