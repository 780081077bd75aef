# Large read on lossy link times out

**Found by** an independent tester (a model), on 9d71a07.

**Symptom.** Since f86830d, a read of 16 MiB timed out with a round trip of 10 ms and 1% packet loss.

**Cause.** [Links below 20 ms replaced BBR](packet_loss_gives_up_healthy_node.md), and CUBIC's rate falls with the round trip.

**Fix.** No link replaces it. With a limit of 1 ms (2cd8411), a read of 8 MiB still timed out at 5% loss.

**Test.** `tests/cases/deadlines/large_read_on_lossy_link_times_out.sh` checks the algorithm, because load would decide the rate.
