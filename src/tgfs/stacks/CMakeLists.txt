tgfs_add_module(stacks tgfs_diagnosis tgfs_file_tools tgfs_filter tgfs_launch static::re2)

# Embeds the HTML report's template as a string literal.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.html)
file(READ page.html page_text)
file(CONFIGURE OUTPUT page.inc CONTENT "R\"page(@page_text@)page\"" @ONLY)
target_include_directories(tgfs_stacks PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
