from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import Any, final

from ._client import Options
from ._replies import Progress, Result, Status

@final
class Blob:
    def __new__(cls, content: bytes | bytearray) -> Blob: ...
    @property
    def sha256(self) -> str: ...

@final
class Reference:
    def __new__(cls, text: str) -> Reference: ...
    @staticmethod
    def _from_content(
        function: str, version: str, parameters_digest: bytes, content: bytes
    ) -> Reference: ...
    @property
    def sha256(self) -> str: ...
    @property
    def length(self) -> int: ...
    @property
    def function(self) -> str: ...
    @property
    def version(self) -> str: ...

@final
class Notifier:
    def fileno(self) -> int: ...
    def take_keys(self) -> list[int]: ...

@final
class Call:
    def wait_for_update(self) -> Progress | Result | Status: ...
    def poll_update(self, notifier: Notifier, key: int) -> Progress | Result | Status | None: ...
    def cancel(self) -> None: ...

@final
class Client:
    def __new__(
        cls, edges: list[str], credentials: tuple[str, str] | None, silence_timeout: float
    ) -> Client: ...
    def start_call(
        self,
        method: str,
        function: str,
        params: Mapping[str, Any] | str | bytes,
        blobs: list[Blob | bytes | Reference | Result],
        options: Options,
    ) -> Call: ...

def canonicalize(params: Mapping[str, Any] | str | bytes) -> bytes: ...
def read_data_directory(path: str | PathLike[str]) -> tuple[list[str], Path | None, str | None]: ...
