tgfs_add_subdirectories(.)

set(protocol_libraries overlay node_server front_end standby roles)
set(other_libraries filter entry evidence selectors sets common)
list(TRANSFORM protocol_libraries REPLACE ".+" "$<TARGET_FILE:tgfs_\\0>")
list(TRANSFORM other_libraries REPLACE ".+" "$<TARGET_FILE:tgfs_\\0>")
add_test(NAME protocol_makes_no_system_calls
         COMMAND ${CMAKE_COMMAND} -DLINKER=${CMAKE_LINKER} -DNM=${CMAKE_NM} -DOUTPUT=protocol.o
                 "-DPROTOCOL_LIBRARIES=${protocol_libraries}" "-DOTHER_LIBRARIES=${other_libraries}"
                 -P ${CMAKE_CURRENT_SOURCE_DIR}/check_symbols.cmake)
