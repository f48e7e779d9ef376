"""Serves a Python function as a persistent Nearfield worker.

::

    from nearfield import worker

    MODEL = load_model()  # Runs once per worker process.

    @worker.function
    def classify(request: worker.Request) -> dict[str, str]:
        return {"label": MODEL.predict(request.blobs[request.params["image"]])}

    if __name__ == "__main__":
        classify.serve()

This module imports only the standard library, so a copy of it works without the package.
"""

from __future__ import annotations

import array
import errno
import fcntl
import gc
import inspect
import json
import math
import mmap
import os
import pickle
import re
import resource
import select
import socket
import stat
import sys
import threading
import time
import traceback
import weakref
from base64 import b64decode, b64encode
from collections import Counter, OrderedDict, deque
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import Context, ContextVar
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cache, partial
from itertools import chain, compress, count, islice, repeat, starmap, tee
from types import CodeType, FrameType
from typing import TYPE_CHECKING, Any, Generic, NoReturn, TypeVar, cast

# Functions import it when they need it, since it adds to the startup and memory of every worker.
if TYPE_CHECKING:
    import asyncio

__all__ = ["BatchFunction", "Function", "Request", "TransientError", "batch_function", "function"]

_PROTOCOL_VERSION = 1
_SOCKET_DESCRIPTOR = 0
_MAX_MESSAGE_LENGTH = 2048
_MAX_CHECKPOINT_BYTES = 512 << 10
# Its Base64 and the name of its field fit that limit.
_MAX_PICKLE_BYTES = 380 << 10
_READ_BUFFER_BYTES = 128 << 10
# The largest block that adjusts glibc's thresholds, with a margin.
_MALLOC_THRESHOLD_BYTES = 31 << 20
_STEP_REPORT_INTERVAL = 0.1
_LOOP_CHECK_INTERVAL = 0.1
# A request's timeout is not saved if the event loop was blocked for this share of its duration.
_MAX_BLOCKED_SHARE = 0.25
# After a failure, other threads and tasks get this many intervals to become idle.
_IDLE_CHECK_COUNT = 25
_IDLE_CHECK_INTERVAL = 0.01
_GIL_RELEASE_DURATION = 0.0002
# The first argument of the node's process that adopts the orphans of this worker.
_REAPER_SUBCOMMAND = b"reap-function"
# A request frees its dropped views whenever their list has grown to twice its length plus this.
_MIN_VIEW_LIMIT = 64
# A longer request line is decoded with progress reports.
_MAX_SHORT_LINE_LENGTH = 64 << 10
_FRACTIONS_PER_REPORT = 10_000
_MAX_DECIMAL_DIGITS = 19
_UNREACHABLE_ERRNOS = {errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH}
# A full or failing disk, or a lack of descriptors, is not the request's fault. It may be the
# worker's, as after a leak.
_HOST_FAULT_ERRNOS = {
    errno.EDQUOT,
    errno.EIO,
    errno.EMFILE,
    errno.ENFILE,
    errno.ENOSPC,
    errno.ESTALE,
}
# Matches the built-in classes, and those that libraries define without deriving from them.
_TRANSIENT_CLASS_NAME = re.compile("Connect(ion)?Error|Timeout")
# BUSY, LOCKED, IOERR, FULL and PROTOCOL. An error has its code only from Python 3.11 on.
_SQLITE_OUTAGE_MESSAGE = re.compile(
    "database (table |schema )?is locked|disk I/O error|database or disk is full|locking protocol"
)
_SQLITE_OUTAGE_CODES = {5, 6, 10, 13, 15}
# A lost connection, a serialization failure or deadlock, a lack of resources, an unavailable lock,
# a server's shutdown or startup, an I/O error, and timeouts.
_OUTAGE_SQLSTATE = re.compile(
    "08...|25P03|40001|40P01|53[0-3]00|55P03|57014|57P0[1235]|58030|HYT0[01]"
)
# The errors of libpq's connections have no SQLSTATE. Those with one have subclasses.
_LIBPQ_CONNECTION_CLASSES = {("psycopg", "OperationalError"), ("psycopg2", "OperationalError")}
# SQLite reports a lack of descriptors as it does a missing file.
_NO_CONNECTION_MESSAGE = re.compile(
    "(the )?(connection|cursor) (is|already) (closed|lost)|unable to open database file"
)
# After one of these, CUDA fails every call of the process.
_STICKY_CUDA_MESSAGE = re.compile(
    "device-side assert triggered|an illegal (memory access|instruction) was encountered|"
    "misaligned address|unspecified launch failure|uncorrectable ECC error"
)
# These wait for work: the threads of a pool, and the hub of greenlets.
_SCHEDULER_FUNCTIONS = (
    "/concurrent/futures/thread.py:_worker",
    "/gevent/threadpool.py:run",
    "/gevent/hub.py:run",
    "/eventlet/hubs/hub.py:run",
)
# Under gevent and eventlet, they wait in these functions.
_QUEUE_FUNCTION = re.compile(
    r"/(gevent|eventlet)/.*:(get|wait|switch|acquire)\w*$|"
    r"/queue\.py:get$|/threading\.py:(wait|acquire)$"
)
_LOOP_CLASS = ("asyncio", "AbstractEventLoop")
_TASK_CLASS = ("asyncio", "Task")
_GREENLET_CLASS = ("greenlet", "greenlet")
_SCALAR_TYPES = (str, bytes, int, bool, float, Decimal, type(None))
_CONTAINER_TYPES = {dict, list, tuple}
_PLAIN_TYPES = {*_CONTAINER_TYPES, *_SCALAR_TYPES}
_JSON_TYPES = {dict, list, str, int, bool, float, type(None)}
# A compute node sets this variable for its functions.
_IS_ON_NODE = "NEARFIELD_FUNCTION" in os.environ

_Result = TypeVar("_Result")
# The tasks that a handler creates inherit it.
_REQUEST_ID: ContextVar[int] = ContextVar("request_id")


class TransientError(Exception):
    """Raise this for a failure that a later attempt may not have. It is not saved."""


class _ProgressSender(partial[None]):
    """The ``on_progress`` of a node's request, which also takes a checkpoint."""


@dataclass
class Request:
    """The input of one execution. A unit test can construct one and call the function directly.

    Attributes:
        params: The request's parameters, in canonical form: ``3.0`` is ``3``, and keys are sorted
            by length and then by bytes. A unit test's are converted to it.
        blobs: The content of each blob that the parameters name, by hexadecimal SHA-256.
        on_progress: Receives each call of ``report_progress``.
        heartbeat_timeout: The seconds for which each report counts as progress.
        traceparent: The W3C trace context of the first caller that sent one.
        checkpoint: In the rerun after a crash, the latest checkpoint that has survived, if any.
    """

    params: dict[str, Any]
    blobs: Mapping[str, bytes] = field(default_factory=dict)
    on_progress: Callable[[float | None], None] | None = field(default=None, repr=False)
    heartbeat_timeout: float = field(default=0.0, init=False, repr=False)
    traceparent: str | None = None
    checkpoint: Any = None

    def __post_init__(self) -> None:
        # A node's parameters are canonical, and a deployed handler may construct any request.
        if not (_IS_ON_NODE or isinstance(self.on_progress, _ProgressSender)):
            self.params = _canonicalize_value(self.params)

    def get_blob_view(self, digest: str) -> memoryview:
        """Returns a read-only view of ``blobs[digest]``, without the copy that ``blobs`` needs.

        The view, and whatever is built on it, such as ``numpy.frombuffer(view)``, may be kept.
        """
        return memoryview(self.blobs[digest]).toreadonly()

    def report_progress(self, fraction: float | None = None, checkpoint: object = None) -> None:
        """Reports that the execution advances. Callers see ``fraction``, from 0 to 1.

        ``checkpoint`` is a state from which a rerun could continue, of up to 512 KiB as JSON. It is
        encoded at once, so the handler may change it afterwards. One that JSON would change, as it
        does a tuple or an integer key, is pickled instead, and discarded if that fails.
        """
        if fraction is not None and not 0 <= fraction <= 1:
            raise ValueError(f"fraction must be from 0 to 1, got {fraction}")
        fraction = None if fraction is None else float(fraction)
        content = None if checkpoint is None else _encode_checkpoint(checkpoint)
        if isinstance(self.on_progress, _ProgressSender):
            self.on_progress(fraction, content)
        elif self.on_progress is not None:
            self.on_progress(fraction)

    def start_heartbeat(self, timeout: float) -> None:
        """Has the node repeat each report, from now on, for up to ``timeout`` seconds.

        Use it with ``progress = "reported"`` for a solver whose callbacks are more than 3 s apart.
        It needs no thread, so it works while native code holds the interpreter's lock.
        """
        if not 0 <= timeout <= 1e9:
            raise ValueError(f"timeout must be from 0 to 1e9 seconds, got {timeout}")
        self.heartbeat_timeout = timeout
        self.report_progress()


