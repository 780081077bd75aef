#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "runtime/session/session_directory.h"
#include "runtime/session/session_key.h"
#include "unit/base/common/temporary_directory.h"

namespace tgfs {
namespace {

namespace fs = std::filesystem;

class SessionTest : public testing::Test {
 protected:
  const TemporaryDirectory parent_directory_;
  std::string path_ = parent_directory_.get_path() + "/session";
  SessionDirectory session_ = SessionDirectory::create(path_ + "/").value();
};

TEST(SessionKey, ParsesTextAsEditorsSaveIt) {
  const SessionKey key = generate_key().value();
  const std::string digits = format_key(key).substr(0, 64);
  for (const std::string& text : {digits, digits + "\r\n", "\xEF\xBB\xBF\n " + digits + "\n\n"}) {
    EXPECT_EQ(parse_key(text), key);
  }
  for (const std::string& text : {std::string(), digits + "0", digits + " 0", digits.substr(1) + "g"}) {
    EXPECT_FALSE(parse_key(text));
  }
}

TEST_F(SessionTest, CreatesPrivateDirectoryAndKeyOnce) {
  const SessionKey key = load_or_create_key(session_.get_key_path()).value();
  EXPECT_EQ(load_or_create_key(session_.get_key_path()), key);
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms{0700});
  EXPECT_EQ(fs::status(session_.get_key_path()).permissions(), fs::perms{0600});
  chmod(session_.get_key_path().c_str(), 0640);
  EXPECT_EQ(load_key(session_.get_key_path()).error().code, EACCES);
}

TEST_F(SessionTest, RefusesMissingOrWorldWritableDirectory) {
  EXPECT_EQ(SessionDirectory::open(path_ + "/missing").error().code, ENOENT);
  chmod(path_.c_str(), 0777);
  EXPECT_EQ(SessionDirectory::create(path_).error().code, EACCES);
}

TEST_F(SessionTest, NeverChangesTheModeOfAnExistingDirectory) {
  for (const mode_t mode : {0755, 02750, 02775}) {
    chmod(path_.c_str(), mode);
    EXPECT_EQ(SessionDirectory::create(path_).has_value(), (mode & S_IWGRP) == 0);
    EXPECT_EQ(fs::status(path_).permissions(), static_cast<fs::perms>(mode));
  }
}

TEST_F(SessionTest, ClearingKeepsOnlyTheEpoch) {
  EXPECT_EQ(session_.increment_epoch(), 1U);
  ASSERT_TRUE(load_or_create_key(session_.get_key_path()));
  ASSERT_TRUE(session_.save_state(SavedState::kRoster, "roster"));
  EXPECT_EQ(session_.load_state(SavedState::kRoster), "roster");
  session_.clear_state();
  EXPECT_EQ(session_.load_state(SavedState::kRoster), "");
  EXPECT_EQ(load_key(session_.get_key_path()).error().code, ENOENT);
  EXPECT_EQ(session_.increment_epoch(), 2U);
}

TEST_F(SessionTest, IdLastsUntilTheStateIsCleared) {
  EXPECT_EQ(session_.load_session_id(), "");
  ASSERT_TRUE(session_.mark_as_used());
  const std::string first_id = session_.load_session_id();
  EXPECT_EQ(first_id.size(), 16U);
  fs::remove(path_ + "/.tgfs-session");
  ASSERT_TRUE(session_.save_state(SavedState::kRoster, "roster"));
  session_.clear_state_except_id();
  EXPECT_EQ(session_.load_session_id(), first_id);
  session_.clear_state();
  const SessionDirectory next_session = SessionDirectory::open(path_).value();
  ASSERT_TRUE(next_session.mark_as_used());
  EXPECT_NE(next_session.load_session_id(), first_id);
  EXPECT_FALSE(session_.has_same_session());
}

TEST_F(SessionTest, StaleMarkerOfAnEarlierReleaseDoesNotClaimAKey) {
  std::ofstream(path_ + "/.tgfs-session").close();
  ASSERT_TRUE(load_or_create_key(session_.get_key_path()));
  EXPECT_FALSE(SessionDirectory::open(path_));
  std::ofstream(path_ + "/address") << "127.0.0.1:7000";
  EXPECT_TRUE(SessionDirectory::open(path_));
}

TEST_F(SessionTest, LockExcludesOtherProcessesAndNamesItsHolder) {
  EXPECT_EQ(session_.find_front_end_pid(), std::nullopt);
  const auto lock = session_.acquire_lock().value();
  EXPECT_EXIT(_exit(session_.find_front_end_pid() == getppid() && !session_.acquire_lock() ? 0 : 1),
              testing::ExitedWithCode(0), "");
}

TEST_F(SessionTest, DetectsDeletionEvenIfThePathIsReused) {
  EXPECT_FALSE(session_.is_deleted());
  fs::remove_all(path_);
  EXPECT_FALSE(SessionDirectory::create(path_).value().is_deleted());
  EXPECT_TRUE(session_.is_deleted());
}

}  // namespace
}  // namespace tgfs
