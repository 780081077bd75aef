"""An open group file on a mount."""

import errno
import json
import os
from pathlib import Path

from tgfs_testing.model import Json, check_equal

CHUNK_BYTES = 1 << 20


class GroupFile:
    """One unbuffered descriptor, and so one fixed membership. `ctl` is opened for writing too."""

    def __init__(self, path: Path, is_writable: bool = False) -> None:
        self._file = path.open("r+b" if is_writable or path.name == "ctl" else "rb", buffering=0)

    def __enter__(self) -> "GroupFile":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._file.close()

    def fileno(self) -> int:
        return self._file.fileno()

    def read_bytes(self) -> bytes:
        """Read from offset 0 to the end: a new result, or the report after a write."""
        chunks, offset = [], 0
        while chunk := os.pread(self.fileno(), CHUNK_BYTES, offset):
            chunks.append(chunk)
            offset += len(chunk)
        return b"".join(chunks)

    def read_json(self) -> Json:
        report: Json = json.loads(self.read_bytes())
        return report

    def write_command(self, command: str) -> Json:
        """Write `command`, check that write's return value agrees with the report, and return the report."""
        data = f"{command}\n".encode()
        try:
            check_equal("the return value of write", os.write(self.fileno(), data), len(data))
            has_failed = False
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            has_failed = True
        report = self.read_json()
        check_equal("the status of the write", report["status"], "partial" if has_failed else "complete")
        if not has_failed:
            outcomes = [outcome for outcome, members in report["members"].items() if members]
            check_equal("the list of outcomes of a successful write", outcomes, ["ok"])
        return report
