# Builds the C++ code under clang's sanitizers, for scripts/build-sanitized.
set(TGFS_SANITIZERS "" CACHE STRING "The value of -fsanitize, such as address,undefined")
if(NOT TGFS_SANITIZERS)
  return()
endif()

string(APPEND CMAKE_CXX_FLAGS " -O1 -gline-tables-only -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS"
       " -fconstexpr-steps=33554432"
       " -fsanitize=${TGFS_SANITIZERS} -fno-sanitize-recover=all")
# Only programs contain the sanitizers' runtime.
cmake_language(DEFER CALL target_link_options libtgfs PRIVATE LINKER:-z,undefs)
# dtl 1.20 has an invalid member function that nothing instantiates.
cmake_language(DEFER CALL target_compile_options tgfs_file_tools PRIVATE -fdelayed-template-parsing -w)

# The rest shortens the build. The code of {fmt} would be instrumented again in each file.
set_target_properties(fmt::fmt-header-only PROPERTIES INTERFACE_COMPILE_DEFINITIONS ""
                                                      INTERFACE_LINK_LIBRARIES fmt::fmt)

# A precompiled header is valid only where these two options are equal.
add_compile_options(-fPIC -pthread)
file(CONFIGURE OUTPUT empty.cpp CONTENT "")
add_library(tgfs_precompiled_header OBJECT ${PROJECT_BINARY_DIR}/empty.cpp)
target_link_libraries(tgfs_precompiled_header PRIVATE fmt::fmt)
target_precompile_headers(
  tgfs_precompiled_header PRIVATE <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <mutex> <set>
  <thread> <variant> <absl/container/flat_hash_map.h> <absl/strings/str_split.h> <fmt/format.h>)

# Applies to the targets in and below `directory` that link one of the project's libraries.
function(tgfs_reuse_precompiled_header directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(libraries ${target} LINK_LIBRARIES)
    if(libraries MATCHES "tgfs_")
      target_precompile_headers(${target} REUSE_FROM tgfs_precompiled_header)
    endif()
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory ${subdirectories})
    tgfs_reuse_precompiled_header(${subdirectory})
  endforeach()
endfunction()
cmake_language(DEFER CALL tgfs_reuse_precompiled_header ${PROJECT_SOURCE_DIR})
