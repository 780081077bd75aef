# Write after rewound report leaves hole

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** After a seek and a read of the report, the next write went to the report's length.

**Cause:** Such a read was ignored.

**Fix:** The write fails, as does one at the end of a result.

**Test:** `tests/cases/file_writes/write_after_rewound_report_leaves_hole.sh`
