tgfs_add_unit_test(entry tgfs_entry)
