"""The blocking client, and what it shares with the asyncio client."""

from __future__ import annotations

import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, InvalidStateError
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, cast, overload

from ._exit_status import install_exception_hook
from ._native import Blob, Call, Reference, read_data_directory
from ._native import Client as NativeClient
from ._replies import Progress, Result, Status

if TYPE_CHECKING:
    from typing_extensions import Self

Params = Mapping[str, Any] | str | bytes
Input = Blob | bytes | Reference | Result
Priority = Literal["high", "normal", "low"]
DEFAULT_DEADLINE = 120.0


class Options(NamedTuple):
    """The options of a request, as the native module reads them."""

    deadline: float
    version: str | None
    traceparent: str | None
    priority: Priority = "normal"
    detach: bool = False
    content: bool = True
    upload_on_demand: bool = False


class _ProcessClient:
    """A client's connection and pending calls in one process."""

    def __init__(self, native_client: NativeClient | None) -> None:
        self._native_client = native_client
        self._thread_ids: dict[object, int] = {}
        # Completes once the client is closed and has no call. A running future cannot be cancelled.
        self.closure: Future[None] = Future()
        self.closure.set_running_or_notify_cancel()

    @contextmanager
    def register_call(self) -> Iterator[NativeClient]:
        key = object()
        try:
            self._thread_ids[key] = threading.get_ident()
            if (native_client := self._native_client) is None:
                raise RuntimeError("the client is closed")
            yield native_client
        finally:
            self._thread_ids.pop(key, None)
            self._update_closure()

    def has_call_in_current_thread(self) -> bool:
        return threading.get_ident() in self._thread_ids.copy().values()

    def close(self) -> None:
        self._native_client = None
        self._update_closure()

    def _update_closure(self) -> None:
        if self._native_client is None and not self._thread_ids:
            with suppress(InvalidStateError):
                self.closure.set_result(None)


class BaseClient:
    """One device's connection to the network."""

    def __init__(
        self,
        edges: str | Iterable[str],
        *,
        ca_file: str | os.PathLike[str] | None = None,
        token: str | None = None,
        silence_timeout: float = 0.2,
    ) -> None:
        """Start connecting in the background.

        :param edges: the ``HOST:PORT`` of each edge router's NDN listener, in order of preference.
        :param ca_file: the cluster's CA certificate. With it, the client uses TLS.
        :param token: the device's token, required with ``ca_file``.
        :param silence_timeout: seconds of silence after which calls move to the next edge router.
        """
        credentials = None
        if ca_file is not None and token is not None:
            credentials = (Path(ca_file).read_text(encoding="utf-8"), token)
        elif ca_file is not None or token is not None:
            raise ValueError("ca_file and token must be given together")
        addresses = [edges] if isinstance(edges, str) else list(edges)
        self._arguments = (addresses, credentials, silence_timeout)
        # Keyed by process ID, because a forked child does not inherit the client's thread.
        self._clients = {os.getpid(): _ProcessClient(NativeClient(*self._arguments))}
        self._is_closed = False

    @classmethod
    def from_data_directory(cls, data_directory: str | os.PathLike[str] = "nearfield-data") -> Self:
        """Connect to the local cluster that ``nearfield up`` started.

        After ``up --secure``, this uses the call-only token in the directory's ``credentials``.
        """
        edges, ca_file, token = read_data_directory(data_directory)
        return cls(edges, ca_file=ca_file, token=token)

    @classmethod
    def from_environment(cls) -> Self:
        """Connect from inside a function, with the call-only credentials that its node provides."""
        if "NEARFIELD_EDGES" not in os.environ:
            raise RuntimeError(
                "NEARFIELD_EDGES is not set: a compute node sets it for its functions"
            )
        if "NEARFIELD_FUNCTION" in os.environ:
            install_exception_hook()
        return cls(
            os.environ["NEARFIELD_EDGES"].split(","),
            ca_file=os.environ.get("NEARFIELD_CA_FILE"),
            token=os.environ.get("NEARFIELD_TOKEN"),
        )

    def _refuse_new_calls(self) -> _ProcessClient:
        self._is_closed = True
        own_client = self._get_process_client()
        for client in list(self._clients.values()):
            client.close()
        return own_client

    def _get_process_client(self) -> _ProcessClient:
        pid = os.getpid()
        if pid not in self._clients:
            native_client = None if self._is_closed else NativeClient(*self._arguments)
            self._clients.setdefault(pid, _ProcessClient(native_client))
        return self._clients[pid]

    @contextmanager
    def _start_call(
        self,
        method: str,
        function: str,
        params: Params,
        options: Options,
        blobs: Iterable[Input] = (),
    ) -> Iterator[Call]:
        with self._get_process_client().register_call() as client:
            call = client.start_call(method, function, params, list(blobs), options)
            try:
                yield call
            finally:
                call.cancel()


