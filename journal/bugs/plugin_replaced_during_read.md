# Plugin replaced during read

**Found by** the developer (a model) who fixed [a rebuild between reads](rebuilt_plugin_mixes_versions.md).

**Symptom.** A `complete` result merged or rendered the states of one build with another.

**Cause.** A state did not name its build.

**Fix.** Each state carries the digests of the builds that produced it. Refusing every difference would refuse hosts
that have different builds on purpose. So the read fails with `EAGAIN` only if the front end has seen that build
replaced, or notices a replacement during the read and the build is for its architecture. Cost: about 13 bytes a state,
and a read of 64 KiB for each daemon and build. A replacement on only other hosts has [its own fix](plugin_replaced_on_other_host.md).

**Test.** `tests/cases/filters/plugin_replaced_during_read.sh`.
