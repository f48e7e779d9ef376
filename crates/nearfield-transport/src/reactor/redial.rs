//! The delay between two dials of one peer.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(250);

pub(super) struct RedialBackoff {
    delay: Duration,
    dial_start: Instant,
    logged_error: Option<io::ErrorKind>,
}

impl RedialBackoff {
    pub fn new() -> Self {
        Self {
            delay: MIN_REDIAL_DELAY,
            dial_start: Instant::now(),
            logged_error: None,
        }
    }

    /// `outcome` is `Ok` if the connection had opened.
    pub async fn wait_after_dial(&mut self, peer: &str, address: &str, outcome: io::Result<()>) {
        if outcome.is_ok() && self.dial_start.elapsed() > MAX_REDIAL_DELAY {
            *self = Self::new();
        }
        if let Err(error) = outcome
            && self.delay == MAX_REDIAL_DELAY
            && self.logged_error.replace(error.kind()) != Some(error.kind())
        {
            tracing::warn!(peer, address, %error, "cannot connect; retrying");
        }
        // Jitter keeps the peers of a restarted node from dialing it in step.
        sleep(self.delay.mul_f64(rand::random_range(0.5..=1.0))).await;
        self.delay = (self.delay * 2).min(MAX_REDIAL_DELAY);
        self.dial_start = Instant::now();
    }
}
