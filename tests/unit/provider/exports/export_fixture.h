// The node `sim0`, which exports one temporary directory as both `rw` and `ro`.
#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "provider/exports/node_root.h"
#include "provider/simulated/workload.h"
#include "unit/base/common/temporary_directory.h"
#include "unit/provider/entry/tree_access.h"

namespace tgfs {

class ExportFixture : public testing::Test {
 protected:
  ExportFixture() { std::filesystem::create_directories(directory_ / "sub"); }

  void write_file(const std::string& name, const std::string& text) const {
    std::ofstream(directory_ / name) << text;
  }
  void append_to_file(const std::string& name, const std::string& text) const {
    std::ofstream(directory_ / name, std::ios::app) << text;
  }

  const TemporaryDirectory temporary_directory_;
  const std::filesystem::path parent_directory_ = temporary_directory_.get_path();
  const std::filesystem::path directory_ = parent_directory_ / "sim0";
  const std::vector<Export> exports_{{"rw", parent_directory_ / "{node}", true},
                                     {"ro", directory_ / "", false}};
  const std::unique_ptr<ProcessProvider> provider_ =
      create_simulated_provider(*create_hung_job_workload(1), 0);
  const EntryPointer node_ = *open_path(build_node_root("sim0", *provider_, exports_), "nodes/sim0");
};

}  // namespace tgfs
