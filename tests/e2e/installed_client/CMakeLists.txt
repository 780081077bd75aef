# A separate project, which test_packaging.py builds against an installed tgfs.
cmake_minimum_required(VERSION 3.16)
project(read_group LANGUAGES C)

find_package(tgfs 0.1 REQUIRED)
add_executable(read_group read_group.c)
target_link_libraries(read_group PRIVATE tgfs::client)
