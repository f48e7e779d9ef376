//! The notification that keeps systemd from killing a node in the middle of its drain.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use nearfield_worker::NOTIFY_SOCKET_VARIABLE;

/// The time that a drain may take beyond its longest execution.
const DRAIN_MARGIN: Duration = Duration::from_secs(600);

/// The unit's `TimeoutStopSec` covers only the functions that were installed when it was generated.
/// The `sd-notify` crate is not used, because its 32-bit timeout ends at 71 minutes.
pub(crate) fn extend_stop_timeout(max_runtime: Duration) {
    let Some(path) = std::env::var_os(NOTIFY_SOCKET_VARIABLE) else {
        return;
    };
    let timeout = max_runtime.saturating_add(DRAIN_MARGIN);
    let message = format!("EXTEND_TIMEOUT_USEC={}", timeout.as_micros());
    let result =
        UnixDatagram::unbound().and_then(|socket| socket.send_to(message.as_bytes(), path));
    if let Err(error) = result {
        tracing::warn!(%error, "cannot extend the stop timeout of the systemd unit");
    }
}
