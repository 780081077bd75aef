tgfs_add_module(share tgfs_client tgfs_remote)
