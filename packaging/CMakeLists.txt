# Installation rules and packages. Every installed file finds the others by a relative path.
include(CMakePackageConfigHelpers)

install(TARGETS tgfs tgfsd)
set_target_properties(libtgfs PROPERTIES EXPORT_NAME client)
install(TARGETS libtgfs EXPORT tgfs INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
# A filter plug-in needs only the header.
add_library(filter_plugin INTERFACE)
install(TARGETS filter_plugin EXPORT tgfs INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ../include/tgfs TYPE INCLUDE)
install(DIRECTORY ../python/tgfs DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC PATTERN __pycache__ EXCLUDE)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(FILES ../LICENSE TYPE DOC RENAME copyright)
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME tgfs)

# The programs contain their libraries, so the packages carry those libraries' licenses.
file(STRINGS ../packages/build.txt library_packages REGEX "-dev$")
foreach(package ${library_packages})
  file(REAL_PATH /usr/share/doc/${package}/copyright license_file)
  install(FILES ${license_file} DESTINATION ${CMAKE_INSTALL_DOCDIR}/third-party RENAME ${package} OPTIONAL)
endforeach()

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tgfs)
install(EXPORT tgfs NAMESPACE tgfs:: FILE tgfs-config.cmake DESTINATION ${cmake_package_directory})
write_basic_package_version_file(tgfs-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tgfs-config-version.cmake DESTINATION ${cmake_package_directory})

file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(tgfs.pc.in tgfs.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tgfs.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

set(man_page_generator ${PROJECT_SOURCE_DIR}/scripts/generate-man-page)
foreach(program tgfs tgfsd)
  set(template ${CMAKE_CURRENT_SOURCE_DIR}/man/${program}.1.in)
  add_custom_command(
    OUTPUT ${program}.1
    COMMAND ${man_page_generator} $<TARGET_FILE:${program}> ${template} ${CMAKE_CROSSCOMPILING_EMULATOR} > ${program}.1
    DEPENDS ${program} ${template} ${man_page_generator})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${program}.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
endforeach()
add_custom_target(man_pages ALL DEPENDS tgfs.1 tgfsd.1)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_CONTACT "tgfs maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Group file system for cluster tools")
set(CPACK_PACKAGE_DESCRIPTION "Reads and controls thousands of remote processes and files as one file.")
set(CPACK_PACKAGE_FILE_NAME tgfs-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "fuse3, openssh-client")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, graphviz")
include(CPack)
