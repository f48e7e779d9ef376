"""The node may reuse a request's shared memory only once the handler cannot reach it."""

import json

import pytest

from test_worker import start_worker

_SCRIPT = """
import array, ctypes, gc, io, pickle, tracemalloc, numpy
from nearfield import worker

kept = []

class Tensor:
    "Keeps its argument and the address, but no buffer export, as `torch.frombuffer` does."

    def __init__(self, view):
        self.view, self.address = view, numpy.frombuffer(view, "u1").ctypes.data

    def __bytes__(self):
        return ctypes.string_at(self.address, 4)

def create_array(view):
    return numpy.ndarray(4, "u1", view)

def wrap_and_release(wrap, view):
    with view:
        return wrap(view)

def measure_memory(request, call_count):
    tracemalloc.start()
    for index in range(call_count):
        view = request.get_blob_view("aa")
        if index == 100:
            kept.append(wrap_and_release(Tensor, view))
    return tracemalloc.get_traced_memory()[1]

def add_cycle(value):
    cycle = [value]
    cycle.append(cycle)
    return cycle

@worker.function
def handle_request(request):
    variables = {"request": request, "view": request.get_blob_view("aa")}
    return eval(request.params["code"], globals() | variables)

handle_request.serve()
"""


@pytest.mark.parametrize(
    "expression",
    [
        "view",
        "view[:4].cast('c')",
        "view.obj[:4]",
        "pickle.PickleBuffer(view)",
        "create_array(view)",
        "create_array(view[:4])[:]",
        "create_array(create_array(view).base)",
        "numpy.frombuffer(create_array(view).base, 'u1')",
        "numpy.asarray(view)",
        "numpy.lib.stride_tricks.as_strided(create_array(view))",
        "numpy.rec.fromstring(view, 'u2,u2')",
        "numpy.from_dlpack(create_array(view))",
        "create_array(view).data",
        "Tensor(view)",
        "wrap_and_release(create_array, view)",
        "wrap_and_release(Tensor, view)",
    ],
)
def test_a_wrapper_of_a_view_retains_its_blob_until_it_is_dropped(expression: str) -> None:
    with start_worker(_SCRIPT) as node:
        node.send_arena(b"keptnext")
        reply, _ = node.run_with_shared_blob(f"kept.append({expression})", 0, 4)
        assert reply == {"type": "result", "id": 1, "retained": True}
        assert node.run_with_shared_blob("bytes(kept[0])", 4, 4) == [
            {"type": "result", "id": 2},
            b"kept",
        ]
        release, _, _ = node.run_with_shared_blob("kept.clear()", 4, 4)
        assert release == {"type": "release", "id": 1}


def test_copies_of_a_view_retain_nothing() -> None:
    code = """kept.extend([
        (ctypes.c_char * 4).from_buffer_copy(view), array.array("B", view),
        io.BytesIO(view).getbuffer(), numpy.array(view),
    ]) or [bytes(copy).decode() for copy in kept]"""
    with start_worker(_SCRIPT) as node:
        node.send_arena(b"kept")
        reply, result = node.run_with_shared_blob(code, 0, 4)
    assert (reply, json.loads(result)) == ({"type": "result", "id": 1}, ["kept"] * 4)


def test_a_view_that_only_garbage_refers_to_is_released_by_its_collection() -> None:
    with start_worker(_SCRIPT) as node:
        node.send_arena(b"keptnext")
        code = "gc.disable() or len(add_cycle([view, create_array(view), view[1:]]))"
        assert node.run_with_shared_blob(code, 0, 4)[0]["retained"]
        release, _, _ = node.run_with_shared_blob("gc.collect()", 4, 4)
        assert release == {"type": "release", "id": 1}


def test_a_running_request_frees_its_dropped_views_and_retains_the_others() -> None:
    with start_worker(_SCRIPT) as node:
        node.send_arena(b"keptnext")
        reply, peak_bytes = node.run_with_shared_blob("measure_memory(request, 20_000)", 0, 4)
        assert int(peak_bytes) < 1 << 20
        assert reply["retained"]
        release, _, _ = node.run_with_shared_blob("kept.clear()", 4, 4)
        assert release == {"type": "release", "id": 1}
