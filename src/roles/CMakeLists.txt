tgfs_add_module(roles tgfs_group tgfs_node)
