# The end-to-end tests load these plug-ins too.
set(plugin_directory ${PROJECT_BINARY_DIR}/tests/plugins)
tgfs_add_unit_test(filter tgfs_check_filter tgfs_selectors rapidcheck)
target_compile_definitions(filter_test PRIVATE PLUGIN_DIRECTORY="${plugin_directory}"
                           RECORDED_PROFILES_PATH="${PROJECT_SOURCE_DIR}/tests/recordings/profile_shares.txt")

# Builds `source` as the plug-in `name`, with the other arguments as preprocessor definitions.
function(tgfs_add_test_plugin name source)
  add_library(${name}_plugin MODULE ${source})
  target_compile_definitions(${name}_plugin PRIVATE ${ARGN})
  set_target_properties(${name}_plugin PROPERTIES PREFIX "" OUTPUT_NAME ${name}
                                                  LIBRARY_OUTPUT_DIRECTORY ${plugin_directory})
  add_dependencies(filter_test ${name}_plugin)
endfunction()

tgfs_add_test_plugin(deep ${PROJECT_SOURCE_DIR}/examples/filter/deep.c)
tgfs_add_test_plugin(faulty plugins/faulty.c ABI_VERSION=TGFS_FILTER_ABI_VERSION)
tgfs_add_test_plugin(wrong_version plugins/faulty.c ABI_VERSION=99)
tgfs_add_test_plugin(no_symbol plugins/faulty.c ABI_VERSION=1 tgfs_filter_plugin=other_symbol)
