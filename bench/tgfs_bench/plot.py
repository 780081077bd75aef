"""The plot of latency against the node count."""

import json
from pathlib import Path

from matplotlib.figure import Figure

SERIES_LABELS = {"open_read": "open plus read", "read": "read", "stop": "stop", "floor": "floor"}


def plot_latencies(input_path: Path, output_path: Path) -> None:
    rows = [json.loads(line) for line in input_path.read_bytes().splitlines() if line.strip()]
    rows.sort(key=lambda row: int(row["nodes"]))
    node_counts = [row["nodes"] for row in rows]
    figure = Figure(figsize=(8, 4.5), layout="tight")
    axes = figure.subplots()
    for key, label in SERIES_LABELS.items():
        if all(key in row for row in rows):
            medians = [row[key]["p50_ms"] for row in rows]
            axes.loglog(node_counts, medians, marker="o", label=label)
            axes.fill_between(node_counts, medians, [row[key]["p99_ms"] for row in rows], alpha=0.12)
    axes.set(xlabel="node servers", ylabel="latency (ms): p50, shaded up to p99")
    axes.set_xticks(node_counts, [f"{count:,}" for count in node_counts])
    axes.set_xticks([], minor=True)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(which="both", alpha=0.25)
    axes.legend()
    figure.savefig(output_path)
