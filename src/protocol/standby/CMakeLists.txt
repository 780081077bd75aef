tgfs_add_module(standby tgfs_overlay)
