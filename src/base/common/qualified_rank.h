// A rank together with its job.
#pragma once

#include "base/common/codec.h"

namespace tgfs {

struct QualifiedRank {
  std::string job_name;  // As `jobs/` lists it.
  uint32_t rank = 0;

  auto operator<=>(const QualifiedRank&) const = default;
  TGFS_FIELDS(job_name, rank)
};

}  // namespace tgfs
