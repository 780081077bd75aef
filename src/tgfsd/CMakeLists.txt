add_library(tgfs_daemon_options STATIC options.cpp simulation_plan.cpp)
target_link_libraries(tgfs_daemon_options PUBLIC tgfs_selectors tgfs_simulated)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources options.cpp simulation_plan.cpp)
add_executable(tgfsd ${sources})
target_link_libraries(tgfsd PRIVATE tgfs_anchor tgfs_daemon_options tgfs_exports tgfs_fuse tgfs_plugin tgfs_process tgfs_roles
                                    tgfs_socket tgfs_transport)
