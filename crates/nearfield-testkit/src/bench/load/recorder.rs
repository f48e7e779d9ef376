//! Turns the events of devices into history records.

use std::collections::HashMap;
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

use nearfield_checker::{IdentityId, Outcome, RequestRecord};
use nearfield_client::{CallResult, ErrorCode, Event, Failure, ReplyOrigin};
use nearfield_wire::Time;

use super::protocol::{Counters, StartTime};
use crate::bench::image_record::{ExecutionTimes, ImageRecord};
use crate::bench::schedule::ScheduledRequest;
use crate::bench::stand_ins::{ExpectedAnswer, PreparedInput, inspect_result};

/// Results above this size are parsed and hashed on another thread.
const MAX_INLINE_INSPECTION_BYTES: usize = 4096;

/// The 3 s progress timeout plus the longest stall that a device does not detect. A healthy edge
/// router's notice is late after this much silence, even though the device has timed out.
const MAX_EDGE_SILENCE_US: u64 = 3_300_000;

pub struct Recorder {
    start: Option<StartTime>,
    /// Indexed by call ID.
    records: Vec<RequestRecord>,
    /// The first-seen image requests, sorted by call ID.
    images: Vec<(u64, ImageRecord)>,
    has_stand_ins: bool,
    expected_answers: HashMap<u64, ExpectedAnswer, foldhash::fast::RandomState>,
    /// Per resent call, how many more replies its Interests allow.
    allowed_extra_replies: HashMap<u64, u32>,
    inspector: Option<Inspector>,
    pub counters: Counters,
    pub resend_count: u64,
    pub device_timeout_count: u64,
    pub plan_runtimes: HashMap<IdentityId, u64>,
}

/// The thread that inspects large results. Its queue has no bound, so that it never delays a send.
struct Inspector {
    results: Sender<(u64, CallResult, Option<ExpectedAnswer>)>,
    thread: JoinHandle<Vec<(u64, Outcome)>>,
}

impl Inspector {
    fn spawn(has_stand_ins: bool) -> Self {
        let (results, receiver) = channel();
        let inspect =
            move |(id, result, expected)| (id, inspect_result(&result, expected, has_stand_ins));
        Self {
            results,
            thread: std::thread::spawn(move || receiver.iter().map(inspect).collect()),
        }
    }
}

impl Recorder {
    pub fn new(request_count: usize, has_stand_ins: bool) -> Self {
        // Writing every record now keeps page faults out of the timed run.
        let blank = RequestRecord::new(
            IdentityId {
                params_sha256: [1; 32],
                function: 0,
            },
            0,
            0,
            0,
        );
        let mut records = std::hint::black_box(vec![blank; request_count]);
        records.clear();
        Self {
            start: None,
            records,
            images: Vec::with_capacity(request_count),
            has_stand_ins,
            expected_answers: HashMap::default(),
            allowed_extra_replies: HashMap::new(),
            inspector: None,
            counters: Counters::default(),
            resend_count: 0,
            device_timeout_count: 0,
            plan_runtimes: HashMap::new(),
        }
    }

    pub fn set_start(&mut self, start: StartTime) {
        self.start = Some(start);
    }

    pub fn get_start(&self) -> Option<Time> {
        self.start.map(|start| Time::from_nanos(start.boot_ns))
    }

    fn to_unix_us(&self, time: Time) -> u64 {
        let start = self.start.expect("no request is sent before the start");
        start.unix_us + (time.as_nanos() - start.boot_ns) / 1000
    }

