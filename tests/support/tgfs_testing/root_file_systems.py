"""Minimal root file systems, like those of container images."""

import re
import shutil
import subprocess
from pathlib import Path

from tgfs_testing.locations import TGFS_PROGRAM, TGFSD_PROGRAM

# The thread blocks in `wait_for_peers`.
RANK_SOURCE = """
#include <unistd.h>
__attribute__((noinline)) void wait_for_peers(void) { for (;;) pause(); }
int main(void) { wait_for_peers(); }
"""


def _create_skeleton(root: Path) -> None:
    for name in ("bin", "dev", "etc", "proc", "tmp"):
        (root / name).mkdir(parents=True)
    (root / "tmp").chmod(0o1777)
    command = ["gcc", "-static", "-xc", "-", "-o", str(root / "bin/rank")]
    subprocess.run(command, input=RANK_SOURCE, text=True, check=True)


def _copy_libraries(root: Path, programs: list[str]) -> None:
    libraries = set(re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True)))
    for library in libraries:
        (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, root / library[1:])


def create_shell_less_root(root: Path) -> None:
    """Create a root with only `/bin/rank` and glibc."""
    _create_skeleton(root)
    _copy_libraries(root, [str(TGFS_PROGRAM), str(TGFSD_PROGRAM)])


def create_busybox_root(root: Path) -> None:
    """Create a root with `/bin/rank` and BusyBox, and without glibc, like Alpine's."""
    _create_skeleton(root)
    shutil.copy("/bin/busybox", root / "bin")
    for name in subprocess.check_output(["/bin/busybox", "--list"], text=True).split():
        if name != "busybox":
            (root / "bin" / name).symlink_to("busybox")


def create_glibc_root(root: Path) -> None:
    """Create a root with `/bin/rank`, glibc, dash and a few of GNU's utilities, but no tar or gzip."""
    _create_skeleton(root)
    names = ["sh", "cat", "chmod", "head", "id", "ls", "mkdir", "mv", "rm", "rmdir", "sleep", "uname", "wc"]
    programs = [str(shutil.which(name)) for name in names]
    for program in programs:
        shutil.copy(program, root / "bin")
    _copy_libraries(root, [*programs, str(TGFS_PROGRAM), str(TGFSD_PROGRAM)])
