tgfs_add_unit_test(tools tgfs_tools)
