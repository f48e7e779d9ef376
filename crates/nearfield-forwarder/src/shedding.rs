//! Applies an edge router's windows to new work, and tells them how entries end.

use std::time::Duration;

use nearfield_wire::link::FunctionClass;
use nearfield_wire::{Attachments, InterestFlags, Source, Stage, Time};

use crate::replier::Reply;
use crate::table::entry::{Entry, WindowState};
use crate::table::entry_id::EntryId;
use crate::table::fib::Fib;
use crate::table::pit::Pit;
use crate::table::target::Target;
use crate::table::waiter::Waiter;
use crate::table::window::{OVERDUE_AGE, TARGET_DELAY, Window};
use crate::timing::MAX_PROMPT_READ_DELAY;

/// A device need not send what it has offered, so the admissions that it can save up are bounded.
const MAX_ADMITTED_OFFERS: u32 = 256;

/// Whether a window counts a new entry of `waiter`.
#[inline]
fn is_counted(waiter: &Waiter, target: &Target) -> bool {
    waiter.face.is_device()
        && waiter.method.may_start_work()
        && target.class == FunctionClass::Short
        // Refusing a function's inner call would waste its parent's run.
        && !waiter.flags.contains(InterestFlags::CHILD)
}

#[inline]
pub fn get_overdue_time(entry: &Entry) -> Time {
    match entry.window_state == WindowState::Counted && !entry.has_progress {
        true => entry.last_progress + OVERDUE_AGE,
        false => Time::MAX,
    }
}

#[derive(Debug, Default)]
pub struct Shedder {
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
        &self,
        now: Time,
        fib: &mut Fib,
        waiter: &Waiter,
        target: &Target,
        attachments: Attachments<'_>,
    ) -> bool {
        // Bytes behind a lost packet also wait in the socket, however idle this router is.
        let read_delay = now - waiter.arrived_at.max(self.prompt_read_at);
        let Some(window) = find_window(fib, waiter, target) else {
            return true;
        };
        let timeout = match waiter.flags.contains(InterestFlags::DETACH) {
            true => Duration::MAX,
            false => waiter.deadline - waiter.arrived_at,
        };
        window.record_read_delay(now, read_delay, timeout);
        let offer_count = &waiter.face.admitted_offer_count;
        if offer_count.get() > 0 && attachments.count_bytes() > 0 {
            offer_count.update(|count| count - 1);
            window.release_reservation();
            return true;
        }
        window.admit_request(now, (waiter.caller, waiter.priority), timeout)
    }
}

#[inline]
fn find_window<'a>(fib: &'a mut Fib, waiter: &Waiter, target: &Target) -> Option<&'a mut Window> {
    (fib.get_window(target)).filter(|_| is_counted(waiter, target))
}

/// Keeps the admission of a request whose device must first send its offered inputs.
pub fn record_admitted_offer(now: Time, fib: &mut Fib, waiter: &Waiter, target: &Target) {
    if let Some(window) = find_window(fib, waiter, target) {
        window.add_reservation(now);
        let offer_count = &waiter.face.admitted_offer_count;
        offer_count.update(|count| MAX_ADMITTED_OFFERS.min(count + 1));
    }
}

/// A request whose deadline allows no wait is refused without any backlog, so a reply with a low
/// `delay_ms` does not count.
pub fn record_busy_reply(now: Time, fib: &mut Fib, entry: &Entry, delay_ms: Option<u32>) {
    if entry.window_state == WindowState::Counted
        && delay_ms.is_none_or(|delay_ms| u128::from(delay_ms) >= TARGET_DELAY.as_millis())
        && let Some(waiter) = &entry.first_waiter
        && let Some(window) = fib.get_window(&entry.target)
    {
        window.record_refusal(
            now,
            (waiter.caller, waiter.priority),
            waiter.deadline - waiter.arrived_at,
        );
    }
}

#[inline]
pub fn enter_window(fib: &mut Fib, entry: &mut Entry) {
    if let Some(waiter) = &entry.first_waiter
        && is_counted(waiter, &entry.target)
        && let Some(window) = fib.get_window(&entry.target)
    {
        window.add_entry(entry.creator.caller);
        entry.window_state = WindowState::Counted;
    }
}

/// An entry whose next hop answers promptly, or that has none, waits for something other than a
/// backlog, such as an unavailable shard. Refusing other requests would not help it.
pub fn check_overdue_entry(now: Time, fib: &mut Fib, pit: &mut Pit, id: EntryId) {
    if now < get_overdue_time(pit.get(id)) {
        return;
    }
    let hop = pit.get_hop(id).map(|hop| fib.get_hop(hop));
    let has_backlog = hop.is_some_and(|hop| hop.prompt_reply_at + OVERDUE_AGE / 2 < now);
    let entry = pit.get_mut(id);
    entry.window_state = WindowState::Overdue;
    if let Some(window) = fib.get_window(&entry.target).filter(|_| has_backlog) {
        window.record_overdue_entry(now);
    }
}

#[inline]
pub fn leave_window(now: Time, fib: &mut Fib, entry: &Entry, reply: Reply<'_>) {
    let window = fib.get_window(&entry.target);
    let Some(window) = window.filter(|_| entry.window_state != WindowState::Exempt) else {
        return;
    };
    window.remove_entry(entry.creator.caller);
    // Only the request that started the execution knows how long its executor held it.
    if let (Reply::Result(_, trace), Some(waiter)) = (reply, &entry.first_waiter)
        && trace.source == Source::Run
    {
        let [upload_time, queue_time, run_time] = [Stage::Upload, Stage::Queue, Stage::Run]
            .map(|stage| trace.stage_times.get_duration(stage));
        let own_time = upload_time + queue_time + run_time;
        let overhead = now - (waiter.arrived_at + own_time);
        window.record_result(
            now,
            overhead,
            queue_time,
            waiter.deadline - waiter.arrived_at,
        );
    }
}
