// Identifies a write independently of its front end, so that a successor can recover the outcomes.
#pragma once

#include "base/common/codec.h"

namespace tgfs {

struct WriteTag {
  uint64_t id = 0;                  // Random. With 0, the nodes record no outcome.
  uint64_t previous_operation = 0;  // Below the write's operation number.
  bool is_recovery = false;         // The nodes apply nothing, and return the outcomes of the write `id`.

  TGFS_FIELDS(id, previous_operation, is_recovery)
};

}  // namespace tgfs
