"""The same calls through the mount and through libtgfs."""

import os
from pathlib import Path

import tgfs
from tgfs_testing import BUILD_DIRECTORY, GroupFile
from tgfs_testing.model import check_equal


class MountFile(GroupFile):
    def write_bytes(self, data: bytes) -> None:
        check_equal("the return value of write", os.write(self.fileno(), data), len(data))


class MountInterface:
    def __init__(self, mount: Path) -> None:
        self._mount = mount
        self.list_names("groups")  # Fails unless a front end serves the mount.

    def open_file(self, path: str, flags: int) -> MountFile:
        return MountFile(self._mount / path, is_writable=flags != os.O_RDONLY)

    def list_names(self, path: str) -> list[str]:
        return os.listdir(self._mount / path)

    def mkdir(self, path: str) -> None:
        (self._mount / path).mkdir()

    def rmdir(self, path: str) -> None:
        (self._mount / path).rmdir()

    def close(self) -> None:
        """A mount has no connection to close."""


class LibraryInterface(tgfs.Session):
    def __init__(self, session_directory: Path | None) -> None:
        os.environ.setdefault("TGFS_LIBRARY", str(BUILD_DIRECTORY / "lib/libtgfs.so"))
        super().__init__(session_directory)

    def list_names(self, path: str) -> list[str]:
        return [entry.name for entry in self.list_directory(path).entries]


Interface = MountInterface | LibraryInterface
File = MountFile | tgfs.File
