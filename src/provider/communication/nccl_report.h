// The response of NCCL's RAS service to `verbose status`. Unlike its JSON, which has every rank of every
// communicator, this text grows only with the outliers, and exists from NCCL 2.24 on.
#pragma once

#include "base/evidence/communication.h"

namespace tgfs::communication {

inline constexpr size_t kMaxNcclOutlierCount = 256;

// Of more than kMaxNcclOutlierCount outliers, keeps those of the processes that occur most often.
evidence::NcclReport parse_nccl_report(std::string_view response);

}  // namespace tgfs::communication
