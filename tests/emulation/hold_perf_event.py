"""Keeps one disabled perf event open in a child process.

Linux patches its scheduler when the first event opens and when the last one closes. That can crash
a machine under QEMU 7.2: see journal/emulated-tests.md.
"""

import ctypes
import os
import signal
import struct

PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}[os.uname().machine]
TYPE_SOFTWARE, ATTRIBUTES_SIZE, CPU_CLOCK, DISABLED = 1, 64, 0, 1

attributes = struct.pack("IIQ24xQ16x", TYPE_SOFTWARE, ATTRIBUTES_SIZE, CPU_CLOCK, DISABLED)
assert ctypes.CDLL(None).syscall(PERF_EVENT_OPEN, attributes, os.getppid(), -1, -1, ctypes.c_ulong(0)) >= 0
if os.fork() == 0:
    signal.pause()
