"""A real process that counts queued real-time signals. SIGRTMAX makes it print the counts as JSON and exit.

The kernel queues each real-time signal separately and delivers the lowest number first, so none is uncounted.
"""

import collections
import json
import signal

SIGNAL_COMMANDS = {signal.SIGRTMIN + offset: f"signal RTMIN+{offset}" for offset in range(1, 30)}


def count_signals() -> None:
    numbers = [*SIGNAL_COMMANDS, signal.SIGRTMAX]
    signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
    print("ready", flush=True)
    counts: collections.Counter[str] = collections.Counter()
    while (number := signal.sigwaitinfo(numbers).si_signo) != signal.SIGRTMAX:
        counts[SIGNAL_COMMANDS[number]] += 1
    print(json.dumps(counts))


if __name__ == "__main__":
    count_signals()
