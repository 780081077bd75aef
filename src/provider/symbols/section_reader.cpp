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

// Keeps its recent output, because libdw jumps to a unit and then visits the headers of all earlier ones.
class CompressedReader : public SectionReader {
 public:
  static constexpr size_t kBlockBytes = size_t{64} << 10;

  CompressedReader(Source source, uint64_t size, size_t max_kept_bytes)
      : SectionReader(size), source_(std::move(source)), max_block_count_(max_kept_bytes / kBlockBytes) {}

  uint64_t get_block_size() const final { return kBlockBytes; }

  void read_bytes(uint64_t offset, std::span<char> buffer) final {
    while (!buffer.empty()) {
      const uint64_t restart_offset = find_restart_offset(offset);
      if (blocks_.empty() || offset < start_ || restart_offset > get_end()) {
        blocks_.clear();
        start_ = restart_offset;
      }
      while (offset >= get_end()) {
        std::string block(std::min(kBlockBytes, get_size() - get_end()), '\0');
        if ((blocks_.empty() && !restart_stream(start_)) || !decompress_block(source_, block)) {
          blocks_.clear();
          return source_.file->invalidate();
        }
        blocks_.push_back(std::move(block));
        drop_blocks(max_block_count_);
      }
      const size_t count =
          blocks_[(offset - start_) / kBlockBytes].copy(buffer.data(), buffer.size(), offset % kBlockBytes);
      offset += count;
      buffer = buffer.subspan(count);
    }
  }

  void release_memory() final { drop_blocks(kMaxIdleBlockCount); }

 protected:
  // Returns the last multiple of kBlockBytes up to `offset` at which the decompression can restart.
  virtual uint64_t find_restart_offset(uint64_t /*offset*/) const { return 0; }
  // Each returns false after an error.
  virtual bool restart_stream(uint64_t offset) = 0;
  virtual bool decompress_block(const Source& source, std::span<char> block) = 0;

 private:
  static constexpr size_t kMaxIdleBlockCount = 16;

  uint64_t get_end() const { return start_ + blocks_.size() * kBlockBytes; }
  void drop_blocks(size_t kept_count) {
    for (; blocks_.size() > kept_count; start_ += kBlockBytes) blocks_.pop_front();
  }

  Source source_;
  size_t max_block_count_;
  uint64_t start_ = 0;  // Of `blocks_`.
  std::deque<std::string> blocks_;
};

// Keeps a copy of the decompressor, about 40 KB, at regular distances, and restarts from the nearest.
class ZlibReader final : public CompressedReader {
 public:
  ZlibReader(Source source, uint64_t size)
      : CompressedReader(std::move(source), size, size_t{8} << 20),
        checkpoint_distance_(
            std::max(kMinCheckpointDistance, size / kMaxCheckpointCount / kBlockBytes * kBlockBytes)) {
    inflateInit(&checkpoints_.emplace_back());
  }
  ~ZlibReader() override {
    inflateEnd(&stream_);
    for (z_stream& checkpoint : checkpoints_) inflateEnd(&checkpoint);
  }

 private:
  static constexpr uint64_t kMinCheckpointDistance = uint64_t{1} << 20;
  static constexpr uint64_t kMaxCheckpointCount = 512;

  uint64_t find_restart_offset(uint64_t offset) const override {
    return std::min(offset / checkpoint_distance_, checkpoints_.size() - 1) * checkpoint_distance_;
  }

  bool restart_stream(uint64_t offset) override {
    inflateEnd(&stream_);
    const int result = inflateCopy(&stream_, &checkpoints_[offset / checkpoint_distance_]);
    stream_.avail_in = 0;
    return result == Z_OK;
  }

  bool decompress_block(const Source& source, std::span<char> block) override {
    stream_.next_out = reinterpret_cast<Bytef*>(block.data());
    for (stream_.avail_out = block.size(); stream_.avail_out > 0;) {
      if (stream_.avail_in == 0) {
        source.read_chunk(stream_.total_in, input_);
        stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
        stream_.avail_in = input_.size();
      }
      const int result = inflate(&stream_, Z_NO_FLUSH);
      if (result != Z_OK) return result == Z_STREAM_END && stream_.total_out == get_size();
    }
    if (stream_.total_out == checkpoints_.size() * checkpoint_distance_)
      inflateCopy(&checkpoints_.emplace_back(), &stream_);
    return true;
  }

  uint64_t checkpoint_distance_;
  std::deque<z_stream> checkpoints_;  // zlib's state points back to its z_stream, which thus must not move.
  z_stream stream_{};
  std::string input_;
};

// zstd cannot copy a decompressor, so this one keeps much output, and else restarts from the beginning.
class ZstdReader final : public CompressedReader {
 public:
  ZstdReader(Source source, uint64_t size) : CompressedReader(std::move(source), size, size_t{256} << 20) {}

 private:
  bool restart_stream(uint64_t /*offset*/) override {
    stream_.reset(ZSTD_createDStream());
    input_position_ = 0;
    input_ = {};
    return stream_ != nullptr;
  }

  bool decompress_block(const Source& source, std::span<char> block) override {
    for (ZSTD_outBuffer output{block.data(), block.size(), 0}; output.pos < output.size;) {
      if (input_.pos == input_.size) {
        source.read_chunk(input_position_, input_bytes_);
        input_position_ += input_bytes_.size();
        input_ = {input_bytes_.data(), input_bytes_.size(), 0};
      }
      const size_t previous_size = output.pos;
      if (ZSTD_isError(ZSTD_decompressStream(stream_.get(), &output, &input_)) != 0) return false;
      if (input_.size == 0 && output.pos == previous_size) return false;
    }
    return true;
  }

  std::unique_ptr<ZSTD_DStream, decltype(&ZSTD_freeDStream)> stream_{nullptr, ZSTD_freeDStream};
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
