#include <algorithm>

#include "base/common/event_log.h"
#include "base/common/lines.h"
#include "protocol/front_end/group_manager.h"
#include "protocol/front_end/query_broker.h"
#include "protocol/roles/roles.h"
#include "protocol/standby/replicator.h"

namespace tgfs {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(4);

class FrontEndMachine final : public FrontEnd {
 public:
  FrontEndMachine(Environment& environment, DaemonConfig config, FrontEndConfig front_end_config,
                  Roster roster)
      : environment_(environment),
        identity_(std::move(config.identity)),
        coordinator_(environment, config.timing, front_end_config.epoch, front_end_config.fan_out,
                     std::move(roster), std::move(front_end_config.save_roster),
                     std::move(front_end_config.check_join)),
        replicator_(
            environment, coordinator_, identity_, front_end_config.has_fixed_port,
            std::bind_front(&FrontEndMachine::step_down, this, std::move(front_end_config.on_successor))),
        groups_(environment, coordinator_, std::move(config.plugins), config.budget,
                front_end_config.run_tasks, front_end_config.load_limits),
        queries_(environment, coordinator_, config.budget) {
    coordinator_.set_restart_operation_number(front_end_config.start_time_us);
    coordinator_.set_query_handler(std::bind_front(&QueryBroker::handle_request, &queries_));
  }

  void handle_message(LinkId link, std::string_view message) override {
    coordinator_.handle_message(link, message);
  }
  void handle_link_closed(LinkId link, const Error& error) override {
    replicator_.handle_link_closed(link, error);
    coordinator_.handle_link_closed(link, error);
  }
  void advance_time() override {
    if (replicator_.lacks_journal()) return replicator_.step_down();
    coordinator_.advance_time();
    groups_.stop_idle_plugins();
  }
  GroupService& get_group_service() override { return groups_; }
  Replicator& get_replicator() override { return replicator_; }
  uint64_t get_term() override { return tgfs::get_term(coordinator_.get_session().epoch); }
  void remove_daemons(const NameSet& names, Callback<void> on_done) override {
    const Roster& roster = coordinator_.get_roster();
    if (const auto runs = names.get_runs();
        runs.size() == 1 && runs[0].count == 1 && names.contains(kStandbyName)) {
      // A daemon can have that name too.
      const NodeId id = roster.find_daemon(kStandbyName);
      if (id == kNoNode || !roster.get_failed_daemons().contains(id))
        return replicator_.remove_standby(std::move(on_done));
    }
    // A removal cannot be reverted, so the first commit refuses it while no quorum is reachable.
    replicator_.commit_changes([this, names, on_done = std::move(on_done)](const Status& status) {
      if (!status) return on_done(status);
      coordinator_.remove_daemons(names, [this, on_done](const Status& removal) {
        removal ? replicator_.commit_changes(on_done) : on_done(removal);
      });
    });
  }

  std::vector<DaemonStatus> get_topology() override {
    std::vector<DaemonStatus> daemons{{.identity = identity_, .health = Health::kUp}};
    const Roster& roster = coordinator_.get_roster();
    const auto entries = roster.get_entries();
    daemons.reserve(1 + entries.size());
    for (const RosterEntry& entry : entries) {
      if (entry.is_removed) continue;
      // Most front ends that await the daemons of a predecessor have none.
      if (!entry.has_joined() && roster.is_awaiting_lost_daemons() && !roster.has_lost_plan()) continue;
      const DaemonIdentity& parent = entry.parent == kNoNode ? identity_ : entries[entry.parent].identity;
      daemons.push_back({entry.identity, parent.name, entry.health.value_or(Health::kSuspect),
                         entry.health ? entry.reason : "has not answered its parent yet"});
    }
    return daemons;
  }

  size_t count_daemons() override { return coordinator_.get_roster().get_entries().size(); }

  Counters get_counters() override {
    Counters counters;
    for (const Role role : {Role::kNode, Role::kRelay}) {
      for (const Health health : {Health::kUp, Health::kSuspect, Health::kDown})
        counters.emplace_back(get_health_counter_name(role, health),
                              coordinator_.get_roster().count_daemons(role, health));
    }
    counters.emplace_back("standbys", replicator_.has_standby() ? 1 : 0);
    counters.emplace_back("standbys_down",
                          replicator_.has_standby() || replicator_.get_peer_address().empty() ? 0 : 1);
    counters.emplace_back("takeovers", get_term());
    std::ranges::move(coordinator_.get_counters(), std::back_inserter(counters));
    std::ranges::move(groups_.get_counters(), std::back_inserter(counters));
    std::ranges::move(queries_.get_counters(), std::back_inserter(counters));
    return counters;
  }

