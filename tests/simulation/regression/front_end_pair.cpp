#include "front_end_pair.h"

#include "protocol/standby/roster_records.h"

namespace tgfs::simulation {
namespace {

// A front end with its named groups.
class FrontEndProcess final : public StateMachine {
 public:
  FrontEndProcess(std::unique_ptr<FrontEnd> front_end, std::shared_ptr<StateJournal> journal)
      : front_end_(std::move(front_end)),
        file_system_(front_end_->get_group_service(),
                     front_end_->get_replicator().attach_journal(std::move(journal))) {}
  ~FrontEndProcess() override { front_end_->get_replicator().detach_journal(); }

  FileSystem& get_file_system() { return file_system_; }
  void handle_message(LinkId link, std::string_view message) override {
    front_end_->handle_message(link, message);
  }
  void handle_link_closed(LinkId link, const Error& error) override {
    front_end_->handle_link_closed(link, error);
  }
  void advance_time() override { front_end_->advance_time(); }

 private:
  std::unique_ptr<FrontEnd> front_end_;
  FileSystem file_system_;
};

}  // namespace

FrontEndPair::FrontEndPair(Scheduler& scheduler, Cluster& cluster, bool shares_machines)
    : scheduler_(scheduler), cluster_(cluster) {
  for (size_t side = 0; shares_machines && side < sides_.size(); ++side)
    sides_[side].address = fmt::format("machine{}:0", side);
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

bool FrontEndPair::has_only_new_standbys() const {
  return std::ranges::all_of(sides_, [](const Side& side) {
    return side.is_standby && !side.successor && !load_replica_state(*side.journal).has_history();
  });
}

void FrontEndPair::crash_process(size_t side) {
  Incumbent& incumbent = get_incumbent(side);
  if (!incumbent.process.is_alive() || std::exchange(incumbent.has_exited, true)) return;
  incumbent.process.crash();
  scheduler_.schedule_after(100ms, [this, side] { start_incumbent(side); });
}

void FrontEndPair::reboot_host(size_t side, Duration duration, DirectoryState directory) {
  Incumbent& incumbent = get_incumbent(side);
  if (!incumbent.process.is_alive() || std::exchange(incumbent.has_exited, true)) return;
  incumbent.process.crash(/*should_notify_peers=*/false);
  cluster_.get_network().isolate_hosts({get_host(side)}, duration);
  // `tgfs up` continues the session of a directory that has a roster.
  Side& state = sides_.at(side);
  state.journal = std::make_shared<MemoryJournal>();
  state.successor.reset();
  if (directory != DirectoryState::kCurrent) {
    const auto [roster, epoch] =
        directory == DirectoryState::kOld ? state.old_directory : Cluster::SessionDirectory{};
    state.roster = roster;
    state.epoch = epoch;
  }
  state.is_standby = state.roster.empty() && (side != 0 || directory != DirectoryState::kEmpty);
  scheduler_.schedule_after(duration, [this, side] { start_incumbent(side); });
}

void FrontEndPair::copy_directories() {
  for (Side& side : sides_) side.old_directory = {side.roster, side.epoch};
}

void FrontEndPair::start_incumbent(size_t side) {
  Side& state = sides_.at(side);
  Incumbent& incumbent =
      incumbents_.emplace_back(Incumbent{{scheduler_, cluster_.get_network(), get_host(side)}});
  state.incumbent = &incumbent;
  scheduler_.print_trace("host {} starts a {}", get_host(side), state.is_standby ? "standby" : "front end");
  cluster_.get_network().register_listener(state.address, incumbent.process);
  if (side == 0) cluster_.get_network().register_listener("front-end:1", incumbent.process);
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
}

std::unique_ptr<StateMachine> FrontEndPair::create_primary(Side& side, DaemonConfig config) {
  const Duration clock_offset = &side == sides_.data() ? 30min : 0min;
  const std::string journal_roster = load_journal_roster(*side.journal);
  if (scheduler_.get_time() >= side.full_disk_end) ++side.epoch;
  FrontEndConfig front_end_config{
      .epoch = std::max(side.epoch, load_replica_state(*side.journal).promised_epoch + 1),
      .start_time_us = static_cast<uint64_t>((scheduler_.get_time().time_since_epoch() + clock_offset) / 1us),
      .fan_out = cluster_.get_options().fan_out,
      .has_fixed_port = true,
      .saved_roster = journal_roster.empty() ? side.roster : journal_roster,
      .save_roster = [this, &side](const RosterUpdate& update) -> Status {
        if (scheduler_.get_time() < side.full_disk_end) return make_error(ENOSPC, "no space left on device");
        if (update.is_snapshot) side.roster.clear();
        side.roster += update.bytes;
        side.roster.replace(kRosterFormatHeader.size(), update.seal.size(), update.seal);
        return Status();
      },
      .on_successor =
          [&side](const ContactReport& report) {
            side.successor = report;
            side.is_standby = true;
          }};
  Incumbent& incumbent = *side.incumbent;
  auto front_end =
      create_front_end(incumbent.process, std::move(config), std::move(front_end_config)).value();
  incumbent.front_end = front_end.get();
  incumbent.term = front_end->get_term();
  auto process = std::make_unique<FrontEndProcess>(std::move(front_end), side.journal);
  incumbent.file_system = &process->get_file_system();
  return process;
}

std::unique_ptr<StateMachine> FrontEndPair::create_standby(Side& side, DaemonConfig config) {
  auto standby =
      std::make_unique<Standby>(side.incumbent->process, std::move(config),
                                StandbyConfig{.journal = side.journal,
                                              .successor = side.successor,
                                              .saved_roster = side.successor ? side.roster : "",
                                              .on_takeover = [&side] { side.is_standby = false; }});
  side.incumbent->standby = standby.get();
  return standby;
}

}  // namespace tgfs::simulation
