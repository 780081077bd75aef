add_executable(tgfs_hung_rank hung_rank.cpp)
# Each call keeps its frame, and each instantiation its own code.
target_compile_options(tgfs_hung_rank PRIVATE -g -O1)
set_target_properties(tgfs_hung_rank PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
