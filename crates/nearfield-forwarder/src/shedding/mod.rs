//! Applies an edge router's limits to new work, and tells them how entries end.

mod backlog;

use std::time::Duration;

use nearfield_wire::link::FunctionClass;
use nearfield_wire::{Attachments, InterestFlags, Source, Stage, Time};

use self::backlog::{Backlog, Sample, TARGET_DELAY};
use crate::replier::Reply;
use crate::table::adaptive_limit::AdaptiveLimit;
use crate::table::entry::{Entry, WindowState};
use crate::table::fib::Fib;
use crate::table::target::Target;
use crate::table::waiter::Waiter;
use crate::timing::MAX_PROMPT_READ_DELAY;

/// A device need not send what it has offered, so the admissions that it can save up are bounded.
const MAX_ADMITTED_OFFERS: u32 = 256;
/// An entry weighs one more for each this many bytes of inputs, which cost about as much CPU time as
/// the request's messages and a 64 KiB image.
const BYTES_PER_WEIGHT: usize = 128 << 10;

/// Whether the limits count a new entry of `waiter`.
#[inline]
fn is_counted(waiter: &Waiter, target: &Target) -> bool {
    waiter.face.is_device()
        && waiter.method.may_start_work()
        && target.class == FunctionClass::Short
        // Refusing a function's inner call would waste its parent's run.
        && !waiter.flags.contains(InterestFlags::CHILD)
}

#[inline]
fn get_timeout(waiter: &Waiter) -> Duration {
    match waiter.flags.contains(InterestFlags::DETACH) {
        true => Duration::MAX,
        false => waiter.deadline - waiter.arrived_at,
    }
}

#[derive(Debug, Default)]
pub struct Shedder {
    /// All functions share the links and event loops.
    backlog: Backlog,
    /// When a frame was last read without a wait in its socket.
    prompt_read_at: Time,
}

impl Shedder {
    #[inline]
    pub fn record_read(&mut self, now: Time, read_delay: Duration) {
        if read_delay <= MAX_PROMPT_READ_DELAY {
            self.prompt_read_at = now;
        }
    }

    /// Returns false if the request must not start work. One that was admitted with offered inputs
    /// is not judged again once the device has sent them.
    #[inline]
    pub fn admit_new_work(
        &mut self,
        now: Time,
        fib: &mut Fib,
        waiter: &Waiter,
        target: &Target,
        attachments: Attachments<'_>,
    ) -> bool {
        if !is_counted(waiter, target) {
            return true;
        }
        // Bytes behind a lost packet also wait in the socket, however idle this router is.
        let read_delay = now - waiter.arrived_at.max(self.prompt_read_at);
        let sample = Sample {
            arrived_at: waiter.arrived_at,
            // The reply will wait as long.
            transit_time: 2 * read_delay,
            replication_time: Duration::ZERO,
            timeout: get_timeout(waiter),
            weight: 1,
        };
        self.backlog.record_wait(now, sample);
        let offer_count = &waiter.face.admitted_offer_count;
        if offer_count.get() > 0 && attachments.count_bytes() > 0 {
            offer_count.update(|count| count - 1);
            self.iter_limits(fib, target)
                .for_each(AdaptiveLimit::release_reservation);
            return true;
        }
        let flow = (waiter.caller, waiter.priority);
        (fib.get_window(target))
            .is_none_or(|window| window.admit_request(now, flow, sample.timeout))
            && self.backlog.limit.admit_request(now, flow)
    }

    /// Keeps the admission of a request whose device must first send its offered inputs.
    pub fn record_admitted_offer(
        &mut self,
        now: Time,
        fib: &mut Fib,
        waiter: &Waiter,
        target: &Target,
    ) {
        if is_counted(waiter, target) {
            (self.iter_limits(fib, target)).for_each(|limit| limit.add_reservation(now));
            let offer_count = &waiter.face.admitted_offer_count;
            offer_count.update(|count| MAX_ADMITTED_OFFERS.min(count + 1));
        }
    }

