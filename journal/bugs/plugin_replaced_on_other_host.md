# Plugin replaced on other host

**Found by** the developer (a model) who fixed [a replacement during a read](plugin_replaced_during_read.md).

**Symptom.** A `complete` result merged the states of a build and of its replacement, if the front end's host still had
the old file.

**Cause.** Only the front end's own replacements counted.

**Fix.** A state also names the build that each of its hosts had before. A read that has used such a build fails with
`EAGAIN`.

**Test.** `tests/cases/filters/plugin_replaced_on_other_host.sh`.
