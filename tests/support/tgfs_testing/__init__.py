"""Support for the end-to-end tests and the benchmarks. It uses tgfs only as a user does."""

from tgfs_testing.docs import extract_code_blocks, run_docs_page
from tgfs_testing.errors import raises_errno
from tgfs_testing.group_file import GroupFile
from tgfs_testing.locations import BUILD_DIRECTORY, SOURCE_DIRECTORY, TGFS_PROGRAM, TGFSD_PROGRAM
from tgfs_testing.model import JobModel, Json, WrongAnswerError
from tgfs_testing.ranges import expand_names, expand_ranges, fold_ranges, parse_rank_set
from tgfs_testing.session import CommandError, Daemon, Session, is_fuse_available
from tgfs_testing.simulated_cluster import SimulatedCluster
from tgfs_testing.waiting import wait_until
from tgfs_testing.workload import generate_job, generate_workload

__all__ = [
    "BUILD_DIRECTORY",
    "SOURCE_DIRECTORY",
    "TGFSD_PROGRAM",
    "TGFS_PROGRAM",
    "CommandError",
    "Daemon",
    "GroupFile",
    "JobModel",
    "Json",
    "Session",
    "SimulatedCluster",
    "WrongAnswerError",
    "expand_names",
    "expand_ranges",
    "extract_code_blocks",
    "fold_ranges",
    "generate_job",
    "generate_workload",
    "is_fuse_available",
    "parse_rank_set",
    "raises_errno",
    "run_docs_page",
    "wait_until",
]
