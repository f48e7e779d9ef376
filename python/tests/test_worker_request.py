"""A unit test's request has the parameters that the same handler gets in a cluster."""

import array
import enum
import json
import random
import struct
import sys
from collections import OrderedDict
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy
import pytest

from local_cluster import start_cluster
from nearfield import Blob, CallError, Client, canonicalize, worker

_SCRIPT = "from nearfield import worker\nworker.function(lambda r: repr(r.params)).serve()"


class Lane(str, enum.Enum):
    NORTH = "north"


def create_numbers() -> list[object]:
    generator = random.Random(1)
    numbers: list[object] = [3.0, 0.0, -0.0, 0.1, 1e-7, 5e-324, 1e22, 2**64 - 1, -(2**63)]
    numbers += [sign * 2.0**exponent for exponent in (53, 60, 63, 64) for sign in (1, -1)]
    numbers += map(Decimal, ["3.00", "-0", "0.10", "0.10000000000000001", "90071992547409.930"])
    for _ in range(1000):
        numbers += struct.unpack("d", struct.pack("Q", generator.randrange(0x7FF << 52)))
        digits = generator.randrange(10 ** generator.randint(1, 19)) * generator.choice([1, -1])
        numbers.append(Decimal(f"{digits}e{generator.randint(-25, 10)}"))
    return numbers


def test_a_constructed_request_has_the_parameters_of_a_call(tmp_path: Path) -> None:
    (tmp_path / "describe.py").write_text(_SCRIPT)
    functions = f"""[[function]]
        name = "/describe"
        version = "1"
        kind = "worker"
        command = {json.dumps([sys.executable, "describe.py"])}
        directory = {json.dumps(str(tmp_path))}
        concurrency = 1"""
    with start_cluster(functions=functions) as cluster, Client(cluster.list_edges()) as client:
        result = client.call("/describe", {}, deadline=60)
        params_list: list[dict[str, Any]] = [
            {"numbers": create_numbers()},
            {"features": OrderedDict(weight=1, é=2, age=3, zz=4, b=5), "": [(True, None), {}]},
            {"bytes": [b"\xff", bytearray(1)], Lane.NORTH: Lane.NORTH},
            {"arrays": [numpy.eye(2), numpy.float64(3), numpy.float32(0.1), array.array("d", [1])]},
            {"inputs": [Blob(b"image"), result, result.reference]},
        ]
        for params in params_list:
            content = client.call("/describe", params, deadline=60).content
            assert repr(worker.Request(params).params).split(",") == content.decode().split(",")


@pytest.mark.parametrize(
    "value",
    [{1: 2}, {3}, 2**64, float("nan"), Decimal("1e-400"), Decimal("1700000000.1234567891")],
)
def test_a_constructed_request_refuses_what_the_client_refuses(value: object) -> None:
    with pytest.raises(CallError):
        canonicalize({"value": value})
    with pytest.raises((TypeError, ValueError)):
        worker.Request({"value": value})
