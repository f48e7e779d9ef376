//! Limits the rate of a node's bulk data, and lowers it while packets queue on the way to a peer.
//!
//! TCP alone fills the bottleneck's queue, in which requests then wait. Like LEDBAT (RFC 6817), a sender
//! takes the rise of the round-trip time over its minimum as the delay in that queue.

use std::collections::HashMap;
use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::libc;

/// The queueing delay above which a sender slows down.
const TARGET_DELAY: Duration = Duration::from_millis(1);
/// A busy receiver may delay the acknowledgement of this many packets, so they show no queue.
const MAX_DELAYED_PACKETS: u32 = 2;
/// A sender adjusts its rate before each piece of this length.
pub(super) const PIECE_BYTES: usize = 64 << 10;
const RATE_INCREASE: f64 = 1.01;
const RATE_DECREASE: f64 = 0.9;
/// In bytes per second. The minimum lets a repair end on a network that requests saturate.
const INITIAL_RATE: f64 = 16e6;
const MIN_RATE: f64 = 1e6;
/// The minimum covers one to two of these, so that it follows a change of the route.
const BASE_PERIOD: Duration = Duration::from_secs(60);
/// A thread that has slept for too long makes up for at most this time.
const MAX_BURST: Duration = Duration::from_millis(4);

/// The latest smoothed round-trip times of one connection, newest first.
pub(super) type RoundTrips = [Duration; 3];

/// Shared by all bulk connections of a node.
pub struct BulkPacing {
    bytes_per_second: f64,
    /// When the node may send and receive its next frame.
    send_time: Mutex<Instant>,
    receive_time: Mutex<Instant>,
    paths: Mutex<HashMap<String, Path>>,
}

/// The sender's state for one peer, which outlasts a connection.
struct Path {
    rate: f64,
    /// The lowest round-trip times of the current and the previous period.
    base_delays: [Duration; 2],
    period_start: Instant,
}

impl Path {
    fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            base_delays: [Duration::MAX; 2],
            period_start: now,
        }
    }

    fn update_rate(
        &mut self,
        now: Instant,
        round_trips: RoundTrips,
        unacknowledged_count: u32,
        max_rate: f64,
    ) -> f64 {
        let [round_trip, previous, earlier] = round_trips;
        if now - self.period_start >= BASE_PERIOD {
            (self.base_delays, self.period_start) = ([round_trip, self.base_delays[0]], now);
        }
        self.base_delays[0] = self.base_delays[0].min(round_trip);
        let base_delay = self.base_delays[0].min(self.base_delays[1]);
        let has_queue = round_trip - base_delay > TARGET_DELAY.max(base_delay / 8)
            && unacknowledged_count > MAX_DELAYED_PACKETS;
        // The estimate falls while a queue drains, and after one late acknowledgement.
        let is_lasting = round_trip > previous.mul_f64(0.98) && previous > earlier.mul_f64(0.98);
        self.rate *= match (has_queue, is_lasting) {
            (false, _) => RATE_INCREASE,
            (true, false) => 1.0,
            (true, true) => RATE_DECREASE,
        };
        self.rate = self.rate.max(MIN_RATE).min(max_rate);
        self.rate
    }
}

impl BulkPacing {
    /// `bytes_per_second` limits each direction.
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second as f64,
            send_time: Instant::now().into(),
            receive_time: Instant::now().into(),
            paths: Mutex::default(),
        }
    }

    /// Also sets the rate at which the kernel spreads out the packets of `socket`.
    pub(super) fn wait_to_send(
        &self,
        peer_name: &str,
        socket: &TcpStream,
        round_trips: &mut RoundTrips,
        byte_count: usize,
    ) -> io::Result<()> {
        self.wait_for_turn(&self.send_time, byte_count);
        let (now, info) = (Instant::now(), read_tcp_info(socket)?);
        *round_trips = [
            Duration::from_micros(info.tcpi_rtt.into()),
            round_trips[0],
            round_trips[1],
        ];
        let rate = (self.paths.lock().expect("a panic aborts"))
            .entry(peer_name.into())
            .or_insert_with(|| Path::new(now))
            .update_rate(now, *round_trips, info.tcpi_unacked, self.bytes_per_second);
        set_socket_option(socket, libc::SO_MAX_PACING_RATE, rate as u64)
    }

    pub(super) fn wait_after_receive(&self, byte_count: usize) {
        self.wait_for_turn(&self.receive_time, byte_count);
    }

    fn wait_for_turn(&self, next_time: &Mutex<Instant>, byte_count: usize) {
        let now = Instant::now();
        let mut next_time = next_time.lock().expect("a panic aborts");
        let start_time = (*next_time).max(now - MAX_BURST);
        *next_time =
            start_time + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        drop(next_time);
        std::thread::sleep(start_time.saturating_duration_since(now));
    }
}

