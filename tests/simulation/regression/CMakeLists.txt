tgfs_add_unit_test(race tgfs_simulator tgfs_socket)
# Under a sanitizer, a single process would be the slowest test.
add_test(NAME race_test_second_shard COMMAND race_test)
set_tests_properties(race_test PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=2;GTEST_SHARD_INDEX=0")
set_tests_properties(race_test_second_shard PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=2;GTEST_SHARD_INDEX=1")
