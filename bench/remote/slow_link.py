#!/usr/bin/env python3
"""A TGFS_SSH_COMMAND that runs the remote command on this host, behind a link with a delay and a bandwidth.

    TGFS_SSH_COMMAND='bench/remote/slow_link.py 100 20' tgfs --connect ssh://any/tmp/tgfs-0 stacks

The arguments are the round trip in ms and the bandwidth in Mbit/s. It lacks the round trips of ssh's login.
"""

import os
import queue
import subprocess
import sys
import threading
import time


def copy_bytes(source: int, destination: int, delay_s: float, bytes_per_s: float) -> None:
    chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def receive_chunks() -> None:
        end_time = 0.0
        while chunk := os.read(source, 16384):
            end_time = max(end_time, time.monotonic()) + len(chunk) / bytes_per_s
            chunks.put((end_time + delay_s, chunk))
        chunks.put((0, b""))

    threading.Thread(target=receive_chunks, daemon=True).start()
    with open(destination, "wb") as output:
        for arrival_time, chunk in iter(chunks.get, (0, b"")):
            time.sleep(max(0, arrival_time - time.monotonic()))
            output.write(chunk)
            output.flush()


def main() -> None:
    link = (float(sys.argv[1]) / 2000, float(sys.argv[2]) * 1e6 / 8)
    (input_end, to_command), (from_command, output_end) = os.pipe(), os.pipe()
    with subprocess.Popen(sys.argv[-1], shell=True, stdin=input_end, stdout=output_end):
        os.close(output_end)
        threading.Thread(target=copy_bytes, args=(0, to_command, *link), daemon=True).start()
        copy_bytes(from_command, 1, *link)


if __name__ == "__main__":
    main()
