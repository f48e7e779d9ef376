"""The records of a history, and their JSON Lines files. Times are seconds of `clock.Clock`."""

import gzip
import hashlib
import json
import os
import secrets
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, ClassVar, Protocol, TypeVar


@dataclass(slots=True)
class Call:
    """One HTTP request and everything that came back."""

    key: str  # The argument of `workload.build_request`.
    function: str
    digest: str
    edge: str
    deadline: float
    streamed: bool = False
    replayed: bool = False
    method: str = "call"  # Or "submit", "lookup" or "cancel".
    version: str = ""  # The version that the caller named, if any.
    detached: bool = False
    is_nested: bool = False  # A parent function sent it.
    content: bool = True  # Otherwise the reply is a reference.
    blob_defect: str = ""  # One of `client.BLOB_DEFECTS`, if the blobs differ from their digests.
    abandon_after: float = 0  # If set, the caller disconnects after this many seconds.
    device: str = ""  # A digest of the token.
    client_port: int = 0  # Identifies the connection in a packet capture.
    may_cancel_running: bool = False
    connected_at: float = 0  # When the client began to open the connection.
    sent_at: float = 0
    write_delay: float = 0  # From `sent_at` until the kernel had the request.
    ended_at: float = 0
    read_delay: float = 0  # How long the reply had been in the kernel at `ended_at`.
    # How long the client's own event loop was blocked in the call's last `client.LAG_WINDOW`.
    client_lag: float = 0
    # "result", a query's state, a documented error code, or one of the client's codes below.
    code: str = ""
    status: int = 0
    reply_count: int = 0
    retryable: bool = False
    message: str = ""
    # "FUNCTION VERSION DIGEST", as stated by the edge router.
    identity: str = ""
    execution_id: str = ""
    body_digest: str = ""
    reference: str = ""  # "SHA256/REFERENCE", as stated by the edge router.
    longest_silence: float = 0  # The longest interval without a progress event.
    silence_ended_at: float = 0
    silence_lag: float = 0  # As `client_lag`, for the `client.LAG_WINDOW` up to `silence_ended_at`.
    progressed_at: float = 0  # When the last progress event arrived.
    # The last fraction that exceeded its predecessor, and when it arrived.
    fraction: float = 0
    advanced_at: float = 0

    def get_request(self) -> str:
        """Returns the identity without its version, which a failure notice does not state."""
        return f"{self.function} {self.digest}"

    def has_transient_error(self) -> bool:
        return self.key.startswith("transient/") and TRANSIENT_LABEL in self.message

    def get_latency(self) -> float:
        """Returns the time from the request's write to the reply's arrival in the kernel."""
        return self.ended_at - self.read_delay - self.sent_at - self.write_delay


NOT_CONNECTED = "not-connected"
DISCONNECTED = "disconnected"
NO_REPLY = "no-reply"
MALFORMED = "malformed-reply"
ABANDONED = "abandoned"
# A transient error's message contains this, followed by the execution ID.
TRANSIENT_LABEL = "transient-failure="


@dataclass(slots=True)
class Start:
    """An execution's start. `identity` is computed from the input that the worker received."""

    execution_id: str
    identity: str
    executor: str  # One process of one compute node.
    time: float
    worker: str = ""  # One process of one function.
    batch_size: int = 1
    model: str = ""  # The content of the worker's model file, if it has one.

    def get_request(self) -> str:
        function, _, digest = self.identity.split()
        return f"{function} {digest}"


@dataclass(slots=True)
class Stall:
    """An execution's last progress report before it deliberately stops reporting."""

    execution_id: str
    time: float
    duration: float


@dataclass(slots=True)
class Finish:
    execution_id: str
    body_digest: str
    time: float
    error: str = ""  # "saved" or "transient", unless the execution returned a result.
    exhausted_child: str = ""  # The key of its nested call that got `attempts-exhausted`.


@dataclass(slots=True)
class Heartbeat:
    """When a worker last saw its executor alive, and for how long it has run without it."""

    executor: str
    alive_at: float
    orphaned_for: float = 0
    spawned_at: float = 0  # When the executor's process started.
    existed_at: float = 0  # When it last had not exited; after `alive_at` if SIGKILL was pending.
    worker: str = ""
    function: str = ""
    node: str = ""


@dataclass(slots=True)
class ProcessExit:
    """Another process saw at `time` that `process` had exited, or had SIGKILL pending."""

    process: str  # The name of a worker or an executor.
    time: float


@dataclass(slots=True)
class EdgeExit:
    """A process of the edge router with the HTTP address `edge` had been replaced at `time`."""

    edge: str
    time: float


@dataclass(slots=True)
class Isolation:
    """The interval in which the audit cut `node` off from all others."""

    node: str
    started_at: float
    ended_at: float


