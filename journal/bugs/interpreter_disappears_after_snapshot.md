# Interpreter disappears after snapshot

**Found by** the developer (a model), on c4f2f50.

**Symptom.** The node server died with SIGSEGV during the diagnosis of a Python rank that runs subprocesses. `tgfs
watch` then logged "No rank gave evidence", and never ended.

**Cause.** When a child of `vfork` called `execve` or exited after its snapshot, the search for the interpreter returned
null, and the check of the snapshot's frames dereferenced it.

**Fix.** Without an interpreter, no snapshot is inconsistent.

**Test.** `PythonCaptureTest.InterpreterMayDisappearAfterASnapshot`, and at times
`tests/cases/false_hung/thread_pool_of_subprocesses.sh`.
