// The contents of a section as one array, whose pages are read when they are first accessed.
//
// libdw needs each section in contiguous memory, and accesses only the units that it is asked about. So the
// array starts inaccessible, and a handler of SIGSEGV fills it. Unlike a mapping of the file, this also works
// for a compressed section, and survives the file's truncation. See journal/debug-information.md.
#pragma once

#include <vector>

#include "provider/symbols/section_reader.h"

namespace tgfs::symbols {

class PagedSection {
 public:
  // Returns null if the address space cannot be reserved.
  static std::unique_ptr<PagedSection> create(std::unique_ptr<SectionReader> reader);

  PagedSection(std::unique_ptr<SectionReader> reader, std::span<char> pages);
  PagedSection(const PagedSection&) = delete;
  PagedSection& operator=(const PagedSection&) = delete;
  ~PagedSection();

  // Accessible only within a PagingScope that has this section.
  std::span<char> get_bytes() const { return pages_.first(reader_->get_size()); }
  // Returns false if `address` is not in a page of this section that has yet to be read.
  bool load_page(const void* address);
  // Frees the pages, unless they are few.
  void release_memory();

 private:
  void discard_pages();

  std::unique_ptr<SectionReader> reader_;
  std::span<char> pages_;
  std::vector<bool> is_page_loaded_;
  size_t loaded_byte_count_ = 0;
  size_t load_count_ = 0;
  // The previous load. An access just after it doubles the size of the next.
  size_t window_end_ = 0;
  size_t window_page_count_ = 0;
};

using PagedSections = std::vector<std::unique_ptr<PagedSection>>;

// Lets the calling thread access `sections`, which may grow meanwhile. A thread has at most one scope.
class PagingScope {
 public:
  explicit PagingScope(PagedSections& sections);
  PagingScope(const PagingScope&) = delete;
  PagingScope& operator=(const PagingScope&) = delete;
  ~PagingScope();
};

}  // namespace tgfs::symbols
