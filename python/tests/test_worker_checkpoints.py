"""A rerun gets exactly the checkpoint that was reported, or none."""

from collections.abc import Iterator

import pytest

from test_worker import Node, start_worker

_SCRIPT = """
import collections, enum, numpy
from decimal import Decimal
from nearfield import worker

class Lane(enum.IntEnum):
    NORTH = 1

class RenamedType:
    def __reduce__(self):
        return getattr, (Lane, "SOUTH")

@worker.function
def handle_request(request):
    state = request.checkpoint
    if "code" in request.params:
        request.report_progress(0.5, state := eval(request.params["code"]))
    return ascii([state, isinstance(state, list) and state[0] is state[-1]])

handle_request.serve()
"""


@pytest.fixture(scope="module")
def node() -> Iterator[Node]:
    with start_worker(_SCRIPT) as node:
        yield node


def run_twice(node: Node, code: str) -> tuple[bytes | str, bytes | str]:
    """Returns the replies of a run that reports the value of `code`, and of its rerun."""
    node._send_request({}, params={"code": code})
    _, _, fields = node._reader.readline().partition(b'"heartbeat_ms":0')
    _, reply = node.read_next_reply()
    node._connection.sendall(b'{"id":0,"blobs":[],"params":{}' + fields)
    return reply, node.read_next_reply()[1]


@pytest.mark.parametrize(
    "code",
    [
        "[1.0, -0.0, 0.1, 1e22, 5e-324, 2**127, True]",
        "[chr(0xD83D), chr(0x1F600)]",
        "chr(0xD83D) + chr(0xDE00)",
        "{'heights': [{1: 1, '1': 2}]}",
        "{None: 1}",
        "[(1, 2), b'bytes']",
        "{'total': Decimal('0.1'), 'count': Decimal(3)}",
        "[numpy.arange(2, dtype='f4'), numpy.timedelta64(1, 'ns')]",
        "[numpy.float64(0.5)]",
        "{numpy.str_('key'): 1}",
        "collections.Counter(a=1)",
        "[Lane.NORTH]",
        "[[0]] * 2",
    ],
)
def test_a_rerun_gets_the_values_and_types_of_its_checkpoint(node: Node, code: str) -> None:
    reply, rerun_reply = run_twice(node, code)
    assert isinstance(reply, bytes)
    assert rerun_reply == reply


def test_a_checkpoint_of_json_types_stays_readable_by_earlier_releases(node: Node) -> None:
    state = {"step": 1, "best": None, "plans": [[], ["a", 0.5], {}], "is_final": False}
    node.run_request(code=repr(state))
    assert node.progress_messages.pop()["checkpoint"] == state


@pytest.mark.parametrize(
    "code", ["collections.defaultdict(lambda: 0)", "numpy.zeros(100_000, 'i8')", "RenamedType()"]
)
def test_a_checkpoint_that_cannot_be_restored_is_discarded_and_logged_once(
    capfd: pytest.CaptureFixture[str], code: str
) -> None:
    with start_worker(_SCRIPT) as node:
        for _ in range(2):
            reply, rerun_reply = run_twice(node, code)
            assert (type(reply), rerun_reply) == (bytes, b"[None, False]")
    assert capfd.readouterr().err.count("discarding checkpoints") == 1
