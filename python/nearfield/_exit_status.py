"""The exit status of a function's program that a failed call has ended."""

import functools
import sys
from types import TracebackType

from ._replies import CallError

_TRANSIENT_EXIT_STATUS = 75


@functools.cache
def install_exception_hook() -> None:
    """Make an uncaught retryable CallError a transient failure of the program.

    The node cannot see a call that fails before it is sent, and would save the program's error.
    """
    previous_hook = sys.excepthook

    def handle_exception(
        error_type: type[BaseException], error: BaseException, traceback: TracebackType | None
    ) -> None:
        from .worker import _list_causes

        previous_hook(error_type, error, traceback)
        if any(isinstance(cause, CallError) and cause.retryable for cause in _list_causes(error)):
            sys.exit(_TRANSIENT_EXIT_STATUS)

    sys.excepthook = handle_exception
