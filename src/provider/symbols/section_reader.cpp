#include "provider/symbols/section_reader.h"

#include <endian.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <deque>

namespace tgfs::symbols {
namespace {

constexpr uint32_t kZstdCompression = 2;  // ELFCOMPRESS_ZSTD, which glibc defines from version 2.37.
constexpr size_t kInputBytes = size_t{128} << 10;
constexpr uint64_t kMaxSectionBytes = uint64_t{64} << 30;

// A range of a file.
struct Source {
  ElfFilePointer file;
  uint64_t offset = 0;
  uint64_t size = 0;

  // Replaces `buffer` with the bytes from `position` on, which are none at the end.
  void read_chunk(uint64_t position, std::string& buffer) const {
    buffer.resize(std::min(kInputBytes, size - position));
    file->read_bytes(offset + position, buffer);
  }
};

class PlainReader final : public SectionReader {
 public:
  explicit PlainReader(Source source) : SectionReader(source.size), source_(std::move(source)) {}

  void read_bytes(uint64_t offset, std::span<char> buffer) override {
    source_.file->read_bytes(source_.offset + offset, buffer);
  }

 private:
  Source source_;
};

// Keeps a copy of the decompressor, about 40 KB, at regular distances, and restarts from the nearest.
class ZlibReader final : public SectionReader {
 public:
  ZlibReader(Source source, uint64_t size)
      : SectionReader(size),
        source_(std::move(source)),
        checkpoint_distance_(std::max(kMinCheckpointDistance, size / kMaxCheckpointCount)) {
    inflateInit(&checkpoints_.emplace_back());
  }
  ~ZlibReader() override {
    inflateEnd(&stream_);
    for (z_stream& checkpoint : checkpoints_) inflateEnd(&checkpoint);
  }

  void read_bytes(uint64_t offset, std::span<char> buffer) override {
    z_stream& checkpoint = checkpoints_[std::min(offset / checkpoint_distance_, checkpoints_.size() - 1)];
    if (stream_.state == nullptr || stream_.total_out > offset || stream_.total_out < checkpoint.total_out) {
      inflateEnd(&stream_);
      if (inflateCopy(&stream_, &checkpoint) != Z_OK) return source_.file->invalidate();
      stream_.avail_in = 0;
    }
    skipped_.resize(kInputBytes);
    while (stream_.total_out < offset) {
      if (!inflate_into({skipped_.data(), std::min(skipped_.size(), offset - stream_.total_out)}))
        return source_.file->invalidate();
    }
    while (stream_.total_out < offset + buffer.size()) {
      if (!inflate_into(buffer.subspan(stream_.total_out - offset))) return source_.file->invalidate();
    }
  }

 private:
  static constexpr uint64_t kMinCheckpointDistance = uint64_t{1} << 20;
  static constexpr uint64_t kMaxCheckpointCount = 512;

  // Fills a prefix of `output`. Returns false if the data is corrupt.
  bool inflate_into(std::span<char> output) {
    if (stream_.avail_in == 0) {
      source_.read_chunk(stream_.total_in, input_);
      stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
      stream_.avail_in = input_.size();
    }
    const uint64_t next_checkpoint = checkpoints_.size() * checkpoint_distance_;
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = std::min(output.size(), next_checkpoint - stream_.total_out);
    const int result = inflate(&stream_, Z_NO_FLUSH);
    if (result != Z_OK) return result == Z_STREAM_END && stream_.total_out == get_size();
    if (stream_.total_out == next_checkpoint) inflateCopy(&checkpoints_.emplace_back(), &stream_);
    return true;
  }

  Source source_;
  uint64_t checkpoint_distance_;
  std::deque<z_stream> checkpoints_;  // zlib's state points back to its z_stream, which thus must not move.
  z_stream stream_{};
  std::string input_;
  std::string skipped_;
};

// zstd cannot copy a decompressor, so this one keeps its recent output, and else restarts from the beginning.
class ZstdReader final : public SectionReader {
 public:
  ZstdReader(Source source, uint64_t size) : SectionReader(size), source_(std::move(source)) {}

