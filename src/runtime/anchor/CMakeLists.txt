tgfs_add_module(anchor tgfs_process)
