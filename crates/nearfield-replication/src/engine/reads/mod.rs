//! Reads the results that references name, each from its nearest holder. See `journal/references.md`.
//!
//! The reader knows the content's SHA-256, so any replica's copy will do, even one that is not yet
//! known to be committed. A read therefore needs no quorum, and is independent of operations.

mod holder;

use std::collections::BTreeMap;

use nearfield_membership::{ClusterMap, NodeId, QUORUM, REPLICA_COUNT};
use nearfield_wire::Key;
use nearfield_wire::link::{Segment, TransferMessage};
use nearfield_wire::transfer::{FetchError, FetchEvent, Fetcher, WINDOW_BYTES, WorkSpawner};

pub(super) use self::holder::prefetch_range;
use super::links::Links;
use super::shared::Shared;
use crate::database::StorageResult;
use crate::message::{Message, ReadMessage};
use crate::replica::Replica;
use crate::{Event, ReadError, ReadEvent, ReadId, Storage};

/// What a node's remote reads together may request beyond their ordinary windows, so that a larger
/// result takes one round trip too. The holder copies all of it on its event loop.
const SHARED_WINDOW_BYTES: u32 = 7 * WINDOW_BYTES;

struct Read {
    id: ReadId,
    /// The replica that was asked last.
    source: NodeId,
    /// A saved result is on two replicas, so only two can show that there is none.
    has_quorum: bool,
    /// Its part of [`SHARED_WINDOW_BYTES`].
    extra_window_bytes: u32,
}

pub(super) struct Reads {
    fetcher: Fetcher<NodeId, u64>,
    /// By token, which is also the key of the read's fetch.
    active: BTreeMap<u64, Read>,
    last_token: u64,
}

impl Reads {
    pub fn new(spawner: Option<WorkSpawner>) -> Self {
        Self {
            fetcher: Fetcher::new(u64::MAX, spawner)
                .with_max_discard_count(REPLICA_COUNT as u32 - 1),
            active: BTreeMap::new(),
            last_token: 0,
        }
    }

    pub fn allocate_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    pub fn handle_message(
        &mut self,
        shared: &mut Shared,
        replica: &Replica<impl Storage>,
        sender: NodeId,
        key: Key,
        message: ReadMessage,
    ) -> StorageResult {
        let message = match message {
            ReadMessage::Request(request) => {
                for reply in holder::read_range(replica, key, &request)? {
                    shared.links.send(sender, Message::Read(key, reply));
                }
                return Ok(());
            }
            ReadMessage::Segment {
                transfer,
                offset,
                total_length,
                ref bytes,
            } => TransferMessage::Segment(Segment {
                transfer,
                offset,
                total_length,
                bytes: bytes[..].into(),
            }),
            ReadMessage::Missing { transfer } => TransferMessage::Missing { transfer },
        };

        self.fetcher.handle_message(
            shared.now,
            sender,
            &message,
            &mut create_sender(&mut self.active, &mut shared.links),
        );
        self.report_events(shared);
        Ok(())
    }

    pub fn handle_close(&mut self, shared: &mut Shared, node: Option<NodeId>) {
        self.restart_reads(shared, |source| Some(source) == node);
    }

    /// A request may join a read after a deletion has been confirmed, so the holders are asked again.
    pub fn handle_map_change(&mut self, shared: &mut Shared, previous: Option<&ClusterMap>) {
        let deletion = shared.topology.map.get_deletions().last();
        if deletion.map(|deletion| deletion.number) > previous.map(ClusterMap::get_version) {
            self.restart_reads(shared, |_| true);
        }
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared) {
        self.fetcher.handle_timeout(
            shared.now,
            &mut create_sender(&mut self.active, &mut shared.links),
        );
        self.report_events(shared);
    }

    /// Selects new sources for the reads whose current source `is_affected`.
    pub fn restart_reads(&mut self, shared: &mut Shared, is_affected: impl Fn(NodeId) -> bool) {
        let affected = self
            .active
            .iter()
            .filter(|(_, read)| is_affected(read.source));
        for (token, id) in Vec::from_iter(affected.map(|(token, read)| (*token, read.id))) {
            self.remove_read(token);
            self.start_fetch(shared, token, id);
        }
    }

