#include "front_end_pair.h"

namespace tgfs::simulation {

FrontEndPair::FrontEndPair(Scheduler& scheduler, Cluster& cluster)
    : scheduler_(scheduler), cluster_(cluster) {
  start_incumbent(0);
  start_incumbent(1);
}

Incumbent* FrontEndPair::find_protected_primary() {
  for (size_t side = 0; side < sides_.size(); ++side) {
    Incumbent& incumbent = get_incumbent(side);
    if (incumbent.is_serving() && incumbent.front_end->get_replicator().has_standby() &&
        sides_[1 - side].is_standby && get_incumbent(1 - side).process.is_running())
      return &incumbent;
  }
  return nullptr;
}

void FrontEndPair::crash_process(size_t side) {
  Incumbent& incumbent = get_incumbent(side);
  if (!incumbent.process.is_alive() || std::exchange(incumbent.has_exited, true)) return;
  incumbent.process.crash();
  scheduler_.schedule_after(100ms, [this, side] { start_incumbent(side); });
}

void FrontEndPair::reboot_host(size_t side, Duration duration) {
  Incumbent& incumbent = get_incumbent(side);
  if (!incumbent.process.is_alive() || std::exchange(incumbent.has_exited, true)) return;
  incumbent.process.crash(/*should_notify_peers=*/false);
  cluster_.get_network().isolate_hosts({get_host(side)}, duration);
  // `tgfs up` continues the session of a directory that has a roster.
  Side& state = sides_.at(side);
  state.journal = std::make_shared<MemoryJournal>();
  state.successor.reset();
  state.has_rebooted = true;
  state.is_standby = state.roster.empty();
  scheduler_.schedule_after(duration, [this, side] { start_incumbent(side); });
}

void FrontEndPair::start_incumbent(size_t side) {
  Side& state = sides_.at(side);
  Incumbent& incumbent =
      incumbents_.emplace_back(Incumbent{{scheduler_, cluster_.get_network(), get_host(side)}});
  state.incumbent = &incumbent;
  scheduler_.print_trace("host {} starts a {}", get_host(side), state.is_standby ? "standby" : "front end");
  cluster_.get_network().register_listener(state.address, incumbent.process);
  DaemonConfig config{.identity = {.name = "front_end",
                                   .role = Role::kFrontEnd,
                                   .address = state.address,
                                   .incarnation = uint64_t{scheduler_.draw_below(UINT32_MAX)} + 1},
                      .join_address = sides_.at(1 - side).address,
                      .timing = cluster_.get_options().timing};
  incumbent.process.set_exit_handler([this, side, &incumbent](const Status& /*status*/) {
    if (!std::exchange(incumbent.has_exited, true))
      scheduler_.schedule_after(20ms, [this, side] { start_incumbent(side); });
  });
  incumbent.process.start(state.is_standby ? create_standby(state, std::move(config))
                                           : create_primary(state, std::move(config)));
  state.has_rebooted = false;
}

std::unique_ptr<StateMachine> FrontEndPair::create_primary(Side& side, DaemonConfig config) {
  const Duration clock_offset = &side == sides_.data() ? 30min : 0min;
  FrontEndConfig front_end_config{
      .epoch = ++side.epoch,
      .start_time_us = static_cast<uint64_t>((scheduler_.get_time().time_since_epoch() + clock_offset) / 1us),
      .fan_out = cluster_.get_options().fan_out,
      .has_fixed_port = true,
      .saved_roster = side.roster,
      .save_roster =
          [&side](const RosterUpdate& update) {
            if (update.is_snapshot) side.roster.clear();
            side.roster += update.bytes;
            side.roster.replace(kRosterFormatHeader.size(), update.seal.size(), update.seal);
            return Status();
          },
      .on_successor =
          [&side](const ContactReport& report) {
            side.successor = report;
            side.is_standby = true;
          },
      .has_lost_journal = side.has_rebooted};
  Incumbent& incumbent = *side.incumbent;
  auto front_end =
      create_front_end(incumbent.process, std::move(config), std::move(front_end_config)).value();
  front_end->get_group_service().resume_lineage(front_end->get_replicator().attach_journal(side.journal));
  incumbent.front_end = front_end.get();
  incumbent.term = front_end->get_term();
  return front_end;
}

std::unique_ptr<StateMachine> FrontEndPair::create_standby(Side& side, DaemonConfig config) {
  return std::make_unique<Standby>(side.incumbent->process, std::move(config),
                                   StandbyConfig{.journal = side.journal,
                                                 .successor = side.successor,
                                                 .saved_roster = side.successor ? side.roster : "",
                                                 .on_takeover = [&side](Takeover takeover) {
                                                   side.roster = std::move(takeover.roster);
                                                   side.epoch = takeover.epoch;
                                                   side.is_standby = false;
                                                 }});
}

}  // namespace tgfs::simulation
