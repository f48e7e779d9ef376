import array
import json
from collections import OrderedDict, UserDict
from decimal import Decimal
from types import MappingProxyType
from typing import Any

import pytest

from nearfield import Blob, CallError, canonicalize


@pytest.mark.parametrize(
    ("value", "json_text"),
    [
        (1.0, "1"),
        (-0.0, "-0"),
        (0.1, "0.1"),
        (2.0**60, json.dumps(2.0**60)),
        (-(2.0**63), json.dumps(-(2.0**63))),
        (1e300, "1e300"),
        (Decimal("0.10"), "0.1"),
        (Decimal("90071992547409.93"), "90071992547409.93"),
        ([True, False, None], "[true, false, null]"),
        ((23, 24, 256, 65536, 2**32, -1), "[23, 24, 256, 65536, 4294967296, -1]"),
        (2**64 - 1, "18446744073709551615"),
        (-(2**63), "-9223372036854775808"),
        ("\U0001f6a2", '"\\ud83d\\udea2"'),
        (MappingProxyType({"b": 1, "a": {}}), '{"a": {}, "b": 1}'),
        (Blob(b""), '"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"'),
    ],
)
def test_value_has_the_identity_of_its_json(value: object, json_text: str) -> None:
    assert canonicalize({"v": value}) == canonicalize(f'{{"v": {json_text}}}')


def test_dict_subclass_that_keeps_its_entries_elsewhere_is_refused() -> None:
    class View(dict[str, int]):
        def __len__(self) -> int:
            return 1

        def __getitem__(self, key: str) -> int:
            return 7

    with pytest.raises(CallError, match=r"params\['v'\].*outside its dict"):
        canonicalize({"v": View()})
    assert canonicalize(OrderedDict(v=7)) == canonicalize({"v": 7})


@pytest.mark.parametrize("method_name", ["multi_items", "allitems"])
def test_mapping_with_repeated_keys_is_refused(method_name: str) -> None:
    def create_query(*entries: tuple[str, str]) -> Any:
        return type("Query", (UserDict,), {method_name: lambda _: list(entries)})(entries)

    with pytest.raises(CallError, match="duplicate"):
        canonicalize(create_query(("container", "C"), ("container", "D")))
    assert canonicalize(create_query(("container", "D"))) == canonicalize({"container": "D"})


def test_different_types_have_different_identities() -> None:
    values = [1, True, "1", b"1", [1], None]
    assert len({canonicalize({"v": value}) for value in values}) == len(values)


def build_cycle() -> list[Any]:
    cycle: list[Any] = []
    cycle.append(cycle)
    return cycle


@pytest.mark.parametrize(
    ("params", "expected"),
    [
        ([1], "must be a mapping"),
        ({1: 2}, "key 1 is not a str"),
        ({"crop": [0, {1}]}, r"params\['crop'\]\[1\]: <class 'set'>"),
        ({"v": 2**64}, "outside the range"),
        ({"v": -(2**63) - 1}, "outside the range"),
        ({"v": float("nan")}, "NaN"),
        ({"v": Decimal("NaN")}, "NaN"),
        ({"v": "\ud800"}, "surrogate"),
        ({"v": build_cycle()}, "nesting"),
        ('{"v": 1, "v": 2}', "duplicate key"),
    ],
)
def test_invalid_params_are_refused(params: Any, expected: str) -> None:
    with pytest.raises(CallError, match=f"^invalid-params: .*{expected}"):
        canonicalize(params)


def test_oversized_input_is_refused_before_it_is_expanded() -> None:
    with pytest.raises(CallError, match=r"^too-large"):
        canonicalize({"v": [["x" * 1000] * 100_000] * 100_000})
    with pytest.raises(CallError, match=r"^too-large"):
        Blob(bytes(64 * 2**20 + 1))


def test_a_standard_library_array_is_its_list() -> None:
    arrays: list[Any] = [array.array("i", [1, -2]), array.array("d", [0.1, 2.5])]
    for values in arrays:
        expected = canonicalize({"v": list(values)})
        assert canonicalize({"v": values}) == canonicalize({"v": memoryview(values)}) == expected


def test_numpy_values_are_their_python_equivalents() -> None:
    import numpy  # The other tests also run where only the package is installed.

    box = numpy.array([[1, 2], [3, 4]], numpy.uint16)
    params = {"box": box, "score": numpy.float32(0.25), "id": box[0, 0], "ok": box.any()}
    expected = {"box": [[1, 2], [3, 4]], "score": 0.25, "id": 1, "ok": True}
    assert canonicalize(params) == canonicalize(expected)


@pytest.mark.parametrize(
    "code",
    [
        "numpy.timedelta64(5, 'Y')",
        "numpy.array([5], 'timedelta64[ns]')",
        "numpy.datetime64(5, 'ns')",
        "numpy.datetime64('NaT', 's')",
        "numpy.zeros(1, [('width', 'i4'), ('height', 'i4')])",
        "numpy.zeros(1, [('width', 'i4'), ('height', 'i4')])[0]",
        "numpy.array([numpy.timedelta64(5, 'M'), None])",
        "numpy.ones(1).view(type('Metres', (numpy.ndarray,), {'__module__': 'units'}))",
        "type('Series', (), {'tolist': lambda _: [1], '__index__': lambda _: 1})()",
    ],
)
def test_a_value_whose_list_omits_its_unit_or_labels_is_refused(code: str) -> None:
    import numpy

    value = eval(code, {"numpy": numpy, "__name__": __name__})
    with pytest.raises(CallError, match=r"^invalid-params: params\['v'\].*not a parameter type"):
        canonicalize({"v": value})


@pytest.mark.parametrize("element", [0.5, 1.0, [], {}])
def test_the_size_limit_applies_to_the_canonical_form(element: object) -> None:
    params = {"padding": "x" * 2**20, "values": [element] * 1000}
    params["padding"] = "x" * (17 * 2**20 - len(canonicalize(params)))
    assert len(canonicalize(params)) == 16 * 2**20
    with pytest.raises(CallError, match=r"^too-large"):
        canonicalize(params | {"values": [element] * 1001})