  void shut_down(StopPolicy stop_policy, Callback<ShutdownReport> on_done) override {
    const RangeSet nodes = coordinator_.get_roster().get_nodes();
    auto send_exit = [this, nodes, stop_policy, on_done = std::move(on_done)](const Coverage& coverage) {
      coordinator_.send_exit(stop_policy);
      RangeSet unconfirmed_nodes = nodes - coverage.covered;
      RangeSet unresolved_nodes;
      std::vector<std::string> paths;
      for (const Failure& failure : coverage.failures) {
        const bool is_unresolved = failure.error.code == kUnresolvedStopCode;
        (is_unresolved ? unresolved_nodes : unconfirmed_nodes) |= failure.nodes;
        if (!is_unresolved) continue;
        for (const std::string_view path : split_fields(failure.error.message, '\n')) {
          // Beyond kMaxDistinctFailureCount, a general message replaces the paths.
          if (path.find('/') != std::string_view::npos) paths.emplace_back(path);
        }
      }
      const Roster& roster = coordinator_.get_roster();
      std::vector<DaemonIdentity> removed_nodes;
      for (const RosterEntry& entry : roster.get_entries()) {
        if (entry.is_removed && entry.identity.role == Role::kNode && entry.identity.incarnation != 0)
          removed_nodes.push_back(entry.identity);
      }
      on_done(ShutdownReport{roster.format_names(unconfirmed_nodes), roster.format_names(unresolved_nodes),
                             std::move(paths), std::move(removed_nodes), replicator_.get_peer_address()});
    };
    coordinator_.start_exchange({.operation_number = coordinator_.begin_operation(),
                                 .body = ShutdownOperation{stop_policy},
                                 .targets = nodes,
                                 .deadlines = coordinator_.compute_deadlines(kShutdownTimeout),
                                 .on_done = std::move(send_exit)});
  }

 private:
  void step_down(const Coordinator::SuccessorHandler& on_successor, const ContactReport& report) {
    if (on_successor) on_successor(report);
    environment_.request_exit(
        make_error(ESTALE, "the front end at {} has the session's state{}", report.front_end_address,
                   on_successor ? "" : "; start this one with --restart to make it the standby"));
  }

  Environment& environment_;
  DaemonIdentity identity_;
  Coordinator coordinator_;
  Replicator replicator_;
  GroupManager groups_;
  QueryBroker queries_;
};

}  // namespace

Result<std::unique_ptr<FrontEnd>> create_front_end(Environment& environment, DaemonConfig config,
                                                   FrontEndConfig front_end_config) {
  if (front_end_config.fan_out < 2) {
    return make_error(EINVAL, "fan_out must be at least 2, got {}", front_end_config.fan_out);
  }
  Roster roster(config.identity.incarnation);
  const size_t node_count = front_end_config.expected_nodes.size();
  roster.reserve_daemons(node_count + 2 * node_count / front_end_config.fan_out);
  roster.set_max_unrecorded_node_count(front_end_config.max_unrecorded_node_count);
  if (is_roster_complete(front_end_config.saved_roster)) {
    if (const Status status = roster.restore_daemons(front_end_config.saved_roster); !status)
      return forward_error(status);
  } else if (!front_end_config.saved_roster.empty()) {
    log_event("the saved roster is incomplete or from another release, so it counts as lost");
  }
  for (const std::string& name : front_end_config.expected_nodes) roster.expect_node(name);
  roster.set_awaiting_lost_daemons(front_end_config.has_fixed_port && roster.get_entries().empty());
  // A new session that names its nodes takes no others from the record of an earlier one.
  if (roster.is_awaiting_lost_daemons() || !front_end_config.saved_roster.empty())
    roster.apply_record(front_end_config.saved_record);
  roster.set_first_generation(front_end_config.start_time_us);
  roster.resolve_unknown_nodes();
  return std::make_unique<FrontEndMachine>(environment, std::move(config), std::move(front_end_config),
                                           std::move(roster));
}

}  // namespace tgfs