fn read_tcp_info(socket: &TcpStream) -> io::Result<libc::tcp_info> {
    // SAFETY: an all-zero `tcp_info` is valid, and the kernel writes at most `size` bytes of it.
    unsafe {
        let (mut info, mut size) = (
            std::mem::zeroed::<libc::tcp_info>(),
            size_of::<libc::tcp_info>() as _,
        );
        let (descriptor, value) = (socket.as_raw_fd(), (&raw mut info).cast());
        Errno::result(libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            value,
            &raw mut size,
        ))?;
        Ok(info)
    }
}

/// Linux acknowledges data that the application has yet to read at once only below the low-water mark. The
/// sender would take later acknowledgements for a queue in the network.
pub(super) fn set_receiver_busy(socket: &TcpStream, is_busy: bool) -> io::Result<()> {
    let low_water_mark: libc::c_int = if is_busy { libc::c_int::MAX } else { 1 };
    set_socket_option(socket, libc::SO_RCVLOWAT, low_water_mark)
}

fn set_socket_option<T>(socket: &TcpStream, name: libc::c_int, value: T) -> io::Result<()> {
    let (value, size) = ((&raw const value).cast(), size_of::<T>() as _);
    // SAFETY: `value` points to `size` bytes that outlive the call.
    Errno::result(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, name, value, size)
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_RATE: f64 = 250e6;

    /// Sends 2,000 pieces through a queue that drains at `capacity`. Returns the mean rate and the
    /// longest delay of the second half.
    fn simulate_bottleneck(path: &mut Path, capacity: f64, base_delay: Duration) -> (f64, f64) {
        const LENGTH: f64 = PIECE_BYTES as f64;
        let mut round_trips = RoundTrips::default();
        let (mut now, mut queued_bytes) = (path.period_start, 0f64);
        let (mut seconds, mut max_delay) = (0.0, 0f64);
        for index in 0..2000 {
            let delay = queued_bytes / capacity;
            round_trips.rotate_right(1);
            round_trips[0] = base_delay + Duration::from_secs_f64(delay);
            let interval = LENGTH / path.update_rate(now, round_trips, u32::MAX, MAX_RATE);
            queued_bytes = (queued_bytes + LENGTH - capacity * interval).max(0.0);
            now += Duration::from_secs_f64(interval);
            if index >= 1000 {
                (seconds, max_delay) = (seconds + interval, max_delay.max(delay));
            }
        }
        (1000.0 * LENGTH / seconds, max_delay)
    }

    #[test]
    fn the_rate_follows_the_spare_capacity_and_keeps_the_queue_short() {
        let mut path = Path::new(Instant::now());
        for capacity in [1e9, 100e6, 1e9] {
            let (rate, delay) =
                simulate_bottleneck(&mut path, capacity, Duration::from_micros(200));
            assert!(rate > 0.7 * capacity.min(MAX_RATE), "{rate} of {capacity}");
            assert!(delay < 0.003, "{delay} s at {capacity}");
        }
    }

    #[test]
    fn late_acknowledgements_of_a_few_packets_do_not_lower_the_rate() {
        let now = Instant::now();
        let mut path = Path::new(now);
        path.update_rate(now, [Duration::from_micros(20); 3], 0, MAX_RATE);
        let round_trips = [Duration::from_millis(5); 3];
        assert!(path.update_rate(now, round_trips, MAX_DELAYED_PACKETS, MAX_RATE) > INITIAL_RATE);
    }

    #[test]
    fn a_longer_route_is_no_queue_after_two_periods() {
        let mut path = Path::new(Instant::now());
        simulate_bottleneck(&mut path, 1e9, Duration::from_micros(200));
        let (rate, _) = (0..2)
            .map(|_| simulate_bottleneck(&mut path, 1e9, Duration::from_millis(5)))
            .collect::<Vec<_>>()[1];
        assert!(rate > 0.9 * MAX_RATE, "{rate}");
    }
}
