// The stacks in the result of one read.
#pragma once

#include "base/common/thread_roles.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::stacks {

struct SampleStack {
  ThreadRole role = ThreadRole::kMain;
  std::vector<std::string_view> frames;
  Bytes members;  // Empty with `counts_only`.
  uint64_t member_count = 0;
};

// `result` is of the filter `classes` or `threads`.
void visit_sample_stacks(const tools::GroupReport& result,
                         const std::function<void(const SampleStack&)>& visit);

}  // namespace tgfs::stacks
