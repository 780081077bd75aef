#include "protocol/node_server/expansion_cache.h"

#include <gtest/gtest.h>

#include "provider/simulated/workload.h"

namespace tgfs {
namespace {

class ExpansionCacheTest : public testing::Test {
 protected:
  ExpansionCache::ItemPointer open_path(const std::string& path, const ExpansionOptions& options = {}) {
    auto item = std::make_shared<ExpansionCache::Item>(ExpansionCache::Item{0, path, options, "sim"});
    item->expansion = expand_path(tree_, parse_path(path).value(), options, Blocking::kAllowed).value();
    cache_.add_item(item);
    return item;
  }

  bool is_cached(const std::string& path, const ExpansionOptions& options = {}, NodeId node = 0) {
    return cache_.find_item(*tree_.root, node, path, options) != nullptr;
  }

  std::unique_ptr<ProcessProvider> provider_ =
      create_simulated_provider(create_hung_job_workload(2).value(), 0);
  NodeTree tree_{"sim0", provider_->get_root(), std::make_shared<MemoryBudget>()};
  ExpansionCache cache_;
};

TEST_F(ExpansionCacheTest, ServesOnlyAnEqualOpen) {
  open_path("jobs/sim/@all/stack");
  EXPECT_TRUE(is_cached("jobs/sim/@all/stack"));
  EXPECT_FALSE(is_cached("jobs/sim/@1/stack"));
  EXPECT_FALSE(is_cached("jobs/sim/@all/stack", {.predicate_file_name = "status"}));
  EXPECT_FALSE(is_cached("jobs/sim/@all/stack", {}, 1));
}

TEST_F(ExpansionCacheTest, EvictsTheLeastRecentlyUsedItem) {
  const std::string directory = "jobs/sim/@all/";
  for (const char* name : {"stack", "ctl", "status", "wait"}) open_path(directory + name);
  EXPECT_TRUE(is_cached(directory + "stack"));
  open_path(directory + "registers");
  EXPECT_FALSE(is_cached(directory + "ctl"));
  for (const char* name : {"stack", "status", "wait", "registers"}) EXPECT_TRUE(is_cached(directory + name));
}

TEST_F(ExpansionCacheTest, NoticesTheExitOfARank) {
  const auto item = open_path("jobs/sim/@all/ctl");
  ASSERT_TRUE(is_cached(item->path));
  ASSERT_TRUE(item->expansion.matches.back()->write({.data = "kill"}, Blocking::kAllowed));
  EXPECT_FALSE(is_cached(item->path));
}

TEST_F(ExpansionCacheTest, SharesNoEntryThatHasState) {
  for (const char* path :
       {"jobs/sim/@all/evidence", "jobs/sim/@all/@all", "jobs/sim/@all", "jobs/@all/@all/stack"})
    EXPECT_FALSE(is_cached(open_path(path)->path)) << path;
  const ExpansionOptions options{.predicate_file_name = "evidence"};
  EXPECT_FALSE(is_cached(open_path("jobs/sim/@all/stack", options)->path, options));
}

TEST_F(ExpansionCacheTest, ReleasesAnUnusedItem) {
  const std::weak_ptr item = open_path("jobs/sim/@all/stack");
  cache_.drop_unused_items();
  EXPECT_FALSE(item.expired());
  cache_.drop_unused_items();
  EXPECT_TRUE(item.expired());
}

}  // namespace
}  // namespace tgfs