    /// Returns the call ID.
    pub fn record_send(
        &mut self,
        now: Time,
        scheduled: &ScheduledRequest,
        input: &PreparedInput,
    ) -> u64 {
        let (id, sent_us) = (self.counters.sent, self.to_unix_us(now));
        let deadline_us = sent_us + u64::from(scheduled.deadline_ms) * 1000;
        self.records.push(RequestRecord {
            scheduled_us: self.start.map_or(0, |start| start.unix_us) + scheduled.at_us,
            is_repeat: scheduled.is_repeat,
            ..RequestRecord::new(input.identity, scheduled.device, sent_us, deadline_us)
        });
        if let Some(ExpectedAnswer::Plan(containers)) = input.expected {
            self.plan_runtimes.insert(
                input.identity,
                containers.get_plan_runtime().as_millis() as u64,
            );
        }
        if let Some(size) = input.image_size
            && !scheduled.is_repeat
        {
            self.images.push((
                id,
                ImageRecord {
                    identity: input.identity,
                    size,
                    execution: None,
                },
            ));
        }
        self.expected_answers
            .extend(input.expected.map(|expected| (id, expected)));
        self.counters.sent += 1;
        id
    }

    pub fn record_event(&mut self, now: Time, event: Event) {
        let now_us = self.to_unix_us(now);
        match event {
            Event::Progress { id, progress } => {
                self.records[id as usize].record_progress(now_us - progress.age.as_micros() as u64)
            }
            Event::Reply { id, reply, origin } => self.record_reply(now_us, id, reply, origin),
            Event::Overdue { id, code } => self.record_device_timeout(now_us, id, code),
            Event::Resent { id } => {
                self.resend_count += 1;
                *self.allowed_extra_replies.entry(id).or_default() += 1;
            }
            Event::ExtraReply { id } => match self.allowed_extra_replies.get_mut(&id) {
                Some(count @ 1..) => *count -= 1,
                // A token that was never sent is charged to the latest request.
                _ => {
                    let index = (id as usize).min(self.records.len().saturating_sub(1));
                    if let Some(record) = self.records.get_mut(index) {
                        record.duplicate_reply_count =
                            record.duplicate_reply_count.saturating_add(1);
                    }
                }
            },
            Event::RejectedResult { id } => {
                let count = &mut self.records[id as usize].rejected_result_count;
                *count = count.saturating_add(1);
            }
        }
    }

    fn record_reply(
        &mut self,
        now_us: u64,
        id: u64,
        reply: Result<CallResult, Failure>,
        origin: ReplyOrigin,
    ) {
        self.counters.replied += 1;
        let expected = self.expected_answers.remove(&id);
        if let (Err(failure), ReplyOrigin::EdgeLost | ReplyOrigin::EdgeOverdue) = (&reply, origin) {
            *self.allowed_extra_replies.entry(id).or_default() += 1;
            match origin {
                // A healthy edge router never replied, which the device's timeout must not hide.
                ReplyOrigin::EdgeOverdue => self.records[id as usize].reply = None,
                _ => self.record_device_timeout(now_us, id, failure.code),
            }
            return;
        }
        let record = &mut self.records[id as usize];
        // An application has already received the device's timeout, and never sees this reply.
        if record.reply.is_some() {
            let silence_us = now_us.saturating_sub(record.last_progress_us);
            if silence_us > MAX_EDGE_SILENCE_US {
                record.longest_silence_us = silence_us.try_into().unwrap_or(u32::MAX);
            }
            return;
        }
        self.counters.failed += u64::from(reply.is_err());
        if let Ok(result) = &reply
            && let Ok(index) = self.images.binary_search_by_key(&id, |(id, _)| *id)
        {
            self.images[index].1.execution = ExecutionTimes::from_result(result);
        }
        match reply {
            Err(failure) => record.record_reply(now_us, Outcome::Failure(failure.code)),
            Ok(result) if result.content.len() <= MAX_INLINE_INSPECTION_BYTES => {
                record.record_reply(
                    now_us,
                    inspect_result(&result, expected, self.has_stand_ins),
                );
            }
            Ok(result) => {
                // `take_records` replaces this outcome with the inspector's.
                record.record_reply(now_us, Outcome::Failure(ErrorCode::Unavailable));
                let inspector = self
                    .inspector
                    .get_or_insert_with(|| Inspector::spawn(self.has_stand_ins));
                inspector
                    .results
                    .send((id, result, expected))
                    .expect("the inspector is running");
            }
        }
    }

