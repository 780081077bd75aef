#include "tgfsd/options.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

tl::expected<DaemonOptions, int> parse_words(const std::vector<std::string>& words) {
  std::vector<const char*> arguments = {"tgfsd"};
  for (const std::string& word : words) arguments.push_back(word.c_str());
  return parse_daemon_arguments(static_cast<int>(arguments.size()), arguments.data());
}

TEST(DaemonOptions, RoundTripsValuesThatLookLikeSyntax) {
  const DaemonOptions options = {.name = "--detach",
                                 .should_detach = true,
                                 .log_file = "\"quoted\"",
                                 .hedge_delay = std::chrono::milliseconds(75),
                                 .join_address = "[::1]:7000",
                                 .key_file = "-",
                                 .listen_address = "[::1]",
                                 .exports = {"logs=/a b,c", "d=/x=y:rw"},
                                 .views_text = "[views.a]\nsubtree = \"x\"\n[views.b]"};
  EXPECT_TRUE(parse_words(format_daemon_arguments(options)) == options);
}

TEST(DaemonOptions, SplitsNamesThatDoNotFold) {
  DaemonOptions options = {.mode = DaemonMode::kFrontEnd};
  for (std::string name = "abcdefgh"; options.expected_nodes.size() < 16000;
       std::ranges::next_permutation(name)) {
    options.expected_nodes.push_back(name + ".cluster");
  }
  const auto arguments = format_daemon_arguments(options);
  for (const std::string& argument : arguments) EXPECT_LT(argument.size(), 128 * 1024);
  EXPECT_TRUE(parse_words(arguments) == options);
}

TEST(DaemonOptions, RefusesBadUsage) {
  const std::vector<std::vector<std::string>> cases = {{},
                                                       {"--role=root"},
                                                       {"--role=front_end", "--fan-out=1"},
                                                       {"--role=node", "--mount=/mnt"},
                                                       {"--role=node", "--join=127.0.0.1:1"},
                                                       {"--role=node", "--orphan-timeout=5"},
                                                       {"--role=simulation"}};
  for (const auto& words : cases)
    EXPECT_TRUE(parse_words(words) == tl::unexpected(2)) << testing::PrintToString(words);
}

}  // namespace
}  // namespace tgfs
