tgfs_add_unit_test(tree tgfs_tree)
