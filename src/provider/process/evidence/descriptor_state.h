// The state that the kernel keeps for a process's descriptors, and that its memory does not show.
#pragma once

#include "provider/process/evidence/channels.h"

namespace tgfs::process {

class DescriptorStateTracker {
 public:
  void add_round(const DescriptorTable& descriptors);

  // Whether the offset of a file has grown from a value above 0, to which a loop that rereads a file returns.
  bool has_advanced() const { return has_advanced_; }
  // Whether a timerfd was armed in any round.
  bool has_armed_timer() const { return has_armed_timer_; }

 private:
  std::map<std::pair<int, std::string>, uint64_t> offsets_;  // By descriptor and link.
  bool has_advanced_ = false;
  bool has_armed_timer_ = false;
};

}  // namespace tgfs::process
