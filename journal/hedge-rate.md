# Limiting the rate of hedges

## Problem

At 16,000 nodes on one 32-core machine, `tgfs cp` sometimes took 8 s, and `tgfs stacks -l` once got no reply before
the client's own timeout. The first guesses were `pid_max` and a front end starved of CPU. In a slow `stacks -l`
(4.9 s) neither held: the machine had 17,182 tasks and was 60% idle, and the front end waited 0.02 s for a core.
But it used 3.65 s of CPU, and hedged 219 relays.

Under load, many relays miss the hedge delay together. Each hedge opens 32 links, and each link costs about 0.5 ms
on the event loop, so the front end was busy for seconds after the load had passed. Its replies and deadline
timers waited behind that work.

## Choice

A parent starts no further hedge in a tick (50 ms) in which it has opened 32 links. Most of the late relays answer
before their turn. Three alternating pairs of new clusters:

| | unlimited | 32 links a tick |
| --- | --- | --- |
| first `stacks -l`, s | 2.91, 1.19, 1.07 | 1.44, 1.18, 1.03 |
| worst of three `cp` of 64 KiB, s | 2.14, 1.30, 0.65 | 0.85, 0.86, 0.68 |
| hedges of the front end | 299, 65, 18 | 42, 34, 16 |
| most front end CPU in one command, s | 1.77 | 0.26 |

The price: when several relays of one parent hang together, each after the first is bypassed 50 ms later.

## Not explained

The missed client timeout itself was not reproduced, so its cause is an inference. One `cp` before the change took
36 s and was not profiled; its session had 1,281 hedges a few commands later.
