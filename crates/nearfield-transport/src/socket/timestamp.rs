//! Converts the kernel's receive timestamps, which are on the wall clock, to monotonic time.

use std::mem::replace;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use nearfield_wire::Time;
use nix::libc;

use crate::read_clock;

/// `TCP_INFO` counts in the kernel's ticks, which are at most this long.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);

/// Both clocks at one instant.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    wall_time: SystemTime,
    pub(super) time: Time,
}

impl ClockSample {
    pub(super) fn read_clocks() -> Self {
        // In this order, a pause between the reads can only make a timestamp seem later.
        let wall_time = SystemTime::now();
        let time = read_clock();
        Self { wall_time, time }
    }

    fn convert_timestamp(self, timestamp: SystemTime) -> Time {
        match timestamp.duration_since(self.wall_time) {
            Ok(elapsed) => self.time + elapsed,
            Err(error) => self.time - error.duration(),
        }
    }
}

/// Converts one socket's timestamps. When in doubt it returns the later time, so no deadline ends early.
pub(super) struct TimestampConverter {
    last_read: ClockSample,
    last_timestamp: SystemTime,
}

impl TimestampConverter {
    /// `start` precedes the socket's input.
    pub(super) fn new(start: ClockSample) -> Self {
        Self {
            last_read: start,
            last_timestamp: start.wall_time,
        }
    }

    /// Returns the arrival time of input that is read at `now`.
    pub(super) fn compute_arrival(&mut self, now: ClockSample, timestamp: SystemTime) -> Time {
        let last_read = replace(&mut self.last_read, now);
        // The wall clock has stepped back, and may have stepped forward again since the arrival.
        if timestamp < replace(&mut self.last_timestamp, timestamp) {
            return now.time;
        }
        // After a step, `timestamp` may be from either side of it.
        let arrival = now.convert_timestamp(timestamp);
        (arrival.max(last_read.convert_timestamp(timestamp))).min(now.time)
    }
}

/// Corrects the `arrival` of the latest input on `socket` if TCP's monotonic clock contradicts it. Steps
/// of the wall clock that cancel each other between two reads show in no [`ClockSample`].
pub(super) fn limit_age(socket: BorrowedFd, now: Time, arrival: Time) -> Time {
    let age = now - arrival;
    if age <= MAX_KERNEL_TICK {
        return arrival;
    }
    match read_idle_time(socket) {
        Some(idle_time) if age > idle_time + MAX_KERNEL_TICK => now - idle_time,
        _ => arrival,
    }
}

/// Returns the time since `socket` last received data.
fn read_idle_time(socket: BorrowedFd) -> Option<Duration> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes to `info`.
    let status = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size,
        )
    };
    (status == 0).then(|| Duration::from_millis(info.tcpi_last_data_recv.into()))
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::ops::Range;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::socket::{Acceptor, DEVICE_TCP_SETTINGS, Socket};

    const PAUSE: Duration = Duration::from_millis(400);

    fn create_sample(time_s: u64, offset_s: u64) -> ClockSample {
        ClockSample {
            wall_time: SystemTime::UNIX_EPOCH + Duration::from_secs(time_s + offset_s),
            time: Time::ZERO + Duration::from_secs(time_s),
        }
    }

    #[test]
    fn a_wall_clock_step_never_makes_an_arrival_earlier() {
        // The previous read is at 100 s with an offset of 1,000 s, the arrival at 105 s, and its read at 107 s.
        for (arrival_offset_s, read_offset_s, expected_s) in [
            (1000, 1000, 105),
            (1000, 1030, 105),
            (1030, 1030, 107),
            (1000, 970, 107),
            (970, 970, 107),
            (970, 1000, 107),
        ] {
            let timestamp = create_sample(105, arrival_offset_s).wall_time;
            let arrival = TimestampConverter::new(create_sample(100, 1000))
                .compute_arrival(create_sample(107, read_offset_s), timestamp);
            assert_eq!(arrival, Time::ZERO + Duration::from_secs(expected_s));
        }
    }

    /// Sends one byte on a connection that has been idle for an hour, and reads it after `PAUSE`. Its
    /// timestamp is earlier by `step`. Returns its arrival time, and the times before and after the write.
    async fn receive_byte(step: Duration, is_drained: bool) -> (Time, Range<Time>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut writer = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let mut reader = Socket::new(listener.accept().await.unwrap().0).unwrap();
        let start = ClockSample::read_clocks();
        reader.timestamps.last_timestamp = start.wall_time - Duration::from_hours(1);
        writer.write_u8(7).await.unwrap();
        while reader.stream.read(&mut [0]).is_err() {}
        let end = read_clock();
        tokio::time::sleep(PAUSE).await;
        reader.record_arrival(Some(start.wall_time - step), is_drained);
        (reader.last_arrival.get_time(), start.time..end)
    }

    #[tokio::test]
    async fn steps_back_and_forward_do_not_age_input_on_an_idle_socket() {
        for step in [Duration::ZERO, Duration::from_secs(5)] {
            let (arrival, write_times) = receive_byte(step, true).await;
            assert!(
                arrival > write_times.start - PAUSE / 2,
                "the arrival time is too early"
            );
            assert!(
                arrival < write_times.end + PAUSE / 2,
                "the arrival time is too late"
            );
        }
    }

    mod known_issues {
        use super::*;

        /// TCP merges the segments that wait in a socket, and keeps the latest timestamp.
        #[tokio::test]
        #[should_panic(expected = "the arrival time is too late")]
        async fn input_keeps_its_arrival_time_when_more_follows() {
            let listener =
                Acceptor::bind("127.0.0.1:0".parse().unwrap(), DEVICE_TCP_SETTINGS).unwrap();
            let mut writer = TcpStream::connect(listener.get_address().unwrap())
                .await
                .unwrap();
            let (mut reader, _) = listener.accept_socket().await;
            // The kernel starts its timestamps shortly after the first socket asks for them.
            tokio::time::sleep(PAUSE).await;
            writer.write_u8(1).await.unwrap();
            let sent_at = read_clock();
            tokio::time::sleep(PAUSE).await;
            writer.write_u8(2).await.unwrap();
            while reader.stream.peek(&mut [0; 2]).unwrap() < 2 {}
            reader.read_u16().await.unwrap();
            let arrival = reader.last_arrival.get_time();
            assert!(
                arrival < sent_at + PAUSE / 2,
                "the arrival time is too late"
            );
        }

        /// `TCP_INFO` does not date input that has more behind it.
        #[tokio::test]
        #[should_panic(expected = "the arrival time is too early")]
        async fn steps_back_and_forward_do_not_age_input_that_fills_the_read_buffer() {
            let (arrival, write_times) = receive_byte(Duration::from_secs(5), false).await;
            assert!(
                arrival > write_times.start - PAUSE / 2,
                "the arrival time is too early"
            );
        }
    }
}
