# Removed open directory exists

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** For a second, `stat` of a removed directory succeeds in a thread that has it open.

**Cause.** Since 010117b `fstat` of it succeeds, which `find` needs. FUSE has one request for both.

**Fix.** None was attempted.

**Test.** `tests/cases/file_reads/removed_open_directory_exists.sh`, an expected failure.
