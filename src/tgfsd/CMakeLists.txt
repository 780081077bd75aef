add_library(tgfs_daemon_options STATIC options.cpp simulation_plan.cpp)
target_link_libraries(tgfs_daemon_options PUBLIC tgfs_selectors tgfs_simulated)
add_library(tgfs_node_name_lock STATIC node_name_lock.cpp)
target_link_libraries(tgfs_node_name_lock PUBLIC tgfs_process tgfs_transport)
add_library(tgfs_session_record STATIC session_record.cpp)
target_link_libraries(tgfs_session_record PUBLIC tgfs_overlay tgfs_transport)
add_library(tgfs_shared_journal STATIC shared_journal.cpp)
target_link_libraries(tgfs_shared_journal PUBLIC tgfs_common)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources node_name_lock.cpp options.cpp session_record.cpp shared_journal.cpp simulation_plan.cpp)
add_executable(tgfsd ${sources})
target_link_libraries(tgfsd PRIVATE tgfs_anchor tgfs_daemon_options tgfs_exports tgfs_fuse tgfs_plugin tgfs_process tgfs_roles
                                    tgfs_node_name_lock tgfs_session_connector tgfs_session_record tgfs_shared_journal tgfs_socket tgfs_transport)

# With lazy binding, each forked daemon would have its own copy of the table of library functions.
target_link_options(tgfsd PRIVATE LINKER:-z,now)
# gold and mold cannot extend their default layout.
include(CheckLinkerFlag)
set(linker_script ${CMAKE_CURRENT_SOURCE_DIR}/hot_functions.ld)
check_linker_flag(CXX LINKER:-T,${linker_script} TGFS_CAN_ORDER_FUNCTIONS)
if(TGFS_CAN_ORDER_FUNCTIONS)
  target_link_options(tgfsd PRIVATE LINKER:-T,${linker_script})
  set_property(TARGET tgfsd APPEND PROPERTY LINK_DEPENDS ${linker_script})
endif()
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set_source_files_properties(working_set.cpp PROPERTIES COMPILE_DEFINITIONS TGFS_HAS_SANITIZER)
endif()
