"""The packages of `make dist`, made from the build under test."""

import re
import subprocess
from pathlib import Path

from tgfs_testing.locations import BUILD_DIRECTORY

SYSTEM_ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "LANG": "C.UTF-8"}
_GENERATORS = {"deb": "DEB", "rpm": "RPM", "tar.gz": "TGZ", "whl": "External"}


def run_command(*command: object, **variables: str) -> str:
    """Run `command` without the test's environment, which names the build directory."""
    return subprocess.check_output(list(map(str, command)), env=SYSTEM_ENVIRONMENT | variables, text=True)


def build_package(extension: str, directory: Path) -> Path:
    config_path = BUILD_DIRECTORY / "CPackConfig.cmake"
    run_command("cpack", "--config", config_path, "-G", _GENERATORS[extension], "-B", directory)
    [package] = directory.glob(f"tgfs*.{extension}")
    return package


def install_tarball(directory: Path) -> Path:
    """Return the prefix."""
    tarball = build_package("tar.gz", directory)
    run_command("tar", "-xf", tarball, "-C", directory)
    return directory / tarball.name.removesuffix(".tar.gz")


def get_glibc_sysroot() -> Path | None:
    """Return the root of the glibc 2.28 that the programs were linked against, if any."""
    match = re.search(r"(?m)^TGFS_GLIBC_SYSROOT:\w+=(.+)", (BUILD_DIRECTORY / "CMakeCache.txt").read_text())
    return Path(match[1]) if match else None
