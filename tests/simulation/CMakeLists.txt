add_subdirectory(simulator)
add_subdirectory(regression)

add_executable(simulate simulate_main.cpp scale_run.cpp)
target_link_libraries(simulate PRIVATE tgfs_simulator)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
foreach(first_seed RANGE 0 3000 1000)
  add_test(NAME simulate_from_seed_${first_seed} COMMAND simulate --seed ${first_seed} --count 1000)
endforeach()
