# Gdb shows later content of shared file mapping

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** `tgfs gdb` showed a shared mapping of a file as of 236 steps after a global.

**Cause.** The core omitted those pages and named the live file in `NT_FILE`.

**Fix.** A shared mapping of a file that the process can write has its touched pages in the core, and is not in `NT_FILE`.

**Test.** `tests/cases/process_values/gdb_shows_later_content_of_shared_file_mapping.sh`.
