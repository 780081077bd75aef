# Write word plus plus empties file

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tgfs write PATH ++` emptied every file. `tgfs write F ls -a` appended `ls`, and `df -h` wrote nothing with
status 0.

**Cause:** CLI11 drops `++`, its subcommand terminator, and takes flags anywhere.

**Fix:** `++` is escaped during parsing, for every command. `-a` and `-h` after a word are refused: taking them as words
would turn an intended append into a replacement.

**Test:** `tests/cases/file_writes/write_word_plus_plus_empties_file.sh`, `test_flag_after_a_word_is_refused`
