add_executable(tgfs_floor main.cpp sockets.cpp)
target_link_libraries(tgfs_floor PRIVATE tgfs_common)
set_target_properties(tgfs_floor PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
