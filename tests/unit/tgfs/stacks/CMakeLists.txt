tgfs_add_unit_test(stacks tgfs_stacks tgfs_client)
target_compile_definitions(stacks_test PRIVATE RECORDING_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/recordings/jobs")
