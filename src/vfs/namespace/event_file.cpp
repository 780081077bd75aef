#include "vfs/namespace/event_file.h"

#include "vfs/namespace/generated_file.h"

namespace tgfs {
namespace {

class EventFile final : public GeneratedFile {
 public:
  explicit EventFile(ScopedGroup group) : group_(std::move(group)) {}

  void read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) override {
    if (!is_stream_) return GeneratedFile::read(offset, size, std::move(on_done));
    // A read that waited here would consume a result after its client's deadline.
    if (!next_result_) return on_done(make_error(EAGAIN, "the stream has nothing to read"));
    on_done(take_bytes(size));
  }

  void apply_open_flags(const OpenSettings& /*settings*/, Callback<void> on_done) override {
    is_stream_ = true;
    on_done({});
  }

  bool is_stream() const override { return is_stream_; }

  void wait_until_readable(Callback<void> on_done) override {
    if (!is_stream_ || next_result_) return on_done({});
    waiting_callers_.push_back(std::move(on_done));
    if (!is_reading_) read_next_result();
  }

  void abandon_reads() override { group_.get_service().abandon_reads(group_.get_handle()); }
  const ScopedGroup* find_group() const override { return &group_; }
  bool is_complete() const override { return is_complete_; }

 private:
  void generate_content(Callback<ChunkedContent> on_done) override {
    group_.get_service().read_group(group_.get_handle(),
                                    [this, on_done = std::move(on_done)](Result<Report> report) {
                                      if (!report) return on_done(forward_error(report));
                                      is_complete_ = report->is_complete();
                                      on_done(std::move(report->content));
                                    });
  }

  void read_next_result() {
    is_reading_ = true;
    group_.get_service().read_group(
        group_.get_handle(), [this, file = weak_from_this()](Result<Report> report) {
          const auto self = file.lock();
          if (!self) return;
          if (report && report->is_quiet) return read_next_result();
          is_reading_ = false;
          Status status;
          if (report) {
            next_result_ = std::move(report->content);
          } else if (report.error().code == ESRCH) {
            next_result_ = ChunkedContent();  // The end of the file, for this and every later read.
          } else {
            status = forward_error(report);
          }
          for (const Callback<void>& on_done : std::exchange(waiting_callers_, {})) on_done(status);
        });
  }

  ChunkedContent take_bytes(uint64_t size) {
    ChunkedContent bytes = next_result_.value().get_range(position_, size);
    position_ += bytes.size();
    if (position_ > 0 && position_ == next_result_.value().size()) {
      next_result_.reset();
      position_ = 0;
    }
    return bytes;
  }

  bool is_complete_ = true;
  bool is_stream_ = false;
  bool is_reading_ = false;
  std::optional<ChunkedContent> next_result_;
  uint64_t position_ = 0;  // In `next_result_`.
  std::vector<Callback<void>> waiting_callers_;
  ScopedGroup group_;
};

}  // namespace

OpenFilePointer create_event_file(ScopedGroup group) { return std::make_shared<EventFile>(std::move(group)); }

}  // namespace tgfs
