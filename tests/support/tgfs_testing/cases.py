"""Runs the shell scripts of tests/cases, each in its own namespaces. docs/testing.md has their format."""

import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from tgfs_testing.conda import get_conda_prefix
from tgfs_testing.locations import BUILD_DIRECTORY, SOURCE_DIRECTORY

CASE_DIRECTORY = SOURCE_DIRECTORY / "tests/cases"
DEFAULT_TIMEOUT_SECONDS = 90
REPRODUCED_STATUS = 77  # From check_known_issue in common.sh.
ENVIRONMENT = {
    "PATH": "/tmp/.suite/prefix/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": "/tmp/case",
    "LC_ALL": "C.UTF-8",
    "CPATH": "/tmp/.suite/include",
    "PYTHONPATH": "/tmp/.suite/python",
    "PYTHONDONTWRITEBYTECODE": "1",
    "TGFS_LIBRARY": "/tmp/.suite/prefix/lib/libtgfs.so.0",
    "TGFS_SESSION": "/tmp/case/session",
    "CASE_COMMON": "/tmp/.suite/common.sh",
}


@dataclass(frozen=True)
class Case:
    path: Path
    headers: dict[str, str]

    @property
    def name(self) -> str:
        return f"{self.path.parent.name}/{self.path.stem}"

    @property
    def timeout_seconds(self) -> int:
        return int(self.headers.get("timeout", DEFAULT_TIMEOUT_SECONDS))


def find_cases() -> list[Case]:
    header_pattern = re.compile(r"^# (user|packages|conda|timeout|exclusive|expected_failure): (.*)$", re.M)
    paths = sorted(CASE_DIRECTORY.glob("*/*.sh"))
    return [Case(path, dict(header_pattern.findall(path.read_text()))) for path in paths]


def run_case(case: Case, *, is_control: bool = False) -> tuple[int, str]:
    """Return the exit status and the output of `case`, or of its control with trigger=0. Needs root."""
    script = case.path.read_bytes()
    if is_control:
        script, trigger_count = re.subn(rb"(?m)^trigger=1$", b"trigger=0", script)
        if trigger_count != 1:
            raise ValueError(f"{case.name} needs one line trigger=1, got {trigger_count}")
    environment = dict(ENVIRONMENT)
    if "conda" in case.headers:
        environment["CASE_CONDA_PREFIX"] = str(get_conda_prefix(*case.headers["conda"].split()))
    is_root = case.headers.get("user") == "root"
    with tempfile.TemporaryDirectory(prefix="tgfs-case-") as parent, tempfile.TemporaryFile("a+b") as log:
        private_directory = Path(parent, "tmp")
        for directory in (private_directory, private_directory / ".suite", private_directory / "case"):
            directory.mkdir()
            directory.chmod(0o755 if directory.name == ".suite" else 0o1777)
        libraries = {path.name: path.read_bytes() for path in CASE_DIRECTORY.glob("*.sh")}
        for name, content in {**libraries, "case.sh": script}.items():
            (private_directory / ".suite" / name).write_bytes(content)
            (private_directory / ".suite" / name).chmod(0o644)
        command = [
            *("setpriv", "--pdeathsig", "KILL"),
            *("unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net", "--ipc", "--uts"),
            *("bash", str(CASE_DIRECTORY / "enter_namespaces.sh")),
            *map(str, (private_directory, BUILD_DIRECTORY, SOURCE_DIRECTORY)),
            *("timeout", "--foreground", "--verbose", "--signal=KILL", str(case.timeout_seconds)),
            *(() if is_root else ("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups")),
            *("bash", "/tmp/.suite/case.sh"),
        ]
        process = subprocess.run(
            command,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
            umask=0o022,
            check=False,
        )
        log.seek(0)
        return process.returncode, log.read().decode(errors="replace")
