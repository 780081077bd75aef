#include "filter/content_stream.h"

#include <algorithm>

namespace tgfs {
namespace {

tl::unexpected<Error> make_output_size_error() {
  return make_error(EFBIG,
                    "more than {} bytes to return; select fewer with offset, length, tail or a pattern",
                    kMaxReadBytes);
}

}  // namespace

ContentStream::ContentStream(const TransformChain& chain, const std::shared_ptr<MemoryBudget>& budget)
    : chain_(chain),
      progress_(chain.transforms.size(), {.is_streaming = true}),
      line_(budget),
      output_(std::make_shared<Buffer>(budget)) {}

Status ContentStream::Buffer::reserve_bytes(uint64_t capacity) {
  if (capacity <= data.capacity()) return {};
  // The old and the new allocation exist together during the copy.
  if (Status status = memory.resize(data.size() + capacity); !status) return status;
  data.reserve(capacity);
  return memory.resize(capacity).map([this] { memory.shrink_to_fit(); });
}

Status ContentStream::Buffer::append_bytes(std::string_view bytes) {
  const uint64_t size = data.size() + bytes.size();
  if (size > data.capacity()) {
    const Status status = reserve_bytes(std::clamp<uint64_t>(2 * data.capacity(), size, kMaxReadBytes));
    if (!status) return status;
  }
  data.insert(data.end(), bytes.begin(), bytes.end());
  return {};
}

Status ContentStream::expect_size(uint64_t size) {
  if (!chain_.transforms.empty()) return {};
  return size > kMaxReadBytes ? make_output_size_error() : output_->reserve_bytes(size);
}

Status ContentStream::extend_line(std::string_view bytes) {
  std::vector<char>& line = line_.data;
  const auto shorten_line = [&line](size_t offset) {
    const auto are_nuls = [](char left, char right) { return left == '\0' && right == '\0'; };
    line.erase(std::unique(line.begin() + static_cast<ptrdiff_t>(offset), line.end(), are_nuls), line.end());
  };
  if (line.size() + bytes.size() > kMaxReadBytes && chain_.may_shorten_lines && !is_line_shortened_) {
    is_line_shortened_ = true;
    shorten_line(0);
  }
  if (line.size() + bytes.size() > kMaxReadBytes)
    return make_error(EFBIG, "a line has more than {} bytes", kMaxReadBytes);
  const size_t old_size = line.size();
  Status status = line_.append_bytes(bytes);
  if (is_line_shortened_) shorten_line(std::max<size_t>(old_size, 1) - 1);
  return status;
}

Status ContentStream::add_part(std::string_view part) {
  if (!chain_.needs_whole_lines) return transform_part(part, /*is_last=*/false);
  const size_t first_end = part.find('\n') + 1;
  if (first_end == 0) return extend_line(part);
  const size_t last_end = part.rfind('\n') + 1;
  return extend_line(part.substr(0, first_end))
      .and_then([&] {
        return transform_part({line_.data.data(), line_.data.size()}, /*is_last=*/false);
      })
      .and_then(
          [&] { return transform_part(part.substr(first_end, last_end - first_end), /*is_last=*/false); })
      .and_then([&] {
        line_.data.clear();
        is_line_shortened_ = false;
        return extend_line(part.substr(last_end));
      });
}

Status ContentStream::transform_part(std::string_view part, bool is_last) {
  if (is_done_) return {};
  // A transform may copy its input, and only a long line makes that copy large.
  if (Status status = line_.memory.resize(line_.data.capacity() + line_.data.size()); !status) return status;
  Result<Bytes> bytes = Bytes{part};
  for (size_t index = 0; index < progress_.size(); ++index) {
    progress_[index].is_last = is_last;
    (*chain_.transforms[index])(bytes, progress_[index]);
    if (!bytes) return forward_error(bytes);
    is_last = progress_[index].is_last;
  }
  is_done_ = is_last;
  if (output_->data.size() + bytes->view.size() > kMaxReadBytes) return make_output_size_error();
  return output_->append_bytes(bytes->view);
}

Result<Bytes> ContentStream::take_output() {
  return transform_part({line_.data.data(), line_.data.size()}, /*is_last=*/true).map([this] {
    const std::string_view view(output_->data.data(), output_->data.size());
    return view.empty() ? Bytes{""} : Bytes{view, std::move(output_)};
  });
}

}  // namespace tgfs
