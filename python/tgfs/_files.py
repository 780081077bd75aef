"""Open files and groups."""

import ctypes
import errno

from tgfs._library import Handle
from tgfs._results import Result, parse_result


class WriteError(OSError):
    """The report of a write is partial: a member did not apply it, or a node or member is missing."""

    _ERRNO = errno.EIO

    def __init__(self, report: Result) -> None:
        super().__init__(self._ERRNO, f"the write is not complete ({report})")
        self.report = report

    def __reduce__(self) -> tuple[type["WriteError"], tuple[Result]]:
        return type(self), (self.report,)


class WriteTimeoutError(WriteError, TimeoutError):
    """The front end did not respond before the deadline, so the outcome is unknown for every member."""

    _ERRNO = errno.ETIMEDOUT


class File(Handle):
    """An open file, as bytes. `Session.open_file` returns it. One thread at a time may use it."""

    def __init__(self, pointer: int, path: str, session: Handle) -> None:
        super().__init__(pointer, "tgfs_discard")
        self.path = path
        self._session = session  # Its finalizer would disconnect.

    def close(self) -> None:
        """Close the file. Unlike an exception or garbage collection, this applies O_TRUNC without a write."""
        self._release_with("tgfs_close")

    def __exit__(self, *exception: object) -> None:
        self._release_with("tgfs_close" if exception[0] is None else "tgfs_discard")

    def __repr__(self) -> str:
        return f"<tgfs.{type(self).__name__} {self.path!r:.200}>"

    @property
    def is_complete(self) -> bool:
        """False if the latest result or report is partial."""
        return bool(self._call_function("tgfs_is_complete"))

    def read_bytes(self) -> bytes:
        """Return the whole content afresh, or after `write_bytes` to a group the write's report."""
        size = ctypes.c_size_t()
        address = self._call_function("tgfs_read_all", ctypes.byref(size))
        return bytes((ctypes.c_char * size.value).from_address(address))

    def read_range(self, offset: int, size: int) -> bytes:
        """Return at most `size` bytes, and none only at the end. Offset 0 reads afresh."""
        buffer = ctypes.create_string_buffer(size)
        return ctypes.string_at(buffer, self._call_function("tgfs_read", buffer, size, _check_offset(offset)))

    def write_bytes(self, data: bytes, offset: int = 0) -> None:
        data = encode_data(data)
        self._call_function("tgfs_write", data, len(data), _check_offset(offset))


class Group(File):
    """A group file with a fixed membership, whose results are objects. `Session.open` returns it."""

    _has_unread_report = False
    _is_write_interrupted = False

    def read_bytes(self) -> bytes:
        if self._is_write_interrupted:
            self._discard_report()
        content = super().read_bytes()
        self._has_unread_report = False
        return content

    def write_bytes(self, data: bytes, offset: int = 0) -> None:
        self._has_unread_report = True
        try:
            super().write_bytes(data, offset)
        except OSError as error:
            self._has_unread_report = error.errno in (errno.EIO, errno.ETIMEDOUT) and not self.is_complete
            raise

    def read(self) -> Result:
        """Read every member afresh. A partial result is returned, not raised."""
        return parse_result(self.read_bytes())

    def write(self, data: str | bytes, offset: int = 0) -> Result:
        """Apply `data` to every member at most once. Return the report, or raise WriteError with it."""
        data, offset = encode_data(data), _check_offset(offset)
        self._discard_report()
        self._is_write_interrupted = True
        try:
            self.write_bytes(data, offset)
        except OSError as error:
            if self._has_unread_report:
                error_type = WriteError if error.errno == errno.EIO else WriteTimeoutError
                raise error_type(self._read_report()) from None
            self._is_write_interrupted = False
            raise
        return self._read_report()

    def _read_report(self) -> Result:
        content = super().read_bytes()
        self._has_unread_report = self._is_write_interrupted = False
        return parse_result(content)

    def _discard_report(self) -> None:
        """Read the report of an earlier write, so that it is not taken for the outcome of this call."""
        if self._has_unread_report:
            super().read_bytes()
        self._has_unread_report = self._is_write_interrupted = False


def _check_offset(offset: int) -> int:
    if not 0 <= offset < 2**63:
        raise ValueError(f"offset must be from 0 to 2**63 - 1, got {offset}")
    return offset


def encode_data(data: str | bytes) -> bytes:
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))
