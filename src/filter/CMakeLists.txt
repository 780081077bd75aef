file(GLOB sources CONFIGURE_DEPENDS *.cpp builtin/*.cpp)
add_library(tgfs_filter STATIC ${sources})
target_link_libraries(tgfs_filter PUBLIC tgfs_evidence tgfs_selectors absl::strings nlohmann_json::nlohmann_json static::re2)

# A library of its own, because it makes system calls and the protocol links tgfs_filter.
add_subdirectory(plugin)