  void read_bytes(uint64_t offset, std::span<char> buffer) override {
    while (!buffer.empty()) {
      const uint64_t index = offset / kBlockBytes;
      if (index < first_block_index_) restart_stream();
      while (index >= first_block_index_ + blocks_.size()) {
        if (!append_block()) return source_.file->invalidate();
      }
      const size_t count =
          blocks_[index - first_block_index_].copy(buffer.data(), buffer.size(), offset % kBlockBytes);
      offset += count;
      buffer = buffer.subspan(count);
    }
  }

  void release_memory() override {
    if (blocks_.size() > kMaxIdleBlockCount) restart_stream();
  }

 private:
  static constexpr size_t kBlockBytes = size_t{256} << 10;
  static constexpr size_t kMaxBlockCount = 1024;
  static constexpr size_t kMaxIdleBlockCount = 16;

  void restart_stream() {
    stream_.reset();
    blocks_.clear();
    first_block_index_ = 0;
    input_position_ = 0;
    input_ = {};
  }

  // Returns false if the data is corrupt.
  bool append_block() {
    if (!stream_) stream_.reset(ZSTD_createDStream());
    const uint64_t start = (first_block_index_ + blocks_.size()) * kBlockBytes;
    std::string block(std::min(kBlockBytes, get_size() - start), '\0');
    for (ZSTD_outBuffer output{block.data(), block.size(), 0}; output.pos < output.size;) {
      if (input_.pos == input_.size) {
        source_.read_chunk(input_position_, input_bytes_);
        input_position_ += input_bytes_.size();
        input_ = {input_bytes_.data(), input_bytes_.size(), 0};
      }
      const size_t previous_size = output.pos;
      if (ZSTD_isError(ZSTD_decompressStream(stream_.get(), &output, &input_)) != 0) return false;
      if (input_.size == 0 && output.pos == previous_size) return false;
    }
    blocks_.push_back(std::move(block));
    if (blocks_.size() > kMaxBlockCount) {
      blocks_.pop_front();
      ++first_block_index_;
    }
    return true;
  }

  Source source_;
  std::unique_ptr<ZSTD_DStream, decltype(&ZSTD_freeDStream)> stream_{nullptr, ZSTD_freeDStream};
  std::deque<std::string> blocks_;
  uint64_t first_block_index_ = 0;
  uint64_t input_position_ = 0;
  std::string input_bytes_;
  ZSTD_inBuffer input_{};
};

struct __attribute__((packed)) GnuCompressionHeader {
  std::array<char, 4> magic;
  uint64_t big_endian_size;
};

// Removes a header from the start of `source`.
template <typename Header>
std::optional<Header> take_header(Source& source) {
  Header header{};
  if (source.size < sizeof header) return std::nullopt;
  source.file->read_bytes(source.offset, {reinterpret_cast<char*>(&header), sizeof header});
  source.offset += sizeof header;
  source.size -= sizeof header;
  return header;
}

}  // namespace

std::unique_ptr<SectionReader> open_section(const ElfFilePointer& file, const Section& section) {
  if (section.header.sh_type == SHT_NOBITS) return nullptr;
  Source source{file, section.header.sh_offset, section.header.sh_size};
  Elf64_Chdr header{};
  if ((section.header.sh_flags & SHF_COMPRESSED) != 0) {
    header = take_header<Elf64_Chdr>(source).value_or(header);
  } else if (!section.has_gnu_compression) {
    return std::make_unique<PlainReader>(std::move(source));
  } else if (const auto gnu_header = take_header<GnuCompressionHeader>(source)) {
    header = {.ch_type = ELFCOMPRESS_ZLIB, .ch_size = be64toh(gnu_header->big_endian_size)};
  }
  if (header.ch_size == 0 || header.ch_size > kMaxSectionBytes) return nullptr;
  if (header.ch_type == ELFCOMPRESS_ZLIB)
    return std::make_unique<ZlibReader>(std::move(source), header.ch_size);
  if (header.ch_type == kZstdCompression)
    return std::make_unique<ZstdReader>(std::move(source), header.ch_size);
  return nullptr;
}

std::string read_section(const ElfFilePointer& file, std::string_view name, uint64_t max_size) {
  const Section* section = file->find_section(name);
  const auto reader = section != nullptr ? open_section(file, *section) : nullptr;
  if (!reader) return {};
  if (reader->get_size() > max_size) {
    file->invalidate();
    return {};
  }
  std::string bytes(reader->get_size(), '\0');
  reader->read_bytes(0, bytes);
  return bytes;
}

}  // namespace tgfs::symbols
