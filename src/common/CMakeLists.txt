tgfs_add_module(common fmt::fmt-header-only)
target_compile_definitions(tgfs_common PUBLIC TGFS_VERSION="${PROJECT_VERSION}")
