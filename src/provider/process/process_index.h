// The directories `proc/` and `jobs/` of a node's real processes.
#pragma once

#include "provider/process/process_directory.h"

namespace tgfs::process {

EntryPointer make_process_list_directory(std::shared_ptr<ProviderState> state);
EntryPointer make_job_list_directory(std::shared_ptr<ProviderState> state);

}  // namespace tgfs::process
