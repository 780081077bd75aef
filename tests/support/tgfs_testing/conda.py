"""Cached conda-forge environments, for programs and versions that Debian does not have."""

import fcntl
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

PYTORCH_SPECS = ("python=3.12", "pytorch-cpu", "numpy")
# Outside the home directory, because some tests run these programs as another user.
CACHE_DIRECTORY = Path(os.environ.get("TGFS_CONDA_DIRECTORY", f"/var/tmp/tgfs-conda-{os.getuid()}"))


def _create_cache_directory() -> None:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    if CACHE_DIRECTORY.lstat().st_uid != os.getuid():
        raise PermissionError(f"{CACHE_DIRECTORY} belongs to another user; set TGFS_CONDA_DIRECTORY")
    CACHE_DIRECTORY.chmod(0o755)


def get_conda_prefix(*package_specs: str) -> Path:
    """Return the prefix of an environment with `package_specs`, which the first call creates.

    Skips the calling test if the environment does not exist and micromamba is not installed.
    """
    name = re.sub(r"[^\w.-]", "_", "-".join(sorted(package_specs)))
    prefix = CACHE_DIRECTORY / name
    completion_marker = prefix / ".complete"
    _create_cache_directory()
    if completion_marker.exists():
        return prefix
    if shutil.which("micromamba") is None:
        pytest.skip(f"micromamba is not on PATH; it is needed to install {' '.join(package_specs)}")
    with (CACHE_DIRECTORY / f"{name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_marker.exists():
            shutil.rmtree(prefix, ignore_errors=True)
            command = [
                "micromamba",
                "create",
                "--quiet",
                "--yes",
                "--prefix",
                str(prefix),
                "-c",
                "conda-forge",
            ]
            subprocess.run([*command, *package_specs], check=True, umask=0o022)
            completion_marker.touch()
    return prefix
