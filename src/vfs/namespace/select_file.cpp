#include "vfs/namespace/select_file.h"

#include "base/common/lines.h"
#include "vfs/namespace/generated_file.h"

namespace tgfs {
namespace {

class SelectFile final : public GeneratedFile {
 public:
  explicit SelectFile(std::shared_ptr<NamedGroup> group) : group_(std::move(group)) {}

  void write(uint64_t /*offset*/, std::string_view data, Callback<void> on_done) override {
    if (!status_) return on_done(status_);
    // A string that grows holds its bytes twice, and so does `finish`.
    input_memory_.reset();
    status_ = reserve_bytes(2 * (input_.size() + data.size()), MemoryUse::kRead)
                  .map([this](SharedReservation memory) { input_memory_ = std::move(memory); });
    if (!status_) {
      std::string().swap(input_);
      return on_done(status_);
    }
    const bool is_continuation = !input_.empty();
    input_ += data;
    if (data.find('\n') == std::string_view::npos) return on_done({});
    finish([this, self = shared_from_this(), is_continuation,
            on_done = std::move(on_done)](const Status& status) {
      if (is_continuation) status_ = status;
      on_done(status);
    });
  }

  void finish(Callback<void> on_done) override {
    const SharedReservation memory = std::move(input_memory_);
    const std::string input = std::exchange(input_, {});
    const std::string line(trim_text(input));
    if (line.empty()) return on_done({});
    if (line.find('\n') != std::string::npos)
      return on_done(make_error(EINVAL, "a selection is one line, got several"));
    group_->select_members(line, std::move(on_done));
  }

  bool has_unfinished_input() const override { return !input_.empty(); }
  bool has_repeatable_writes() const override { return false; }
  std::string save_state() const override {
    return input_.empty() && status_ ? group_->get_identity() : "input";
  }
  Status restore_state(std::string_view state, bool has_read) override {
    if (state != group_->get_identity())
      return make_error(ESTALE, "the file's input or its group was lost with the front end");
    return GeneratedFile::restore_state({}, has_read);
  }
  bool is_complete() const override { return !group_->is_selected() || group_->get_undecided().empty(); }

 private:
  void generate_content(Callback<ChunkedContent> on_done) override {
    on_done(make_line_content(group_->get_selection_line()));
  }

  std::shared_ptr<NamedGroup> group_;
  std::string input_;
  SharedReservation input_memory_;
  // The error of a line that spanned writes is permanent. The kernel turns the failure of a split write's
  // last part into a short count, and the client then resends only that part.
  Status status_;
};

}  // namespace

OpenFilePointer create_select_file(std::shared_ptr<NamedGroup> group) {
  return std::make_shared<SelectFile>(std::move(group));
}

Chunks make_line_content(const std::string& line) {
  return line.empty() ? Chunks{} : Chunks{make_bytes(line + '\n')};
}

}  // namespace tgfs
