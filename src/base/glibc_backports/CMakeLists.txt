# The functions that glibc gained after 2.28 and that tgfs or its static libraries call. They have hidden visibility,
# and only programs that are linked for glibc 2.28 contain them: see cmake/glibc_sysroot.cmake.
add_library(tgfs_glibc_backports OBJECT EXCLUDE_FROM_ALL descriptors.cpp names.cpp threads.cpp)
target_include_directories(tgfs_glibc_backports PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(tgfs_glibc_backports PUBLIC ${CMAKE_DL_LIBS})

# Writes a `case` that returns the name for each macro of <header.h> that has a number as its value, and so is no
# alias. `prefix` is removed from the name.
function(tgfs_generate_name_cases header prefix name_pattern value_pattern)
  execute_process(COMMAND ${CMAKE_C_COMPILER} -E -dM -include ${header}.h -x c /dev/null OUTPUT_VARIABLE macros
                  COMMAND_ERROR_IS_FATAL ANY)
  set(pattern "#define ${prefix}(${name_pattern}) (${value_pattern})\n")
  string(REGEX MATCHALL ${pattern} cases "${macros}")
  list(TRANSFORM cases REPLACE ${pattern} "case \\2: return \"\\1\"")
  file(CONFIGURE OUTPUT ${header}_cases.inc CONTENT "${cases};\n")
endfunction()

tgfs_generate_name_cases(errno "" "E[A-Z0-9]+" "[0-9]+")
tgfs_generate_name_cases(signal SIG "[A-Z0-9]+" "[0-9][0-9]?")
