# The sanitized library does not link

**Found by** a CI run, before db1ab77.

**Symptom.** `make test-sanitized` failed at the link of `libtgfs.so`.

**Cause.** The library reached a function of Abseil, whose archives are not position-independent.

**Fix.** A log's path is built without Abseil (db1ab77).

**Test.** The build of `make test-sanitized`.
