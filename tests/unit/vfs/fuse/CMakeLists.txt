tgfs_add_unit_test(fuse tgfs_fuse)
