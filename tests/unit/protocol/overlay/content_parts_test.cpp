#include "protocol/overlay/content_parts.h"

#include <gtest/gtest.h>

namespace tgfs {
namespace {

std::string encode_parts(const std::vector<std::string>& contents) {
  std::string state;
  for (size_t index = 0; index < contents.size(); ++index)
    append_content_part(state, {0, 0, contents[index]},
                        index == 0 ? std::string_view() : contents[index - 1]);
  return state;
}

std::vector<std::string> decode_parts(std::string_view state) {
  std::vector<std::string> contents;
  for (ContentPartReader reader(state); const auto part = reader.read_part();)
    contents.emplace_back(part->bytes);
  return contents;
}

TEST(ContentParts, MergedStatesHoldACommonPrefixOnce) {
  const std::string prefix(4000, 'p');
  const std::vector<std::string> contents{
      prefix + "a", prefix + "bb", prefix, prefix.substr(0, 600) + "c", prefix.substr(0, 700), "short", ""};
  for (auto split = contents.begin(); split != contents.end(); ++split) {
    const std::string first = encode_parts({contents.begin(), split});
    const std::string second = encode_parts({split, contents.end()});
    const std::string merged = merge_content_parts(std::array<std::string_view, 2>{first, second}).value();
    EXPECT_EQ(decode_parts(merged), contents);
    EXPECT_LT(merged.size(), prefix.size() + 200);
  }
}

TEST(ContentParts, RefusesAPrefixWithoutAPredecessor) {
  std::string state;
  const std::string content(200, 'p');
  append_content_part(state, {0, 0, content}, content);
  EXPECT_EQ(merge_content_parts(std::array<std::string_view, 1>{state}).error().code, EBADMSG);
}

}  // namespace
}  // namespace tgfs
