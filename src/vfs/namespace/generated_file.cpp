#include "vfs/namespace/generated_file.h"

namespace tgfs {
namespace {

// The report of a `resume` stays readable when results have filled the budget.
constexpr uint64_t kMaxReportBytes = 4 << 10;

class FunctionFile final : public GeneratedFile {
 public:
  FunctionFile(std::function<Result<Chunks>()> generate, std::string identity)
      : generate_(std::move(generate)), identity_(std::move(identity)) {}

  std::string save_state() const override { return identity_; }
  Status restore_state(std::string_view state, bool has_read) override {
    if (state != identity_)
      return make_error(ESTALE, "the file was lost with its front end, and its path names another one now");
    return GeneratedFile::restore_state({}, has_read);
  }

 private:
  void generate_content(Callback<ChunkedContent> on_done) override {
    on_done(generate_().and_then([this](Chunks chunks) {
      const uint64_t size = count_bytes(chunks);
      return reserve_bytes(size, size <= kMaxReportBytes ? MemoryUse::kLongLivedControl : MemoryUse::kRead)
          .map([&](SharedReservation memory) {
            return ChunkedContent(make_parts(std::move(chunks)), std::move(memory));
          });
    }));
  }

  std::function<Result<Chunks>()> generate_;
  std::string identity_;
};

}  // namespace

void GeneratedFile::read(uint64_t offset, uint64_t size, Callback<ChunkedContent> on_done) {
  if (offset != 0 && content_) return on_done(content_->get_range(offset, size));
  if (offset != 0 && has_generated_content_) return on_done(make_lost_content_error(offset));
  content_.reset();
  generate_content([this, self = shared_from_this(), offset, size,
                    on_done = std::move(on_done)](Result<ChunkedContent> content) {
    if (!content) return on_done(forward_error(content));
    has_generated_content_ = true;
    on_done(content_.emplace(std::move(*content)).get_range(offset, size));
  });
}

OpenFilePointer create_generated_file(std::function<Result<Chunks>()> generate, std::string identity) {
  return std::make_shared<FunctionFile>(std::move(generate), std::move(identity));
}

}  // namespace tgfs
