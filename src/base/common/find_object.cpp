// Replaces the only function of glibc 2.35 that the static libgcc calls, so that the programs also load on
// glibc 2.34 (RHEL 9). libgcc's exception unwinder reads only `dlfo_eh_frame`.
#include <dlfcn.h>
#include <link.h>

#include <span>

#ifdef DLFO_EH_SEGMENT_TYPE
namespace {

struct FrameSearch {
  uintptr_t code_address = 0;
  uintptr_t header_address = 0;  // Of `.eh_frame_hdr`.
};

int search_object(dl_phdr_info* object, size_t /*size*/, void* data) {
  FrameSearch& search = *static_cast<FrameSearch*>(data);
  bool contains_address = false;
  search.header_address = 0;
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_LOAD && search.code_address - start < segment.p_memsz) contains_address = true;
    if (segment.p_type == DLFO_EH_SEGMENT_TYPE) search.header_address = start;
  }
  return contains_address ? 1 : 0;
}

}  // namespace

// NOLINTBEGIN
extern "C" [[gnu::used, gnu::visibility("hidden")]] int _dl_find_object(void* address,
                                                                        dl_find_object* result) noexcept {
  FrameSearch search{reinterpret_cast<uintptr_t>(address)};
  if (dl_iterate_phdr(search_object, &search) == 0) return -1;
  *result = {.dlfo_eh_frame = reinterpret_cast<void*>(search.header_address)};
  return 0;
}
// NOLINTEND
#endif
