//! A fetcher with a work spawner, whose work runs only when the test says so.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, channel};

use bytes::Bytes;
use nearfield_wire::link::{RangeRequest, TransferMessage};
use nearfield_wire::transfer::{
    FetchError, FetchEvent, Fetcher, WINDOW_BYTES, WorkSpawner, serve_range,
};
use nearfield_wire::{Time, compute_sha256};

const CONTENT_BYTES: usize = (5 << 20) + 1;

/// Each link is an index into `sources`.
struct Fixture {
    now: Time,
    fetcher: Fetcher<usize, ()>,
    sources: Vec<Vec<u8>>,
    requests: VecDeque<(usize, RangeRequest)>,
    served_bytes: usize,
    work: Receiver<Box<dyn FnOnce() + Send>>,
}

fn create_content() -> Vec<u8> {
    Vec::from_iter((0..CONTENT_BYTES).map(|index| (index % 251) as u8))
}

fn queue_requests(
    requests: &mut VecDeque<(usize, RangeRequest)>,
) -> impl FnMut(usize, TransferMessage<'_>) {
    |link, message| {
        if let TransferMessage::Request(request) = message {
            requests.push_back((link, request));
        }
    }
}

impl Fixture {
    fn start(sources: Vec<Vec<u8>>) -> Self {
        let (sender, work) = channel();
        let spawner = WorkSpawner::new(move |work| drop(sender.send(work)));
        let mut fetcher = Fetcher::new(u64::MAX, Some(spawner));
        let mut requests = VecDeque::new();
        let (now, digest) = (Time::ZERO, compute_sha256(&create_content()));
        let links = (0..sources.len()).map(|link| (link, 0));
        fetcher.start(
            now,
            (),
            digest,
            u64::MAX,
            links,
            &mut queue_requests(&mut requests),
        );
        Self {
            now,
            fetcher,
            sources,
            requests,
            served_bytes: 0,
            work,
        }
    }

    fn serve_requests(&mut self) {
        while let Some((link, request)) = self.requests.pop_front() {
            self.served_bytes += request.length as usize;
            let send = &mut queue_requests(&mut self.requests);
            serve_range(
                link,
                &request,
                Some(&self.sources[link]),
                &mut |link, message| self.fetcher.handle_message(self.now, link, &message, send),
            );
        }
    }

    fn run_step(&mut self) {
        self.work.try_iter().for_each(|work| work());
        self.now = self.fetcher.poll_timeout().unwrap();
        self.fetcher
            .handle_timeout(self.now, &mut queue_requests(&mut self.requests));
        self.serve_requests();
    }

    fn finish_fetch(&mut self) -> Result<Bytes, FetchError> {
        loop {
            match self.fetcher.poll_event() {
                Some(FetchEvent::Finished { result, .. }) => {
                    return result.map(|content| content.to_contiguous());
                }
                Some(FetchEvent::Advanced { .. }) => {}
                None => self.run_step(),
            }
        }
    }
}

#[test]
fn fetch_requests_no_more_while_its_assembly_is_behind() {
    let mut fixture = Fixture::start(vec![create_content()]);
    fixture.serve_requests();
    assert!(fixture.served_bytes <= 4 * WINDOW_BYTES as usize);
    assert!(fixture.finish_fetch().unwrap() == create_content());
    assert_eq!(fixture.served_bytes, CONTENT_BYTES);
    assert!(fixture.now < Time::from_millis(5));
}

#[test]
fn received_content_survives_the_close_of_its_link() {
    let mut fixture = Fixture::start(vec![create_content(); 2]);
    while fixture.served_bytes < CONTENT_BYTES {
        fixture.serve_requests();
        fixture.run_step();
    }
    fixture
        .fetcher
        .handle_close(fixture.now, 0, &mut |_, message| {
            panic!("unexpected {message:?}")
        });
    assert!(fixture.finish_fetch().unwrap() == create_content());
}

#[test]
fn corrupt_content_is_fetched_again_from_the_next_source() {
    let mut corrupt_content = create_content();
    corrupt_content[CONTENT_BYTES - 1] ^= 1;
    let mut fixture = Fixture::start(vec![corrupt_content, create_content()]);
    fixture.serve_requests();
    assert!(fixture.finish_fetch().unwrap() == create_content());
    assert_eq!(fixture.served_bytes, 2 * CONTENT_BYTES);
}
