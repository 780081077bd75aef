# Replaced library test waits for rare snapshots

**Found by** CI, in the stage test-thread.

**Symptom.** The second shard of `process_test` ran into ctest's timeout of 1,800 s. In an earlier run,
`NamesTheLibraryThatWasLoadedAtTheSnapshot/1` had taken 728 s under AddressSanitizer, and 6 s without a sanitizer.

**Cause.** The test reads until 500 snapshots are below a library. Its target slept for 300 us between loads. An
instrumented read outlasts that, so it is repeated with a stop by the user-mode timer, which finds a sleeping thread
only in the loader. The faster the machine, the rarer the snapshots that count. CI's log did not name the test, so that
it was this one is an inference.

**Fix.** The target's wait doubles after every four successive reads outside of the libraries, and returns to its
minimum after one that counts. About 7 of 10 reads then count under ThreadSanitizer. ctest runs each test in its own
process, with a timeout of 20 minutes. Targets die with a crashed test, because ctest waits for every holder of its pipe.

**Test.** That test. It still fails if `AddressSpace::unwind_snapshot` accepts unproven snapshots.
