# Evidence that fits both work and a hang

## Problem

Testers of d55b0bcb found 14 programs with a wrong verdict or suspect. Most had one of three causes:

1. A change that needs no work counted as progress: the return of a call that awaits no rank, a number that follows from a counter, a delay, a heartbeat.
2. Work without a visible trace was `stalled`: the elements of an array, datagrams, a search.
3. A rank that waits was named, because its peer was known but unused.

## Design

The node decides whether a change is new (`ValueHistory`, `Call::is_one_sided`). The tool has one list of the activity that decides nothing
(`ambiguous_work.cpp`), which turns `stalled` into `undetermined` and keeps the suspects. It never withholds `hung`.

## Pairs with equal evidence

| hang | working job | verdict of both |
| --- | --- | --- |
| A busy loop on a NaN that counts its iterations | A search whose result is NaN until its end | `undetermined`, but `stalled` if another rank waits |
| A rank awaits a file, beside a computation of its launch script | It awaits the result of its own command, which has no rank variables | `undetermined` |
| A retry loop with an idle UDP socket, on a host that sends datagrams | A sender of equal datagrams | `undetermined` |
| Dask's event loops send heartbeats | They run tasks too brief for any sample | `undetermined` |
| Two ranks test for each other's message and count the attempts | Two ranks search by one counter, and test for each other's "found" | `stalled` |
| `message = f"attempt {count}"` between sleeps | `path = f"part-{index}"` between sleeps, without I/O | `stalled` |
| A retry with a random delay | Steps that only sleep for a random time | `stalled` |
| The root enters a gather alone | Its direct child skips the gather | `hung`, without a suspect |

The three rows with `stalled`, and the exception in the first, are a choice and no proof. Their working jobs have nothing but one counter or a delay, which the manual
already called `stalled`, and their hangs are common. **Before, the working jobs of those three rows were `undetermined` or `progressing`.**

## Options that were not built

| option | reason |
| --- | --- |
| Ignore all digits in strings | `for path in paths` differs only in digits. So a string counts as formatted only if nothing else refers to it, and only a number that an integer variable has is ignored. |
| Take a float near the remaining sleep for the delay | A residual of 0.9 beside `sleep(0.5)` fits too. Python passes a deadline to the kernel, so the duration comes from the frame's evaluation stack. |
| Let `SIGINT` open a wait only below `except KeyboardInterrupt` | It misses a bare `except` and the program's own handler, and `hung` needs proof. So the code's exception table and the import of `signal` decide. |
| Read the opcode of a loop with one offset | Opcodes differ by version. The innermost native frame tells the same. |
| Count a UDP socket's drops | Only a receiver that does not read has them. |

## Wrong guesses

Letting Python's `SIGINT` open every wait of the main thread lost the `hung` of a plain `Event.wait` under torchrun.

Once Dask's event loops proved no progress, the first suspects were the scheduler and an idle worker, as a cycle of sockets. An event loop waits for any of its peers, so it now has no edge.

The programs are model-labelled, and the rules were written with knowledge of them.
