# What the fixes of 0.6.0 cost the main job

The fixes changed both protocols, so `src/tgfsd/hot_functions.ld` is stale. One run of each build in turn, three times, on 32 cores: 16,000 nodes,
512,000 ranks, 24 reads on the mount, each answer checked. Other tests ran on the machine during the first pairs.

| p50, ms | d55b0bcb | 205aafbe |
| --- | --- | --- |
| Open and read | 67.0, 59.0, 58.8 | 67.7, 64.6, 62.0 |
| Read | 64.2, 56.6, 57.3 | 64.9, 61.7, 60.1 |
| `tgfs stacks` | 69.2, 73.8, 63.3 | 64.5, 66.7, 67.6 |
| One rank | 1.56, 2.06, 1.79 | 1.62, 1.80, 1.83 |

An open and read took 1-10% longer. A fresh list [gained 0-3% of the daemons' CPU time](prefetch-bound.md#each-change-by-itself).
