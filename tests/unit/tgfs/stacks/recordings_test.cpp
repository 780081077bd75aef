// Replays the recorded jobs of tests/recordings through the diagnosis. The number of passed tests is the
// score.
#include <gmock/gmock.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/common/file_descriptor.h"
#include "base/sets/name_set.h"
#include "tgfs/stacks/recording.h"

namespace tgfs::stacks {
namespace {

std::set<std::string> list_recordings() {
  std::set<std::string> paths;
  for (const auto& entry : std::filesystem::directory_iterator(RECORDING_DIRECTORY))
    paths.insert(entry.path());
  return paths;
}

class RecordedJobTest : public testing::TestWithParam<std::string> {};

TEST_P(RecordedJobTest, HasExpectedDiagnosis) {
  const std::string text = read_file(GetParam()).value();
  const auto observation = parse_recording(text);
  ASSERT_TRUE(observation) << observation.error().message;
  const diagnosis::Diagnosis result = diagnosis::diagnose_job(*observation, format_range_list);
  const diagnosis::Suspect suspect = result.suspects.empty() ? diagnosis::Suspect() : result.suspects.front();
  const std::map<std::string, std::string> values = {
      {"verdict", std::string(get_verdict_name(result.verdict))},
      {"suspect", format_range_list(suspect.ranks)},
      {"reason", suspect.reason},
      {"frame", fmt::to_string(fmt::join(suspect.frames, ";"))}};
  const nlohmann::json expected = nlohmann::json::parse(text).at("expected");
  ASSERT_TRUE(expected.contains("verdict"));
  for (const auto& [key, pattern] : expected.items()) {
    const std::regex expression(pattern.get<std::string>());
    const std::string& value = values.at(key);
    EXPECT_TRUE(key == "verdict" || key == "suspect" ? std::regex_match(value, expression)
                                                     : std::regex_search(value, expression))
        << key << ": expected " << pattern << ", got '" << value << "'\n"
        << result.summary;
  }
}

INSTANTIATE_TEST_SUITE_P(Recordings, RecordedJobTest, testing::ValuesIn(list_recordings()),
                         [](const auto& info) {
                           std::string name = std::filesystem::path(info.param).stem();
                           std::ranges::replace(name, '.', '_');
                           return name;
                         });

}  // namespace
}  // namespace tgfs::stacks
