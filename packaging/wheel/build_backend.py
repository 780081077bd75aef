"""The PEP 517 backend of `pip install` from a checkout or a git URL. It compiles tgfs with CMake."""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path


def _run_step(*command: str | Path) -> None:
    try:
        subprocess.run(command, check=True)
    except (FileNotFoundError, subprocess.CalledProcessError) as error:
        packages = re.sub("#.*", "", Path("packages/build.txt").read_text()).split()
        sys.exit(
            f"{error}\nBuilding tgfs needs these Debian packages or their equivalents: {' '.join(packages)}\n"
            "The wheel of `make dist` needs none of them."
        )


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    with tempfile.TemporaryDirectory(prefix="tgfs-build-") as directory:
        options = ["-G", "Ninja", "-DBUILD_TESTING=OFF", "-DCMAKE_INSTALL_LIBDIR=lib"]
        _run_step("cmake", "-S", ".", "-B", directory, *options, f"-DCPACK_TGFS_PYTHON={sys.executable}")
        _run_step("cmake", "--build", directory)
        config_path = Path(directory, "CPackConfig.cmake")
        _run_step("cpack", "--config", config_path, "-G", "External", "-B", directory)
        [wheel] = Path(directory).glob("*.whl")
        shutil.copy(wheel, wheel_directory)
        return wheel.name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    sys.exit("tgfs has no source distribution: build the wheel from a git checkout")
