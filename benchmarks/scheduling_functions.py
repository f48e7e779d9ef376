"""The functions that the scheduling scenarios call. The first argument selects one."""

import asyncio
import http.client
import importlib
import json
import os
import sys
import time
from collections.abc import Callable

from nearfield import worker


@worker.function
def sleep(request: worker.Request) -> dict[str, float]:
    """Sleeps for `sleep_ms`, and reports how long the worker was in use."""
    start = time.monotonic()
    time.sleep(request.params["sleep_ms"] / 1000)
    return {"id": request.params["id"], "work_s": time.monotonic() - start}


@worker.function
async def wait(request: worker.Request) -> dict[str, float]:
    """Like `sleep`, beside other requests. It crashes its worker if `sleep_ms` is negative."""
    start = time.monotonic()
    if request.params["sleep_ms"] < 0:
        os._exit(1)
    await asyncio.sleep(request.params["sleep_ms"] / 1000)
    return {"id": request.params["id"], "work_s": time.monotonic() - start}


@worker.function
def call_child(request: worker.Request) -> dict[str, float]:
    """Works for 10 ms, and then returns the result of /child."""
    time.sleep(0.01)
    connection = http.client.HTTPConnection(os.environ["NEARFIELD_HTTP_EDGES"].split(",")[0])
    connection.request("POST", "/v1/call/child?deadline_ms=5000", json.dumps(request.params))
    response = connection.getresponse()
    reply: dict[str, float] = json.load(response)
    connection.close()
    if response.status != http.HTTPStatus.OK:
        raise worker.TransientError(str(reply))
    return reply


def serve_batches(run_model: Callable[[int], object]) -> None:
    """Serves a model that takes the batch size."""

    @worker.batch_function
    def run_batch(requests: list[worker.Request]) -> list[dict[str, float]]:
        start = time.monotonic()
        run_model(len(requests))
        work_s = (time.monotonic() - start) / len(requests)
        return [{"id": request.params["id"], "work_s": work_s} for request in requests]

    run_batch.serve()


def load_onnx_model(path: str) -> Callable[[int], object]:
    """Loads an image model on one thread. Its free dimensions become batch, 48 and 192."""
    numpy, onnxruntime = map(importlib.import_module, ["numpy", "onnxruntime"])
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options)
    (model_input,) = session.get_inputs()
    shape = [
        size if isinstance(size, int) else default
        for size, default in zip(model_input.shape[1:], [3, 48, 192], strict=True)
    ]
    images = numpy.random.default_rng(0).random([32, *shape], dtype=numpy.float32)
    return lambda count: session.run(None, {model_input.name: images[:count]})


if __name__ == "__main__":
    match sys.argv[1]:
        case "sleep":
            sleep.serve()
        case "wait":
            wait.serve()
        case "model":
            model = b"w" * (int(os.environ["MODEL_MIB"]) << 20)
            time.sleep(float(os.environ["LOAD_SECONDS"]))
            sleep.serve()
        case "parent":
            call_child.serve()
        case "accelerator":
            serve_batches(lambda count: time.sleep(0.015 + 0.0005 * count))
        case model_path:
            serve_batches(load_onnx_model(model_path))