class Function(Generic[_Result]):
    """A function that can serve a compute node. Calling it calls the wrapped handler."""

    def __init__(self, handler: Callable[[Request], _Result]) -> None:
        self.__doc__ = handler.__doc__
        self.__wrapped__ = handler

    def __call__(self, request: Request) -> _Result:
        return self.__wrapped__(request)

    def serve(self) -> None:
        """Answers requests until the compute node closes the connection."""
        if _is_async(self.__wrapped__):
            import asyncio

            return asyncio.run(self.serve_async())
        connection = _Connection(_take_socket(), ["pipeline"])
        while batch := connection.receive_batch():
            _run_alone(connection, self.__wrapped__, batch[0])

    async def serve_async(self) -> None:
        """Like `serve` for an ``async def`` handler, in a loop that has opened its connections."""
        if not _is_async(self.__wrapped__):
            raise TypeError("serve_async needs an `async def` handler; call serve instead")
        handler = cast("Callable[[Request], Awaitable[object]]", self.__wrapped__)
        await _AsyncServer(_Connection(_take_socket(), ["multiplex"]), handler).serve()


class BatchFunction(Generic[_Result]):
    """Like `Function`, for a handler that takes a list of requests."""

    def __init__(self, handler: Callable[[list[Request]], Iterable[_Result]]) -> None:
        self.__doc__ = handler.__doc__
        if _is_async(handler) or inspect.isasyncgenfunction(handler):
            raise TypeError("a batch handler must not be `async def`; use worker.function")
        self.__wrapped__ = handler

    def __call__(self, requests: list[Request]) -> list[_Result]:
        results = list(_check_iterable(self.__wrapped__(list(requests))))
        _check_result_count(len(results), len(requests))
        return results

    def serve(self) -> None:
        """Answers batches, one at a time, until the compute node closes the connection."""
        connection = _Connection(_take_socket(), ["pipeline", "batch"])
        while batch := connection.receive_batch():
            _run_batch(connection, self.__wrapped__, batch)


def function(handler: Callable[[Request], _Result]) -> Function[_Result]:
    """Decorates the handler of a worker.

    The handler returns ``bytes`` (sent unchanged), ``str`` (sent as UTF-8) or any other value that
    ``json.dumps`` accepts, with ``Decimal`` and NumPy values. An exception becomes the request's
    saved ``function-error``, unless it or one of its causes is a `TransientError`, a connection
    error, a timeout or a retryable ``CallError``.

    An ``async def`` handler runs up to ``max_requests_in_flight`` requests at once, each as a task.
    """
    return Function(handler)


def batch_function(handler: Callable[[list[Request]], Iterable[_Result]]) -> BatchFunction[_Result]:
    """Decorates a handler that takes up to ``max_batch_size`` requests at once.

    The handler returns or yields one result for each request, in order. An exception among the
    results is the error of its request. If the handler raises, it is called again with a new copy
    of each request alone, so that only the request at fault gets the error.
    """
    return BatchFunction(handler)


def _is_async(handler: Callable[..., object]) -> bool:
    return any(map(inspect.iscoroutinefunction, (handler, type(handler).__call__)))


def _check_iterable(results: Iterable[_Result]) -> Iterable[_Result]:
    if isinstance(results, (str, bytes, Mapping, set, frozenset)):
        raise TypeError(f"the handler must return a list, not {type(results).__name__}")
    return results


def _check_result_count(result_count: int, request_count: int) -> None:
    if result_count > request_count:
        raise ValueError(f"the handler has more results than its {request_count} requests")
    if result_count < request_count:
        raise ValueError(f"the handler has {result_count} results for {request_count} requests")


_BatchHandler = Callable[[list[Request]], Iterable[object]]


def _run_alone(
    connection: _Connection, handler: Callable[[Request], object], message: _RequestMessage
) -> None:
    try:
        outcome = handler(connection.create_request(message))
    except Exception as error:
        outcome = error
    # The result may be a view of a blob, which must be gone by the time of the reply.
    outcome = _encode_outcome(outcome)
    connection.send_handler_replies({message.request_id: outcome})


def _run_batch(
    connection: _Connection, handler: _BatchHandler, batch: list[_RequestMessage]
) -> None:
    """Answers each request with the outcome that it would have in a batch of one."""
    try:
        outcomes = _call_batch_handler(connection, handler, batch)
    except Exception as error:
        if len(batch) == 1:
            outcomes = {batch[0].request_id: _encode_outcome(error)}
        else:
            print(f"running each request alone after {error!r:.200}", file=sys.stderr)
            outcomes = {}
    connection.send_handler_replies(outcomes)
    for message in batch:
        if message.request_id not in outcomes:
            connection.send_progress(message.request_id)
            _run_batch(connection, handler, [message])


def _call_batch_handler(
    connection: _Connection, handler: _BatchHandler, batch: list[_RequestMessage]
) -> dict[int, bytes | Exception]:
    """Returns outcomes by request ID, without those that may be another request's."""
    results, outcomes = _collect_batch_results(connection, handler, batch)
    connection.release_requests()
    shared_indices = _find_shared_results(results, outcomes) if len(batch) > 1 else set()
    if shared_indices:
        print(
            f"running {len(shared_indices)} requests alone: their results may share mutable "
            "memory; return new dicts, lists or NumPy arrays to keep the batch",
            file=sys.stderr,
        )
    members = enumerate(zip(batch, outcomes, strict=True))
    return {
        message.request_id: outcome
        for index, (message, outcome) in members
        if index not in shared_indices
    }


def _collect_batch_results(
    connection: _Connection, handler: _BatchHandler, batch: list[_RequestMessage]
) -> tuple[list[object], list[bytes | Exception]]:
    """Returns the handler's results, and the encoding of each."""
    requests = [connection.create_request(message) for message in batch]
    argument = list(requests)
    iterable = _check_iterable(handler(argument))
    results: list[object] = []
    outcomes: list[bytes | Exception] = []
    for result in islice(iterable, len(batch) + 1):
        results.append(result)
        # A generator's next step may overwrite the object that this one has yielded.
        outcomes.append(_encode_outcome(result))
        connection.report_batch_step()
    _check_result_count(len(outcomes), len(batch))
    if len(batch) > 1 and list(map(id, argument)) != list(map(id, requests)):
        raise ValueError("the handler changed its list, so the order of its results is ambiguous")
    return results, outcomes


def _find_shared_results(results: list[object], outcomes: list[bytes | Exception]) -> set[int]:
    """Returns the indices of the results that are not provably independent.

    An independent result has only known types, and its mutable memory neither overlaps another
    result's nor outlives the handler's call. A reused buffer and a mutable constant look alike, and
    a generator may have computed several results before it yields the first.
    """
    if _is_exclusive_tree(results):
        return set()
    retained_ids = _find_retained_objects([results, outcomes])
    shared_indices: set[int] = set()
    ranges: list[tuple[int, int, int]] = []
    for index, result in enumerate(results):
        if isinstance(result, Exception) and _is_transient(result):
            continue
        for value in _find_reachable_objects([result], _list_members).values():
            if not _has_known_memory(value):
                shared_indices.add(index)
            elif address_range := _get_mutable_range(value):
                ranges.append((*address_range, index))
                if not retained_ids.isdisjoint(map(id, [value, *_list_bases(value)])):
                    shared_indices.add(index)
    highest_end, highest_index = 0, 0
    for start, end, index in sorted(ranges):
        if start < highest_end and index != highest_index:
            shared_indices |= {index, highest_index}
        if end > highest_end:
            highest_end, highest_index = end, index
    return shared_indices


def _is_exclusive_tree(root: list[object]) -> bool:
    """Whether `root` has only scalars, and built-in containers that only their parent refers to.

    Most results are like that, and this proves them independent in a tenth of the time.
    """
    containers = [root]
    while children := gc.get_referents(*containers):
        if not _PLAIN_TYPES.issuperset(map(type, children)):
            return False
        containers = [child for child in children if type(child) in _CONTAINER_TYPES]
        del children
        # This list has no parent, so its count is that of the measurement itself.
        containers.append([])
        counts = list(map(sys.getrefcount, containers))
        if max(counts) > counts[-1] + 1:
            return False
    return True


