# The programs that the tests examine. Sanitizers would add frames to their stacks.
add_library(stack_target_library SHARED targets/library.c)
add_executable(stack_target targets/stack_target.cpp)
target_link_libraries(stack_target PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
foreach(target blocking_target reloading_target transfer_target)
  add_executable(${target} targets/${target}.cpp)
  target_link_libraries(${target} PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
endforeach()
foreach(target blocking_target reloading_target transfer_target stack_target stack_target_library)
  target_compile_options(${target} PRIVATE -g -O2 -fomit-frame-pointer -fno-optimize-sibling-calls
                                           -fno-lto -fno-sanitize=all)
  target_link_options(${target} PRIVATE -fno-sanitize=all)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin
                                             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
endforeach()

set(unit_test_properties PROCESSORS 2)  # The targets spin.
tgfs_add_unit_test(process tgfs_process)
add_dependencies(process_test blocking_target reloading_target transfer_target stack_target stack_target_library)
target_compile_definitions(process_test PRIVATE TARGET_PROGRAM="$<TARGET_FILE:stack_target>"
                                                BLOCKING_PROGRAM="$<TARGET_FILE:blocking_target>"
                                                RELOADING_PROGRAM="$<TARGET_FILE:reloading_target>"
                                                TRANSFER_PROGRAM="$<TARGET_FILE:transfer_target>"
                                                TARGET_LIBRARY="$<TARGET_FILE:stack_target_library>")
add_test(NAME disturbance_without_perf_events
         COMMAND python3 ${PROJECT_SOURCE_DIR}/tests/e2e/without_new_system_calls.py $<TARGET_FILE:process_test>
                 --gtest_filter=DisturbanceTest.EndsNoCallOfRunningThread)
add_subdirectory(identity)
