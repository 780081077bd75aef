#include "vfs/namespace/name_file.h"

#include <unistd.h>

#include "base/common/event_log.h"
#include "base/common/name_change.h"
#include "vfs/namespace/subtree.h"

namespace tgfs {
namespace {

using Phase = NameCommand::Phase;

// A change of a group has these round trips, and only the third can have an effect:
// 1. Has any member something to do? Otherwise the call fails as it does on one node.
// 2. Only on the mount, and if some members have not: is that the only cause?
// 3. The change, or else its cancellation, whose report has no `ok` member.
// 4. Has any member made it? Otherwise another caller was first, and the call fails as on one node. This also
//    removes the lock files that outlast the change.
class NameFile final : public OpenFile {
 public:
  NameFile(ScopedGroup group, MemberFileTraits traits)
      : group_(std::move(group)), traits_(std::move(traits)) {}

  void read(uint64_t /*offset*/, uint64_t /*size*/, Callback<ChunkedContent> on_done) override {
    on_done(make_error(EINVAL, "a name has no content"));
  }

  void write(uint64_t /*offset*/, std::string_view data, Callback<void> on_done) override {
    if (deadline_) return on_done(make_error(EBUSY, "an open of a name takes one change"));
    Result<NameChange> change = decode_value<NameChange>(data);
    if (!change) return on_done(forward_error(change));
    change_ = std::move(*change);
    if (traits_.is_group && ::getentropy(&change_id_, sizeof change_id_) != 0)
      return on_done(make_system_error("getentropy"));
    on_done_ = std::move(on_done);
    deadline_ = Clock::now() + get_timeout();
    needs_every_member_ = change_.is_on_mount && traits_.is_group && !traits_.has_explicit_quorum;
    if (!traits_.is_group || (change_.may_be_needless && !needs_every_member_))
      return send_last_command(Phase::kApply, change_.may_be_needless);
    send_command(Phase::kCheck, change_.may_be_needless, [this](const Report& report) {
      if (report.ok_count == 0) return refuse_change(report);
      if (!needs_every_member_ || report.is_complete()) return send_last_command(Phase::kApply, true);
      if (!report.undecided.empty()) return send_last_command(Phase::kCancel, true);
      send_command(Phase::kCheck, true, [this](const Report& second_report) {
        if (!second_report.is_complete()) refusal_ = second_report.member_error;
        send_last_command(second_report.is_complete() ? Phase::kApply : Phase::kCancel, true);
      });
    });
  }

  const ScopedGroup* find_group() const override { return &group_; }
  bool is_complete() const override { return is_complete_; }
  std::shared_ptr<const StoredReport> take_report() override { return std::move(report_); }

 private:
  Duration get_timeout() const { return group_.get_service().get_timeout(group_.get_handle()); }

  // A check or an audit takes at most half of the remaining time.
  void write_command(Phase phase, bool accepts_no_work, Callback<Report> on_report) {
    const Duration remaining = std::max(deadline_.value_or(TimePoint()) - Clock::now(), Duration());
    GroupService& service = group_.get_service();
    service.set_write_wait(
        group_.get_handle(),
        get_timeout() - (phase == Phase::kCheck || phase == Phase::kAudit ? remaining / 2 : remaining));
    service.write_group(
        group_.get_handle(), {.data = encode_value(NameCommand{change_, phase, accepts_no_work, change_id_})},
        [self = shared_from_this(), on_report = std::move(on_report)](const Result<Report>& report) {
          on_report(report);
        });
  }

  void send_command(Phase phase, bool accepts_no_work, std::function<void(const Report&)> on_report) {
    write_command(phase, accepts_no_work,
                  [this, on_report = std::move(on_report)](const Result<Report>& report) {
                    report ? on_report(*report) : end_write(forward_error(report));
                  });
  }

  // `rm -f` and `mkdir -p` ignore the error of a member with nothing to do, so it must not hide another's.
  void refuse_change(const Report& report) {
    const int code = get_member_error(report).code;
    if ((code != ENOENT && code != EEXIST) || !report.undecided.empty()) return finish_change(report, false);
    send_command(Phase::kCheck, true, [this, report](const Report& second_report) {
      refusal_ = second_report.member_error;
      finish_change(report, false);
    });
  }

  void send_last_command(Phase phase, bool accepts_no_work) {
    send_command(phase, accepts_no_work, [this, phase](const Report& report) {
      const bool is_creation =
          change_.action == NameAction::kMakeDirectory || change_.action == NameAction::kMakeLink;
      const bool needs_audit = phase == Phase::kApply && report.is_complete() && traits_.is_group &&
                               !(change_.may_be_needless && is_creation) &&
                               change_.action != NameAction::kSetPermissions;
      needs_audit ? audit_change(report) : finish_change(report, phase == Phase::kApply);
    });
  }

  // The change has succeeded unless every member says that it had nothing to do.
  void audit_change(const Report& report) {
    write_command(Phase::kAudit, false, [this, report](const Result<Report>& audit) {
      if (change_.may_be_needless || !audit || !audit->is_complete()) return finish_change(report, true);
      send_last_command(Phase::kCancel, false);
    });
  }

  void finish_change(const Report& report, bool may_have_effect) {
    report_ = group_.get_results().add_report(report.operation, report.content, get_client_id());
    is_complete_ = report.is_complete();
    if (is_complete_) return end_write({});
    Error error = get_member_error(report);
    if (refusal_) {
      error = {refusal_->code, fmt::format("{}; see results/{}", refusal_->message, report.operation)};
    } else if (may_have_effect && traits_.is_group && (report.ok_count > 0 || !report.undecided.empty())) {
      error.code = EIO;
    } else if (!report.undecided.empty()) {
      error = {EHOSTUNREACH, fmt::format("nothing was changed; {}; see results/{}",
                                         format_undecided(report.undecided), report.operation)};
    }
    if (error.code != ENOENT && error.code != EEXIST)
      log_event("a change of a name failed: {}", error.message);
    end_write(tl::unexpected(std::move(error)));
  }

  void end_write(const Status& status) { std::exchange(on_done_, nullptr)(status); }

  ScopedGroup group_;
  const MemberFileTraits traits_;
  NameChange change_;
  uint64_t change_id_ = 0;  // See NameCommand::group_change_id.
  Callback<void> on_done_;
  std::optional<TimePoint> deadline_;  // Set from the write on.
  bool needs_every_member_ = false;
  bool is_complete_ = true;
  std::optional<Error> refusal_;  // Of the member for which the change is canceled.
  std::shared_ptr<const StoredReport> report_;
};

}  // namespace

tl::unexpected<Error> make_fixed_name_error(std::string_view path) {
  return make_error(
      EPERM, "only groups/NAME and the names below nodes/NODE/files/EXPORT/ can change, got '{:.200}'", path);
}

Status check_name_path(const Path& path, int flags) {
  constexpr size_t kExportDepth = 4;  // nodes/NODE/files/EXPORT
  if (!is_opened_for_writing(flags)) return make_error(EINVAL, "a name is opened with O_RDWR");
  if (!has_literal_component(path, 0, kNodesDirectory) || !has_literal_component(path, 2, "files") ||
      path.components.size() < kExportDepth)
    return make_fixed_name_error(format_components(path));
  if (path.components.size() > kExportDepth) return {};
  return make_error(EPERM,
                    "'{:.200}' would be the root of an export, which cannot change; expected EXPORT/PATH",
                    path.components.back().text);
}

OpenFilePointer create_name_file(ScopedGroup group, const MemberFileTraits& traits) {
  return std::make_shared<NameFile>(std::move(group), traits);
}

}  // namespace tgfs
