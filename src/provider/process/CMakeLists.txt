tgfs_add_module(process tgfs_entry tgfs_unwind)
