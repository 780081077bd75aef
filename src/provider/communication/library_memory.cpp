#include "provider/communication/library_memory.h"

#include <algorithm>
#include <cstring>

namespace tgfs::communication {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kChunkBytes = 64 << 10;
constexpr size_t kMaxKeptPageCount = 256;
constexpr size_t kMaxReadCount = size_t{1} << 25;  // Ends a cyclic list.
constexpr uint64_t kMaxSegmentBytes = uint64_t{16} << 20;
constexpr size_t kMaxStringBytes = 64;

}  // namespace

bool LibraryMemory::copy_bytes(uint64_t address, std::span<std::byte> buffer) {
  if (++read_count_ > kMaxReadCount) return false;
  while (!buffer.empty()) {
    if (pages_.size() == kMaxKeptPageCount) pages_.clear();
    const size_t offset = address % kPageBytes;
    const auto [entry, is_new] = pages_.try_emplace(address - offset, kPageBytes);
    std::vector<std::byte>& page = entry->second;
    if (is_new && memory_.read_bytes(address - offset, page) != page.size()) page.clear();
    if (page.empty()) return false;
    const size_t count = std::min(buffer.size(), kPageBytes - offset);
    std::memcpy(buffer.data(), page.data() + offset, count);
    buffer = buffer.subspan(count);
    address += count;
  }
  return true;
}

uint64_t LibraryMemory::probe_word(uint64_t address) {
  uint64_t word = 0;
  return copy_bytes(address, std::as_writable_bytes(std::span(&word, 1))) ? word : 0;
}

std::string LibraryMemory::probe_string(uint64_t address) {
  std::array<char, kMaxStringBytes> text{};
  copy_bytes(address, std::as_writable_bytes(std::span(text)));
  return {text.data(), strnlen(text.data(), text.size())};
}

void LibraryMemory::visit_data_words(const unwind::LoadedFile& file,
                                     const std::function<void(uint64_t address, uint64_t word)>& visit) {
  for (const Elf64_Phdr& segment : file.code->get_image().segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    const uint64_t start = (file.load_bias + segment.p_vaddr) / sizeof(uint64_t) * sizeof(uint64_t);
    const uint64_t end = start + std::min(segment.p_memsz, kMaxSegmentBytes);
    std::vector<uint64_t> words(kChunkBytes / sizeof(uint64_t));
    for (uint64_t address = start; address < end; address += kChunkBytes) {
      const auto buffer =
          std::as_writable_bytes(std::span(words)).first(std::min(kChunkBytes, end - address));
      const size_t word_count = memory_.read_bytes(address, buffer) / sizeof(uint64_t);
      for (size_t index = 0; index < word_count; ++index) {
        if (words[index] != 0) visit(address + index * sizeof(uint64_t), words[index]);
      }
    }
  }
}

bool LibraryMemory::require(bool is_valid, std::string_view subject) {
  if (!is_valid && status_) status_ = make_error(ENOTSUP, "{} of this build has an unknown layout", subject);
  return status_.has_value();
}

}  // namespace tgfs::communication
