# Sysfs size with large pages

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** From the code: with 64 KiB pages, `tail=N` of a sysfs file was empty.

**Cause:** A nominal size was assumed to be at most 4,096 bytes.

**Fix:** The limit is 64 KiB.

**Test:** None: it needs a kernel with 64 KiB pages.