@dataclass(slots=True)
class WorkerFault:
    """The audit's SIGKILL for a worker, or its SIGSTOP for `stop_duration` seconds."""

    worker: str
    function: str
    time: float
    stop_duration: float = 0


@dataclass(slots=True)
class Removal:
    """One invocation of `delete` or `reset`. A repeated `delete` ends when one succeeds."""

    command: str
    function: str
    digest: str  # Empty if the command selects the outcomes of all parameters.
    started_at: float
    ended_at: float
    has_failed: bool = False  # It may have taken effect, but promises nothing.


@dataclass(slots=True)
class Deployment:
    """The content of the model file with which a version was first deployed."""

    function: str
    version: str
    model: str


@dataclass(slots=True)
class Phase:
    """What the operator does from `time` until the next phase."""

    name: str
    time: float
    healthy: bool = False  # No fault is active or being recovered from; drains are allowed.
    overloaded: bool = False  # The load exceeds the capacity, so new work may be refused.
    stopped_edges: Sequence[str] = ()  # The edge routers that stop, each at most once.
    version: str = ""  # The short function's active version, or "" during a switch.
    # The documented effects of the phase's fault. Times are in seconds after `time`.
    no_reruns: bool = False
    rerun_within: float | None = None
    available_after: float | None = None


@dataclass(slots=True)
class Probe:
    """One observation with a single documented value."""

    topic: str
    name: str
    expected: str
    actual: str
    # If a request that had to run got `attempts-exhausted`: "FUNCTION DIGEST", and when.
    exhausted_request: str = ""
    exhausted_at: float = 0


def build_state_probe(name: str, is_reached: bool) -> Probe:
    """`name` describes the state that a scenario must reach, with the measured values."""
    return Probe("state", name, "reached", "reached" if is_reached else "not reached")


@dataclass(slots=True)
class ProbeAttempt:
    """The start of a probe's execution. It is recorded again after a transient error."""

    request: str  # "FUNCTION DIGEST"
    executor: str
    time: float
    worker: str = ""  # Empty for a program.
    has_transient_error: bool = False


@dataclass(slots=True)
class ThreadTime:
    """The CPU time that an executor's I/O threads have used so far."""

    executor: str
    seconds: float


@dataclass(slots=True)
class LinkSample:
    """The cumulative counters of one end of a TCP link, read between the two times."""

    process: str  # An edge router's HTTP address; for other nodes, as `Start.executor`.
    local_address: str
    remote_address: str
    started_at: float
    ended_at: float
    written_bytes: int  # Accepted by the kernel from the process.
    received_bytes: int  # Received in order by the kernel, including unread bytes.
    retransmitted_bytes: int
    is_replica_link: bool = False  # Both ends are compute nodes; otherwise one is a zone router.
    window_limited_for: float = 0  # Seconds in which the peer's receive window blocked sending.


class Record(Protocol):
    """Any dataclass of JSON values. Its class name is the prefix of its files."""

    __dataclass_fields__: ClassVar[dict[str, Any]]


RecordType = TypeVar("RecordType", bound=Record)


def compute_body_digest(body: bytes) -> str:
    return hashlib.sha256(body).hexdigest()[:16]


def encode_record(record: Record) -> bytes:
    values = {
        field.name: round(value, 5) if isinstance(value, float) else value
        for field in fields(record)
        if (value := getattr(record, field.name)) != field.default
    }
    return json.dumps(values, separators=(",", ":")).encode()


class Recorder:
    """Writes unbuffered, so that a record survives SIGKILL. Each instance has its own files."""

    def __init__(self, history_directory: Path) -> None:
        history_directory.mkdir(parents=True, exist_ok=True)
        self._directory = history_directory
        self._suffix = secrets.token_hex(6)
        self._descriptors: dict[str, int] = {}

    def append_record(self, record: Record) -> None:
        os.write(self._open_file(record, os.O_APPEND), encode_record(record) + b"\n")

    def replace_record(self, record: Heartbeat) -> None:
        os.pwrite(self._open_file(record, 0), encode_record(record).ljust(511) + b"\n", 0)

    def _open_file(self, record: Record, flags: int) -> int:
        """Returns a descriptor that stays open until the process exits."""
        name = type(record).__name__.lower()
        if name not in self._descriptors:
            path = self._directory / f"{name}-{self._suffix}.jsonl"
            self._descriptors[name] = os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o644)
        return self._descriptors[name]


def read_records(directory: Path, record_type: type[RecordType]) -> Iterator[RecordType]:
    """Reads plain and gzipped files at any depth, skipping an incomplete last line."""
    for path in sorted(directory.rglob(f"{record_type.__name__.lower()}-*.jsonl*")):
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
            for line in file:
                if line.endswith("\n"):
                    yield record_type(**json.loads(line))
