# Profiles: time without a sample

## Problem

The samples of a state shared all of that state's time ([profiles.md](profiles.md)). That is right only if every instant can be sampled. Three kinds could not: the kernel
without privileges, a sleep that ends before its capture, and a stack beyond the timer's copy. Their time went to other frames, or to none.

## Design

The instant of an observation decides the state. A stack counts only if it is of that state, and otherwise the time goes to a named remainder.

| program | true share | d55b0bcb | now, one run on a loaded host |
| --- | --- | --- | --- |
| `compute` beside `write`, in the straggler | 15-35% | 87-98% | 30%, and 70% `[in the kernel]` |
| Sleeps of 400 us | over 50% | 0% | 49%, and 2.5% `[not sampled]` |
| A frame of 100 KB | 25% | 5-6% | 21% |

With six such jobs on four cores, in ten runs each, the sleeps got 36-43% of the wall time. **The large frame got 30-43% of the two functions' time.** The cause was not traced. Probably a
thread that waits for a CPU is stopped only after it has resumed, when this program's phase has expired by the clock and the next one has begun.

A sleep is often over before its stack is read. The next one with the same system call, instruction and stack pointer then stands for it, within 12 attempts. Two callers with equal
frame sizes are not told apart by that. Without the attempts, brief sleeps would mostly be `[not sampled]`.

The test for stragglers still divides the kernel's time as the samples of user mode are divided. Counting it as work would accuse ranks that wait in `sched_yield`, and ignoring it would lose the rank that writes.

Cost: a thread whose stack exceeds 32 KiB is now stopped for each observation, where up to 60 KiB it had the timer's samples.

## Drift

A load that drifts with a period of 60 s leaves one rank with the most work for all of 10 s. What distinguishes it from a straggler is that the other ranks change relative to each other: by 29 points
in opposite directions, against an excess of 46. So the filter sums each rank's squared linear trend, and names a rank only if its excess is three times the deviation of the others' trends, in work or in waits.

| option that was not built | reason |
| --- | --- |
| A higher limit on the correlation | 0.7 had lost a recorded straggler. |
| Include the candidate's own trend | It hides a rank that becomes slower. |
| Extend the profile | The period is unknown. |

The recorded jobs keep their results. **The factor 3 was chosen for this program,** whose ratio is 1.4. With two ranks, or a period above about 12 profiles, a drift is still named. For that time, the rank is a straggler.
