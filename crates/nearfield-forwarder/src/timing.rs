//! The forwarder's intervals and timeouts, and the relations between them.

use std::time::Duration;

use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::link::VERSION_TTL;

/// A next hop with entries pending is probed after this long without a reply, and is suspected after
/// at least as long again.
pub const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(80);

/// An edge router's next hop that owes a probe reply for this long gets no more attached inputs. If it resumes, it
/// pulls those of the requests that still have time.
pub const MAX_ATTACHING_SILENCE: Duration = Duration::from_millis(500);

/// A waiting device that has sent nothing for longer is asked for a blob only after the others. It
/// normally probes at least once per second, and two stalls of an upload take 2 s.
pub const DEVICE_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// A zone router describes its zone at most this often.
pub const ZONE_LOAD_INTERVAL: Duration = Duration::from_millis(200);

/// A router probes the next hop that has last confirmed its versions this often.
pub const VERSION_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Once its versions are this old, it probes all next hops.
pub const MAX_VERSION_AGE_WITH_ONE_PROBE: Duration = Duration::from_secs(2);

/// A frame that is read this soon after its arrival shows that the router has no backlog.
pub const MAX_PROMPT_READ_DELAY: Duration = Duration::from_millis(10);

/// A timer this late means that the router itself was not running.
pub const LATE_TIMER_THRESHOLD: Duration = Duration::from_millis(30);
/// How long the router then reads its sockets before it lets an entry time out.
pub const LATE_TIMER_GRACE: Duration = Duration::from_millis(50);

/// An edge router waits this much longer for progress, so that the zone router's failure notice,
/// which names the compute node, normally arrives first.
pub const EDGE_PROGRESS_MARGIN: Duration = Duration::from_millis(40);

/// For this long after a router starts or its routes change, a request without a route waits for
/// one, and it waits at most this long. That covers a neighbour's restart and the redial.
pub const ROUTE_TIMEOUT: Duration = Duration::from_millis(1500);

/// A zone router of a cluster with several sites probes the others this often.
pub const SITE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// It then ignores the routes of those that owe a probe reply for this long. A shorter cut fails no request.
pub const SITE_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// A draining zone router serves short requests for this long. Longer ones fail over when it exits.
pub const DRAIN_PERIOD: Duration = Duration::from_millis(500);

/// A draining edge router accepts requests for this long, in which a load balancer sees `/readyz` fail.
pub const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// The `retry_after_ms` of a busy reply from a full table.
pub const RETRY_AFTER_MS: u32 = 100;

// A failover may delay a request by 300 ms. Detection leaves 90 ms of that for the backlog of moved
// entries, and for a claim that meets the same silent node as a replica.
const _: () = assert!(2 * MIN_SILENCE_TIMEOUT.as_millis() <= 210);
// A request that has waited for a route still has time for its first progress report.
const _: () = assert!(2 * ROUTE_TIMEOUT.as_millis() <= PROGRESS_TIMEOUT.as_millis());
// After the loss of that next hop, the others have over a second to answer.
const _: () = assert!(
    MAX_VERSION_AGE_WITH_ONE_PROBE.as_millis() + 2 * VERSION_REFRESH_INTERVAL.as_millis()
        < VERSION_TTL.as_millis()
);
// A failure notice is at most 200 ms late.
const _: () = assert!(EDGE_PROGRESS_MARGIN.as_millis() + LATE_TIMER_GRACE.as_millis() < 200);

/// Returns how long before a device's deadline the edge sends `deadline-exceeded`, so that the
/// reply arrives in time.
#[inline]
pub fn get_deadline_margin(timeout: Duration) -> Duration {
    match timeout.as_secs() {
        0 => (timeout / 20).max(Duration::from_millis(2)),
        _ => Duration::from_millis(50),
    }
}
