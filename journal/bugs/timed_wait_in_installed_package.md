# Timed wait in installed package

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs watch` reported the healthy job.

**Cause.** Any timed wait of an installed package counted as `idle`, without a proof.

**Fix.** Only a wait for a parent or child, as in a DataLoader, is `idle`, and it needs the memory proof once it has
woken. Cost: a package that renews another timed wait is `undetermined`, as a program is.

**Test.** `tests/cases/false_hung/timed_wait_in_installed_package.sh`.
