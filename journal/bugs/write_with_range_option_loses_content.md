# Write with range option loses content

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** `tgfs cp` and writes without `O_TRUNC` ignore the option `offset`, and all writes ignore `tail`.

**Cause:** The manual defines these options only for reads.

**Fix:** None. A refusal would break programs that read and write through one selector, such as a working directory on
the mount.

**Test:** `tests/cases/file_writes/write_with_range_option_loses_content.sh`
