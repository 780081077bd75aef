// A directory for the files of one test.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>

namespace tgfs {

// The destructor removes the directory and its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { EXPECT_NE(mkdtemp(path_.data()), nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "tgfs-test-XXXXXX";
};

}  // namespace tgfs
