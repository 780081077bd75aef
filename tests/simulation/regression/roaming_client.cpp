#include "roaming_client.h"

#include <nlohmann/json.hpp>

#include "base/sets/name_set.h"

namespace tgfs::simulation {
namespace {

// The members are named NODE/RANK, so only the roster shows a front end that a node is missing.
std::set<uint32_t> parse_ranks(const std::string& folded_members) {
  std::set<uint32_t> ranks;
  for (const std::string& member : NameSet::parse(folded_members).value().expand())
    ranks.insert(std::stoul(member.substr(member.rfind('/') + 1)));
  return ranks;
}

}  // namespace

void RoamingHistory::check_effect(Scheduler& scheduler, const ModelProcess& process,
                                  OperationIndex index) const {
  const Write& write = writes.at(index);
  scheduler.check(!process.writes.contains(index), "promise 2: rank {} applied write {} twice", process.rank,
                  index);
  scheduler.check(!write.failed_ranks.contains(process.rank),
                  "promise 2: rank {} applied write {} after it was reported as failed", process.rank, index);
  scheduler.check(write.member_ranks.contains(process.rank), "promise 3: rank {} is no member of write {}",
                  process.rank, index);
  for (const auto& [applied_index, step] : process.writes) {
    scheduler.check(applied_index < index || (writes[applied_index].client != write.client &&
                                              applied_index < write.first_later_write),
                    "promise 4: rank {} applied write {} after write {}", process.rank, index, applied_index);
  }
}

template <typename Value>
Callback<Value> RoamingClient::begin_call(std::function<void(Result<Value>)> on_done) {
  is_pending_ = true;
  was_complete_ = false;
  const auto has_returned = std::make_shared<bool>(false);
  const Incumbent* const connection = connection_;
  scheduler_.schedule_after(
      path_.options.timeout + 1ns,
      [this, connection, has_returned, pause_count = connection->process.get_pause_count()] {
        scheduler_.check(
            *has_returned || connection->has_exited || connection->process.get_pause_count() != pause_count,
            "promise 5: a call missed its deadline");
      });
  return [this, connection, has_returned, on_done = std::move(on_done)](Result<Value> result) {
    *has_returned = true;
    if (connection != connection_ || connection->has_exited) return;
    is_pending_ = false;
    on_done(std::move(result));
  };
}

void RoamingClient::run_action() {
  if (connection_ == nullptr || !connection_->is_serving() || scheduler_.draw_percent(5))
    connect(scheduler_.draw_below(2));
  if (connection_ == nullptr || !connection_->is_serving() || is_pending_) return;
  if (!handle_ || scheduler_.draw_percent(10)) return open_group();
  scheduler_.draw_percent(70) ? write_group() : read_group();
}

void RoamingClient::connect(size_t side) {
  Incumbent& next = pair_.get_incumbent(side);
  if (!next.is_serving() || (connection_ != nullptr && next.term < connection_->term) ||
      !past_connections_.insert(&next).second)
    return;
  history_.counts["moves_from_live_front_ends"] +=
      connection_ != nullptr && connection_->is_serving() ? 1 : 0;
  connection_ = &next;
  is_pending_ = false;
  if (handle_ && !get_service().restore_group(checkpoint_, path_.options)) handle_.reset();
  if (!handle_) pending_write_.reset();
  if (pending_write_) send_write(/*is_recovery=*/true);
}

void RoamingClient::open_group() {
  if (handle_) get_service().close_group(*std::exchange(handle_, std::nullopt));
  const auto timeout = scheduler_.draw_one<std::string_view>({"300ms", "5s", "5s"});
  path_ = parse_path(fmt::format("nodes/@all/jobs/sim/@all:format=json:timeout={}/ctl", timeout)).value();
  const auto on_open = [this, expected_ranks = history_.complete_ranks](const Result<GroupHandle>& handle) {
    if (!handle) return;
    handle_ = *handle;
    last_operation_ = 0;
    checkpoint_ = get_service().save_group(*handle);
    member_ranks_ = parse_ranks(get_service().format_members(*handle));
    was_complete_ = get_service().get_undecided(*handle).empty();
    if (!was_complete_) return;
    scheduler_.check(std::ranges::includes(member_ranks_, expected_ranks),
                     "promise 1: a complete open lacks a node that an earlier one had");
    history_.complete_ranks.insert(member_ranks_.begin(), member_ranks_.end());
  };
  get_service().open_group(path_, OpenMode::kWrite, begin_call<GroupHandle>(on_open));
}

void RoamingClient::write_group() {
  pending_write_ = history_.writes.size();
  history_.writes.push_back({this, member_ranks_});
  send_write(/*is_recovery=*/false);
}

void RoamingClient::send_write(bool is_recovery) {
  const OperationIndex index = pending_write_.value();
  scheduler_.print_trace("write {} at host {}{}", index, connection_->process.get_host(),
                         is_recovery ? ", as a recovery" : "");
  const auto on_report = [this, index, is_recovery](const Result<Report>& report) {
    pending_write_.reset();
    history_.writes[index].first_later_write = history_.writes.size();
    if (!scheduler_.check(report.has_value(), "promise 5: write {} has no report", index)) return;
    for (const auto& [outcome, ranks] : check_accounting(*report)) {
      history_.counts[(is_recovery ? "recovered_" : "") + outcome] += ranks.size();
      if (outcome == "failed") history_.writes[index].failed_ranks = ranks;
      for (const uint32_t rank : ranks) {
        const bool is_applied = model_.get_latest_process(rank).writes.contains(index);
        scheduler_.check(outcome == "unknown" || outcome == (is_applied ? "ok" : "failed"),
                         "promise 2: write {} is '{}' for rank {}", index, outcome, rank);
      }
    }
  };
  get_service().set_write_tag(handle_.value(), {index + 1, last_operation_, is_recovery});
  get_service().write_group(handle_.value(), {.data = fmt::format("mark {}\n", index)},
                            begin_call<Report>(on_report));
}

void RoamingClient::read_group() {
  const auto on_report = [this](const Result<Report>& report) {
    if (scheduler_.check(report.has_value(), "promise 5: a read has no result")) check_accounting(*report);
  };
  get_service().read_group(handle_.value(), begin_call<Report>(on_report));
}

std::map<std::string, std::set<uint32_t>> RoamingClient::check_accounting(const Report& report) {
  const auto json = nlohmann::json::parse(join_chunks(report.content.render_chunks()));
  scheduler_.print_trace("{} {}", json.at("members").dump(), json.at("errors").dump());
  std::map<std::string, std::set<uint32_t>> outcomes;
  std::multiset<uint32_t> named_ranks;
  for (const auto& [outcome, members] : json.at("members").items()) {
    outcomes[outcome] = parse_ranks(members);
    named_ranks.insert(outcomes[outcome].begin(), outcomes[outcome].end());
  }
  scheduler_.check(std::ranges::equal(named_ranks, member_ranks_),
                   "promise 1: the outcomes do not partition the members of the open");
  was_complete_ = report.is_complete();
  scheduler_.check(!was_complete_ || outcomes["ok"] == member_ranks_,
                   "promise 5: a partial result is complete");
  scheduler_.check(std::exchange(last_operation_, report.operation) < report.operation,
                   "promise 4: the operation number did not increase");
  return outcomes;
}

}  // namespace tgfs::simulation
