tgfs_add_module(symbols tgfs_unwind)
