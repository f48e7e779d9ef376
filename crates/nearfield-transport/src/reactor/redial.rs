//! The delay between two dials of one peer.

use std::io;
use std::time::Duration;

use nearfield_wire::Role;
use nearfield_wire::limits::{FIRST_PROMPT_REDIAL_PERIOD, PROMPT_REDIAL_PERIOD, get_redial_spread};
use tokio::time::{Instant, sleep};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(250);

pub(super) struct RedialBackoff {
    delay: Duration,
    dial_start: Instant,
    logged_error: Option<io::ErrorKind>,
    /// Later dials are spread. `None` on routers and devices, whose requests may await the link.
    prompt_until: Option<Instant>,
}

impl RedialBackoff {
    pub fn new(role: Role) -> Self {
        Self {
            delay: MIN_REDIAL_DELAY,
            dial_start: Instant::now(),
            logged_error: None,
            prompt_until: (role.is_member()).then(|| Instant::now() + FIRST_PROMPT_REDIAL_PERIOD),
        }
    }

    /// `outcome` is `Ok` if the connection had opened.
    pub async fn wait_after_dial(&mut self, peer: &str, address: &str, outcome: io::Result<()>) {
        if outcome.is_ok() && self.dial_start.elapsed() > MAX_REDIAL_DELAY {
            (self.delay, self.logged_error) = (MIN_REDIAL_DELAY, None);
        }
        let spread = self.update_spread(Instant::now(), &outcome);
        if let Err(error) = outcome
            && self.delay == MAX_REDIAL_DELAY
            && self.logged_error.replace(error.kind()) != Some(error.kind())
        {
            tracing::warn!(peer, address, %error, "cannot connect; retrying");
        }
        // Jitter keeps the peers of a restarted node from dialing it in step.
        sleep(self.delay.mul_f64(rand::random_range(0.5..=1.0)) + spread.mul_f64(rand::random()))
            .await;
        self.delay = (self.delay * 2).min(MAX_REDIAL_DELAY);
        self.dial_start = Instant::now();
    }

    /// Returns the upper bound of the random delay that is added before the next dial.
    fn update_spread(&mut self, now: Instant, outcome: &io::Result<()>) -> Duration {
        if !outcome.as_ref().is_err_and(is_unreachable) {
            self.prompt_until = self.prompt_until.map(|_| now + PROMPT_REDIAL_PERIOD);
        }
        (self.prompt_until).map_or(Duration::ZERO, |time| get_redial_spread(now - time))
    }
}

fn is_unreachable(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(
        error.kind(),
        TimedOut | HostUnreachable | NetworkUnreachable
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_dials_of_a_compute_node_to_a_long_unreachable_host_are_spread() {
        use io::ErrorKind::{ConnectionRefused, TimedOut};
        let (mut node, mut edge) = (
            RedialBackoff::new(Role::Compute),
            RedialBackoff::new(Role::Edge),
        );
        let start = Instant::now();
        for (seconds, kind, expected_seconds) in [
            (0, TimedOut, 0),
            (2, TimedOut, 2),
            (60, TimedOut, 4),
            (61, ConnectionRefused, 0),
            (68, TimedOut, 0),
            (69, TimedOut, 2),
        ] {
            let (now, outcome) = (start + Duration::from_secs(seconds), Err(kind.into()));
            assert_eq!(
                node.update_spread(now, &outcome).as_secs(),
                expected_seconds
            );
            assert_eq!(edge.update_spread(now, &outcome), Duration::ZERO);
        }
    }
}
