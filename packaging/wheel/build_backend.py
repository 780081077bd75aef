"""The PEP 517 backend of `pip install` from a checkout or a git URL. It compiles tgfs with CMake."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

LIBRARY_PACKAGES = re.findall(r"(?m)^\S+-dev$", Path("packages/build.txt").read_text())


def _run_step(*command: str | Path) -> None:
    try:
        subprocess.run(command, check=True)
    except (FileNotFoundError, subprocess.CalledProcessError) as error:
        sys.exit(
            f"{error}\nCompiling tgfs needs CMake 3.25, make, GCC 12 and the equivalents of these Debian 12 "
            f"packages: {' '.join(LIBRARY_PACKAGES)}\nThe wheel of `make dist` needs none of them."
        )


def _provide_libraries(root: Path) -> list[str]:
    """Unpack Debian's libraries into `root` unless they are installed, and return the options for CMake."""
    query = ["dpkg-query", "--status", *LIBRARY_PACKAGES]
    if not shutil.which("apt-get") or subprocess.run(query, capture_output=True).returncode == 0:
        return []
    architecture = subprocess.check_output(["dpkg", "--print-architecture"], text=True).strip()
    _run_step("scripts/create-debian-root", architecture, root, *LIBRARY_PACKAGES)
    return [f"-DCMAKE_SYSROOT={root}"]


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    with tempfile.TemporaryDirectory(prefix="tgfs-build-") as directory:
        options = [
            "-DBUILD_TESTING=OFF",
            "-DCMAKE_INSTALL_LIBDIR=lib",
            f"-DCPACK_TGFS_PYTHON={sys.executable}",
        ]
        _run_step(
            "cmake", "-S", ".", "-B", directory, *options, *_provide_libraries(Path(directory, "debian"))
        )
        os.environ.setdefault("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        _run_step("cmake", "--build", directory)
        config_path = Path(directory, "CPackConfig.cmake")
        _run_step("cpack", "--config", config_path, "-G", "External", "-B", directory)
        [wheel] = Path(directory).glob("*.whl")
        shutil.copy(wheel, wheel_directory)
        return wheel.name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    sys.exit("tgfs has no source distribution: build the wheel from a git checkout")
