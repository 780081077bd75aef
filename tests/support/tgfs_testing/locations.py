"""Paths of the source tree and of the programs under test."""

import os
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = SOURCE_DIRECTORY / os.environ.get("BUILD_DIRECTORY", "build")
TGFS_PROGRAM = BUILD_DIRECTORY / "bin/tgfs"
TGFSD_PROGRAM = BUILD_DIRECTORY / "bin/tgfsd"
