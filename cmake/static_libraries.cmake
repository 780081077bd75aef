# Links every dependency but glibc statically: the programs run on hosts that have nothing installed, and
# tgfsd starts without loading and relocating shared libraries.

# Defines the target static::<name> for the archive lib<name>.a, which depends on the other arguments.
function(tgfs_import_static_library name)
  find_library(TGFS_${name}_ARCHIVE lib${name}.a REQUIRED)
  add_library(static::${name} STATIC IMPORTED GLOBAL)
  set_target_properties(static::${name} PROPERTIES IMPORTED_LOCATION ${TGFS_${name}_ARCHIVE})
  target_link_libraries(static::${name} INTERFACE ${ARGN})
endfunction()

# Points the absl:: targets at the archives. Debian's CMake package describes only the shared libraries.
function(tgfs_use_static_abseil)
  get_directory_property(targets IMPORTED_TARGETS)
  list(FILTER targets INCLUDE REGEX "^absl::")
  foreach(target ${targets})
    get_target_property(location ${target} IMPORTED_LOCATION_NONE)
    string(REGEX REPLACE "\\.so[.0-9]*$" ".a" archive ${location})
    if(EXISTS ${archive})
      set_target_properties(${target} PROPERTIES IMPORTED_LOCATION_NONE ${archive})
    endif()
  endforeach()
  # CMake still orders these targets as shared libraries, so the linker must search the archives as a group.
  add_link_options($<$<LINK_LANGUAGE:CXX>:LINKER:--start-group>)
  set(CMAKE_CXX_STANDARD_LIBRARIES "${CMAKE_CXX_STANDARD_LIBRARIES} -Wl,--end-group" PARENT_SCOPE)
endfunction()

tgfs_use_static_abseil()
tgfs_import_static_library(z)
tgfs_import_static_library(bz2)
tgfs_import_static_library(lzma)
tgfs_import_static_library(zstd)
tgfs_import_static_library(iberty)
tgfs_import_static_library(re2 Threads::Threads)
tgfs_import_static_library(crypto Threads::Threads ${CMAKE_DL_LIBS})
tgfs_import_static_library(ssl static::crypto)
tgfs_import_static_library(fuse3 Threads::Threads ${CMAKE_DL_LIBS})
tgfs_import_static_library(elf static::z)
tgfs_import_static_library(dw static::elf static::z static::lzma static::bz2 ${CMAKE_DL_LIBS})

add_link_options(LINKER:--gc-sections LINKER:--as-needed)
# The sanitizers intercept functions of the shared C++ runtime.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  add_link_options(-static-libgcc LINKER:--exclude-libs,libstdc++.a $<$<LINK_LANGUAGE:CXX>:-static-libstdc++>)
endif()
