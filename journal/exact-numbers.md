# Exact decimal arithmetic in the numeric filters

## Problem

`sum` must be exact beyond 64 bits, and no result may depend on the shape of the tree, which changes with every
fault. Addition of doubles is not associative.

## Options

Only the last was built.

- **A 128-bit fixed-point number** is fast, but cannot hold both a residual of 1e-30 and a count of 1e20.
- **An exact accumulator of doubles** is independent of order, but rounds the input: 0.1 + 0.2 gives
  0.30000000000000004, and integers beyond 2^53 need a second path.
- **Decimal mantissa and exponent.** Values are text, so this represents them exactly. One value has a 128-bit
  mantissa, and a sum has an unbounded one. `stats` also sums squares, so its variance has no cancellation.

## Cost

Unbounded integers seemed too slow for a filter that must match `classes`. They were not. Mapping 32 members
takes 4.2 us for `sum` and 6.1 us for `stats`, against 4.9 us for `classes` (`tgfs_filter_stages`).

Alternating reads through the mount at 16,000 nodes, 21 of each, on a busy 32-core VM:

| ms | `classes` | `sum` | `max` | `stats` | `histogram` | `top` |
| --- | --- | --- | --- | --- | --- | --- |
| fastest | 66.5 | 69.6 | 66.8 | 70.5 | 74.2 | 76.6 |
| p50 | 100.9 | 104.4 | 101.8 | 108.7 | 111.2 | 99.5 |
