"""A directory for each simulated node, to export."""

from pathlib import Path


class NodeDirectories:
    """Creates `root/sim0`, `root/sim1` and so on."""

    def __init__(self, root: Path, node_count: int) -> None:
        self.template = f"{root}/{{node}}"
        self.paths = [root / f"sim{index}" for index in range(node_count)]
        for path in self.paths:
            path.mkdir()

    def write_files(self, name: str, text: str) -> None:
        """Write the file `name` on every node. `{node}` in `text` becomes the node's name."""
        for path in self.paths:
            (path / name).write_text(text.replace("{node}", path.name))

    def read_files(self, name: str) -> list[bytes]:
        return [(path / name).read_bytes() for path in self.paths]
