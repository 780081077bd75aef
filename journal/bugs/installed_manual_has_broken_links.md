# Installed manual has broken links

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Five links of the installed manual had no target, and `pip install --target` installed no `lib/`.

**Cause.** The links left the installed directories. pip discards a wheel's `lib/` with that option, because it stages modules in `lib/python`.

**Fix.** The headers, `CONTRIBUTING.md` and `LICENSE` are installed beside the manual, which no longer links to the journal.
`lib/` is still discarded; C clients link against the Python package's copy of the library.

**Test.** `test_installed_copy_runs_the_main_job`, `test_wheel_in_a_target_directory_serves_c_and_python_clients`.