    pub fn remove_read(&mut self, token: u64) {
        // A holder keeps no state of a transfer.
        self.fetcher.cancel(&token, &mut |_, _| {});
        self.active.remove(&token);
    }

    pub fn start_fetch(&mut self, shared: &mut Shared, token: u64, id: ReadId) {
        let sources = self.select_sources(shared, id.key);
        let Some(&source) = sources.first() else {
            let event = ReadEvent::Finished(Err(ReadError::Unavailable));
            return shared.events.push_back(Event::Read(id, event));
        };
        let has_quorum = sources.len() >= QUORUM;
        let mut extra_window_bytes = id.content.length.saturating_sub(WINDOW_BYTES);
        if source == shared.topology.local.node {
            extra_window_bytes = 0;
        } else if extra_window_bytes > 0 {
            let used_bytes: u32 = self
                .active
                .values()
                .map(|read| read.extra_window_bytes)
                .sum();
            extra_window_bytes = extra_window_bytes.min(SHARED_WINDOW_BYTES - used_bytes);
        }
        self.active.insert(
            token,
            Read {
                id,
                source,
                has_quorum,
                extra_window_bytes,
            },
        );
        self.fetcher.start(
            shared.now,
            token,
            id.content.sha256,
            id.content.length.into(),
            sources.into_iter().map(|node| (node, token)),
            &mut create_sender(&mut self.active, &mut shared.links),
        );
        self.fetcher.widen_window(
            &token,
            extra_window_bytes,
            &mut create_sender(&mut self.active, &mut shared.links),
        );
        self.report_events(shared);
    }

    /// Lists the replicas to ask in turn: this node, then those of its zone. Suspected ones only
    /// complete a quorum.
    fn select_sources(&self, shared: &Shared, key: Key) -> Vec<NodeId> {
        let Shared {
            topology, links, ..
        } = shared;
        let members = topology.get_configuration(key.get_shard()).members.iter();
        let mut nodes: Vec<_> = members
            .filter(|member| !topology.is_dead(**member))
            .map(|member| member.node)
            .filter(|node| !links.is_disconnected(*node))
            .collect();
        let local = topology.local.node;
        let get_zone = |node| topology.map.get_node(node).map(|node| &node.zone);
        nodes.sort_by_key(|&node| {
            (
                links.is_suspected(node),
                node != local,
                get_zone(node) != get_zone(local),
            )
        });
        let responsive_count = nodes.partition_point(|node| !links.is_suspected(*node));
        nodes.truncate(responsive_count.max(QUORUM));
        nodes
    }

    fn report_events(&mut self, shared: &mut Shared) {
        while let Some(event) = self.fetcher.poll_event() {
            shared.events.push_back(match event {
                FetchEvent::Advanced { key } => {
                    Event::Read(self.active[&key].id, ReadEvent::Advanced)
                }
                FetchEvent::Finished { key, result, .. } => {
                    let read = self.active.remove(&key).expect("a fetch has a read");
                    let result = match result {
                        Ok(content) if content.len() == read.id.content.length as usize => {
                            Ok(content.to_contiguous())
                        }
                        Ok(_) | Err(FetchError::Corrupt | FetchError::TooLarge { .. }) => {
                            Err(ReadError::Mismatch)
                        }
                        Err(FetchError::Missing) if read.has_quorum => Err(ReadError::NotFound),
                        Err(_) => Err(ReadError::Unavailable),
                    };
                    Event::Read(read.id, ReadEvent::Finished(result))
                }
            });
        }
        if let Some(time) = self.fetcher.poll_timeout() {
            shared.wakeup.schedule(time);
        }
    }
}

/// Returns the `send` argument of the fetcher's methods.
fn create_sender(
    active: &mut BTreeMap<u64, Read>,
    links: &mut Links,
) -> impl FnMut(NodeId, TransferMessage<'_>) {
    move |node, message| {
        if let TransferMessage::Request(request) = message {
            let read = active.get_mut(&request.token).expect("a fetch has a read");
            read.source = node;
            links.send(
                node,
                Message::Read(read.id.key, ReadMessage::Request(request)),
            );
        }
    }
}