    /// Counts a new entry that carries `input_bytes`.
    #[inline]
    pub fn add_entry(&mut self, fib: &mut Fib, entry: &mut Entry, input_bytes: usize) {
        if (entry.first_waiter.as_ref()).is_some_and(|waiter| is_counted(waiter, &entry.target)) {
            let weight = 1 + input_bytes / BYTES_PER_WEIGHT;
            entry.window_state = WindowState::new_in_flight(weight);
            for limit in self.iter_limits(fib, &entry.target) {
                limit.add_entry(entry.creator.caller, entry.window_state.get_weight());
            }
        }
    }

    /// Also counts an input of `input_bytes` that is pulled through this router.
    pub fn add_pulled_input(&mut self, fib: &mut Fib, entry: &mut Entry, input_bytes: usize) {
        if entry.window_state.is_in_flight() {
            let old_weight = entry.window_state.get_weight();
            let weight = old_weight as usize + input_bytes / BYTES_PER_WEIGHT;
            entry.window_state = WindowState::new_in_flight(weight);
            for limit in self.iter_limits(fib, &entry.target) {
                limit.add_entry(
                    entry.creator.caller,
                    entry.window_state.get_weight() - old_weight,
                );
            }
        }
    }

    /// Stops counting an entry that has ended, or that a compute node has reported progress for. A
    /// long run is in no backlog, and would fill a limit without yielding a sample.
    #[inline]
    pub fn release_entry(&mut self, fib: &mut Fib, entry: &mut Entry) {
        if entry.window_state.is_in_flight() {
            entry.window_state.release();
            for limit in self.iter_limits(fib, &entry.target) {
                limit.remove_entry(entry.creator.caller, entry.window_state.get_weight());
            }
        }
    }

    /// `bulk_delay` is that of the link to the entry's next hop.
    #[inline]
    pub fn record_reply(
        &mut self,
        now: Time,
        fib: &mut Fib,
        entry: &mut Entry,
        reply: Reply<'_>,
        bulk_delay: Duration,
    ) {
        self.release_entry(fib, entry);
        // Only the request that started the execution knows how long its executor held it.
        if entry.window_state != WindowState::EXEMPT
            && let (Reply::Result(_, trace), Some(waiter)) = (reply, &entry.first_waiter)
            && trace.source == Source::Run
            // The latency of an entry that has moved includes a timeout, as in Karn's algorithm.
            && entry.get_out_records().is_empty()
        {
            let get_duration = |stage| trace.stage_times.get_duration(stage);
            let stage_time: Duration = Stage::ALL.into_iter().map(get_duration).sum();
            let sample = Sample {
                arrived_at: waiter.arrived_at,
                // Interests overtake a backlog of segments, whose wait is in the upload stage.
                transit_time: (now - (waiter.arrived_at + stage_time)).max(bulk_delay),
                replication_time: get_duration(Stage::Claim) + get_duration(Stage::Store),
                timeout: get_timeout(waiter),
                weight: entry.window_state.get_weight(),
            };
            self.backlog.record_result(now, sample);
            if let Some(window) = fib.get_window(&entry.target) {
                let wait = sample.transit_time + get_duration(Stage::Queue);
                window.record_result(now, wait, sample.weight);
            }
        }
    }

    #[inline]
    fn iter_limits<'a>(
        &'a mut self,
        fib: &'a mut Fib,
        target: &Target,
    ) -> impl Iterator<Item = &'a mut AdaptiveLimit> + use<'a> {
        let window = fib.get_window(target);
        (window.map(|window| &mut window.limit).into_iter()).chain([&mut self.backlog.limit])
    }
}

/// A request whose deadline allows no wait is refused without any backlog, so a reply with a low
/// `delay_ms` does not count.
pub fn record_busy_reply(now: Time, fib: &mut Fib, entry: &Entry, delay_ms: Option<u32>) {
    if entry.window_state != WindowState::EXEMPT
        && delay_ms.is_none_or(|delay_ms| u128::from(delay_ms) >= TARGET_DELAY.as_millis())
        && let Some(waiter) = &entry.first_waiter
        && let Some(window) = fib.get_window(&entry.target)
    {
        let (flow, weight) = (
            (waiter.caller, waiter.priority),
            entry.window_state.get_weight(),
        );
        window.record_refusal(now, flow, get_timeout(waiter), weight);
    }
}
