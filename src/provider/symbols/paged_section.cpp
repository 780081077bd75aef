#include "provider/symbols/paged_section.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/common/socket_message.h"

namespace tgfs::symbols {
namespace {

// Beyond these limits of one section, its pages are discarded and read again as needed. Each load may add two
// of the process's 65,530 mappings.
constexpr size_t kMaxLoadedBytes = size_t{64} << 20;
constexpr size_t kMaxLoadCount = 2048;
constexpr size_t kMaxIdleBytes = size_t{1} << 20;
constexpr size_t kMaxIdleLoadCount = 16;

void exit_unless(bool is_successful) {
  if (!is_successful) _exit(EXIT_FAILURE);
}

void receive_bytes(int socket, std::span<char> buffer) {
  while (!buffer.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket, buffer.data(), buffer.size(), 0));
    exit_unless(count > 0);
    buffer = buffer.subspan(count);
  }
}

char* reserve_pages(void* address, size_t size) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (address != nullptr ? MAP_FIXED : 0);
  void* pages = mmap(address, size, PROT_NONE, flags, -1, 0);
  exit_unless(pages != MAP_FAILED);
  return static_cast<char*>(pages);
}

class PagedSection {
 public:
  // At least one zero follows the contents, and ends a string that a corrupt section does not.
  PagedSection(int socket, size_t index, const SectionReader& reader)
      : socket_(socket),
        index_(index),
        size_(reader.get_size()),
        block_size_(reader.get_block_size()),
        is_page_loaded_(size_ / page_size_ + 1),
        pages_(reserve_pages(nullptr, is_page_loaded_.size() * page_size_)) {}

  std::span<char> get_bytes() const { return {pages_, size_}; }

  // Returns false if `address` is not in a page of this section that has yet to be read.
  bool load_page(const void* address) {
    const size_t first =
        (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pages_)) / page_size_;
    if (first >= is_page_loaded_.size() || is_page_loaded_[first]) return false;
    if (loaded_byte_count_ >= kMaxLoadedBytes || load_count_ >= kMaxLoadCount) discard_pages();

    const bool is_sequential = first - window_end_ <= (block_size_ - 1) / 2 / page_size_;
    const size_t window_bytes = is_sequential ? 2 * window_page_count_ * page_size_ : 0;
    window_page_count_ =
        std::max<size_t>(std::clamp(window_bytes, block_size_, kMaxPageRequestBytes) / page_size_, 1);
    const size_t max_end = std::min(first + window_page_count_, is_page_loaded_.size());
    for (window_end_ = first; window_end_ < max_end && !is_page_loaded_[window_end_]; ++window_end_) {
      is_page_loaded_[window_end_] = true;
    }
    const size_t offset = first * page_size_;
    const size_t size = (window_end_ - first) * page_size_;
    exit_unless(mprotect(pages_ + offset, size, PROT_READ | PROT_WRITE) == 0);
    fetch_bytes({.section_index = index_, .offset = offset, .size = std::min(size, size_ - offset)});
    loaded_byte_count_ += size;
    ++load_count_;
    return true;
  }

  void release_pages() {
    if (loaded_byte_count_ > kMaxIdleBytes || load_count_ > kMaxIdleLoadCount) discard_pages();
  }

 private:
  // The functions of socket_message.h allocate memory.
  void fetch_bytes(const PageRequest& request) const {
    std::pair<LengthPrefix, PageRequest> message(sizeof request, request);
    exit_unless(TEMP_FAILURE_RETRY(send(socket_, &message, sizeof message, MSG_NOSIGNAL)) == sizeof message);
    receive_bytes(socket_, {reinterpret_cast<char*>(&message.first), sizeof message.first});
    receive_bytes(socket_, {pages_ + request.offset, request.size});
  }

  void discard_pages() {
    reserve_pages(pages_, is_page_loaded_.size() * page_size_);
    std::fill(is_page_loaded_.begin(), is_page_loaded_.end(), false);
    loaded_byte_count_ = 0;
    load_count_ = 0;
  }

  int socket_;
  size_t index_;
  size_t size_;
  size_t block_size_;
  size_t page_size_ = getpagesize();
  std::vector<bool> is_page_loaded_;
  char* pages_;
  size_t loaded_byte_count_ = 0;
  size_t load_count_ = 0;
  // The previous load. An access just after it doubles the size of the next.
  size_t window_end_ = 0;
  size_t window_page_count_ = 0;
};

std::vector<PagedSection> sections;

void handle_fault(int /*number*/, siginfo_t* info, void* /*context*/) {
  const int saved_errno = errno;
  exit_unless(
      std::ranges::any_of(sections, [&](PagedSection& section) { return section.load_page(info->si_addr); }));
  errno = saved_errno;
}

}  // namespace

std::vector<std::span<char>> map_paged_sections(int socket,
                                                std::span<const std::unique_ptr<SectionReader>> readers) {
  std::vector<std::span<char>> arrays;
  for (const auto& reader : readers)
    arrays.push_back(sections.emplace_back(socket, arrays.size(), *reader).get_bytes());
  struct sigaction action {};
  action.sa_sigaction = handle_fault;
  action.sa_flags = SA_SIGINFO;
  exit_unless(sigaction(SIGSEGV, &action, nullptr) == 0);
  return arrays;
}

void release_section_pages() {
  for (PagedSection& section : sections) section.release_pages();
}

}  // namespace tgfs::symbols
