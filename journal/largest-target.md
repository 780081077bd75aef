# The largest target, with its load and all its faults

## Question

The design's largest target has 32,768 hosts with 9.4 million stacks, 16 readers, 1,000 other jobs that are each read every 10 s, and five faults at once. Does every read
have every healthy rank within 1 s at p99, and within 250 ms without faults? One machine has too few PIDs for it, so `bench/run largest` runs on
[the 33 machines](phases-of-a-read.md).
