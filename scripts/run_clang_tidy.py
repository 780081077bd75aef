#!/usr/bin/python3
"""Run clang-tidy on source files in parallel, except on those that have passed with equal inputs.

The inputs are clang-tidy's version and configuration, the compile command, and the content of every file
that it includes. Paths are relative to the repository, so all checkouts share the cache.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "tgfs/clang-tidy")


@functools.cache
def digest_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def compute_cache_key(entry: dict[str, str], version: str) -> str | None:
    """Return the digest of the inputs of a compile_commands.json `entry`, or None if preprocessing fails."""
    command = shlex.split(entry["command"])
    output_index = command.index("-o")
    command[output_index : output_index + 2] = ["-M"]
    rule = subprocess.run(command, cwd=entry["directory"], capture_output=True, text=True, check=False)
    if rule.returncode != 0:
        return None
    paths = [Path(entry["directory"], name) for name in shlex.split(rule.stdout.replace("\\\n", ""))[1:]]
    paths += [path for parent in Path(entry["file"]).parents for path in parent.glob(".clang-tidy")]
    inputs = "\n".join([version, *command, *(f"{path} {digest_file(path)}" for path in paths)])
    return hashlib.sha256(inputs.replace(str(SOURCE_DIRECTORY), "").encode()).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    entries = json.loads((arguments.build_directory / "compile_commands.json").read_text())
    version = subprocess.check_output(["clang-tidy", "--version"], text=True)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def check_file(path: Path) -> bool:
        absolute_path = str(path.resolve())
        keys = [compute_cache_key(entry, version) for entry in entries if entry["file"] == absolute_path]
        markers = [CACHE_DIRECTORY / key for key in keys if key]
        if keys and len(keys) == len(markers) and all(marker.exists() for marker in markers):
            return True
        command = ["clang-tidy", "--quiet", "-p", str(arguments.build_directory), str(path)]
        result = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )
        print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", result.stdout), end="", flush=True)
        if result.returncode == 0:
            for marker in markers:
                marker.touch()
        return result.returncode == 0

    # The largest files start first, so that none of them runs alone at the end.
    paths = sorted(arguments.paths, key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return 0 if all(list(executor.map(check_file, paths))) else 1


if __name__ == "__main__":
    sys.exit(main())
