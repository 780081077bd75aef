# Write words in brackets

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tgfs write PATH '[server]'` wrote `server`.

**Cause:** CLI11 parses a bracketed value as a list if the option allows extra arguments.

**Fix:** WORDS takes any number of words without `allow_extra_args`.

**Test:** `tests/cases/file_writes/write_words_in_brackets.sh`
