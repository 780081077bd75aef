"""The ctypes binding of libtgfs. <tgfs/tgfs.h> documents the calls."""

import ctypes
import functools
import os
import shutil
import threading
import weakref
from ctypes import POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_ssize_t, c_uint, c_uint64, c_void_p
from pathlib import Path
from typing import Any, NoReturn, TypeVar

LIBRARY_NAME = "libtgfs.so.0"


class CStatus(ctypes.Structure):
    _fields_ = (("is_directory", c_bool), ("is_writable", c_bool), ("size", c_int64))


class CEntry(ctypes.Structure):
    _fields_ = (("name", c_char_p), ("is_directory", c_bool), ("is_writable", c_bool))


class CListing(ctypes.Structure):
    _fields_ = (("entry_count", c_size_t), ("entries", POINTER(CEntry)), ("missing_nodes", c_char_p))


class CNames(ctypes.Structure):
    _fields_ = (("name_count", c_size_t), ("names", POINTER(c_void_p)), ("byte_count", c_size_t))


# The return type of each function, then the types of its parameters.
_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "free": (None, c_void_p),
    "tgfs_get_error_message": (c_char_p,),
    "tgfs_connect": (c_void_p, c_char_p),
    "tgfs_disconnect": (None, c_void_p),
    "tgfs_open": (c_void_p, c_void_p, c_char_p, c_int),
    "tgfs_read": (c_ssize_t, c_void_p, c_void_p, c_size_t, c_uint64),
    "tgfs_read_all": (c_void_p, c_void_p, POINTER(c_size_t)),
    "tgfs_write": (c_ssize_t, c_void_p, c_char_p, c_size_t, c_uint64),
    "tgfs_is_complete": (c_bool, c_void_p),
    "tgfs_close": (c_int, c_void_p),
    "tgfs_discard": (c_int, c_void_p),
    "tgfs_stat": (c_int, c_void_p, c_char_p, POINTER(CStatus)),
    "tgfs_list": (POINTER(CListing), c_void_p, c_char_p),
    "tgfs_free_listing": (None, POINTER(CListing)),
    "tgfs_mkdir": (c_int, c_void_p, c_char_p),
    "tgfs_rmdir": (c_int, c_void_p, c_char_p),
    "tgfs_make_directories": (c_int, c_void_p, c_char_p, c_uint),
    "tgfs_unlink": (c_int, c_void_p, c_char_p),
    "tgfs_remove_tree": (c_int, c_void_p, c_char_p),
    "tgfs_rename": (c_int, c_void_p, c_char_p, c_char_p),
    "tgfs_chmod": (c_int, c_void_p, c_char_p, c_uint),
    "tgfs_symlink": (c_int, c_void_p, c_char_p, c_char_p),
    "tgfs_get_report": (c_char_p,),
    "tgfs_create_group": (c_void_p, c_void_p, c_char_p),
    "tgfs_expand_set": (POINTER(CNames), c_char_p),
    "tgfs_free_names": (None, POINTER(CNames)),
    "tgfs_expand_numbers": (POINTER(c_uint64), c_char_p, POINTER(c_size_t)),
    "tgfs_fold_numbers": (c_void_p, c_void_p, c_size_t),
    "tgfs_fold_set": (c_void_p, POINTER(c_char_p), c_size_t),
}


def _find_library() -> str:
    """Return $TGFS_LIBRARY, the library of the wheel or of the `tgfs` on PATH, or a name for the loader."""
    if path := os.environ.get("TGFS_LIBRARY"):
        return path
    if (wheel_library := Path(__file__).with_name(LIBRARY_NAME)).exists():
        return str(wheel_library)
    if program := shutil.which("tgfs"):
        prefix = Path(program).resolve().parent.parent
        for pattern in ("lib*", "lib/*-linux-*"):
            for library in prefix.glob(f"{pattern}/{LIBRARY_NAME}"):
                return str(library)
    return LIBRARY_NAME


@functools.cache
def _load_library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL(_find_library(), use_errno=True)
    except OSError as error:
        raise OSError(
            f"{error}; put tgfs on PATH, or set TGFS_LIBRARY to the path of {LIBRARY_NAME}"
        ) from None
    for name, (return_type, *parameter_types) in _SIGNATURES.items():
        function = getattr(library, name)
        function.restype, function.argtypes = return_type, parameter_types
    return library


def encode_string(text: str) -> bytes:
    if "\0" in text:
        raise ValueError(f"embedded null character in {text!r:.200}")
    return os.fsencode(text)


def call_function(name: str, *arguments: object) -> Any:
    """Call a function of libtgfs, and raise OSError with its errno and message if it fails."""
    library = _load_library()
    function = getattr(library, name)
    value = function(*(encode_string(item) if isinstance(item, str) else item for item in arguments))
    if function.restype in (None, c_bool, c_char_p):
        return value
    has_failed = value < 0 if function.restype in (c_int, c_ssize_t) else not value
    if has_failed:
        raise OSError(ctypes.get_errno(), os.fsdecode(library.tgfs_get_error_message()))
    return value


def take_string(address: int) -> str:
    """Return the C string at `address`, and free it."""
    text = os.fsdecode(ctypes.string_at(address))
    call_function("free", address)
    return text


def _release_pointer(function_name: str, pointer: int, owner_pid: int) -> None:
    # A forked child shares the parent's connection, and must not close the parent's files.
    if os.getpid() == owner_pid:
        call_function(function_name, pointer)


_HandleType = TypeVar("_HandleType", bound="Handle")


class Handle:
    """Owns a pointer of libtgfs until `close`, the end of a `with` block or garbage collection."""

    def __init__(self, pointer: int, release_function_name: str) -> None:
        self._pointer = pointer
        self._owner_pid = os.getpid()
        self._release_function_name = release_function_name
        self._call_locks: dict[threading.RLock, int] = {}  # Each running call holds one. With its thread.
        self._deferred_releases: dict[int, str] = {}  # By the thread whose signal handler closed the handle.
        self._finalizer = weakref.finalize(
            self, _release_pointer, release_function_name, pointer, self._owner_pid
        )
        self._finalizer.atexit = (
            False  # A daemon thread may still be in a call. The exit ends the connection.
        )

    def _call_function(self, name: str, *arguments: object) -> Any:
        with (lock := threading.RLock()):
            try:
                self._call_locks[lock] = threading.get_ident()
                if not self._finalizer.alive:
                    raise ValueError(f"{self!r} is closed")
                return call_function(name, self._pointer, *arguments)
            finally:
                self._call_locks.pop(lock, None)
                if function_name := self._deferred_releases.pop(threading.get_ident(), None):
                    self._release_after_calls(function_name)

    def _release_with(self, function_name: str) -> None:
        if self._finalizer.detach() and os.getpid() == self._owner_pid:
            self._release_after_calls(function_name)

    def _release_after_calls(self, function_name: str) -> None:
        locks = self._call_locks.copy()
        if threading.get_ident() in locks.values():  # A signal handler has interrupted a call.
            self._deferred_releases[threading.get_ident()] = function_name
            return
        for lock in locks:
            with lock:  # Waits until another thread's call has stopped using the pointer.
                pass
        call_function(function_name, self._pointer)

    def close(self) -> None:
        self._release_with(self._release_function_name)

    def __enter__(self: _HandleType) -> _HandleType:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"cannot pickle or copy {self!r}: it belongs to one connection")
