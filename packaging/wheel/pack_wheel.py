"""Usage: pack_wheel.py PREFIX METADATA_FILE PLATFORM_TAG OUTPUT_DIRECTORY

Packs the installation in PREFIX as a wheel, and prints its path. Uses only the standard library, because it
also runs in pip's isolated build environment.
"""

import base64
import email
import hashlib
import stat
import sys
import zipfile
from pathlib import Path

PYTHON_DIRECTORY = Path("lib/python3/dist-packages")


def get_archive_path(path: Path, data_directory: str) -> str:
    """Return the path in the wheel of the file at `path`, which is relative to the prefix."""
    if path.is_relative_to(PYTHON_DIRECTORY):
        return str(path.relative_to(PYTHON_DIRECTORY))
    if path.is_relative_to("bin"):
        return f"{data_directory}/scripts/{path.name}"
    return f"{data_directory}/data/{path}"


def add_file(wheel: zipfile.ZipFile, archive_path: str, content: bytes, is_executable: bool = False) -> str:
    """Return the file's line of RECORD."""
    info = zipfile.ZipInfo(archive_path)
    info.external_attr = (stat.S_IFREG | (0o755 if is_executable else 0o644)) << 16
    wheel.writestr(info, content, zipfile.ZIP_DEFLATED)
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{archive_path},sha256={digest},{len(content)}\n"


def pack_wheel(prefix: Path, metadata: bytes, platform_tag: str, output_directory: Path) -> Path:
    name = f"tgfs-{email.message_from_bytes(metadata)['Version']}"
    tag = f"py3-none-{platform_tag}"
    # A wheel has no symbolic links, so each name of the C library becomes a copy.
    files = {
        get_archive_path(path.relative_to(prefix), f"{name}.data"): path
        for path in sorted(prefix.rglob("*"))
        if path.is_file()
    }
    # The module cannot tell where an installer puts the data files, so it has its own copy.
    [files["tgfs/libtgfs.so.0"]] = prefix.rglob("libtgfs.so.0")
    description = f"Wheel-Version: 1.0\nGenerator: tgfs\nRoot-Is-Purelib: false\nTag: {tag}\n"
    wheel_path = output_directory / f"{name}-{tag}.whl"
    with zipfile.ZipFile(wheel_path, "w") as wheel:
        record = ""
        for archive_path, path in files.items():
            record += add_file(
                wheel, archive_path, path.read_bytes(), bool(path.stat().st_mode & stat.S_IXUSR)
            )
        record += add_file(wheel, f"{name}.dist-info/METADATA", metadata)
        record += add_file(wheel, f"{name}.dist-info/WHEEL", description.encode())
        add_file(wheel, f"{name}.dist-info/RECORD", f"{record}{name}.dist-info/RECORD,,\n".encode())
    return wheel_path


if __name__ == "__main__":
    print(pack_wheel(Path(sys.argv[1]), Path(sys.argv[2]).read_bytes(), sys.argv[3], Path(sys.argv[4])))
