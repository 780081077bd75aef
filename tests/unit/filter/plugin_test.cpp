// Loading of plug-ins, and the named failures of faulty ones.
#include <sys/wait.h>

#include <thread>

#include "fixture.h"

namespace tgfs {
namespace {

using testing::HasSubstr;

const std::vector<std::string> kStacks{"a\n", "a\nb\nc\n", "exited", "a\nb\n", ""};

bool has_child_process() { return ::waitpid(-1, nullptr, WNOHANG) >= 0; }

TEST(Plugin, RendersMemberNames) {
  EXPECT_EQ(render_members("deep:depth=2", kStacks), R"({"max_depth": 3, "members": "1,3"})");
  EXPECT_EQ(render_members("deep:depth=2:cut=b", kStacks, Format::kText),
            "    max_depth: 2\n    members: 1,3\n");
  EXPECT_EQ(render_members("deep:depth=2", {"exited"}), R"({"max_depth": 0, "members": ""})");
}

TEST(Plugin, MapErrorFailsOnlyItsMember) {
  const auto filter = create_filter("deep:depth=1").value();
  const NodeContents members = map_contents(*filter, {kStacks})->get_nodes()[0];
  EXPECT_TRUE(members[3]);
  ASSERT_FALSE(members[4]);
  EXPECT_EQ(describe_error(members[4].error()), "ENODATA: plug-in 'deep': content has no frame");
}

TEST(Plugin, NamesEachFailure) {
  const std::pair<std::string, std::string> cases[] = {
      {"absent", "absent.so: No such file or directory"},
      {"..%2Fplugins%2Fdeep", "must not contain '/'"},
      {"wrong_version", "EINVAL: plug-in 'wrong_version': abi_version must be 1, got 99"},
      {"no_symbol", "undefined symbol: tgfs_filter_plugin"},
      {"deep:depth=x", "EINVAL: plug-in 'deep': depth must be a positive integer"},
      {"deep:depth=1:dept=2", "EINVAL: plug-in 'deep': unknown option 'dept'"},
      {"faulty:check_options=crash", "EINVAL: plug-in 'faulty': crashed"},
      {"faulty:map=crash", "EOWNERDEAD: plug-in 'faulty': crashed: Segmentation fault"},
      {"faulty:map=exit", "EOWNERDEAD: plug-in 'faulty': exited with status 7"},
      {"faulty:map=library_exit", "exited with status 8"},
      {"faulty:map=hang", "ETIMEDOUT: plug-in 'faulty': exceeded the time limit of 1 s"},
      {"faulty:merge=error", "EDOM: plug-in 'faulty': injected error"},
      {"faulty:merge=oversize", "EMSGSIZE: plug-in 'faulty': merge wrote more than 1048576 bytes"},
      {"faulty:render=oversize", "EMSGSIZE: plug-in 'faulty': render wrote more than 16777216 bytes"},
      {"faulty:render=escape", "EBADMSG: plug-in 'faulty': render did not write one JSON value"},
      {"faulty:render=bad_member", "write_members got a value that is no member"}};
  for (const auto& [options, expected] : cases)
    EXPECT_THAT(render_members(options, kStacks), HasSubstr(expected));
  EXPECT_FALSE(has_child_process());
}

TEST(Plugin, OutputIsEscaped) {
  EXPECT_EQ(render_members("faulty:render=escape", kStacks, Format::kText), "    4\\x1b[2J\n");
  EXPECT_EQ(render_members("faulty:render=string", kStacks), R"("a\"b")");
}

TEST(Plugin, LoadsOnlyFromAConfiguredDirectory) {
  const auto filter = FilterFactory().get_filter({"faulty", {}});
  ASSERT_FALSE(filter);
  EXPECT_THAT(filter.error().message, HasSubstr("no --plugin-directory"));
}

TEST(Plugin, ProcessRestartsAfterACrashAndAfterIdling) {
  FilterFactory factory(create_plugin_directory(PLUGIN_DIRECTORY));
  const auto healthy = factory.get_filter({"faulty", {}}).value();
  EXPECT_FALSE(map_contents(*factory.get_filter({"faulty", {{"map", "crash"}}}).value(), {kStacks}));
  EXPECT_TRUE(map_contents(*healthy, {kStacks}));
  factory.stop_idle_plugins(TimePoint());
  EXPECT_TRUE(has_child_process());
  factory.stop_idle_plugins(TimePoint(std::chrono::minutes(1)));
  EXPECT_FALSE(has_child_process());
  EXPECT_TRUE(map_contents(*healthy, {{std::string(size_t{4} << 20, 'x')}}));
}

TEST(Plugin, ProcessOutlivesTheThreadThatStartedIt) {
  FilterFactory factory(create_plugin_directory(PLUGIN_DIRECTORY));
  const auto filter = factory.get_filter({"faulty", {}}).value();
  std::thread([&filter] { EXPECT_TRUE(filter->check_options()); }).join();
  EXPECT_TRUE(map_contents(*filter, {kStacks}));
  EXPECT_EQ(::waitpid(-1, nullptr, WNOHANG), 0);
}

}  // namespace
}  // namespace tgfs
