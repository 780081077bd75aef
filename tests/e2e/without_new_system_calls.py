"""Runs its arguments with ENOSYS for every system call that Linux 4.18 lacks."""

import ctypes
import os
import struct
import sys

FIRST_MISSING_CALL = 424  # pidfd_send_signal, of Linux 5.1.
LOAD_NUMBER, JUMP_IF_AT_LEAST, RETURN = 0x20, 0x35, 0x06
FAIL_WITH_ENOSYS, ALLOW = 0x50026, 0x7FFF0000
PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 38, 22, 2

instructions = [
    (LOAD_NUMBER, 0, 0, 0),
    (JUMP_IF_AT_LEAST, 0, 1, FIRST_MISSING_CALL),
    (RETURN, 0, 0, FAIL_WITH_ENOSYS),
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
