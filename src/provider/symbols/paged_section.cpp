#include "provider/symbols/paged_section.h"

#include <sys/mman.h>

#include <algorithm>
#include <csignal>

namespace tgfs::symbols {
namespace {

constexpr size_t kMinWindowBytes = size_t{8} << 10;
constexpr size_t kMaxWindowBytes = size_t{512} << 10;
// Beyond these limits of one section, its pages are discarded and read again as needed. Each load may add two
// of the process's 65,530 mappings.
constexpr size_t kMaxLoadedBytes = size_t{64} << 20;
constexpr size_t kMaxLoadCount = 2048;
constexpr size_t kMaxIdleBytes = size_t{1} << 20;
constexpr size_t kMaxIdleLoadCount = 16;

thread_local PagedSections* active_sections = nullptr;
struct sigaction previous_segv_action;
struct sigaction previous_bus_action;

size_t get_page_size() { return static_cast<size_t>(getpagesize()); }

void* reserve_pages(void* address, size_t size) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (address != nullptr ? MAP_FIXED : 0);
  return mmap(address, size, PROT_NONE, flags, -1, 0);
}

// libdw itself maps `.dwo` files, which raise SIGBUS beyond their end once they are truncated. Zeros decode
// as a unit without entries.
bool replace_page_with_zeros(void* address) {
  void* page = static_cast<char*>(address) - reinterpret_cast<uintptr_t>(address) % get_page_size();
  return mmap(page, get_page_size(), PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED;
}

bool resolve_fault(const siginfo_t& info) {
  if (active_sections == nullptr) return false;
  if (info.si_signo == SIGBUS) return info.si_code == BUS_ADRERR && replace_page_with_zeros(info.si_addr);
  return std::ranges::any_of(*active_sections,
                             [&](const auto& section) { return section->load_page(info.si_addr); });
}

// The fault is synchronous, in code that reads a section. That is never the allocator or a SectionReader, so
// the handler may call both.
void handle_fault(int number, siginfo_t* info, void* context) {
  const int saved_errno = errno;
  const struct sigaction& previous_action = number == SIGBUS ? previous_bus_action : previous_segv_action;
  if (resolve_fault(*info)) {
    errno = saved_errno;
  } else if ((previous_action.sa_flags & SA_SIGINFO) != 0) {
    previous_action.sa_sigaction(number, info, context);
  } else {
    sigaction(number, &previous_action, nullptr);
    raise(number);
  }
}

bool install_handler() {
  struct sigaction action {};
  action.sa_sigaction = handle_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  return sigaction(SIGSEGV, &action, &previous_segv_action) == 0 &&
         sigaction(SIGBUS, &action, &previous_bus_action) == 0;
}

}  // namespace

std::unique_ptr<PagedSection> PagedSection::create(std::unique_ptr<SectionReader> reader) {
  if (!reader) return nullptr;
  // At least one zero follows the contents, and ends a string that a corrupt section does not.
  const size_t size = (reader->get_size() / get_page_size() + 1) * get_page_size();
  void* address = reserve_pages(nullptr, size);
  if (address == MAP_FAILED) return nullptr;
  return std::make_unique<PagedSection>(std::move(reader), std::span(static_cast<char*>(address), size));
}

PagedSection::PagedSection(std::unique_ptr<SectionReader> reader, std::span<char> pages)
    : reader_(std::move(reader)), pages_(pages), is_page_loaded_(pages.size() / get_page_size()) {}

PagedSection::~PagedSection() { munmap(pages_.data(), pages_.size()); }

bool PagedSection::load_page(const void* address) {
  const size_t page_size = get_page_size();
  const size_t first =
      (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pages_.data())) / page_size;
  if (first >= is_page_loaded_.size() || is_page_loaded_[first]) return false;
  if (loaded_byte_count_ >= kMaxLoadedBytes || load_count_ >= kMaxLoadCount) discard_pages();

  const size_t window_bytes = first == window_end_ ? 2 * window_page_count_ * page_size : 0;
  window_page_count_ =
      std::max<size_t>(std::clamp(window_bytes, kMinWindowBytes, kMaxWindowBytes) / page_size, 1);
  const size_t max_end = std::min(first + window_page_count_, is_page_loaded_.size());
  for (window_end_ = first; window_end_ < max_end && !is_page_loaded_[window_end_]; ++window_end_) {
    is_page_loaded_[window_end_] = true;
  }
  const size_t offset = first * page_size;
  const std::span<char> window = pages_.subspan(offset, (window_end_ - first) * page_size);
  if (mprotect(window.data(), window.size(), PROT_READ | PROT_WRITE) != 0) return false;
  reader_->read_bytes(offset, window.first(std::min(window.size(), reader_->get_size() - offset)));
  loaded_byte_count_ += window.size();
  ++load_count_;
  return true;
}

void PagedSection::discard_pages() {
  reserve_pages(pages_.data(), pages_.size());
  std::fill(is_page_loaded_.begin(), is_page_loaded_.end(), false);
  loaded_byte_count_ = 0;
  load_count_ = 0;
}

void PagedSection::release_memory() {
  if (loaded_byte_count_ > kMaxIdleBytes || load_count_ > kMaxIdleLoadCount) discard_pages();
  reader_->release_memory();
}

PagingScope::PagingScope(PagedSections& sections) {
  [[maybe_unused]] static const bool has_handler = install_handler();
  active_sections = &sections;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

PagingScope::~PagingScope() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  for (const auto& section : *std::exchange(active_sections, nullptr)) section->release_memory();
}

}  // namespace tgfs::symbols
