# cpack reads this file before it runs each generator. Every package states the glibc that its programs really need.
set(glibc_versions)
foreach(binary ${CPACK_TGFS_BINARIES})
  file(STRINGS ${binary} versions REGEX "^GLIBC_2\\.[0-9]+$")
  list(APPEND glibc_versions ${versions})
endforeach()
list(SORT glibc_versions COMPARE NATURAL)
list(GET glibc_versions -1 newest_version)
string(REPLACE GLIBC_ "" CPACK_TGFS_GLIBC_VERSION ${newest_version})

set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= ${CPACK_TGFS_GLIBC_VERSION})")
set(CPACK_RPM_PACKAGE_REQUIRES "glibc >= ${CPACK_TGFS_GLIBC_VERSION}")