    /// Records the failure that the library gives its caller when the network has not replied.
    fn record_device_timeout(&mut self, now_us: u64, id: u64, code: ErrorCode) {
        let record = &mut self.records[id as usize];
        if record.reply.is_none() {
            self.device_timeout_count += 1;
            self.counters.failed += 1;
            record.record_reply(now_us, Outcome::Failure(code));
        }
    }

    pub fn take_images(&mut self) -> Vec<ImageRecord> {
        self.images.drain(..).map(|(_, image)| image).collect()
    }

    pub fn take_records(&mut self) -> Vec<RequestRecord> {
        if let Some(Inspector { results, thread }) = self.inspector.take() {
            drop(results);
            for (id, outcome) in thread.join().expect("the inspector does not panic") {
                self.records[id as usize]
                    .reply
                    .as_mut()
                    .expect("the reply was recorded")
                    .outcome = outcome;
            }
        }
        std::mem::take(&mut self.records)
    }
}

#[cfg(test)]
mod tests {
    use nearfield_checker::ViolationKind::{self, DuplicateReply, LateReply, MissingReply};
    use nearfield_checker::{History, Tolerances, check_history};

    use super::*;
    use crate::bench::schedule::Input;
    use crate::bench::stand_ins::InputGenerator;

    const OVERDUE: Event = Event::Overdue {
        id: 0,
        code: ErrorCode::DeadlineExceeded,
    };
    const EXTRA_REPLY: Event = Event::ExtraReply { id: 0 };

    fn build_reply(origin: ReplyOrigin) -> Event {
        Event::Reply {
            id: 0,
            reply: Err(Failure::new(ErrorCode::DeadlineExceeded, "")),
            origin,
        }
    }

    /// Checks one request with a 1 s deadline. Each event has its time in milliseconds.
    fn find_violations(events: impl IntoIterator<Item = (u64, Event)>) -> Vec<ViolationKind> {
        let mut recorder = Recorder::new(1, true);
        recorder.set_start(StartTime {
            unix_us: 0,
            boot_ns: 0,
        });
        let scheduled = ScheduledRequest {
            at_us: 0,
            device: 0,
            deadline_ms: 1000,
            input: Input::Ocr(0),
            is_repeat: false,
        };
        recorder.record_send(
            Time::ZERO,
            &scheduled,
            &InputGenerator::new(0).generate_ocr(0),
        );
        for (millis, event) in events {
            recorder.record_event(Time::from_millis(millis), event);
        }
        let mut history = History {
            requests: recorder.take_records(),
            ..History::default()
        };
        let verdict = check_history(&mut history, &Tolerances::default());
        verdict
            .examples
            .iter()
            .map(|example| example.kind)
            .collect()
    }

    #[test]
    fn a_reply_of_any_origin_is_late_one_millisecond_after_the_deadline() {
        let replies = [ReplyOrigin::Network, ReplyOrigin::EdgeLost].map(build_reply);
        for event in replies.into_iter().chain([OVERDUE]) {
            assert_eq!(find_violations([(1000, event.clone())]), []);
            assert_eq!(find_violations([(1001, event)]), [LateReply]);
        }
    }

    #[test]
    fn the_devices_timeout_hides_no_missing_or_duplicate_reply() {
        assert_eq!(
            find_violations([
                (975, OVERDUE),
                (1275, build_reply(ReplyOrigin::EdgeOverdue))
            ]),
            [MissingReply]
        );
        assert_eq!(
            find_violations([(950, build_reply(ReplyOrigin::Network)), (951, EXTRA_REPLY)]),
            [DuplicateReply]
        );
    }

    #[test]
    fn a_paused_edge_causes_no_violation() {
        assert_eq!(
            find_violations([(975, OVERDUE), (1150, build_reply(ReplyOrigin::Network))]),
            []
        );
        assert_eq!(
            find_violations([
                (975, OVERDUE),
                (1100, build_reply(ReplyOrigin::EdgeLost)),
                (6000, EXTRA_REPLY)
            ]),
            []
        );
    }
}
