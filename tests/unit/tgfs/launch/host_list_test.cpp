#include "tgfs/launch/host_list.h"

#include <gmock/gmock.h>

namespace tgfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(HostListTest, ReadsTheFormsThatOtherLaunchersTake) {
  for (const char* text : {
           "cn[1-3]",
           "cn1, cn2 cn3,",
           "cn[1, 2-3]",
           "cn1\ncn1\ncn2\ncn2\ncn3\ncn1\n",
           "cn1 slots=4 max-slots=8\ncn2\tslots = 4\n  cn3 max_slots=2  # spare\n",
           "cn1:4\ncn2:16 binding=user:0,1\ncn3:2:ifhn=cn3-ib\n",
           "cn1:4,cn2:4,cn3:4",
           "cn1 slots=4,cn2 slots=4 max-slots=8,cn3 slots=4",
           "cn1 slots=4 features=gpu,ib\ncn2 features=gpu,ib slots=4\ncn3",
           "cn1 user=a,cn2 user=b,cn3",
           "cn1 features=gpu, cn2,cn3",
           "cn1:2:binding=x,cn2:2:binding=user:0,1,cn3:2",
           "cn1 4 cn2 16 cn3 4 ",
           "cn[1-2] 4\ncn3\t8\n",
           "cn1 4 all.q@cn1 UNDEFINED\ncn2 4 all.q@cn2 0,0:0,1\ncn3 4 all.q@cn3 <NULL>\n",
           "cn1,CN1,cn2,cn3,Cn3",
           "\xEF\xBB\xBF# rack 1\r\ncn1\r\n\r\ncn2\r\n#cn9\r\ncn3",
           "cn1\rcn2\rcn3\r",
       }) {
    EXPECT_THAT(parse_host_list(text).value_or(HostList{}), ElementsAre("cn1", "cn2", "cn3")) << text;
  }
}

TEST(HostListTest, ZeroIsASlotCount) {
  EXPECT_THAT(*parse_host_list("cn01 0\ncn02 0 cn03 4"), ElementsAre("cn01", "cn02", "cn03"));
}

TEST(HostListTest, KeepsSimilarNamesApart) {
  EXPECT_THAT(*parse_host_list("n1 n01 n001,0 gpu-a.rack-1.example 192.0.2.7"),
              ElementsAre("n1", "n01", "n001", "0", "gpu-a.rack-1.example", "192.0.2.7"));
  EXPECT_THAT(*parse_host_list("a slots=4,192.0.2.7 slots=4,4b"), ElementsAre("a", "192.0.2.7", "4b"));
  EXPECT_THAT(*parse_host_list("a,4, 5 6"), ElementsAre("a", "4", "5", "6"));
}

TEST(HostListTest, NamesTheLineOfABadHost) {
  for (const std::string host : {"-v", "cn1;cn2", "user@cn1", "cn[1-", "cn%20a", "slots=4", "cn[0-9999999]",
                                 "cn[01:03]", "cn[1,3:5,7]", "cn1:4-8"}) {
    const Result<HostList> hosts = parse_host_list("cn0\n" + host);
    ASSERT_FALSE(hosts) << host;
    EXPECT_THAT(hosts.error().message, HasSubstr("line 2"));
  }
  EXPECT_FALSE(parse_host_list("# no hosts\n"));
}

TEST(HostListTest, SubtreesPartitionTheHostsWithinTheFanOut) {
  for (const uint32_t fan_out : {2, 3, 32}) {
    for (HostList hosts; hosts.size() < 1100; hosts.push_back(std::to_string(hosts.size()))) {
      const std::vector<HostList> subtrees = split_into_subtrees(hosts, fan_out);
      ASSERT_LE(subtrees.size(), fan_out);
      HostList joined_hosts;
      for (const HostList& subtree : subtrees) {
        ASSERT_FALSE(subtree.empty());
        joined_hosts.insert(joined_hosts.end(), subtree.begin(), subtree.end());
      }
      ASSERT_EQ(joined_hosts, hosts);
    }
  }
}

TEST(HostListTest, SpacesRelaysEvenly) {
  EXPECT_THAT(choose_relay_hosts(*parse_host_list("n[1-32]"), 0), ElementsAre());
  EXPECT_THAT(choose_relay_hosts(*parse_host_list("n[1-64]"), 2), ElementsAre("n1", "n33"));
  EXPECT_THAT(choose_relay_hosts(*parse_host_list("n[1-2]"), 3), ElementsAre("n1", "n2"));
}

}  // namespace
}  // namespace tgfs
