tgfs_add_module(client tgfs_client_protocol tgfs_selectors tgfs_session_connector)

# libtgfs.so exports only the calls of <tgfs/tgfs.h>.
add_library(libtgfs SHARED $<TARGET_OBJECTS:tgfs_client>)
set_target_properties(libtgfs PROPERTIES OUTPUT_NAME tgfs VERSION ${PROJECT_VERSION}
                                         SOVERSION ${PROJECT_VERSION_MAJOR})
target_link_libraries(libtgfs PRIVATE tgfs_client)
target_link_options(libtgfs PRIVATE LINKER:--no-undefined
                                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/libtgfs.map)
