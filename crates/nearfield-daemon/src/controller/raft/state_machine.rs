//! openraft's state machine, which hands committed entries to the controller.

use std::io;

use futures_util::{Stream, TryStreamExt};
use nearfield_membership::{Command, Controller, Node};
use nearfield_transport::Reactor;
use nearfield_wire::Time;
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};

use super::{ControllerEndpoint, LogId, Snapshot, SnapshotData, SnapshotMeta, StateFile, Types};

pub struct StateMachine {
    reactor: Reactor<ControllerEndpoint>,
    file: StateFile,
    /// The position in the log of the controller's map.
    applied: SnapshotMeta,
}

impl StateMachine {
    /// Starts from the snapshot in `file`.
    pub fn new(reactor: Reactor<ControllerEndpoint>, file: StateFile) -> Self {
        let (applied, map) = file.get_state().snapshot.clone().unwrap_or_default();
        reactor.with(|endpoint, now, _| endpoint.controller.handle_snapshot(now, map));
        Self {
            reactor,
            file,
            applied,
        }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((
            self.applied.last_log_id.clone(),
            self.applied.last_membership.clone(),
        ))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id.clone());
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => {
                    self.reactor.with(|endpoint, now, _| {
                        apply_command(&mut endpoint.controller, now, &command)
                    });
                }
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                }
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let map = self
            .reactor
            .inspect(|endpoint| endpoint.controller.get_map().cloned());
        SnapshotBuilder {
            file: self.file.clone(),
            meta: self.applied.clone(),
            map,
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, map: SnapshotData) -> io::Result<()> {
        self.file
            .update_state(|state| state.snapshot = Some((meta.clone(), map)))
            .await;
        *self = Self::new(self.reactor.clone(), self.file.clone());
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self
            .file
            .get_state()
            .snapshot
            .clone()
            .map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

pub struct SnapshotBuilder {
    file: StateFile,
    meta: SnapshotMeta,
    map: SnapshotData,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Self { file, meta, map } = self;
        file.update_state(|state| {
            // The leader may have installed a newer snapshot since this builder was created.
            if state
                .snapshot
                .as_ref()
                .is_none_or(|(saved, _)| saved.last_log_id < meta.last_log_id)
            {
                state.snapshot = Some((meta.clone(), map.clone()));
            }
        })
        .await;
        Ok(Snapshot {
            meta: meta.clone(),
            snapshot: map.clone(),
        })
    }
}

/// Applies a committed entry, and logs its changes to nodes' states and to shards' availability.
fn apply_command(controller: &mut Controller, now: Time, command: &Command) {
    let previous_map = controller.get_map().cloned();
    controller.handle_commit(now, command);
    let Some((previous_map, map)) = previous_map.zip(controller.get_map()) else {
        return;
    };
    let map_version = map.get_version();
    let summarize_node = |node: &Node| (node.generation, node.describe_state());
    for node in map.get_nodes() {
        if previous_map.get_node(node.id).map(summarize_node) != Some(summarize_node(node)) {
            let (generation, state) = summarize_node(node);
            tracing::info!(
                node = node.name,
                generation,
                state,
                map_version,
                "membership changed"
            );
        }
    }
    let unavailable_shards = map.count_unavailable_shards();
    if unavailable_shards != previous_map.count_unavailable_shards() {
        tracing::info!(unavailable_shards, map_version, "availability changed");
    }
}
