# New builtin filter hides plugin

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A plug-in named `threads` or `profile` was silently replaced by the built-in filter of that name.

**Cause.** Built-in names won without a check.

**Fix.** The front end refuses a plug-in directory with such a file, and names it.

**Test.** `tests/cases/reports/new_builtin_filter_hides_plugin.sh`.
