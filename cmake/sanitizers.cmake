# Builds the C++ code under clang's sanitizers, for scripts/build-sanitized.
set(TGFS_SANITIZERS "" CACHE STRING "The value of -fsanitize, such as address,undefined")
if(NOT TGFS_SANITIZERS)
  return()
endif()

string(APPEND CMAKE_CXX_FLAGS " -O1 -gline-tables-only -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS"
       " -fconstexpr-steps=33554432 -fdebug-prefix-map=${PROJECT_SOURCE_DIR}=."
       " -fsanitize=${TGFS_SANITIZERS} -fno-sanitize-recover=all")
# Only programs contain the sanitizers' runtime.
cmake_language(DEFER CALL target_link_options libtgfs PRIVATE LINKER:-z,undefs)
# dtl 1.20 has an invalid member function that nothing instantiates.
cmake_language(DEFER CALL target_compile_options tgfs_file_tools PRIVATE -fdelayed-template-parsing -w)

# This shortens the build. The code of {fmt} would be instrumented again in each file.
set_target_properties(fmt::fmt-header-only PROPERTIES INTERFACE_COMPILE_DEFINITIONS ""
                                                      INTERFACE_LINK_LIBRARIES fmt::fmt)
