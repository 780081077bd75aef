"""Runs its arguments with the errors of Linux 4.18, and with perf_event_open refused as on Debian.

With OPENAT2_ERROR=EINVAL, openat2 fails as in Linux 5.6 to 5.11, which lack RESOLVE_CACHED.
With MINIMAL_KERNEL=1, the modules for socket diagnostics are missing, and a read with RWF_NOWAIT returns no
bytes, as in Linux 5.9 and 5.10.
"""

import ctypes
import errno
import os
import platform
import struct
import sys

FIRST_MISSING_CALL = 424  # pidfd_send_signal, of Linux 5.1.
OPENAT2 = 437
IOCTL, PERF_EVENT_OPEN, SCHED_SETATTR, PREADV2, SOCKET = {
    "x86_64": (16, 298, 314, 327, 41),
    "aarch64": (29, 241, 274, 286, 198),
}[platform.machine()]
NETLINK_SOCK_DIAG = 4
PROCMAP_QUERY = 0xC0686611
LOAD, JUMP_IF_EQUAL, JUMP_IF_AT_LEAST, RETURN = 0x20, 0x15, 0x35, 0x06
NUMBER_OFFSET, SECOND_ARGUMENT_OFFSET, THIRD_ARGUMENT_OFFSET = 0, 24, 32
FAIL, ALLOW = 0x50000, 0x7FFF0000
PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 38, 22, 2


def fail_if(comparison, value, error_name):
    return [(comparison, 0, 1, value), (RETURN, 0, 0, FAIL | getattr(errno, error_name))]


def ignore_call(number):
    """The call returns 0 and has no effect."""
    return [(JUMP_IF_EQUAL, 0, 1, number), (RETURN, 0, 0, FAIL)]


minimal_kernel_instructions = [
    (LOAD, 0, 0, NUMBER_OFFSET),
    *ignore_call(PREADV2),
    (JUMP_IF_EQUAL, 0, 3, SOCKET),
    (LOAD, 0, 0, THIRD_ARGUMENT_OFFSET),
    *fail_if(JUMP_IF_EQUAL, NETLINK_SOCK_DIAG, "EPROTONOSUPPORT"),
]
instructions = [
    *(minimal_kernel_instructions if "MINIMAL_KERNEL" in os.environ else []),
    (LOAD, 0, 0, NUMBER_OFFSET),
    *fail_if(JUMP_IF_EQUAL, OPENAT2, os.environ.get("OPENAT2_ERROR", "ENOSYS")),
    *fail_if(JUMP_IF_AT_LEAST, FIRST_MISSING_CALL, "ENOSYS"),
    *fail_if(JUMP_IF_EQUAL, PERF_EVENT_OPEN, "EACCES"),
    *ignore_call(SCHED_SETATTR),
    (JUMP_IF_EQUAL, 0, 3, IOCTL),
    (LOAD, 0, 0, SECOND_ARGUMENT_OFFSET),
    *fail_if(JUMP_IF_EQUAL, PROCMAP_QUERY, "ENOTTY"),
    (RETURN, 0, 0, ALLOW),
]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
prctl = ctypes.CDLL(None).prctl
assert prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert (
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(instructions), ctypes.addressof(code)))
    == 0
)
os.execv(sys.argv[1], sys.argv[1:])
