# Tar of listed export reports change

**Found by** an independent tester (a model), on e07e751.

**Symptom.** `tar -c nodes/NODE/files/*` reported a change of an unchanged export.

**Cause.** A listing gave the export the current time, and a later `fstat` the real one.

**Fix.** The time of the listing stays for 2 s, and then until the directory is closed. Subdirectories always have their
real times.

**Test.** `tests/cases/file_reads/tar_of_listed_export_reports_change.sh`.
