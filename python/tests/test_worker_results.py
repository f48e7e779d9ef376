"""A result keeps its labels and units, or its request fails."""

from collections.abc import Iterator

import pytest

from test_worker import Node, start_worker

_SCRIPT = """
import array, numpy, pandas
from nearfield import worker

class Series:
    def tolist(self):
        return [2, 1]

class Tensor(Series):
    __dlpack__ = None

    def __init__(self, *names):
        self.names = names

class Quantity(numpy.ndarray):
    unit = "kg"

worker.function(lambda request: {"value": eval(request.params["code"])}).serve()
"""


@pytest.fixture(scope="module")
def node() -> Iterator[Node]:
    with start_worker(_SCRIPT) as node:
        yield node


@pytest.mark.parametrize(
    "code",
    [
        "Series()",
        "pandas.Series(['a', 'a']).value_counts()",
        "pandas.Series([90], dtype='timedelta64[ns]').unique()",
        "pandas.Index([90], dtype='timedelta64[ns]').astype('category')",
        "pandas.MultiIndex.from_tuples([(1, 2)], names=['row', 'tier'])",
        "Tensor('lane')",
        "numpy.arange(2).view(Quantity)",
        "numpy.timedelta64(90, 'ns')",
        "numpy.array([1], 'datetime64[ns]')",
        "numpy.array([numpy.timedelta64(1, 'Y'), None], object)",
        "numpy.zeros(1, [('x', 'i8')])",
        "numpy.zeros(1, [('x', 'i8')])[0]",
        "{numpy.timedelta64(90, 'ns'): 1}",
    ],
)
def test_a_value_whose_list_omits_labels_or_units_is_an_error(node: Node, code: str) -> None:
    message = node.run_request(code=code)
    assert isinstance(message, str)
    assert message.startswith("TypeError")
    assert message.endswith("keep its labels and units")


@pytest.mark.parametrize(
    "code",
    [
        "Tensor(None)",
        "pandas.array([2, 1], 'Int64')",
        "pandas.Categorical([2, 1])",
        "pandas.Series([2, 2, 1], name='lane').value_counts().index",
        "array.array('i', [2, 1])",
        "memoryview(bytes([2, 1]))",
        "numpy.ma.array([2, 1])",
        "numpy.array([2, numpy.int8(1)], object)",
    ],
)
def test_an_array_without_labels_or_units_is_a_list(node: Node, code: str) -> None:
    assert node.run_request(code=code) == b'{"value":[2,1]}'


def test_the_unique_strings_of_a_series_are_a_list(node: Node) -> None:
    code = "pandas.Series(['b', 'a', 'b'], dtype='string').unique()"
    assert node.run_request(code=code) == b'{"value":["b","a"]}'