def _find_retained_objects(owners: list[list[Any]]) -> set[int]:
    """Returns the IDs of the objects in `owners`, at any depth, that other code can still reach.

    The caller may refer to those objects only through `owners`.
    """

    def list_referents(value: object) -> list[object]:
        return _list_members(value) or _list_bases(value)

    objects = _find_reachable_objects(owners, list_referents)
    internal_counts = Counter(
        id(item) for value in objects.values() for item in list_referents(value)
    )
    # Nothing refers to this object, so its count is that of the measurement itself.
    objects[0] = object()
    counts = dict(zip(objects, map(sys.getrefcount, objects.values()), strict=True))
    roots = [
        objects[key]
        for key in counts.keys() - map(id, owners)
        if counts[key] - counts[0] > internal_counts[key]
    ]
    return set(_find_reachable_objects(roots, list_referents))


def _find_reachable_objects(
    roots: Iterable[object], list_children: Callable[[object], list[object]]
) -> dict[int, object]:
    """Returns `roots` and their descendants by ID."""
    objects: dict[int, object] = {}
    values = list(roots)
    for value in values:
        if id(value) not in objects:
            objects[id(value)] = value
            values += list_children(value)
    return objects


def _list_members(value: Any) -> list[object]:
    """Returns the objects that a container or an exception refers to, except for scalars."""
    if isinstance(value, Exception):
        return [value.args, vars(value)]
    if not _is_plain_container(value):
        return []
    items = [*value, *value.values()] if isinstance(value, dict) else value
    # This keeps the numbers of a vector out of the interpreted loop.
    if set(map(type, items)).issubset(_SCALAR_TYPES):
        return []
    return [item for item in items if not isinstance(item, _SCALAR_TYPES)]


def _list_bases(value: Any) -> list[Any]:
    """Returns the owner of an array's memory, if that is another object."""
    return [value.base] if _is_array(value) and value.base is not None else []


def _is_plain_container(value: Any) -> bool:
    """A subclass that overrides iteration may read its items from anywhere."""
    if isinstance(value, dict):
        return type(value).items in (dict.items, OrderedDict.items)
    return getattr(type(value), "__iter__", None) in (list.__iter__, tuple.__iter__)


def _is_array(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def _is_immutable_scalar(value: object) -> bool:
    numpy = sys.modules.get("numpy")
    return isinstance(value, _SCALAR_TYPES) or (
        numpy is not None and isinstance(value, (numpy.number, numpy.bool_))
    )


def _has_known_memory(value: Any) -> bool:
    """Whether the content of `value` is only its members and its `_get_mutable_range`."""
    if _is_array(value):
        owner = value if value.base is None else value.base
        return _is_array(owner) and owner.flags.owndata and not value.dtype.hasobject
    return (
        _is_plain_container(value)
        or _is_immutable_scalar(value)
        or isinstance(value, Exception)
        or type(value) in (bytearray, array.array)
    )


def _get_mutable_range(value: Any) -> tuple[int, int] | None:
    """Returns the addresses that an array spans, or else a mutable object's own."""
    if not _is_array(value):
        is_immutable = isinstance(value, tuple) or _is_immutable_scalar(value)
        return None if is_immutable else (id(value), id(value) + 1)
    if value.size == 0:
        return None
    dimensions = zip(value.shape, value.strides, strict=True)
    spans = [(length - 1) * stride for length, stride in dimensions]
    start = value.ctypes.data + sum(span for span in spans if span < 0)
    return start, start + sum(map(abs, spans)) + value.itemsize


def _is_transient(error: BaseException) -> bool:
    # A handler that has not imported the client cannot have raised its error.
    replies = sys.modules.get("nearfield._replies")
    return any(
        isinstance(cause, (TransientError, InterruptedError, socket.gaierror))
        or (isinstance(cause, OSError) and cause.errno in _UNREACHABLE_ERRNOS)
        or _is_local_fault(cause)
        or _is_database_outage(cause)
        or (replies is not None and isinstance(cause, replies.CallError) and cause.retryable)
        or any(_TRANSIENT_CLASS_NAME.search(base.__name__) for base in type(cause).__mro__)
        for cause in _list_causes(error)
    )


def _is_local_fault(error: BaseException) -> bool:
    """Whether another process may succeed, such as one with a new database connection."""
    if type(error).__name__ in ("InterfaceError", "OperationalError"):
        return _NO_CONNECTION_MESSAGE.match(str(error)) is not None
    return isinstance(error, OSError) and error.errno in _HOST_FAULT_ERRNOS


def _has_corrupt_cause(error: BaseException) -> bool:
    return any(map(_is_process_corrupt, _list_causes(error)))


def _is_process_corrupt(error: BaseException) -> bool:
    """Whether `error` shows that this process would fail all later requests."""
    futures = sys.modules.get("concurrent.futures")
    if futures is not None and isinstance(error, futures.BrokenExecutor):
        return True
    # Any other class may only quote a parameter, or another process's error.
    may_be_cuda_error = isinstance(error, RuntimeError) or type(error).__module__.startswith(
        ("onnxruntime.", "tensorflow.")
    )
    text = "".join(traceback.format_exception_only(error)) if may_be_cuda_error else ""
    return "cuda" in text.lower() and _STICKY_CUDA_MESSAGE.search(text) is not None


def _is_database_outage(error: BaseException) -> bool:
    """A driver's `OperationalError` also covers invalid statements, so its class does not tell."""
    sqlite3 = sys.modules.get("sqlite3")
    if sqlite3 is not None and isinstance(error, sqlite3.OperationalError):
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        return code in _SQLITE_OUTAGE_CODES or _SQLITE_OUTAGE_MESSAGE.match(str(error)) is not None
    if (type(error).__module__, type(error).__name__) in _LIBPQ_CONNECTION_CLASSES:
        return True
    try:
        states = [getattr(error, name, None) for name in ("sqlstate", "pgcode")]
    except Exception:
        # A class's own `__getattr__` may raise anything.
        return False
    return any(isinstance(state, str) and _OUTAGE_SQLSTATE.fullmatch(state) for state in states)


def _list_causes(error: BaseException) -> list[BaseException]:
    """Returns `error` and all the errors that it wraps, groups or was raised from."""
    causes = [error]
    for cause in causes:
        context = None if cause.__suppress_context__ else cause.__context__
        for value in (cause.__cause__, context, *cause.args, _parse_combined_errors(cause)):
            # An exception group has a list of errors as an argument.
            for item in value if isinstance(value, (list, tuple)) else [value]:
                if isinstance(item, BaseException) and all(item is not seen for seen in causes):
                    causes.append(item)
    return causes


def _parse_combined_errors(error: BaseException) -> list[OSError]:
    """If a name's addresses all fail, asyncio and uvloop keep only the text of each error."""
    if isinstance(error, OSError) and str(error).startswith("Multiple exceptions: "):
        return [OSError(int(code), "") for code in re.findall(r"\[Errno (\d+)\]", str(error))]
    return []


def _encode_outcome(outcome: object, is_shared: bool = False) -> bytes | Exception:
    """`is_shared` means that the process is running other requests too."""
    if not isinstance(outcome, Exception):
        try:
            return _encode_result(outcome)
        except Exception as error:
            outcome = error
    traceback.print_exception(outcome)
    # A crash can end in a saved error, which a handler's own `TransientError` must not. But each of
    # its retries would fail the requests that share the process, and a crash separates them.
    causes = _list_causes(outcome)
    is_declared_transient = any(isinstance(cause, TransientError) for cause in causes)
    if _has_corrupt_cause(outcome) and (is_shared or not is_declared_transient):
        # As after any crash, the node replaces the worker and runs the request once more.
        sys.stdout.flush()
        _exit_process("exiting, because later requests would fail too")
    # A traceback retains the handler's variables, which would count as buffers that it reuses.
    for cause in causes:
        BaseException.with_traceback(cause, None)
    return outcome


def _exit_process(reason: str) -> NoReturn:
    try:
        print(reason, file=sys.stderr, flush=True)
    finally:
        os._exit(1)


def _encode_result(result: object) -> bytes:
    if isinstance(result, (bytes, bytearray, memoryview)):
        return bytes(result)
    if isinstance(result, str):
        return result.encode()
    return _encode_value(result)


def _encode_value(value: object) -> bytes:
    try:
        text = _encode_json(value)
    except TypeError:
        text = _encode_json(_convert_keys(value))
    return (_MARKED_DECIMAL.sub(r"\1", text) if _DECIMAL_MARKER in text else text).encode()


def _encode_checkpoint(checkpoint: object) -> bytes | None:
    """Returns a field that gives a rerun the same values and types, or `None` to discard it."""
    if _is_json_tree(checkpoint):
        text = _encode_json(checkpoint)
        if len(text) > _MAX_CHECKPOINT_BYTES:
            raise ValueError(
                f"checkpoint must have at most {_MAX_CHECKPOINT_BYTES} bytes as JSON, "
                f"got {len(text)}"
            )
        # JSON joins adjacent surrogates.
        if "\\ud" not in text or json.loads(text) == checkpoint:
            return b'"checkpoint":%b' % text.encode()
    try:
        content = pickle.dumps(checkpoint, 5)
    except Exception as error:
        _log_once(f"discarding checkpoints that fail to pickle with {type(error).__name__}")
        return None
    if len(content) > _MAX_PICKLE_BYTES:
        _log_once(f"discarding checkpoints whose pickle exceeds {_MAX_PICKLE_BYTES} bytes")
        return None
    return b'"encoded_checkpoint":"%b"' % b64encode(content)


def _decode_checkpoint(fields: dict[str, Any]) -> object:
    """The host that has reported the checkpoint may have other versions of its libraries."""
    if "encoded_checkpoint" not in fields:
        return fields.get("checkpoint")
    try:
        return pickle.loads(b64decode(fields["encoded_checkpoint"]))
    except Exception as error:
        _log_once(f"discarding checkpoints that fail to unpickle with {type(error).__name__}")
        return None


def _is_json_tree(root: object) -> bool:
    """Whether `root` has only JSON's own types, and no list or dict in two positions."""
    container_ids: set[int] = set()
    values: list[Any] = [root]
    while values:
        if not _JSON_TYPES.issuperset(map(type, values)):
            return False
        dicts = [value for value in values if type(value) is dict]
        lists = [value for value in values if type(value) is list]
        expected_count = len(container_ids) + len(dicts) + len(lists)
        container_ids.update(map(id, dicts + lists))
        if len(container_ids) < expected_count or set(map(type, chain(*dicts))) - {str}:
            return False
        values = list(chain(*lists, *map(dict.values, dicts)))
    return True


@cache
def _log_once(message: str) -> None:
    print(message, file=sys.stderr)


def _convert_value(value: object) -> object:
    """Converts what ``json`` cannot encode. It has no way to emit digits, so they pass as text."""
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_DECIMAL_MARKER}{value}"
    return _convert_array(value)


