tgfs_add_unit_test(path tgfs_path rapidcheck)
