# Installation rules and packages. Every installed file finds the others by a relative path.
include(CMakePackageConfigHelpers)

install(TARGETS tgfs tgfsd)
set_target_properties(libtgfs PROPERTIES EXPORT_NAME client)
install(TARGETS libtgfs EXPORT tgfs INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
add_dependencies(libtgfs tgfs-crash)
install(TARGETS tgfs-crash DESTINATION ${CMAKE_INSTALL_LIBDIR})
# A filter plug-in needs only the header.
add_library(filter_plugin INTERFACE)
install(TARGETS filter_plugin EXPORT tgfs INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ../include/tgfs TYPE INCLUDE)
set(python_directory lib/python3/dist-packages)
install(DIRECTORY ../python/tgfs DESTINATION ${python_directory} PATTERN __pycache__ EXCLUDE)
# The manual, with every file that it links to.
install(DIRECTORY ../docs ../examples ../include TYPE DOC PATTERN __pycache__ EXCLUDE)
install(FILES ../README.md ../CHANGELOG.md ../CONTRIBUTING.md ../LICENSE TYPE DOC)
install(FILES ../LICENSE TYPE DOC RENAME copyright)
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME tgfs)

# The programs contain their libraries, so the packages carry those libraries' licenses.
file(STRINGS ../packages/build.txt library_packages REGEX "-dev$")
foreach(package ${library_packages})
  file(REAL_PATH ${CMAKE_SYSROOT}/usr/share/doc/${package}/copyright license_file)
  install(FILES ${license_file} DESTINATION ${CMAKE_INSTALL_DOCDIR}/third-party RENAME ${package} OPTIONAL)
endforeach()

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tgfs)
install(EXPORT tgfs NAMESPACE tgfs:: FILE tgfs-config.cmake DESTINATION ${cmake_package_directory})
write_basic_package_version_file(tgfs-config-version.cmake COMPATIBILITY SameMajorVersion)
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

set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Group file system for cluster tools")
set(CPACK_PACKAGE_DESCRIPTION "Reads and controls thousands of remote processes and files as one file.")

set(module_directory ${CMAKE_INSTALL_DATADIR}/modulefiles/tgfs)
file(RELATIVE_PATH relative_module_prefix /${module_directory} /)
configure_file(modulefile.in modulefile @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/modulefile DESTINATION ${module_directory} RENAME ${PROJECT_VERSION})

set(CPACK_GENERATOR DEB RPM TGZ External)
set(CPACK_PACKAGE_CONTACT "tgfs maintainers")
set(CPACK_PACKAGE_FILE_NAME tgfs-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ
                                                WORLD_EXECUTE)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/cpack_options.cmake)
set(CPACK_TGFS_ARCHITECTURE ${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_TGFS_BINARIES ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tgfs ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tgfsd
                        ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libtgfs.so)

set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "aarch64")
  set(CPACK_DEBIAN_FILE_NAME tgfs_${PROJECT_VERSION}_aarch64.deb)
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE arm64)
endif()
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/triggers)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "fuse3, openssh-client")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, graphviz")

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_ARCHITECTURE ${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_RPM_PACKAGE_AUTOREQ no)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_RPM_PACKAGE_VENDOR ${CPACK_PACKAGE_CONTACT})
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/rpm_scriptlet.sh)
set(CPACK_RPM_POST_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/rpm_scriptlet.sh)
# The files are already stripped, and rpmbuild's tools for it handle only this machine's architecture.
set(CPACK_RPM_SPEC_MORE_DEFINE "%define __os_install_post %{nil}\n%define _build_id_links none")
# Other packages own these directories.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION lib/cmake lib/pkgconfig share/bash-completion
    share/bash-completion/completions share/man share/man/man1 share/modulefiles)
list(TRANSFORM CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION PREPEND /usr/)

# The External generator writes the wheel.
set(CPACK_EXTERNAL_ENABLE_STAGING ON)
set(CPACK_EXTERNAL_PACKAGE_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/wheel/cpack_generator.cmake)
set(CPACK_TGFS_WHEEL_METADATA ${CMAKE_CURRENT_BINARY_DIR}/METADATA)
configure_file(wheel/METADATA.in ${CPACK_TGFS_WHEEL_METADATA} @ONLY)
include(CPack)
