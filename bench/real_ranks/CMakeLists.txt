add_executable(tgfs_hung_rank hung_rank.cpp)
# Each call keeps its frame, and each instantiation its own code.
target_compile_options(tgfs_hung_rank PRIVATE -g -O1)
add_executable(tgfs_capture_bench capture_bench.cpp)
target_link_libraries(tgfs_capture_bench PRIVATE tgfs_process)
set_target_properties(tgfs_hung_rank tgfs_capture_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
