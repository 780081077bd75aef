# Paused tail splits line of removed log

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a pause beyond a rotated file's idle timeout, `tgfs tail -f` split a line of that file.

**Cause:** The timeout ended the unfinished line, although new lines had just renewed it.

**Fix:** Only a read without a whole line ends it.

**Test:** `tests/unit/provider/exports/followed_log_test.cpp`
