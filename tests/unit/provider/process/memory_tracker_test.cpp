#include "provider/process/evidence/memory_tracker.h"

#include <elf.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstring>

#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {
namespace {

// The first page is the file, the second its zero-initialized variables, and the third is unrelated.
TEST(MemoryTrackerTest, AnonymousMappingAfterALibraryIsNotItsVariables) {
  const auto page_size = static_cast<size_t>(getpagesize());
  const FileDescriptor file(memfd_create("/libmpi.so", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), static_cast<off_t>(page_size)), 0);
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  auto* pages = static_cast<char*>(mmap(nullptr, 3 * page_size, kAccess, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mmap(pages, page_size, kAccess, MAP_PRIVATE | MAP_FIXED, file.get(), 0), pages);
  const Elf64_Ehdr header{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB},
                          .e_type = ET_DYN,
                          .e_phoff = sizeof(Elf64_Ehdr),
                          .e_phentsize = sizeof(Elf64_Phdr),
                          .e_phnum = 1};
  const Elf64_Phdr segment{.p_type = PT_LOAD, .p_filesz = page_size, .p_memsz = page_size + 1};
  std::memset(pages, 1, 3 * page_size);
  std::memcpy(pages, &header, sizeof(header));
  std::memcpy(pages + sizeof(header), &segment, sizeof(segment));

  const ProcessPointer process = Process::open(getpid()).value();
  RemoteMemory memory(process->open_file("mem").value());
  MemoryTracker tracker(MemoryTracker::Scope::kLibrary);
  const auto count_novel_pages = [&] {
    tracker.add_round(*process, memory, {});
    return tracker.get_novel_page_count();
  };
  EXPECT_EQ(count_novel_pages(), 0);
  pages[2 * page_size] = 2;
  EXPECT_EQ(count_novel_pages(), 0);
  pages[page_size] = 2;
  EXPECT_EQ(count_novel_pages(), 1);
  munmap(pages, 3 * page_size);
}

}  // namespace
}  // namespace tgfs::process
