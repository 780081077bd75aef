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

    def list_with_status(self, path: str) -> tuple[list[str], bool, str]:
        """Return the names, whether they are partial, and no nodes: reading `@:partial` lists again."""
        names = self.list_names(path)
        return [name for name in names if name != "@:partial"], "@:partial" in names, ""

    def stat(self, path: str) -> None:
        (self._mount / path).stat()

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

    def list_with_status(self, path: str) -> tuple[list[str], bool, str]:
        listing = self.list_directory(path)
        return listing.names, not listing.is_complete, str(listing.missing_nodes)


Interface = MountInterface | LibraryInterface
File = MountFile | tgfs.File
