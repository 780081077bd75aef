tgfs_add_module(session tgfs_common)
