add_executable(tgfs main.cpp file_commands.cpp)
target_link_libraries(tgfs PRIVATE tgfs_client tgfs_command tgfs_filter_check tgfs_stacks tgfs_tools tgfs_launch)
