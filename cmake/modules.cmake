# Adds each subdirectory of `parent` that has a CMakeLists.txt.
function(tgfs_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the sources in and below the current directory as the static library tgfs_<name>, linked to the other
# arguments.
function(tgfs_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/kernels/[^/]+$")
  add_library(tgfs_${name} STATIC ${sources})
  target_link_libraries(tgfs_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test, linked to the other arguments.
# The variable `unit_test_properties` holds further properties of its tests.
function(tgfs_add_unit_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  # Each test has its own process, so that a crash or a timeout names it.
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_TYPES NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120 PROPERTIES TIMEOUT 1200 ${unit_test_properties})
endfunction()