def _convert_array(value: Any) -> object:
    """Returns `value.tolist()`, unless that may omit labels or units, such as a series' index."""
    if _is_plain_array(value) and type(converted := value.tolist()) is not type(value):
        return converted
    dtype = f" with dtype {value.dtype}" if hasattr(type(value), "dtype") else ""
    raise TypeError(
        f"{type(value).__name__}{dtype} is not JSON serializable; convert it to text, numbers, "
        "lists or dicts that keep its labels and units"
    )


def _is_plain_array(value: Any) -> bool:
    if not hasattr(value, "tolist"):
        return False
    if type(value).__module__.partition(".")[0] == "numpy":
        return value.dtype.kind not in "mM" and not value.dtype.names
    if type(value).__module__.partition(".")[0] == "pandas":
        pandas = sys.modules["pandas"]
        is_array = isinstance(value, (pandas.Index, pandas.api.extensions.ExtensionArray))
        has_level_names = isinstance(value, pandas.MultiIndex) and any(value.names)
        return is_array and not has_level_names and value.dtype.kind not in "mM"
    if hasattr(type(value), "__dlpack__"):
        # A framework's tensor. Another library's subclass of NumPy's array inherits that method.
        is_subclass = isinstance(value, getattr(sys.modules.get("numpy"), "ndarray", ()))
        return not is_subclass and not any(getattr(value, "names", ()))
    return type(value) in (array.array, memoryview)


def _convert_keys(value: object) -> object:
    """Converts NumPy keys, for which ``json`` has no hook."""
    if isinstance(value, dict):
        return {
            _convert_array(key) if hasattr(key, "tolist") else key: _convert_keys(item)
            for key, item in value.items()
        }
    return [_convert_keys(item) for item in value] if isinstance(value, (list, tuple)) else value


def _canonicalize_value(value: Any) -> Any:
    """Returns what a handler gets for a client's parameter. See reference/canonical-form.md."""
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, int):
        if not -(2**63) <= value < 2**64:
            raise ValueError(f"the integer parameter {value} is not from -2**63 to 2**64 - 1")
        return int(value)
    if isinstance(value, (float, Decimal)):
        return _canonicalize_number(
            Decimal(repr(float(value)) if isinstance(value, float) else value)
        )
    if isinstance(value, (bytes, bytearray)):
        return value.hex()
    if isinstance(value, (list, tuple)):
        return list(map(_canonicalize_value, value))
    if isinstance(value, Mapping):
        if not all(isinstance(key, str) for key in value):
            raise TypeError(f"the keys of parameters must be str, got {list(value)!r:.100}")
        keys = sorted(value, key=lambda key: (len(key.encode()), key.encode()))
        return {_canonicalize_value(key): _canonicalize_value(value[key]) for key in keys}
    if type(value).__module__.partition(".")[0] == "nearfield":
        # A `Blob`, a `Reference`, or a `Result`, which stands for its reference.
        return getattr(value, "reference", value).sha256
    return _canonicalize_value(_convert_array(value))


def _canonicalize_number(number: Decimal) -> int | float | Decimal:
    nearest = float(number)
    if not math.isfinite(nearest) or (number and not nearest):
        raise ValueError(f"the parameter {number} is out of the range of a float")
    if not number:
        return -0.0 if number.is_signed() else 0
    if -(2**63) <= number < 2**64 and number == int(number):
        return int(number)
    digit_count = len(bytes(number.as_tuple().digits).rstrip(b"\0"))
    if number in (Decimal(repr(nearest)), Decimal(f"{nearest:.{digit_count - 1}e}")):
        return -(2**63) if nearest == -(2**63) else nearest
    if digit_count > _MAX_DECIMAL_DIGITS:
        raise ValueError(f"the parameter {number} has over {_MAX_DECIMAL_DIGITS} digits")
    return Decimal(f"{number:.{digit_count - 1}e}")


def _parse_fraction(text: str) -> float | Decimal:
    """The node spells a float by its shortest digits, so any other spelling is an exact decimal."""
    nearest = float(text)
    if repr(nearest) == text or Decimal(repr(nearest)) == Decimal(text):
        return nearest
    return Decimal(text)


_DECIMAL_MARKER = os.urandom(16).hex()
_MARKED_DECIMAL = re.compile(f'"{_DECIMAL_MARKER}([^"]*)"')
_encode_json = json.JSONEncoder(
    allow_nan=False, separators=(",", ":"), default=_convert_value
).encode
# Unlike `decode`, this runs no regular expression. It also returns the end's offset.
_decode_json = json.JSONDecoder(parse_float=_parse_fraction).raw_decode


def _decode_header(line: str) -> Any:
    """Leaves out the parameters of a long line. The node writes them last."""
    if len(line) > _MAX_SHORT_LINE_LENGTH and (end := line.find('],"params":')) >= 0:
        line = line[:end] + "]}"
    return _decode_json(line)[0]


class _Blobs(dict[str, bytes]):
    """Finds a blob by any spelling of its digest that the node accepts."""

    def __missing__(self, digest: str) -> bytes:
        if not isinstance(digest, str) or digest == digest.lower():
            raise KeyError(digest)
        return self[digest.lower()]

    # Unlike those of `dict`, these go through `__missing__`.
    __contains__ = Mapping.__contains__
    get = Mapping.get  # type: ignore[assignment]


def _count_references(items: Mapping[int, object], key: int) -> int:
    return sys.getrefcount(items[key])


# The count of an object that only its dict refers to.
_SOLE_REFERENCE_COUNT = _count_references({0: object()}, 0)


class _ViewList:
    """The views of one extent that may be in use. One refers only to those before it.

    Any thread may add or drop a view at any time, so no key is used twice.
    """

    __slots__ = ("_keys", "_length_limit", "_views")

    def __init__(self, views: Iterable[memoryview]) -> None:
        self._views = dict(enumerate(views))
        self._keys = count(len(self._views))
        self._length_limit = _MIN_VIEW_LIMIT

    def add_view(self, view: memoryview) -> None:
        self._views[next(self._keys)] = view
        if len(self._views) > self._length_limit:
            for key in reversed(list(self._views)):
                self._drop_unused_view(key)
            self._length_limit = 2 * len(self._views) + _MIN_VIEW_LIMIT

    def drop_all_views(self) -> bool:
        """Stops at the first view that is in use. Returns whether no view is left."""
        return all(map(self._drop_unused_view, reversed(list(self._views)))) and not self._views

    def _drop_unused_view(self, key: int) -> bool:
        try:
            if _count_references(self._views, key) > _SOLE_REFERENCE_COUNT:
                return False
            del self._views[key]
        except KeyError:
            pass
        return True


