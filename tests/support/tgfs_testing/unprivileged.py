"""Sessions and processes of the user `nobody`, for tests that run as root."""

import os
import shutil
from pathlib import Path

from tgfs_testing.locations import TGFS_PROGRAM, TGFSD_PROGRAM
from tgfs_testing.processes import STACK_TARGET_PROGRAM
from tgfs_testing.session import Session

NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


def start_unprivileged_session(directory: Path) -> Session:
    """Copy the programs to `directory`, and start a session from there as the user `nobody`."""
    for program in (TGFS_PROGRAM, TGFSD_PROGRAM, STACK_TARGET_PROGRAM):
        shutil.copy(program, directory)
    wrapper = directory / "tgfs-as-nobody"
    wrapper.write_text(f'#!/bin/sh\ncd / && exec {" ".join(AS_NOBODY)} {directory}/tgfs "$@"\n')
    wrapper.chmod(0o755)
    session = Session(program=wrapper)
    for path in (directory, session.directory):
        os.chown(path, NOBODY, NOBODY)
    session.start(mount=False)
    return session
