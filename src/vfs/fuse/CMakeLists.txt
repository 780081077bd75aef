find_path(TGFS_FUSE3_INCLUDE_DIRECTORY fuse_lowlevel.h PATH_SUFFIXES fuse3 REQUIRED)
tgfs_add_module(fuse tgfs_exports tgfs_namespace tgfs_session tgfs_transport absl::flat_hash_map static::fuse3)
target_include_directories(tgfs_fuse SYSTEM PRIVATE ${TGFS_FUSE3_INCLUDE_DIRECTORY})
target_compile_definitions(tgfs_fuse PRIVATE FUSE_USE_VERSION=312)
