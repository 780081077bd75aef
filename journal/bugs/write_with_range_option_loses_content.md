# Write with range option loses content

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** `tgfs cp` and writes without `O_TRUNC` ignore the option `offset`, and all writes ignore `tail`.

**Cause:** The manual defines these options only for reads.

**Fix:** An atomic replacement with `offset`, `length` or `tail` is refused, and so is a write before the `offset` of a
descriptor that cannot read. Appends, `pwrite` on an `O_RDWR` descriptor, and `>` below a directory with `tail` or
`length` on the mount still work, because programs read and write through one selector there.

**Test:** `tests/cases/file_writes/write_with_range_option_loses_content.sh`
