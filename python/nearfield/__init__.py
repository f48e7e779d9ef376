"""Call functions on a Nearfield network.

::

    import nearfield

    with nearfield.Client(["edge-0:6363", "edge-1:6363"]) as client:
        result = client.call("/port/ocr-container-id", params, deadline=2.0)
        print(result.parse_json()["container_id"])

:mod:`nearfield.worker` serves functions.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from ._replies import BusyError, CallError, Progress, Result, Status

__all__ = [
    "AsyncClient",
    "Blob",
    "BusyError",
    "CallError",
    "Client",
    "Progress",
    "Reference",
    "Result",
    "Status",
    "canonicalize",
]

if TYPE_CHECKING:
    from ._async_client import AsyncClient
    from ._client import Client
    from ._native import Blob, Reference, canonicalize
else:
    # Imported on first use, so that a worker process loads neither asyncio nor the native module.
    _LAZY_MODULES = {
        "AsyncClient": "._async_client",
        "Blob": "._native",
        "Client": "._client",
        "Reference": "._native",
        "canonicalize": "._native",
    }

    def __getattr__(name: str) -> object:
        if name not in _LAZY_MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(import_module(_LAZY_MODULES[name], __name__), name)

    def __dir__() -> list[str]:
        return __all__