class _SharedBlobs:
    """One request's blobs in the node's shared memory, or else the copies that have been made."""

    __slots__ = ("__weakref__", "contents", "views")

    def __init__(self, views: dict[str, memoryview]) -> None:
        self.contents: Mapping[str, bytes | memoryview] = views
        self.views = _ViewList(views.values())

    def copy_contents(self) -> dict[str, bytes]:
        self.contents = copies = {key: bytes(value) for key, value in self.contents.items()}
        return copies

    def get_view(self, digest: str) -> memoryview:
        content = self.contents[digest.lower() if isinstance(digest, str) else digest]
        if isinstance(content, bytes):
            return memoryview(content)
        # A slice refers only to its view's `obj`, and NumPy keeps only that `obj`. `PickleBuffer`
        # makes `content` the `obj` of `exporter`, whose slices then refer to a listed view too.
        exporter = memoryview(pickle.PickleBuffer(content))
        view = memoryview(pickle.PickleBuffer(exporter))
        self.views.add_view(exporter)
        self.views.add_view(view)
        return view


class _SharedRequest(Request):
    """A request that copies its blobs out of shared memory only if the handler reads `blobs`."""

    _shared_blobs: _SharedBlobs

    def __getattr__(self, name: str) -> Any:
        if name != "blobs":
            raise AttributeError(f"'Request' object has no attribute {name!r}")
        self.blobs = _Blobs(self._shared_blobs.copy_contents())
        return self.blobs

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "blobs": self.blobs, "_shared_blobs": None}

    def get_blob_view(self, digest: str) -> memoryview:
        if "blobs" in vars(self):
            return super().get_blob_view(digest)
        return self._shared_blobs.get_view(digest)


class _Extent:
    """The part of the shared memory that the node keeps unchanged for one request.

    Whatever reads a buffer holds a reference to its owner, though not always a buffer export.
    Weak references would show that too, but before Python 3.12.7 the cycle collector crashes on an
    exported view that only garbage refers to.
    """

    __slots__ = ("_blobs", "_views", "is_inherited")

    def __init__(self, blobs: _SharedBlobs) -> None:
        self._blobs = weakref.ref(blobs)
        self._views = blobs.views
        # A forked child has a view, and nothing tells this process when the child drops it.
        self.is_inherited = False

    def release(self) -> bool:
        """Gives a request that is still in use copies. Returns whether no view is left."""
        if blobs := self._blobs():
            blobs.copy_contents()
        return self._views.drop_all_views() and not self.is_inherited


class _SharedMemory:
    """The node's read-only arena, and the extents of it that this process may still read."""

    def __init__(self) -> None:
        self._arena = memoryview(b"")
        self._extents: dict[int, _Extent] = {}
        self._retained_ids: deque[int] = deque()
        os.register_at_fork(before=self._prepare_fork)

    def map_arena(self, descriptor: int) -> None:
        self._arena = memoryview(mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ))

    def open_blobs(self, request_id: int, headers: list[dict[str, Any]]) -> _SharedBlobs:
        arena = self._arena
        views = {blob["sha256"]: arena[blob["offset"] :][: blob["length"]] for blob in headers}
        blobs = _SharedBlobs(views)
        self._extents[request_id] = _Extent(blobs)
        return blobs

    def release_extent(self, request_id: int) -> bool:
        """Returns whether the node may reuse the request's extent."""
        extent = self._extents.get(request_id)
        if extent is None or extent.release():
            self._extents.pop(request_id, None)
            return True
        if not extent.is_inherited:
            self._retained_ids.append(request_id)
        return False

    def release_retained_extents(self, max_count: int) -> list[int]:
        """Checks up to `max_count` extents in turn. Returns the IDs of those that it releases."""
        extent_count = min(max_count, len(self._retained_ids))
        request_ids = [self._retained_ids.popleft() for _ in range(extent_count)]
        return list(filter(self.release_extent, request_ids))

    def has_retained_extents(self) -> bool:
        return bool(self._retained_ids)

    def _prepare_fork(self) -> None:
        for extent in list(self._extents.values()):
            extent.is_inherited = not extent.release()


def _raise_malloc_thresholds() -> None:
    """Keeps the heap pages of one batch's blobs for the next, which would fault each in again.

    Once glibc has freed a mapped block, it keeps twice that size of free heap. See mallopt(3).
    """
    bytes(_MALLOC_THRESHOLD_BYTES)


def _is_stdin_a_socket() -> bool:
    try:
        return stat.S_ISSOCK(os.fstat(_SOCKET_DESCRIPTOR).st_mode)
    except OSError:
        return False


@cache
def _take_socket() -> socket.socket:
    """Moves the node's socket away from stdin, where a subprocess would inherit and read it."""
    if not _is_stdin_a_socket():
        raise SystemExit(
            "stdin is not a compute node's socket: declare this script in a functions file with "
            'kind = "worker", and pass that file to `nearfield up --functions`'
        )
    node_socket = socket.socket(fileno=os.dup(_SOCKET_DESCRIPTOR))
    with open(os.devnull, "rb") as null_file:
        os.dup2(null_file.fileno(), _SOCKET_DESCRIPTOR)
    return node_socket


def _replace_socket(node_socket: socket.socket) -> socket.socket:
    """Gives the node a new socket, since a subprocess may predate this module and have the old."""
    own_end, node_end = socket.socketpair()
    with node_socket, node_end:
        socket.send_fds(node_socket, [b"\n"], [node_end.fileno(), own_end.fileno()])
    return own_end


@dataclass(slots=True)
class _RequestMessage:
    """A request as the node sent it. No handler gets a mutable part of it twice."""

    request_id: int
    line: str
    blobs: dict[str, bytes] | _SharedBlobs
    unused_params: dict[str, Any] | None
    traceparent: str | None
    checkpoint: Any


def _create_message(
    line: str, header: dict[str, Any], blobs: dict[str, bytes] | _SharedBlobs
) -> _RequestMessage:
    params, traceparent = header.get("params"), header.get("traceparent")
    return _RequestMessage(
        header["id"], line, blobs, params, traceparent, _decode_checkpoint(header)
    )


class _SendLock:
    """Gives a socket to one thread of this process and of its forked descendants."""

    def __init__(self, node_socket: socket.socket) -> None:
        self._socket = node_socket
        self._reset()
        os.register_at_fork(after_in_child=self._reset)

    def _reset(self) -> None:
        self._thread_lock = threading.Lock()
        self._thread_ids: set[int] = set()

    def is_interrupted(self) -> bool:
        """Whether the caller is a signal handler or a finalizer whose thread is sending."""
        return threading.get_ident() in self._thread_ids

    @contextmanager
    def acquire(self) -> Iterator[None]:
        try:
            self._thread_ids.add(threading.get_ident())
            with self._thread_lock:
                try:
                    # The kernel releases this lock if its process is killed.
                    fcntl.lockf(self._socket, fcntl.LOCK_EX)
                    yield
                finally:
                    fcntl.lockf(self._socket, fcntl.LOCK_UN)
        finally:
            self._thread_ids.discard(threading.get_ident())


_Stack = list[tuple[CodeType, object]]


