"""Runs one benchmark of tgfs. Every answer is checked, and the last line of output is JSON."""

import argparse
import json
import signal
import sys

from tgfs_bench import cluster_options, main_job

# Each of these measures one cluster.
BENCHMARKS = {
    "main": main_job.measure_main_job,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    subparsers = parser.add_subparsers(dest="benchmark", required=True, metavar="BENCHMARK")
    descriptions = {name: function.__doc__ for name, function in BENCHMARKS.items()}
    descriptions["workload"] = "Print the workload that the options describe."
    for name, description in descriptions.items():
        cluster_options.add_options(subparsers.add_parser(name, help=description, description=description))
    arguments = parser.parse_args()
    if bool(arguments.session) != bool(arguments.mount):
        parser.error("--session and --mount must be given together")
    return arguments


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # Unwinds, and so ends the cluster.
    arguments = parse_arguments()
    if arguments.benchmark == "workload":
        print(json.dumps(cluster_options.load_workload(arguments, arguments.nodes[0])))
        return
    for node_count in arguments.nodes:
        workload = cluster_options.load_workload(arguments, node_count)
        figures = {"nodes": workload["node_count"], "ranks": workload["jobs"][0]["rank_count"]}
        if arguments.floor:
            figures["floor"] = main_job.measure_floor(arguments, workload)
        with cluster_options.start_cluster(arguments, workload) as client:
            figures |= BENCHMARKS[arguments.benchmark](client, arguments)
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
