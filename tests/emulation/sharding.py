"""A pytest plug-in that divides the tests among several machines."""

import pytest


def pytest_addoption(parser):
    parser.addoption("--shard", nargs=2, type=int, metavar=("INDEX", "COUNT"), help="run every COUNTth test")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    index, count = config.getoption("shard")
    items[:] = items[index::count]
