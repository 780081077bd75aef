"""Installs the tarball of `make dist` or `make dist-aarch64` with Spack 1.0 or later. See docs/install.md."""

import platform
from pathlib import Path
from typing import Any

from spack.package import install_tree, license, requires, version
from spack_repo.builtin.build_systems.generic import Package

DIST_DIRECTORY = Path(__file__).resolve().parents[6] / "dist"


class Tgfs(Package):  # type: ignore[misc]
    """A file system that reads and controls thousands of remote processes and files as one file."""

    url = f"file://{DIST_DIRECTORY}/tgfs-0.6.0-linux-{platform.machine()}.tar.gz"

    license("Apache-2.0")
    version("0.6.0")
    requires("platform=linux")

    def install(self, spec: Any, prefix: Any) -> None:
        install_tree(".", prefix)

    def setup_run_environment(self, env: Any) -> None:
        env.prepend_path("PYTHONPATH", self.prefix.join("lib/python3/dist-packages"))
