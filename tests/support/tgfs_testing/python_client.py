"""A client of the Python library in another process, which may have another user or host."""

import json
import subprocess
from pathlib import Path
from typing import Any

from tgfs_testing.locations import BUILD_DIRECTORY, SOURCE_DIRECTORY

# Evaluates each line of its input, and prints the value or the name of the error.
_INTERPRETER = """\
import errno, json, os, sys, tgfs
variables = {"os": os, "tgfs": tgfs, "session": tgfs.Session(sys.argv[1])}
for line in sys.stdin:
    try:
        value = eval(line, variables)
    except OSError as error:
        value = errno.errorcode[error.errno]
    print(json.dumps(value, default=str), flush=True)
"""


def install_python_client(directory: Path) -> None:
    """Create `client.py`, which takes the session as its argument, and the module beside it."""
    (directory / "tgfs").mkdir(parents=True, exist_ok=True)
    for path in [*(SOURCE_DIRECTORY / "python/tgfs").glob("*.py"), BUILD_DIRECTORY / "lib/libtgfs.so.0"]:
        (directory / "tgfs" / path.name).write_bytes(path.read_bytes())
    (directory / "client.py").write_text(_INTERPRETER)


class PythonClient:
    """`process` runs `client.py`, with text pipes as its standard streams."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self._process = process

    def send(self, expression: str) -> None:
        print(expression, file=self._process.stdin, flush=True)

    def receive(self) -> Any:
        assert self._process.stdout is not None
        line = self._process.stdout.readline()
        assert line, self._process.communicate()[1]
        return json.loads(line)

    def evaluate(self, expression: str) -> Any:
        """Return the value of `expression`, in which `session` is the connection."""
        self.send(expression)
        return self.receive()

    def close(self) -> None:
        self._process.communicate(timeout=30)
