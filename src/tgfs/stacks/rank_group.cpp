#include "tgfs/stacks/rank_group.h"

#include <algorithm>

#include "base/common/lines.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::stacks {
namespace {

constexpr std::array kTransientCodes{ETIMEDOUT, EHOSTUNREACH, EHOSTDOWN, ENOMEM, EBUSY, EAGAIN};

class SessionRankGroup : public RankGroup {
 public:
  SessionRankGroup(client::Session& session, std::string selection, RankNames& names, client::File statuses)
      : session_(session), selection_(std::move(selection)), names_(names), statuses_(std::move(statuses)) {}

  Result<RankStates> read_states() override {
    const auto report = tools::read_report(statuses_);
    if (!report) return forward_error(report);
    RankStates states{.exited_ranks = select_members(*report, std::array{ESRCH}),
                      .stale_ranks = select_members(*report, std::array{ESTALE}),
                      .absent_ranks = names_.parse_set(report->document.at("missing_members")),
                      .is_complete = report->problems.empty()};
    for (const tools::ContentClass& item : report->get_classes()) {
      const RangeSet ranks = names_.parse_set(item.members);
      (find_field(item.content, "state") == "zombie" ? states.exited_ranks : states.live_ranks) |= ranks;
      if (find_field(item.content, "job"))
        (find_field(item.content, "role") == "command" ? states.command_ranks : states.program_ranks) |=
            ranks;
    }
    if (!report->document.value("missing_nodes", "").empty()) {
      states.unreachable_ranks = states.absent_ranks - states.exited_ranks;
      states.absent_ranks -= states.unreachable_ranks;
    }
    states.has_remainder =
        std::ranges::any_of(report->problems, describes_remainder, &tools::Problem::message);
    return states;
  }

  Status open_events() override {
    return session_.open_file(selection_ + ":format=json/events").map([this](client::File file) {
      events_ = std::move(file);
    });
  }

  Result<EventBatch> read_events() override {
    const auto report = tools::read_report(events_.value());
    if (!report) return forward_error(report);
    EventBatch batch{.ok_ranks = names_.parse_set(report->get_members("ok")),
                     .unreachable_ranks = select_members(*report, kTransientCodes)};
    for (const nlohmann::json& members : report->document.at("members"))
      batch.members |= names_.parse_set(members);
    for (const nlohmann::json& item : report->document.at("result")) {
      RankEvent& event =
          batch.events.emplace_back(RankEvent{item.at("kind"), item.at("detail"), item.at("members"),
                                              item.at("first_member"), item.at("first_time")});
      if (!event.is_abnormal_end()) continue;
      event.host = events_->find_nodes(event.first_member).value_or("");
      event.is_ordered = item.at("is_ordered");
    }
    return batch;
  }

 private:
  RangeSet select_members(const tools::GroupReport& report, std::span<const int> error_codes) {
    RangeSet members;
    for (const nlohmann::json& error : report.document.at("errors")) {
      if (std::ranges::count(error_codes, error.at("error").get<std::string>(), get_error_name) > 0)
        members |= names_.parse_set(error.value("members", ""));
    }
    return members;
  }

  client::Session& session_;
  const std::string selection_;
  RankNames& names_;
  client::File statuses_;
  std::optional<client::File> events_;
};

}  // namespace

Result<std::unique_ptr<RankGroup>> open_rank_group(client::Session& session, const Options& options,
                                                   RankNames& names) {
  const std::string selection = options.format_selection(options.ranks);
  return session.open_file(selection + ":filter=grep:pattern=^(job|state|role)%3A:format=json/status")
      .map([&](client::File file) -> std::unique_ptr<RankGroup> {
        return std::make_unique<SessionRankGroup>(session, selection, names, std::move(file));
      });
}

bool is_transient_failure(int code) { return std::ranges::count(kTransientCodes, code) > 0; }

bool describes_remainder(std::string_view message) {
  return message.find("its variables remain only in") != std::string_view::npos;
}

}  // namespace tgfs::stacks
