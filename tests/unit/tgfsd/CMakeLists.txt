tgfs_add_unit_test(daemon tgfs_daemon_options tgfs_shared_journal)
target_sources(daemon_test PRIVATE ${PROJECT_SOURCE_DIR}/src/tgfsd/compact_heap.cpp)