class Client(BaseClient):
    """A blocking client. Any number of threads may share it."""

    @overload
    def call(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = ...,
        blobs: Iterable[Input] = ...,
        on_progress: Callable[[Progress], object] | None = ...,
        priority: Priority = ...,
        detach: bool = ...,
        version: str | None = ...,
        traceparent: str | None = ...,
        upload_on_demand: bool = ...,
        content: Literal[True] = ...,
    ) -> Result: ...

    @overload
    def call(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = ...,
        blobs: Iterable[Input] = ...,
        on_progress: Callable[[Progress], object] | None = ...,
        priority: Priority = ...,
        detach: bool = ...,
        version: str | None = ...,
        traceparent: str | None = ...,
        upload_on_demand: bool = ...,
        content: Literal[False],
    ) -> Reference: ...

    def call(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = DEFAULT_DEADLINE,
        blobs: Iterable[Input] = (),
        on_progress: Callable[[Progress], object] | None = None,
        priority: Priority = "normal",
        detach: bool = False,
        version: str | None = None,
        traceparent: str | None = None,
        upload_on_demand: bool = False,
        content: bool = True,
    ) -> Result | Reference:
        """Return the result of ``function`` for ``params``.

        :param params: a mapping, JSON text, or JSON or CBOR bytes.
        :param deadline: the seconds within which the call returns or raises.
        :param blobs: content that ``params`` names by its SHA-256. A ``Reference`` or a ``Result``
            is not uploaded: the executor reads it from the cluster's storage.
        :param on_progress: called in this thread with each progress report.
        :param priority: the order of service under contention. ``high`` needs a token right.
        :param detach: keep the work queued after this call has ended without a result.
        :param version: a deployed version, which need not be active.
        :param traceparent: a W3C trace context, for the request log and the function.
        :param upload_on_demand: upload small blobs only when needed, for one more round trip.
        :param content: with ``False``, leave the result in the cluster and return its reference.
        :raises BusyError: if the network has no capacity for the call.
        :raises CallError: for any other reply than a result.
        """
        options = Options(
            deadline, version, traceparent, priority, detach, content, upload_on_demand
        )
        call = self._start_call("call", function, params, options, blobs)
        result = cast("Result", _wait_for_reply(call, on_progress))
        return result if content else Reference(result.content.decode())

    def submit(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = DEFAULT_DEADLINE,
        blobs: Iterable[Input] = (),
        priority: Priority = "normal",
        version: str | None = None,
        traceparent: str | None = None,
    ) -> Result | Status:
        """Start a job that survives a node's crash. :meth:`lookup` later returns its result.

        Return its state and version once two replicas hold the request and its inputs, or else
        its result. The arguments are those of :meth:`call`; ``deadline`` limits only the wait.

        :raises BusyError: if the network has no capacity for the job.
        :raises CallError: with the saved error, or if the job was not confirmed.
        """
        options = Options(deadline, version, traceparent, priority)
        return _wait_for_reply(self._start_call("submit", function, params, options, blobs))

    @overload
    def lookup(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = ...,
        version: str | None = ...,
        traceparent: str | None = ...,
        content: Literal[True] = ...,
    ) -> Result | Status: ...

    @overload
    def lookup(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = ...,
        version: str | None = ...,
        traceparent: str | None = ...,
        content: Literal[False],
    ) -> Reference | Status: ...

    def lookup(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = DEFAULT_DEADLINE,
        version: str | None = None,
        traceparent: str | None = None,
        content: bool = True,
    ) -> Result | Reference | Status:
        """Return the saved result, or the state of pending work. It never starts work.

        :raises CallError: with the saved error, or with the code ``not-found``.
        """
        options = Options(deadline, version, traceparent, content=content)
        reply = _wait_for_reply(self._start_call("lookup", function, params, options))
        return reply if content or isinstance(reply, Status) else Reference(reply.content.decode())

    def cancel(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = DEFAULT_DEADLINE,
        version: str | None = None,
        traceparent: str | None = None,
    ) -> None:
        """Cancel pending work. Its callers get the error ``cancelled``.

        :raises CallError: with ``not-found`` if no work is pending, and with ``forbidden`` if it is
            running or has another caller, unless the token has that right.
        """
        _wait_for_reply(
            self._start_call("cancel", function, params, Options(deadline, version, traceparent))
        )

    def close(self) -> None:
        """Refuse new calls, wait for the pending ones, and close the connection.

        Inside a call, as from ``on_progress`` or a signal handler, it does not wait.
        """
        client = self._refuse_new_calls()
        if not client.has_call_in_current_thread():
            client.closure.result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def _wait_for_reply(
    call_context: AbstractContextManager[Call],
    on_progress: Callable[[Progress], object] | None = None,
) -> Result | Status:
    with call_context as call:
        while isinstance(update := call.wait_for_update(), Progress):
            if on_progress is not None:
                on_progress(update)
        return update
