# Builds <name>_fuzzer.cpp against the other arguments. Only the build of scripts/fuzz links libFuzzer; in any
# other build the targets exist for compile_commands.json.
function(tgfs_add_fuzzer name)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE tgfs_fuzz_target ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
endfunction()

add_library(tgfs_fuzz_target OBJECT EXCLUDE_FROM_ALL fuzz_target.cpp)
tgfs_add_fuzzer(filter_state tgfs_filter)
tgfs_add_fuzzer(message tgfs_overlay)
tgfs_add_fuzzer(name_set tgfs_sets)
tgfs_add_fuzzer(path tgfs_selectors)
tgfs_add_fuzzer(python_memory tgfs_python)
tgfs_add_fuzzer(workload tgfs_simulated)
