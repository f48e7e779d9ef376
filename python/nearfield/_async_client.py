"""The asyncio client."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Generator, Iterable
from concurrent.futures import Future
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, Literal, cast, overload
from weakref import WeakKeyDictionary

from ._client import DEFAULT_DEADLINE, BaseClient, Input, Options, Params, Priority
from ._native import Call, Notifier, Reference
from ._replies import Progress, Result, Status

if TYPE_CHECKING:
    from typing_extensions import Self


class _Dispatcher:
    """Wakes the tasks of one event loop when their calls have updates."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._notifier = Notifier()
        self._waiters: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self._notifier.fileno(), self._wake_waiters)

    async def wait_for_update(self, call: Call) -> Progress | Result | Status:
        key = id(call)
        while (update := call.poll_update(self._notifier, key)) is None:
            self._waiters[key] = asyncio.get_running_loop().create_future()
            try:
                await self._waiters[key]
            finally:
                del self._waiters[key]
        return update

    def _wake_waiters(self) -> None:
        for key in self._notifier.take_keys():
            waiter = self._waiters.get(key)
            if waiter is not None and not waiter.done():
                waiter.set_result(None)


_DISPATCHERS: WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = WeakKeyDictionary()


class _Closure:
    """Unlike a coroutine, this need not be awaited, and its creation needs no event loop."""

    def __init__(self, future: Future[None]) -> None:
        self._future = future

    def __await__(self) -> Generator[object, None, None]:
        return asyncio.wrap_future(self._future).__await__()


class AsyncClient(BaseClient):
    """An asyncio client. Pending calls share one connection and occupy no thread."""

    @overload
    async def call(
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
    async def call(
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

    async def call(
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
        """Like :meth:`Client.call`. Cancelling the task ends the wait, but no started execution."""
        options = Options(
            deadline, version, traceparent, priority, detach, content, upload_on_demand
        )
        call = self._start_call("call", function, params, options, blobs)
        result = cast("Result", await _wait_for_reply(call, on_progress))
        return result if content else Reference(result.content.decode())

    async def submit(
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
        """Like :meth:`Client.submit`."""
        options = Options(deadline, version, traceparent, priority)
        return await _wait_for_reply(self._start_call("submit", function, params, options, blobs))

    @overload
    async def lookup(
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
    async def lookup(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = ...,
        version: str | None = ...,
        traceparent: str | None = ...,
        content: Literal[False],
    ) -> Reference | Status: ...

    async def lookup(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = DEFAULT_DEADLINE,
        version: str | None = None,
        traceparent: str | None = None,
        content: bool = True,
    ) -> Result | Reference | Status:
        """Like :meth:`Client.lookup`."""
        options = Options(deadline, version, traceparent, content=content)
        reply = await _wait_for_reply(self._start_call("lookup", function, params, options))
        return reply if content or isinstance(reply, Status) else Reference(reply.content.decode())

    async def cancel(
        self,
        function: str,
        params: Params,
        *,
        deadline: float = DEFAULT_DEADLINE,
        version: str | None = None,
        traceparent: str | None = None,
    ) -> None:
        """Like :meth:`Client.cancel`."""
        await _wait_for_reply(
            self._start_call("cancel", function, params, Options(deadline, version, traceparent))
        )

    def close(self) -> Awaitable[None]:
        """Refuse new calls at once. Await the return value to wait for the pending ones."""
        return _Closure(self._refuse_new_calls().closure)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


async def _wait_for_reply(
    call_context: AbstractContextManager[Call],
    on_progress: Callable[[Progress], object] | None = None,
) -> Result | Status:
    with call_context as call:
        loop = asyncio.get_running_loop()
        if (dispatcher := _DISPATCHERS.get(loop)) is None:
            dispatcher = _DISPATCHERS[loop] = _Dispatcher(loop)
        while isinstance(update := await dispatcher.wait_for_update(call), Progress):
            if on_progress is not None:
                on_progress(update)
        return update
