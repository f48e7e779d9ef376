"""Runs each test for each library, and prints the failover times."""

from collections.abc import Iterator

import pytest

from driver_process import LIBRARIES, Driver, list_edges, start_driver, start_test_cluster
from local_cluster import LocalCluster


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--libraries", default=",".join(LIBRARIES), help="comma-separated drivers")


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if "library" in metafunc.fixturenames:
        libraries = metafunc.config.getoption("libraries").split(",")
        metafunc.parametrize("library", libraries, scope="module")


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    for report in terminalreporter.getreports("passed"):
        for name, value in report.user_properties:
            terminalreporter.write_line(f"{report.head_line}: {name} = {value}")


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with start_test_cluster() as started:
        yield started


@pytest.fixture(scope="module")
def driver(library: str, cluster: LocalCluster) -> Iterator[Driver]:
    with start_driver(library, list_edges(library, cluster)) as started:
        yield started
