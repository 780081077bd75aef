# One resolver for each file

## Problem

On c328a07 every node server read the executable's symbols and DWARF for itself. With a 188 MB executable, 32 hosts read
6,002 MB from the shared file system for a first stack and its lines, and the median node server held 208 MB. That
grows with the node count, and falls on a file system that may be the cause of the hang.

## Two designs

Both unwind from the target's memory and have one node read each file.

- **Raw frames.** Nodes merge frames as file and address. The front end has the distinct frames named, and merges again.
  `alternatives/raw-frame-merging.patch` is a prototype without failover.
- **Names sent down.** Nodes ask for the names that they lack, relays merge the questions, and every level caches the
  answers. Nodes merge text, as before.

All figures are from a 32-core AMD EPYC VM (Linux 7.3).

Cold, on the idle VM: 32 hosts with four sleeping ranks each, and a bindfs mount of the 188 MB executable for each host.
Three alternating runs on 6986fa5.

| design | `stack`, s | then lines, s | MB read by all hosts | median node server, MB |
| --- | --- | --- | --- | --- |
| raw frames | 0.04 | 0.05-0.06 | 32.9 | 12 |
| names sent down | 0.04-0.05 | 0.06-0.08 | 32.9 | 12 |

With 64 hosts the chosen design reads 56.0 MB: about 10 MB for the symbol table, and 0.7 MB a host.

`bench/symbols/run --hosts 4`, five alternating runs on f3a8a64. The load average was above 100, so only large
differences in time count. Cells are the median of the runs and their range, in ms, for the whole command.

| design | cold | warm | cold, lines | warm, lines | bytes into the front end, warm | with lines |
| --- | --- | --- | --- | --- | --- | --- |
| c328a07 | 24 (17-32) | 16 (14-20) | 171 (141-187) | 20 (10-27) | 1,372 | 966-1,215 |
| raw frames | 56 (20-116) | 16 (12-19) | 30 (26-147) | 17 (13-19) | 272-275 | 4,517-5,081 |
| names sent down | 33 (17-119) | 15 (12-16) | 27 (13-32) | 15 (11-20) | 1,368 | 1,183-1,379 |

The two designs cannot be told apart by time. With lines, raw frames bring four times the bytes into the front end,
because each address of a spinning rank is a new content. Without lines they bring a fifth; the cause was not examined.

Names sent down were chosen for what they keep. `cut`, `where`, `grep` and plug-ins run at the nodes and need names
there, so raw frames would need this mechanism as well, or would move every filter to the front end. Without a cut at the
nodes, ranks that spin inside MPI also form many more classes. The cost is one more trip in a cold read.

## Decisions within the chosen design

- **A continuation instead of a waiting thread.** Blocking the read's worker would have been simpler for providers. It
  would hold the process's call queue for as long as a slow file takes, and the simulator cannot run it.
- **Questions travel against the request.** They need no routing or failover of their own: a hedged request makes the
  node repeat them on the new link. A relay forgets them with the request, so a lost question cannot suppress a later one.
- **The front end polls the resolver for its byte count.** A fixed timeout cannot tell 2 s of DWARF from a hung mount,
  and asking a second node doubles the load on a file system that is already slow.
- **Answers have a quality.** The first node to ask may have a deleted library or no debug file. Asking every node would
  bring the collapse back, so the front end compares 4, or 64 if the file itself is missing.
- **Answers are withheld near the deadline.** They would reach only some nodes in time, and split a class into named
  and unnamed ranks.

## Wrong guesses

- Questions first expired 20 s after they were asked, which would have ended a slower resolver under a 60 s timeout.
- A resolver first kept to one process's copy of a file. With one copy on a hung mount, a rank with a local copy got no
  names either. It now starts on another path after 200 ms without progress.
- A file that hung on every node cost each read its whole timeout. The timeout now counts from the last progress.
- Lines went to whichever node asked first, so a second node downloaded the debug file that the resolver of the names
  already had. A test that counts the requests to debuginfod found it.
