"""The plot of latency against the node count."""

import json
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator

SERIES_LABELS = {"open_read": "open plus read", "read": "read", "stop": "stop", "floor": "floor"}


def plot_latencies(input_path: Path, output_path: Path) -> None:
    rows = [json.loads(line) for line in input_path.read_bytes().splitlines() if line.strip()]
    rows.sort(key=lambda row: int(row["nodes"]))
    node_counts = [row["nodes"] for row in rows]
    figure = Figure(figsize=(8, 4.5), layout="tight")
    axes = figure.subplots()
    for key, label in SERIES_LABELS.items():
        if all(key in row for row in rows):
            [line] = axes.loglog(node_counts, [row[key]["p50_ms"] for row in rows], "o-", label=label)
            axes.loglog(node_counts, [row[key]["p99_ms"] for row in rows], ":", color=line.get_color())
    axes.set(xlabel="node servers", ylabel="latency (ms): p50 solid, p99 dotted")
    axes.set_xticks(node_counts, [f"{count:,}" for count in node_counts])
    axes.minorticks_off()
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.25)
    axes.legend()
    figure.savefig(output_path)
