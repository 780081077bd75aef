tgfs_add_unit_test(share tgfs_share)
