# The cost of each client interface

The file operations exist once, and the question was whether any adapter adds much to them. Open, read as JSON and
close, with 512,000 scattered ranks on 256 nodes; medians of 15 in ms, interleaved, three runs. The 32-core VM was
heavily loaded by other clusters, so only the differences matter.

| interface | 32 ranks (59 KB) | all ranks (3.6 MB) |
| --- | --- | --- |
| `pread` of 1 MiB on the mount | 9.6, 12.5, 15.4 | 52, 41, 46 |
| Python's `open().read()` on the mount | 10.5, 13.7, 14.2 | 56, 45, 52 |
| `cat`, with its start | 11.6, 16.5, 19.0 | 54, 48, 52 |
| `tgfs read`, with its start | 12.9, 16.9, 21.4 | 64, 45, 51 |
| `tgfs_read_all`, called from Python | 9.7, 12.8, 15.3 | 57, 44, 49 |
| Python's `Session.read` | 9.4, 14.5, 16.8 | 56, 50, 54 |

Over a service that answers at once, a whole open, read and close costs 0.44 ms (2 bytes) and 1.9 ms (3.5 MB)
through the mount, and 0.33 and 1.4 ms through the socket.

## Sets in Python

The worst gap came after the read. A `NameSet` keeps its folded text until first use, which is why `Session.read`
is cheap, but it then expanded to one string a rank. `tgfs_expand_numbers` and `tgfs_fold_numbers` pass
integers instead, and `-` and `&` no longer call a Python method for each name. In ms, three alternating runs:

| operation | through strings | through integers |
| --- | --- | --- |
| expand all 40 classes | 308, 276, 317 | 142, 148, 95 |
| first membership test on `0-511999` | 244, 181, 258 | 74, 78, 54 |
| all ranks minus the largest class, folded | 857, 624, 906 | 294, 275, 184 |

What remains is one Python object a rank. Keeping ranges instead would remove it, at the price of a second
implementation of set algebra; that was not built.
