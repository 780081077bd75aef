# Compiles through ccache where it is installed. With relative paths, all checkouts share one cache.
find_program(TGFS_CCACHE ccache)
if(TGFS_CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_DEPEND=1
                                  CCACHE_SLOPPINESS=pch_defines,time_macros ${TGFS_CCACHE})
endif()
