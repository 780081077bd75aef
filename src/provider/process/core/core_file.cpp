#include "provider/process/core/core_file.h"

#include "base/common/file_version.h"

namespace tgfs::process {

// A read by ranges does not get the deadline of its operation.
constexpr Duration kCaptureTimeout = std::chrono::seconds(60);

FileVersion CoreReader::make_version(std::optional<uint64_t> size) const {
  struct stat status {};
  status.st_ino = process_->get_key();
  status.st_size = static_cast<off_t>(size.value_or(0));
  return make_file_version(status, /*is_size_unknown=*/!size);
}

Result<Range> CoreReader::prepare_range(const ByteRange& range) {
  if (range.is_time) return make_error(ENODATA, "a generated file has no modification time");
  if (!image_) {
    auto image = open_address_space(*process_, *modules_).and_then([](AddressSpace&& address_space) {
      return CoreImage::capture(address_space, Clock::now() + kCaptureTimeout);
    });
    if (!image) return forward_error(image);
    image_ = std::move(*image);
  }
  const uint64_t size = image_->get_size();
  const uint64_t begin = range.is_tail ? size - std::min(size, range.length) : std::min(size, range.offset);
  return Range{begin, begin + std::min(range.length, size - begin)};
}

Result<Bytes> CoreReader::read(const ByteRange& range) {
  const Result<Range> offsets = prepare_range(range);
  if (!offsets) return forward_error(offsets);
  if (range.is_version) return make_bytes(encode_value(make_version(image_->get_size())));
  if (offsets->end - offsets->begin > kMaxReadBytes)
    return make_error(EFBIG, "more than {} bytes to read; select fewer with offset, length or tail",
                      kMaxReadBytes);
  std::string bytes(offsets->end - offsets->begin, '\0');
  return image_->read_bytes(offsets->begin, std::as_writable_bytes(std::span(bytes))).map([&] {
    return make_bytes(std::move(bytes));
  });
}

Status CoreReader::read_parts(const ByteRange& range, const PartVisitor& visit) {
  if (range.is_version) {
    return read(range)
        .and_then([&](const Bytes& bytes) { return visit(bytes.view, bytes.view.size()); })
        .map([](bool /*needs_more*/) {});
  }
  const Result<Range> offsets = prepare_range(range);
  if (!offsets) return forward_error(offsets);
  std::string part;
  for (uint64_t offset = offsets->begin; offset < offsets->end; offset += part.size()) {
    part.resize(std::min(kMaxPartBytes, offsets->end - offset));
    const Result<bool> needs_more =
        image_->read_bytes(offset, std::as_writable_bytes(std::span(part))).and_then([&] {
          return visit(part, offsets->end - offsets->begin);
        });
    if (needs_more != true) return needs_more ? Status() : forward_error(needs_more);
  }
  return {};
}

}  // namespace tgfs::process
