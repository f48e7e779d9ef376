//! Applies an edge router's windows to new work, and tells them how entries end.

use std::time::Duration;

use nearfield_wire::link::FunctionClass;
use nearfield_wire::{Attachments, ErrorCode, InterestFlags, Method, Source, Stage, Time};

use super::Forwarder;
use crate::Observer;
use crate::replier::Reply;
use crate::table::entry::Entry;
use crate::table::pit::EntryId;
use crate::table::target::Target;
use crate::table::waiter::Waiter;
use crate::table::window::{Sample, TARGET_DELAY, Window};

/// A device need not send what it has offered, so the admissions that it can save up are bounded.
const MAX_ADMITTED_OFFERS: u32 = 256;

impl<O: Observer> Forwarder<O> {
    /// Returns the window that counts a new entry for `waiter`.
    #[inline]
    pub(super) fn find_window(&mut self, waiter: &Waiter, target: &Target) -> Option<&mut Window> {
        let is_counted = waiter.face.is_device()
            && waiter.method == Method::Call
            && target.class == FunctionClass::Short
            // Refusing a function's inner call would waste its parent's run.
            && !waiter.flags.contains(InterestFlags::CHILD);
        self.fib.get_window(target).filter(|_| is_counted)
    }

    /// Returns false if the request must not start work. One that was admitted with offered inputs
    /// is not judged again once the device has sent them.
    #[inline]
    pub(super) fn admit_new_work(
        &mut self,
        now: Time,
        waiter: &Waiter,
        target: &Target,
        attachments: Attachments<'_>,
    ) -> bool {
        let is_path_impaired = (self.find_window(waiter, target))
            .is_some_and(|window| window.is_stalled(now))
            && (!self.can_zone_serve(now) || self.fib.has_suspected_hop());
        let Some(window) = self.find_window(waiter, target) else {
            return true;
        };
        let offer_count = &waiter.face.admitted_offer_count;
        if offer_count.get() > 0 && attachments.count_bytes() > 0 {
            offer_count.update(|count| count - 1);
            window.release_reservation();
            return true;
        }
        let timeout = match waiter.flags.contains(InterestFlags::DETACH) {
            true => Duration::MAX,
            false => waiter.deadline - waiter.arrived_at,
        };
        let request = (waiter.caller, waiter.priority, timeout);
        window.admit_request(now, request, is_path_impaired)
    }

    /// Keeps the admission of a request whose device must first send its offered inputs.
    pub(super) fn record_admitted_offer(&mut self, now: Time, waiter: &Waiter, target: &Target) {
        if let Some(window) = self.find_window(waiter, target) {
            window.add_reservation(now);
            let offer_count = &waiter.face.admitted_offer_count;
            offer_count.update(|count| MAX_ADMITTED_OFFERS.min(count + 1));
        }
    }

    /// A request whose deadline allows no wait is refused without any backlog, so a reply with a low
    /// `delay_ms` does not count.
    pub(super) fn record_busy_reply(&mut self, now: Time, id: EntryId, delay_ms: Option<u32>) {
        let entry = self.pit.get(id);
        if entry.is_in_window
            && delay_ms.is_none_or(|delay_ms| u128::from(delay_ms) >= TARGET_DELAY.as_millis())
            && let Some(waiter) = &entry.first_waiter
            && let Some(window) = self.fib.get_window(&entry.target)
        {
            window.record_sample(now, Sample::Refusal, waiter.deadline - waiter.arrived_at);
        }
    }

    #[inline]
    pub(super) fn leave_window(&mut self, now: Time, entry: &Entry, reply: Reply<'_>) {
        let Some(window) = (self.fib.get_window(&entry.target)).filter(|_| entry.is_in_window)
        else {
            return;
        };
        window.remove_entry(entry.creator.caller);
        if matches!(reply, Reply::Result(..)) {
            window.record_progress(now);
        }
        let created_at = (entry.first_waiter.as_ref().map(|waiter| waiter.arrived_at))
            .or((!entry.has_progress).then_some(entry.last_progress));
        if let Some(created_at) = created_at
            && let Some(sample) = create_sample(entry, now - created_at, reply)
        {
            window.record_sample(now, sample, entry.get_demand().deadline - created_at);
        }
    }
}

#[inline]
fn create_sample(entry: &Entry, age: Duration, reply: Reply<'_>) -> Option<Sample> {
    match reply {
        // Only the request that started the execution knows how long its executor held it.
        Reply::Result(_, trace) if trace.source == Source::Run => {
            let [upload_time, queue_time, run_time] = [Stage::Upload, Stage::Queue, Stage::Run]
                .map(|stage| trace.stage_times.get_duration(stage));
            Some(Sample::Result {
                overhead: age.saturating_sub(upload_time + queue_time + run_time),
                queue_time,
            })
        }
        Reply::Failure(failure) => match failure.code {
            ErrorCode::DeadlineExceeded | ErrorCode::ProgressTimeout if !entry.has_progress => {
                Some(Sample::Timeout(age))
            }
            _ => None,
        },
        _ => None,
    }
}
