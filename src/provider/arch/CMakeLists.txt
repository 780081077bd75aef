# Each header here is implemented once in each architecture's directory.
file(GLOB sources CONFIGURE_DEPENDS *.cpp ${CMAKE_SYSTEM_PROCESSOR}/*.cpp)
add_library(tgfs_arch STATIC ${sources})
