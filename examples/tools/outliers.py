"""Find the ranks of a job with the rarest stack, and where they run. Usage: outliers.py JOB"""

import argparse
import sys

import tgfs

EXIT_PARTIAL = 3


def print_outliers(session: tgfs.Session, job: str) -> list[tgfs.Result]:
    """Return the results that the output is based on."""
    with session.create_group(f"jobs/{job}/@all") as group:
        stacks = session.read(f"{group}/@all/stack", cut="MPI_")
        if not stacks.classes:
            return [stacks]
        rarest = stacks.classes[-1]
        innermost_frames = rarest.text.splitlines()[-2:]
        print(f"{rarest.count} of {stacks.member_count} ranks are in {innermost_frames}")
        nodes = session.read(f"{group}/@{rarest.members}/status", field="node")
        for node in nodes.classes:
            print(f"{node.text.strip()}: ranks {node.members}")
        return [stacks, nodes]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    job = parser.parse_args().job
    try:
        with tgfs.Session() as session:
            partial_results = [result for result in print_outliers(session, job) if not result.is_complete]
    except OSError as error:
        sys.exit(f"outliers: {error}")
    for result in partial_results:
        print(result, file=sys.stderr)
    return EXIT_PARTIAL if partial_results else 0


if __name__ == "__main__":
    sys.exit(main())
