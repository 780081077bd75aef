// Looks up and lists random paths of jobs and views, and checks each result against the model.
#pragma once

#include "simulator/cluster.h"
#include "simulator/history.h"

namespace tgfs::simulation {

// Requires that the front end is running.
void issue_random_lookup(Scheduler& scheduler, Cluster& cluster, const History& history);

}  // namespace tgfs::simulation
