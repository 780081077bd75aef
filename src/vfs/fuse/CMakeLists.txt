pkg_check_modules(FUSE3 REQUIRED fuse3>=3.12)
tgfs_add_module(fuse tgfs_namespace tgfs_session absl::flat_hash_map absl::node_hash_map static::fuse3)
target_include_directories(tgfs_fuse SYSTEM PRIVATE ${FUSE3_INCLUDE_DIRS})
target_compile_definitions(tgfs_fuse PRIVATE FUSE_USE_VERSION=312)