class _ActivityMonitor:
    """Finds whatever could continue a request after its handler has failed.

    A handler can pass work to any thread, task, greenlet or process in ways that no hook sees. So
    each counts as active unless it waits in a thread pool, or where it waited before the first
    request.
    """

    def __init__(self, loops: Iterable[asyncio.AbstractEventLoop]) -> None:
        coroutines = [*_list_tasks(loops), *_find_instances(_GREENLET_CLASS)]
        self._idle_stacks = _read_thread_stacks() | _read_coroutine_stacks(coroutines)
        self._start_ticks = int(time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK"))
        # The PID and the inode in /proc of each process that predates the first request.
        self._old_processes: set[tuple[int, int]] = set()
        self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)

    def may_have_descendants(self) -> bool:
        """A child that has exited, such as a shell, may have left children of its own."""
        try:
            if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
                return True
        except ChildProcessError:
            if resource.getrusage(resource.RUSAGE_CHILDREN) == self._child_usage:
                return False
        try:
            ancestor_pids = _list_ancestors_to_reaper()
            # One scan misses the child of a process that exits during it.
            return any(self._scan_for_descendant(ancestor_pids) for _ in range(2))
        except OSError:
            return True

    def _scan_for_descendant(self, ancestor_pids: set[int]) -> bool:
        """An orphan is a child of an ancestor. An older one is the command's, as in a pipeline."""
        own_pids = {os.getpid(), *ancestor_pids}
        entries = (entry for entry in os.scandir("/proc") if entry.name.isdigit())
        processes = {(int(entry.name), entry.inode()) for entry in entries}
        self._old_processes &= processes
        for pid, inode in processes - self._old_processes:
            with suppress(FileNotFoundError, PermissionError, ProcessLookupError):
                status = _read_process_status(pid)
                is_old = 0 < status.start_ticks < self._start_ticks or pid in own_pids
                if is_old and status.parent_pid != os.getpid():
                    self._old_processes.add((pid, inode))
                elif status.is_alive and status.parent_pid in own_pids:
                    return True
        return False

    def find_active_threads(self) -> set[object]:
        thread_ids = self._sample_threads()
        # A thread that has just been given work looks idle while it waits for the GIL.
        time.sleep(_GIL_RELEASE_DURATION)
        return thread_ids | self._sample_threads()

    def _sample_threads(self) -> set[object]:
        runnable_ids = {thread.ident for thread in threading.enumerate() if _is_runnable(thread)}
        return {
            thread_id
            for thread_id, stack in _read_thread_stacks().items()
            if thread_id in runnable_ids or not self._is_stack_idle(thread_id, stack)
        }

    def _is_stack_idle(self, owner: object, stack: _Stack) -> bool:
        if stack == self._idle_stacks.get(owner):
            return True
        function_paths = (f"{code.co_filename}:{code.co_name}" for code, _ in stack)
        for path in function_paths:
            if path.endswith(_SCHEDULER_FUNCTIONS):
                return True
            if not _QUEUE_FUNCTION.search(path):
                break
        return False

    def is_task_idle(self, task: asyncio.Task[Any]) -> bool:
        return task in self._idle_stacks and self._idle_stacks[task] == _read_task_stack(task)

    def _select_active_coroutines(self, coroutines: Iterable[object]) -> set[object]:
        stacks = _read_coroutine_stacks(coroutines)
        return {key for key, stack in stacks.items() if not self._is_stack_idle(key, stack)}

    def wait_until_idle(self) -> bool:
        """Returns whether each other thread and coroutine has been idle, and no descendant runs."""
        thread_ids: set[object] = set(_read_thread_stacks())
        coroutines: set[object] = set()
        for index in range(_IDLE_CHECK_COUNT):
            # A greenlet that has just been given work looks idle until this one yields.
            if thread_ids or index or "greenlet" in sys.modules:
                time.sleep(_IDLE_CHECK_INTERVAL)
                thread_ids &= self.find_active_threads()
            coroutines = self._select_active_coroutines(coroutines)
            if thread_ids or coroutines or self.may_have_descendants():
                continue
            if not (coroutines := self._select_active_coroutines(_find_coroutines())):
                return True
        return False


@dataclass(slots=True)
class _ProcessStatus:
    is_alive: bool
    parent_pid: int
    start_ticks: int


def _read_process_status(pid: int) -> _ProcessStatus:
    """See proc_pid_stat(5). A process whose main thread has exited is shown as a zombie."""
    with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
        fields = file.read(4096).rpartition(b") ")[2].split(maxsplit=20)
    is_alive = fields[0] not in b"XZ" or int(fields[17]) > 1
    return _ProcessStatus(is_alive, parent_pid=int(fields[1]), start_ticks=int(fields[19]))


def _list_ancestors_to_reaper() -> set[int]:
    """Includes the reaper. Raises `OSError` if it is not visible, as in a PID namespace."""
    pids, pid = set(), os.getppid()
    while True:
        pids.add(pid)
        with open(f"/proc/{pid}/cmdline", "rb") as file:
            if file.read().split(b"\0")[1:2] == [_REAPER_SUBCOMMAND]:
                return pids
        pid = _read_process_status(pid).parent_pid


def _is_runnable(thread: threading.Thread) -> bool:
    try:
        with open(f"/proc/self/task/{thread.native_id}/stat", "rb") as file:
            return file.read().rpartition(b") ")[2].startswith(b"R")
    except OSError:
        return False


def _read_thread_stacks() -> dict[object, _Stack]:
    """Returns the position of each other thread, innermost first."""
    stacks: dict[object, _Stack] = {}
    for thread_id, top_frame in sys._current_frames().items():
        if top_frame.f_code is not _read_thread_stacks.__code__:
            stacks[thread_id] = _read_stack(top_frame)
    # A reference to this frame would be a cycle, which retains the callers' variables.
    del top_frame
    return stacks


def _read_task_stack(task: asyncio.Task[Any]) -> _Stack:
    stack: _Stack = []
    coroutine: Any = task.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        stack.append(_get_position(frame))
        coroutine = coroutine.cr_await
    return stack


def _read_stack(top_frame: FrameType) -> _Stack:
    return [_get_position(frame) for frame, _ in traceback.walk_stack(top_frame)]


