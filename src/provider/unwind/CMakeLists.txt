tgfs_add_module(unwind tgfs_symbols)
