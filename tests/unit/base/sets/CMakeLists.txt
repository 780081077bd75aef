tgfs_add_unit_test(sets tgfs_sets rapidcheck)
