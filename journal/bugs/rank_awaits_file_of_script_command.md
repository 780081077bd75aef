# Rank awaits file of script command

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank was `hung` while it polled for the file that a command of its script computed.

**Cause.** Another child of a wrapper counted only if it shared a descriptor with the rank that the wrapper lacked.

**Fix.** It also counts if it has been runnable for most of its life, or holds the rank's redirected input.

**Test.** `tests/cases/false_hung/rank_awaits_file_of_script_command.sh`.
