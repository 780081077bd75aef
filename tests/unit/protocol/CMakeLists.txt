tgfs_add_subdirectories(.)
