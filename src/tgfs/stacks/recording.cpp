#include "tgfs/stacks/recording.h"

#include "base/sets/name_set.h"
#include "tgfs/stacks/render.h"

namespace tgfs::stacks {
namespace {

using Json = nlohmann::ordered_json;

// Throws the error of `result`.
template <typename Value>
Value unwrap_result(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

RangeSet parse_ranks(const std::string& text) { return unwrap_result(parse_range_list(text)); }

}  // namespace

std::string format_recording(const diagnosis::Observation& observation) {
  Json document = {{"sample_count", observation.sample_count},
                   {"observed_ms", observation.duration / std::chrono::milliseconds(1)},
                   {"is_whole_job", observation.is_whole_job},
                   {"has_related_job", observation.has_related_job && observation.has_related_job()},
                   {"exited", format_range_list(observation.exited_ranks)},
                   {"newly_exited", format_range_list(observation.newly_exited_ranks)},
                   {"unanswered", format_range_list(observation.unanswered_ranks)},
                   {"evidence", Json::object()},
                   {"communication", Json::object()}};
  for (const auto& [ranks, evidence] : observation.classes)
    document["evidence"][format_range_list(ranks)] = format_evidence(evidence);
  for (const auto& [ranks, communication] : observation.read_communications())
    document["communication"][format_range_list(ranks)] = format_communication(communication);
  return serialize_json(document, 1);
}

Result<diagnosis::Observation> parse_recording(std::string_view text) try {
  const Json document = Json::parse(text);
  diagnosis::Observation observation;
  document.at("sample_count").get_to(observation.sample_count);
  observation.duration = std::chrono::milliseconds(document.at("observed_ms").get<uint32_t>());
  document.at("is_whole_job").get_to(observation.is_whole_job);
  observation.has_related_job = [value = document.at("has_related_job").get<bool>()] { return value; };
  observation.exited_ranks = parse_ranks(document.at("exited"));
  observation.newly_exited_ranks = parse_ranks(document.at("newly_exited"));
  observation.unanswered_ranks = parse_ranks(document.at("unanswered"));
  for (const auto& [ranks, content] : document.at("evidence").items()) {
    diagnosis::EvidenceClass& rank_class = observation.classes.emplace_back();
    rank_class.ranks = parse_ranks(ranks);
    rank_class.evidence = unwrap_result(evidence::parse_evidence(content.get<std::string>()));
  }
  std::vector<diagnosis::CommunicationClass> communications;
  for (const auto& [ranks, content] : document.at("communication").items()) {
    diagnosis::CommunicationClass& rank_class = communications.emplace_back();
    rank_class.ranks = parse_ranks(ranks);
    rank_class.communication = unwrap_result(evidence::parse_communication(content.get<std::string>()));
  }
  observation.read_communications = [communications] { return communications; };
  return observation;
} catch (const std::exception& error) {
  return make_error(EINVAL, "not a file of `tgfs diagnose --save-evidence`: {}", error.what());
}

}  // namespace tgfs::stacks
