"""A connection to a session's front end."""

import contextlib
import ctypes
import errno
import os
import re
from collections.abc import Iterator
from urllib.parse import quote

from tgfs._files import File, Group, WriteError, WriteTimeoutError, encode_data
from tgfs._library import CStatus, Handle, call_function, take_string
from tgfs._results import Entry, Listing, Result, Status, parse_result
from tgfs._sets import NameSet

_SELECTOR = re.compile(r"(?:^|/)@(?!@)[^/]*")
_READ_ONCE_FLAGS = os.O_RDONLY | 1 << 29  # TGFS_O_READ_AT_OPEN
_REPLACE_FLAGS = os.O_RDWR | os.O_CREAT | os.O_TRUNC


def _encode_option(key: str, value: object) -> str:
    if isinstance(value, (str, bytes, bytearray)):
        return quote(value, safe="")
    if isinstance(value, (list, tuple, set, frozenset, dict, re.Pattern)):
        raise TypeError(f"option {key} must be text or a number, got {type(value).__name__}")
    return quote(str(value), safe="")


def _add_options(path: str, options: dict[str, object]) -> str:
    selector = _SELECTOR.search(path)
    if selector is None:
        raise ValueError(f"path {path!r} has no selector; use read_bytes or write_bytes for a single file")
    suffix = "".join(f":{key}={_encode_option(key, value)}" for key, value in options.items())
    return path[: selector.end()] + suffix + path[selector.end() :]


def _check_mode(mode: int) -> int:
    if not 0 <= mode <= 0o7777:
        raise ValueError(f"mode must be from 0 to 0o7777, got {mode:#o}")
    return mode


class Session(Handle):
    """A connection to the session in `directory`, by default $TGFS_SESSION. Threads may share it.

    `directory` may also be `ssh://HOST`, or the file of a credential from `tgfs share`.

    Paths are relative to the namespace's root. Keyword `options` are those of a selector, such as
    `filter="max"` or `timeout="2s"`, and need no escaping. A failure raises OSError with the cause.
    """

    def __init__(self, directory: str | os.PathLike[str] | None = None) -> None:
        super().__init__(call_function("tgfs_connect", os.fspath(directory or "")), "tgfs_disconnect")
        self.directory = directory

    def __repr__(self) -> str:
        return f"tgfs.Session({self.directory!r})"

    def open(self, path: str, flags: int = os.O_RDONLY, **options: object) -> Group:
        """Open a group file and fix its membership. Pass `os.O_RDWR` to write."""
        if ":format=json" not in path:
            options["format"] = "json"
        path = _add_options(path, options)
        return Group(self._call_function("tgfs_open", path, flags), path, self)

    def read(self, path: str, **options: object) -> Result:
        """Open a group file, read it once and close it."""
        with self.open(path, _READ_ONCE_FLAGS, **options) as group:
            return group.read()

    def write(self, path: str, data: str | bytes, **options: object) -> Result:
        """Send a command to a group, or replace a group of exported files. See `Group.write`."""
        data = encode_data(data)
        with self.open(path, _REPLACE_FLAGS, **options) as group:
            return group.write(data)

    def open_file(self, path: str, flags: int = os.O_RDONLY) -> File:
        """Open any file for access to its bytes."""
        return File(self._call_function("tgfs_open", path, flags), path, self)

    def read_bytes(self, path: str) -> bytes:
        """Return the whole content. For a single file that is partial, raise OSError with the cause."""
        with self.open_file(path, _READ_ONCE_FLAGS) as file:
            content = file.read_bytes()
            if not file.is_complete:
                file.read_range(len(content), 1)
            return content

    def write_bytes(self, path: str, data: bytes) -> None:
        data = encode_data(data)
        with self.open_file(path, _REPLACE_FLAGS) as file:
            file.write_bytes(data)

    def stat(self, path: str) -> Status:
        status = CStatus()
        self._call_function("tgfs_stat", path, ctypes.byref(status))
        return Status(status.is_directory, status.is_writable, status.size if status.size >= 0 else None)

    def list_directory(self, path: str = "") -> Listing:
        pointer = self._call_function("tgfs_list", path)
        try:
            listing = pointer.contents
            entries = [
                Entry(os.fsdecode(entry.name), entry.is_directory, entry.is_writable)
                for entry in listing.entries[: listing.entry_count]
            ]
            return Listing(entries, NameSet(os.fsdecode(listing.missing_nodes)))
        finally:
            call_function("tgfs_free_listing", pointer)

    def mkdir(self, path: str, **options: object) -> Result | None:
        """Create an exported directory, or the named group "groups/NAME", which outlives this connection.

        This call and the next seven change each member at most once. For a group, they return the report.
        They raise WriteError with it if it is partial, or the members' own error if none of them is `ok`.
        """
        return self._change_name("tgfs_mkdir", path, options)

    def makedirs(self, path: str, mode: int = 0o777, **options: object) -> Result | None:
        """As `mkdir -p`."""
        return self._change_name("tgfs_make_directories", path, options, _check_mode(mode))

    def rmdir(self, path: str, **options: object) -> Result | None:
        return self._change_name("tgfs_rmdir", path, options)

    def unlink(self, path: str, **options: object) -> Result | None:
        return self._change_name("tgfs_unlink", path, options)

    def rmtree(self, path: str, **options: object) -> Result | None:
        """As `rm -r`."""
        return self._change_name("tgfs_remove_tree", path, options)

    def rename(self, path: str, new_path: str, **options: object) -> Result | None:
        """Rename each member's file. The paths differ only after their last selector."""
        return self._change_name("tgfs_rename", path, options, new_path)

    def chmod(self, path: str, mode: int, **options: object) -> Result | None:
        return self._change_name("tgfs_chmod", path, options, _check_mode(mode))

    def symlink(self, target: str, path: str, **options: object) -> Result | None:
        return self._change_name("tgfs_symlink", path, options, prefix=(target,))

    def _change_name(
        self,
        function_name: str,
        path: str,
        options: dict[str, object],
        *arguments: object,
        prefix: tuple[str, ...] = (),
    ) -> Result | None:
        is_group = bool(options or _SELECTOR.search(path))
        if is_group:
            path = _add_options(path, options if ":format=json" in path else {**options, "format": "json"})
        try:
            self._call_function(function_name, *prefix, path, *arguments)
        except OSError as error:
            text = call_function("tgfs_get_report")
            if not (is_group and text and error.errno in (errno.EIO, errno.ETIMEDOUT)):
                raise
            raise (WriteError if error.errno == errno.EIO else WriteTimeoutError)(
                parse_result(text)
            ) from None
        return parse_result(call_function("tgfs_get_report")) if is_group else None

    @contextlib.contextmanager
    def create_group(self, selection: str, **options: object) -> Iterator[str]:
        """Yield the path of a temporary named group of the directories that `selection` matches."""
        path = take_string(self._call_function("tgfs_create_group", _add_options(selection, options)))
        creator_pid = os.getpid()
        try:
            yield path
        finally:
            if os.getpid() == creator_pid:
                with contextlib.suppress(OSError):  # The end of a connection removes its groups.
                    self.rmdir(path)
