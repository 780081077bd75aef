# Links the released programs against an older glibc than the one whose headers compiled them. glibc's ABI is stable,
# so the objects and Debian's archives are valid for any glibc that has their symbols, and the link fails if one is
# missing. Call a newer function through syscall(), or add it to src/base/glibc_backports.
set(TGFS_GLIBC_SYSROOT "" CACHE PATH "Root directory of the glibc to link tgfs, tgfsd and libtgfs.so against")

function(tgfs_link_against_glibc_sysroot)
  if(NOT TGFS_GLIBC_SYSROOT)
    return()
  endif()
  # Without this check, the linker would silently use the system's glibc.
  if(NOT EXISTS ${TGFS_GLIBC_SYSROOT}/usr/lib64/libc.so)
    message(FATAL_ERROR "TGFS_GLIBC_SYSROOT=${TGFS_GLIBC_SYSROOT} has no usr/lib64/libc.so")
  endif()
  foreach(target ${ARGN})
    # -B selects the start files.
    target_link_options(${target} PRIVATE --sysroot=${TGFS_GLIBC_SYSROOT} -B${TGFS_GLIBC_SYSROOT}/usr/lib64
                        -L${TGFS_GLIBC_SYSROOT}/usr/lib64 LINKER:-rpath-link,${TGFS_GLIBC_SYSROOT}/lib64 -pthread)
    target_link_libraries(${target} PRIVATE tgfs_glibc_backports)
  endforeach()
endfunction()
