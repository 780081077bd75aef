tgfs_add_subdirectories(.)

add_executable(tgfs main.cpp file_commands.cpp)
target_link_libraries(tgfs PRIVATE tgfs_client tgfs_command tgfs_check_filter tgfs_stacks tgfs_file_tools tgfs_launch
                                   tgfs_remote tgfs_share)
