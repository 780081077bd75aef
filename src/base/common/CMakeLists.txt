tgfs_add_module(common absl::flat_hash_map absl::strings fmt::fmt-header-only)
target_compile_definitions(tgfs_common PUBLIC TGFS_VERSION="${PROJECT_VERSION}")

# Compiles the digest kernel as compute_digest_<name>, with the other arguments as compiler options.
function(tgfs_add_digest_kernel name)
  add_library(tgfs_digest_${name} OBJECT kernels/digest_kernel.cpp)
  target_compile_definitions(tgfs_digest_${name} PRIVATE TGFS_DIGEST_KERNEL=compute_digest_${name})
  target_compile_options(tgfs_digest_${name} PRIVATE ${ARGN})
  target_sources(tgfs_common PRIVATE $<TARGET_OBJECTS:tgfs_digest_${name}>)
endfunction()

tgfs_add_digest_kernel(baseline)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  tgfs_add_digest_kernel(avx2 -mavx2)
  # GCC 12 warns about its own AVX-512 intrinsics.
  tgfs_add_digest_kernel(avx512f -mavx512f -Wno-uninitialized)
endif()

# libgcc follows this library on the link line, so its reference alone would not select find_object.cpp.
target_link_options(tgfs_common INTERFACE LINKER:--undefined=_dl_find_object)
