#include "base/common/control_command.h"

#include <gtest/gtest.h>

#include <csignal>

namespace tgfs {
namespace {

TEST(ControlCommandTest, IgnoresSurroundingWhiteSpace) {
  EXPECT_EQ(parse_control_command(" resume\r\n")->kind, ControlCommand::Kind::kResume);
  EXPECT_EQ(parse_control_command("mark two  words\n")->line, "mark two  words");
}

TEST(ControlCommandTest, ParsesSignalsAsKillDoes) {
  for (const auto& [name, number] : {std::pair{"TERM", SIGTERM},
                                     {"sigusr1", SIGUSR1},
                                     {"9", SIGKILL},
                                     {"RTMIN+2", SIGRTMIN + 2},
                                     {"SIGRTMAX-1", SIGRTMAX - 1}}) {
    EXPECT_EQ(parse_control_command(std::string("signal ") + name).value().signal_number, number);
  }
}

TEST(ControlCommandTest, RejectsInvalidCommands) {
  for (const char* text : {"", "halt", "stop now", "stop\nresume", "mark", "signal", "signal 0", "signal -9",
                           "signal 999", "signal TERMINATE", "signal RTMIN+60"}) {
    EXPECT_FALSE(parse_control_command(text)) << text;
  }
}

}  // namespace
}  // namespace tgfs
