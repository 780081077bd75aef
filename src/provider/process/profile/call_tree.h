// The samples of one thread, merged by their callers. The frames have no names yet.
#pragma once

#include <map>

#include "provider/entry/file_query.h"
#include "provider/unwind/stack.h"

namespace tgfs::process {

class CallTree {
 public:
  void add_time(const unwind::Stack& stack, Duration time);
  // These two add time in which the thread ran, and a sample of such time. The samples share that time
  // equally.
  void add_running_time(Duration time) { running_time_ += time; }
  void add_running_sample(const unwind::Stack& stack);
  // Counts the observations of whether the thread runs.
  void add_observation() { ++observation_count_; }

  // Returns the content of `profile`.
  std::string format_profile(QueryContext& queries) const;

 private:
  struct Node {
    uint32_t parent = 0;
    unwind::Frame frame;
    Duration time{};  // Of the stacks that end here, as is `running_sample_count`.
    uint64_t running_sample_count = 0;
  };
  // The parent, and the function's file and address, or else its text.
  using Key = std::tuple<uint32_t, const unwind::CodeFile*, uint64_t, std::string>;

  uint32_t add_frame(uint32_t parent, const unwind::Frame& frame);
  Node& add_stack(const unwind::Stack& stack);

  std::vector<Node> nodes_{1};  // The root has no frame. A parent precedes its children.
  std::map<Key, uint32_t> indexes_;
  Duration running_time_{};
  Duration other_time_{};
  uint64_t running_sample_count_ = 0;
  uint64_t observation_count_ = 0;
};

}  // namespace tgfs::process
