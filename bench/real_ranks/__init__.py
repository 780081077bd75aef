"""A benchmark on a hung job of real processes. See docs/benchmarks.md."""
