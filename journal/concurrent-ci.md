# A concurrent CI with caches

## Problem

`.ci/run` took 2,169 s on 45240b1. It ran its stages one after another in a fresh clone, so it compiled the project four
times, ran clang-tidy on every file and unpacked the emulated machine's disk, whatever had changed. Its tests used 12 of 32 cores.

Its expected failures proved little: 68 `race` cases passed with any exit status, and 43 `strict` ones took a broken set-up
for the bug.

## Changes, each by itself

Single runs on 32 cores, most of them beside other work.

| change | before | after |
| --- | --- | --- |
| ccache with relative paths: the release build in another checkout | 147 s | 15 s |
| A marker for each file that has passed clang-tidy with equal inputs: `src/base/selectors` | 6.8 s | 0.4 s |
| The emulated machine's disk in the user's cache, keyed by a checksum instead of modification times | 50 s | 0 s |
| Table tests, model tests and recorded jobs instead of scripts for single bugs | 990 scripts | 748 |

The builds and linters saturate the cores, and the tests depend on timeouts, so the two never overlap. The exclusive cases take a
lock that the other test stages share. They need 104 s one after another, so they stay serial.

`check_known_issue` gives the one check that shows a bug its own exit status. Every other failure of such a case is a failure,
and its control runs too.

With warm caches, a fresh clone of 6ca8316 took 714 s: 71 s for the builds, linters and fuzzers, and then 643 s for `make test`
beside the sanitizers' tests (496 and 558 s) and the emulated ones (121 s). One control failed in that run, and showed a real
regression ([threads that keep waking](completing-calls.md#threads-that-keep-waking)).

## What failed

- The sanitizer builds had a precompiled header. It contains absolute paths, so I removed it for ccache's sake, without a
  comparison. It had hidden a missing `#include <algorithm>`.
- `TGFS_VERSION` is a public definition of `tgfs_common`, so a new version recompiles everything. ccache does not join
  concurrent compilations: ten checkouts then compiled the same files in lockstep for ten minutes.
- A unit test that a sanitizer ends can leave a child that holds CTest's pipe. The stage then waited until it was killed.
- `close_waits_for_write_on_duplicate` passed once after a close of over a minute, because it checked only the writer's state.

## What remains

Under a sanitizer, `ReplacedLibraryTest` takes up to 250 s and `race_test` 240 s, and the end-to-end tests of that stage wait for
both. `test_git_url` compiles the project as another user, without the cache, in about 170 s.
