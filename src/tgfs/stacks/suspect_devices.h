// The GPUs of a diagnosis's suspects.
#pragma once

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// If a job with GPUs is stalled and no rank differs, makes suspects of a minority whose GPUs report errors or
// whose drivers do not respond. A GPU can fail after its host has enqueued as many collectives as the others.
void add_failed_devices(client::Session& session, const Options& options, Report& report);

// Describes the GPUs of `suspect`'s lowest rank, whose directory is `selection`. A failure becomes the
// description, because a driver that does not respond is itself a finding.
void describe_devices(client::Session& session, const std::string& selection, diagnosis::Suspect& suspect);

// Appends `[GPU]` and the frames of that rank's kernel, which stops the rank for seconds.
void append_kernel_frames(client::Session& session, const std::string& selection,
                          diagnosis::Suspect& suspect);

}  // namespace tgfs::stacks