def _get_position(frame: FrameType) -> tuple[CodeType, object]:
    """Specialization changes a call's `f_lasti` on Python 3.11, and a line may have two calls."""
    code, offset = frame.f_code, frame.f_lasti
    positions: Iterable[Any] = getattr(code, "co_positions", tuple)()
    position = next(islice(positions, max(offset, 0) // 2, None), [None])
    return code, offset if None in position else position


def _find_instances(*class_paths: tuple[str, str]) -> list[Any]:
    """Searches the heap for instances of the classes, by module and name, that are imported."""
    classes = tuple(
        filter(None, (getattr(sys.modules.get(module), name, None) for module, name in class_paths))
    )
    if not classes:
        return []
    # This runs no bytecode while the heap's list exists, so no other thread runs. One could not
    # resize a tuple that it is building while that list refers to the tuple.
    values, copies = tee(chain.from_iterable(starmap(gc.get_objects, [()])))
    return list(compress(values, map(issubclass, map(type, copies), repeat(classes))))


def _find_coroutines() -> list[Any]:
    """Returns the tasks of all event loops, and all greenlets. Neither library lists them."""
    return _find_instances(_TASK_CLASS, _GREENLET_CLASS)


def _list_tasks(loops: Iterable[asyncio.AbstractEventLoop]) -> set[asyncio.Task[Any]]:
    return {task for loop in loops for task in sys.modules["asyncio"].all_tasks(loop)}


def _read_coroutine_stacks(coroutines: Iterable[Any]) -> dict[object, _Stack]:
    """Returns the position of each task or greenlet that can continue."""
    stacks: dict[object, _Stack] = {}
    for coroutine in coroutines:
        if hasattr(coroutine, "gr_frame"):
            if (stack := _read_greenlet_stack(coroutine)) is not None:
                stacks[coroutine] = stack
            continue
        # A task whose constructor has failed has no loop.
        with suppress(RuntimeError):
            if not (coroutine.done() or coroutine.get_loop().is_closed()):
                stacks[coroutine] = _read_task_stack(coroutine)
    return stacks


def _read_greenlet_stack(greenlet: Any) -> _Stack | None:
    """Returns `None` for a greenlet that has ended, or is its thread's main or current one."""
    if greenlet.parent is None:
        return None
    if (top_frame := greenlet.gr_frame) is None:
        # For gevent, a greenlet is true once it is scheduled. For its base class, once it starts.
        has_started = sys.modules["greenlet"].greenlet.__bool__(greenlet)
        return [] if greenlet and not has_started else None
    return _read_stack(top_frame)


def _find_request_id(task: asyncio.Task[Any]) -> int | None:
    """Returns the request whose handler has created `task`. `get_context` needs Python 3.12."""
    contexts = (value for value in gc.get_referents(task) if isinstance(value, Context))
    return next(contexts, Context()).get(_REQUEST_ID)


class _Connection:
    """The worker's side of the protocol."""

    def __init__(self, node_socket: socket.socket, capabilities: list[str]) -> None:
        self._socket = _replace_socket(node_socket) if _IS_ON_NODE else node_socket
        # A library may have called socket.setdefaulttimeout, and an idle worker waits indefinitely.
        self._socket.settimeout(None)
        # Unlike `makefile`, this reads without running any Python code.
        self._reader = open(  # noqa: SIM115
            self._socket.fileno(), "rb", buffering=_READ_BUFFER_BYTES, closefd=False
        )
        self._poller = select.poll()
        self._poller.register(self._socket, select.POLLIN)
        # Any thread or forked child may report progress, even after the handler has returned.
        self._send_lock = _SendLock(self._socket)
        self._pid = os.getpid()
        self._messages: dict[int, _RequestMessage] = {}
        self._requests: dict[int, Request] = {}
        self._shared_memory = _SharedMemory()
        # A child's copy of `_requests` is current while its count equals the shared one.
        self._reply_count = 0
        self._shared_reply_count = memoryview(mmap.mmap(-1, 8)).cast("Q")
        self._next_step_report_time = 0.0
        # The search takes time, so it precedes `ready`.
        self.loops: set[asyncio.AbstractEventLoop] = set(_find_instances(_LOOP_CLASS))
        self._monitor: _ActivityMonitor | None = None
        self._has_unfinished_work = False
        # When the event loop last read from the socket.
        self.read_time = 0.0
        # The log then has a handler's last lines even if it crashes.
        if reconfigure := getattr(sys.stdout, "reconfigure", None):
            reconfigure(line_buffering=True)
        sys.stdout.flush()
        ready = {"type": "ready", "protocol": _PROTOCOL_VERSION} | dict.fromkeys(capabilities, True)
        # The arena's address space would count towards a limit.
        if resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY:
            ready["shared_memory"] = True
            _raise_malloc_thresholds()
        self._send_bytes(_encode_line(ready))

    def _send_bytes(self, content: bytes) -> None:
        """Writes all of `content`, or none of it and raises, or exits the process.

        The node would take the next message for the rest of a partial one. The socket may be
        non-blocking, as uvloop and gevent make it, and a signal handler may raise at any time.
        """
        descriptor, view = self._socket.fileno(), memoryview(content)
        written_counts: list[int] = []
        try:
            while (offset := sum(written_counts)) < len(content):
                try:
                    # An assignment would lose the count if a signal handler raised before it.
                    written_counts.extend(map(os.write, [descriptor], [view[offset:]]))
                except BlockingIOError:
                    poller = select.poll()
                    poller.register(descriptor, select.POLLOUT)
                    poller.poll()
        except BaseException:
            if 0 < sum(written_counts) < len(content):
                _exit_process("exiting, because an exception has interrupted a message")
            raise

    def _read_line(self) -> bytes | None:
        """Returns `None` at end of file. A non-blocking socket gives the line in parts."""
        parts = [self._reader.readline()]
        while not parts[-1].endswith(b"\n"):
            self._poller.poll()
            parts.append(self._reader.readline())
            if not parts[-1]:
                return None
        return b"".join(parts)

    def _read_bytes(self, length: int) -> bytes | None:
        """Returns `None` at end of file."""
        parts = [self._reader.read(length) or b""]
        while length := length - len(parts[-1]):
            self._poller.poll()
            parts.append(self._reader.read(length))
            if not parts[-1]:
                return None
        return b"".join(parts)

    def receive_batch(self) -> list[_RequestMessage]:
        """Returns no request at end of file."""
        if self._has_unfinished_work:
            # The node is about to kill this process, which must not begin the next request.
            _exit_process("exiting, because the work of a failed request may continue")
        batch: list[_RequestMessage] = []
        batch_size = 1
        self._wait_for_request()
        self._monitor = self._monitor or _ActivityMonitor(self.loops)
        while len(batch) < batch_size:
            if (line := self._read_line()) is None:
                return []
            text = line.decode()
            header = _decode_header(text)
            batch_size = header.get("batch_size", 1)
            if (blobs := self._receive_blobs(header["id"], header["blobs"])) is None:
                return []
            batch.append(_create_message(text, header, blobs))
        # The node reads no report until it has written the whole batch.
        for message in batch:
            self._add_message(message)
        self._next_step_report_time = time.monotonic() + _STEP_REPORT_INTERVAL
        return batch

    def _add_message(self, message: _RequestMessage) -> None:
        self._messages[message.request_id] = message
        if message.unused_params is None:
            message.unused_params = self._decode_params(message)

    async def receive_messages(
        self, on_request: Callable[[_RequestMessage], None], on_cancel: Callable[[int], None]
    ) -> None:
        """Returns at end of file. The loop only reads, since any thread may write to the socket."""
        import asyncio

        loop, stream = asyncio.get_running_loop(), asyncio.StreamReader(limit=sys.maxsize)
        loop.add_reader(self._socket, self._feed_stream, stream)
        try:
            while True:
                # The newline that carries an arena is no message.
                if (text := (await stream.readuntil()).decode()) == "\n":
                    continue
                header = _decode_header(text)
                if header.get("type") == "cancel":
                    on_cancel(header["id"])
                    continue
                blobs: dict[str, bytes] | _SharedBlobs
                if (headers := header["blobs"]) and "offset" in headers[0]:
                    blobs = self._shared_memory.open_blobs(header["id"], headers)
                else:
                    blobs = {
                        blob["sha256"]: await stream.readexactly(blob["length"]) for blob in headers
                    }
                message = _create_message(text, header, blobs)
                self._add_message(message)
                on_request(message)
                del header, blobs, message
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        finally:
            loop.remove_reader(self._socket)

    def _feed_stream(self, stream: asyncio.StreamReader) -> None:
        try:
            content, descriptors, _, _ = socket.recv_fds(self._socket, _READ_BUFFER_BYTES, 1)
            # The node sends an arena only while no request is in flight.
            for descriptor in descriptors:
                self._shared_memory.map_arena(descriptor)
                os.close(descriptor)
        except BlockingIOError:
            return
        except OSError as error:
            return stream.set_exception(error)
        self.read_time = time.monotonic()
        if content:
            stream.feed_data(content)
        else:
            stream.feed_eof()

    def _wait_for_request(self) -> None:
        """Maps each arena that the node sends meanwhile."""
        while True:
            # A blocked `read` would also wake when the node reads the last reply. The reader's
            # buffer is empty here, because the node sends nothing while a request is being read.
            self._poller.poll()
            if self._socket.recv(1, socket.MSG_PEEK) != b"\n":
                return
            _, (descriptor,), _, _ = socket.recv_fds(self._socket, 1, 1)
            self._shared_memory.map_arena(descriptor)
            os.close(descriptor)

    def _receive_blobs(
        self, request_id: int, headers: list[dict[str, Any]]
    ) -> dict[str, bytes] | _SharedBlobs | None:
        """Returns `None` at end of file."""
        if headers and "offset" in headers[0]:
            return self._shared_memory.open_blobs(request_id, headers)
        blobs = {}
        for blob in headers:
            if (content := self._read_bytes(blob["length"])) is None:
                return None
            blobs[blob["sha256"]] = content
        return blobs

    def create_request(self, message: _RequestMessage) -> Request:
        """Returns a request that shares no mutable object with an earlier one for `message`."""
        params, message.unused_params = message.unused_params, None
        if params is None:
            params = self._decode_params(message)
        on_progress = _ProgressSender(self.send_progress, message.request_id)
        request: Request
        if isinstance(message.blobs, _SharedBlobs):
            request = _SharedRequest(params, {}, on_progress, message.traceparent)
            del request.blobs
            request._shared_blobs = message.blobs
        else:
            request = Request(params, _Blobs(message.blobs), on_progress, message.traceparent)
        request.checkpoint, message.checkpoint = message.checkpoint, None
        self._requests[message.request_id] = request
        return request

    def _decode_params(self, message: _RequestMessage) -> Any:
        """Reports progress, since millions of fractions take seconds before a handler can."""
        report = _encode_line({"type": "progress", "id": message.request_id})
        fraction_count = 0

        def parse_fraction(text: str) -> float | Decimal:
            nonlocal fraction_count
            fraction_count += 1
            if fraction_count % _FRACTIONS_PER_REPORT == 0:
                with self._send_lock.acquire():
                    self._send_bytes(report)
            return _parse_fraction(text)

        fields = json.loads(message.line, parse_float=parse_fraction)
        message.checkpoint = _decode_checkpoint(fields)
        return fields["params"]

    def release_requests(self) -> None:
        """Drops the references to the parameters of a handler that has returned."""
        self._requests = dict.fromkeys(self._requests, Request({}))

    def send_handler_replies(self, outcomes: Mapping[int, bytes | Exception]) -> None:
        """Answers the requests of a handler that is not `async def`, and has returned."""
        assert self._monitor is not None
        transient_errors = {
            request_id: outcome
            for request_id, outcome in outcomes.items()
            if isinstance(outcome, Exception) and _is_transient(outcome)
        }
        if transient_errors and not self._has_unfinished_work:
            is_corrupt = any(map(_has_corrupt_cause, transient_errors.values()))
            self._has_unfinished_work = is_corrupt or not self._monitor.wait_until_idle()
        self.send_replies(outcomes, transient_errors if self._has_unfinished_work else ())

    def send_replies(
        self, outcomes: Mapping[int, bytes | Exception], unfinished_ids: Container[int]
    ) -> None:
        """Answers these requests in one write. Those in `unfinished_ids` end with this process."""
        if os.getpid() != self._pid:
            _exit_process("ending a forked child that has left the handler")
        # A request that nothing else refers to then needs no copy of its blobs.
        for request_id in outcomes:
            del self._requests[request_id]
            self._messages.pop(request_id).blobs = {}
        parts: list[bytes] = []
        if self._shared_memory.has_retained_extents():
            for request_id in self._shared_memory.release_retained_extents(2 * len(outcomes)):
                parts.append(b'{"type":"release","id":%d}\n' % request_id)
        for request_id, outcome in outcomes.items():
            is_retained = not self._shared_memory.release_extent(request_id)
            if isinstance(outcome, bytes):
                fields = (request_id, len(outcome), b',"retained":true' if is_retained else b"")
                parts += (b'{"type":"result","id":%d,"length":%d%b}\n' % fields, outcome)
            else:
                flags = {"retained": is_retained, "unfinished_work": request_id in unfinished_ids}
                parts.append(_encode_error(request_id, outcome, flags))
        sys.stdout.flush()
        with self._send_lock.acquire():
            self._reply_count += 1
            self._shared_reply_count[0] = self._reply_count
            self._send_bytes(b"".join(parts))

    def report_batch_step(self) -> None:
        """Counts a yielded result as progress of the batch."""
        if (now := time.monotonic()) >= self._next_step_report_time:
            self._next_step_report_time = now + _STEP_REPORT_INTERVAL
            self.send_progress(next(iter(self._requests)))

    def send_progress(
        self, request_id: int, fraction: float | None = None, checkpoint: bytes | None = None
    ) -> None:
        if self._send_lock.is_interrupted():
            return
        with self._send_lock.acquire():
            request = self._requests.get(request_id)
            if request is not None and self._reply_count == self._shared_reply_count[0]:
                message = {"type": "progress", "id": request_id, "fraction": fraction}
                message["heartbeat_ms"] = round(request.heartbeat_timeout * 1000)
                line = _encode_line(message)
                if checkpoint is not None:
                    line = b"%b,%b}\n" % (line[:-2], checkpoint)
                self._send_bytes(line)


class _Execution:
    """One request of an ``async def`` handler."""

    __slots__ = ("blocked_time", "is_stopping", "start_time", "task")
    task: asyncio.Task[None]

    def __init__(self, read_time: float, blocked_time: float) -> None:
        # The node counts from the read, and the loop may have been blocked since.
        self.start_time = read_time
        # The event loop's total at the start.
        self.blocked_time = blocked_time - (time.monotonic() - read_time)
        self.is_stopping = False


class _AsyncServer:
    """Runs each request as a task.

    A ``cancel`` line cancels only the request's task. The node withholds the reply until it has
    killed this process, which ends the request's threads, other tasks and child processes.
    """

    def __init__(
        self, connection: _Connection, handler: Callable[[Request], Awaitable[object]]
    ) -> None:
        import asyncio

        self._connection = connection
        self._handler = handler
        self._loop = asyncio.get_running_loop()
        # A later loop has a later thread, which counts as active.
        self._loops = {self._loop, *connection.loops}
        self._executions: dict[int, _Execution] = {}
        self._blocked_time = 0.0
        # When `_check_loop` is due, if it is scheduled.
        self._check_time: float | None = None
        self._server_task = asyncio.current_task()
        self._monitor: _ActivityMonitor | None = None
        self._activity: tuple[set[object], set[int]] = (set(), set())
        self._activity_time = 0.0
        self._has_descendants = False
        self._scan_time = 0.0

    async def serve(self) -> None:
        await self._connection.receive_messages(self._start_request, self._stop_request)

    def _start_request(self, message: _RequestMessage) -> None:
        if self._monitor is None:
            self._monitor = _ActivityMonitor(self._loops)
        if self._check_time is None:
            self._schedule_check()
        execution = _Execution(self._connection.read_time, self._measure_blocked_time())
        self._executions[message.request_id] = execution
        execution.task = self._loop.create_task(self._run_request(message, execution))

    def _stop_request(self, request_id: int) -> None:
        if execution := self._executions.get(request_id):
            execution.is_stopping = True
            # A task that is cancelled before its first step would never reply.
            self._loop.call_soon(execution.task.cancel)

    async def _run_request(self, message: _RequestMessage, execution: _Execution) -> None:
        import asyncio

        _REQUEST_ID.set(message.request_id)
        outcome: object
        try:
            outcome = await self._handler(self._connection.create_request(message))
        except asyncio.CancelledError:
            # Unless the node has asked for it, the handler has awaited a task that others share.
            outcome = TransientError("the handler's task was cancelled")
        except Exception as error:
            outcome = error
        except BaseException:
            # As in a plain handler, `SystemExit` and its like are a crash.
            traceback.print_exc()
            os._exit(1)
        if execution.is_stopping:
            outcome = self._create_stop_error(execution)
        else:
            outcome = _encode_outcome(outcome, is_shared=len(self._executions) > 1)
        unfinished_ids = []
        if isinstance(outcome, Exception) and not execution.is_stopping:
            unfinished_ids.append(message.request_id)
            with suppress(asyncio.CancelledError):
                if await self._wait_for_end(message.request_id, outcome):
                    unfinished_ids.clear()
        del self._executions[message.request_id]
        with suppress(ConnectionError):
            self._connection.send_replies({message.request_id: outcome}, unfinished_ids)

    async def _wait_for_end(self, request_id: int, error: Exception) -> bool:
        """Returns whether a failed request's work has ended, and this process is still usable.

        After a saved error, only the request's own tasks count. Otherwise a bad input would replace
        each worker that has a busy thread.
        """
        import asyncio

        assert self._monitor is not None
        if _has_corrupt_cause(error):
            return False
        is_transient = _is_transient(error)
        remaining: set[object] | None = None
        for _ in range(_IDLE_CHECK_COUNT):
            await asyncio.sleep(_IDLE_CHECK_INTERVAL)
            unattributed, active_request_ids = self._find_activity()
            if request_id in active_request_ids:
                continue
            if not is_transient:
                return True
            remaining = unattributed if remaining is None else remaining & unattributed
            if not remaining and not self._may_have_descendants():
                return True
        return False

    def _may_have_descendants(self) -> bool:
        """During an outage, many requests share one scan of the host's processes."""
        assert self._monitor is not None
        if time.monotonic() - self._scan_time >= _IDLE_CHECK_INTERVAL / 2:
            self._has_descendants = self._monitor.may_have_descendants()
            self._scan_time = time.monotonic()
        return self._has_descendants

    def _find_activity(self) -> tuple[set[object], set[int]]:
        """Returns the threads and tasks that may work for any request, and the requests with tasks.

        During an outage, many requests share one search.
        """
        assert self._monitor is not None
        if time.monotonic() - self._activity_time >= _IDLE_CHECK_INTERVAL / 2:
            self._activity_time = time.monotonic()
            unattributed, request_ids = self._activity = self._monitor.find_active_threads(), set()
            handler_tasks = {execution.task for execution in self._executions.values()}
            tasks = _list_tasks(loop for loop in self._loops if loop.is_running())
            for task in tasks - handler_tasks - {self._server_task}:
                if (request_id := _find_request_id(task)) in self._executions:
                    request_ids.add(request_id)
                elif not self._monitor.is_task_idle(task):
                    unattributed.add(task)
        return self._activity

    def _create_stop_error(self, execution: _Execution) -> Exception:
        blocked_time = self._measure_blocked_time() - execution.blocked_time
        if blocked_time > _MAX_BLOCKED_SHARE * (time.monotonic() - execution.start_time):
            return TransientError(
                f"the request exceeded max_runtime, but some handler blocked the event loop for "
                f"{blocked_time:.1f} s of it; use asyncio.to_thread for blocking calls"
            )
        return RuntimeError("the node has stopped the request")

    def _measure_blocked_time(self) -> float:
        """Returns by how much all checks together have been late."""
        assert self._check_time is not None
        return self._blocked_time + max(0.0, time.monotonic() - self._check_time)

    def _schedule_check(self) -> None:
        self._check_time = time.monotonic() + _LOOP_CHECK_INTERVAL
        self._loop.call_later(_LOOP_CHECK_INTERVAL, self._check_loop)

    def _check_loop(self) -> None:
        self._blocked_time, self._check_time = self._measure_blocked_time(), None
        if self._executions:
            self._schedule_check()


def _encode_error(request_id: int, error: Exception, flags: dict[str, bool]) -> bytes:
    # A message may quote a file name with lone surrogates, which the node's parser refuses.
    text = f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH]
    message = {"type": "error", "id": request_id, "message": text.encode(errors="replace").decode()}
    has_local_fault = any(map(_is_local_fault, _list_causes(error))) or _has_corrupt_cause(error)
    flags = flags | {"local_fault": has_local_fault, "transient": _is_transient(error)}
    return _encode_line(message | {name: True for name, is_set in flags.items() if is_set})


def _encode_line(message: Mapping[str, object]) -> bytes:
    return _encode_json(message).encode() + b"\n"


if _IS_ON_NODE and _is_stdin_a_socket():
    _take_socket()
