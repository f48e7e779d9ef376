//! Advances a simulated cluster by one millisecond. Each message and sync takes at least one tick.

use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::{AgentAction, ControlMessage, ControllerAction, ExitReason};
use nearfield_replication::{CopyError, Engine, Event};
use nearfield_wire::harness::{Delivery, Input, VirtualClock};
use nearfield_wire::{MemoryOutbox, Packet, Peer, Role, Time};
use rand::Rng;

use super::Cluster;
use crate::node::{CONTROLLER_NAME, Process};

impl VirtualClock for Cluster {
    fn get_time(&self) -> Time {
        self.now
    }

    fn describe_state(&self) -> String {
        format!("{:?}", self.get_map().get_copysets())
    }

    fn run_step(&mut self, limit: Time) {
        self.now = limit.min(self.now + Duration::from_millis(1));
        if !self.is_controller_down {
            self.run_controller();
        }
        let mut frames = Vec::new();
        for index in 0..self.nodes.len() {
            // The kill timer fires even in a paused process.
            if let Some(Process {
                agent,
                engine: Some(engine),
                ..
            }) = &self.nodes[index].process
                && engine.holds_claims()
                && agent.get_lease_expiry() <= Some(self.now)
            {
                self.restart_node(index);
            }
            if !self.nodes[index].is_paused {
                self.run_agent(index);
                frames.extend(
                    self.run_engine(index)
                        .into_iter()
                        .flat_map(|out| out.frames),
                );
                self.run_result_copies(index);
                self.dial_peers(index);
            }
        }
        frames
            .into_iter()
            .for_each(|(face, frame)| self.network.send_frame(face, frame));
    }
}

impl Cluster {
    fn run_controller(&mut self) {
        if self
            .controller
            .poll_timeout()
            .is_some_and(|time| time <= self.now)
        {
            self.controller.handle_timeout(self.now);
        }
        while let Some(action) = self.controller.poll_action() {
            match action {
                ControllerAction::Send { to, message } => {
                    self.send_control_message(CONTROLLER_NAME.into(), &to, message)
                }
                ControllerAction::Propose(command) => {
                    self.controller.handle_commit(self.now, &command)
                }
                ControllerAction::ConfirmQuorum(id) => {
                    self.controller.handle_quorum_confirmed(self.now, id)
                }
            }
        }
    }

    fn send_control_message(&mut self, sender: String, receiver: &str, message: ControlMessage) {
        if let Ok(index) = receiver.parse::<usize>() {
            let node = &mut self.nodes[index];
            if let Some(process) = node.process.as_mut().filter(|_| !node.is_isolated) {
                process.control_messages.push((sender, message));
            }
        } else if !self.is_controller_down {
            self.controller.handle_message(self.now, &sender, message);
        }
    }

    fn run_agent(&mut self, index: usize) {
        let Some(process) = &mut self.nodes[index].process else {
            return;
        };
        if !process.control_messages.is_empty() && !self.random.random_bool(self.delay_probability)
        {
            for (sender, message) in process.control_messages.drain(..) {
                process.agent.handle_message(self.now, &sender, message);
            }
        }
        if process
            .agent
            .poll_timeout()
            .is_some_and(|time| time <= self.now)
        {
            process.agent.handle_timeout(self.now);
        }
        while let node = &mut self.nodes[index]
            && let Some(process) = &mut node.process
            && let Some(action) = process.agent.poll_action()
        {
            let get_map = || Arc::clone(process.agent.get_map().unwrap());
            match action {
                AgentAction::Send { to, message } if !node.is_isolated => {
                    self.send_control_message(index.to_string(), &to, message)
                }
                AgentAction::Registered { incarnation, .. } => {
                    let disk = std::mem::take(&mut node.disk);
                    let engine = Engine::new(
                        self.now,
                        disk,
                        incarnation,
                        get_map(),
                        self.settings,
                        self.random.random(),
                    )
                    .unwrap();
                    process.engine = Some(engine);
                }
                AgentAction::MapChanged => process
                    .engine
                    .iter_mut()
                    .for_each(|engine| engine.set_map(self.now, get_map())),
                AgentAction::Drained => {
                    process.is_drained = true;
                    (process.engine.iter_mut()).for_each(|engine| engine.finish_drain(self.now));
                }
                AgentAction::DrainResumed => {
                    process.is_drained = false;
                    (process.engine.iter_mut()).for_each(|engine| engine.resume_drain());
                }
                AgentAction::Exit(ExitReason::Evicted) => self.restart_node(index),
                AgentAction::Exit(_) => self.kill_node(index),
                _ => {}
            }
        }
    }

    fn run_engine(&mut self, index: usize) -> Option<MemoryOutbox> {
        let (now, node) = (self.now, &mut self.nodes[index]);
        let process = node.process.as_mut()?;
        let (engine, incarnation) = process
            .engine
            .as_mut()
            .zip(process.agent.get_incarnation())?;
        engine.set_age_bounds(now, process.agent.get_age_bounds()?);
        engine.set_claim_deadline(if process.agent.may_claim(now) {
            now + Duration::from_millis(2)
        } else {
            Time::ZERO
        });
        let mut is_delayed = || self.random.random_bool(self.delay_probability);
        if let Some(id) = engine
            .get_storage()
            .get_pending_sync()
            .filter(|_| {
                node.sync_interval_ms
                    .is_none_or(|interval| now.as_millis().is_multiple_of(interval))
            })
            .filter(|_| !node.is_sync_stalled && !is_delayed())
        {
            engine.get_storage_mut().complete_sync(id);
            engine.handle_sync_completed(now, id);
        }
        for Delivery {
            sender,
            face,
            input,
            ..
        } in self.network.take_inputs(index, is_delayed)
        {
            match input {
                Input::Open => engine.handle_open(
                    now,
                    face,
                    &Peer::new_node(sender.to_string(), Role::Compute, ""),
                ),
                Input::Close => engine.handle_close(face),
                Input::Frame(frame) => match Packet::parse(&frame) {
                    Ok(Packet::Message(_, payload)) => engine.handle_message(now, face, payload),
                    packet => panic!("an engine sent {packet:?}"),
                },
            }
        }
        engine.handle_timeout(now);
        for (key, (_, function)) in process
            .executions
            .extract_if(.., |_, (end_time, _)| *end_time <= now)
        {
            engine.save_outcome(
                now,
                key,
                function.create_outcome(incarnation, now),
                function.retention,
            );
        }
        if now.as_millis().is_multiple_of(250) {
            process
                .executions
                .keys()
                .for_each(|key| engine.report_progress(*key, Some(0.5)));
        }
        if process.agent.is_draining() {
            engine.start_drain();
        }
        process.agent.set_has_work(engine.has_unfinished_claims());
        process.agent.set_has_runs(!process.executions.is_empty());
        process
            .agent
            .record_outcome_position(engine.get_outcome_position());
        process.agent.set_copy_stalled(engine.is_copy_stalled());
        process.agent.report_synced_age(engine.get_synced_age());
        while let Some(event) = engine.poll_event() {
            if let Event::Step(step) = event {
                process.agent.report_step(step);
            }
            let Some(key) = event.get_key() else { continue };
            let request = process.requests[&key];
            match &event {
                Event::Granted { .. } => {
                    self.history.record_execution(request, incarnation);
                    process
                        .executions
                        .insert(key, (now + self.function.runtime, self.function));
                }
                Event::Attached { .. } | Event::Progress { .. } => {}
                _ => _ = process.requests.remove(&key),
            }
            if let Event::Saved { outcome, .. } = &event {
                self.history.record_outcome(request, outcome);
            }
            self.events.entry((index, request)).or_default().push(event);
        }
        if !engine.has_unfinished_claims()
            && !engine.has_dependent_holder()
            && process.is_drained
            && engine.prepare_leave(now)
        {
            process.agent.leave();
        }

        let mut out = MemoryOutbox::default();
        engine.handle_batch_end(now, &mut out);
        assert_eq!(engine.get_storage_error(), None);
        assert!(engine.poll_timeout() > now, "the engine's timer would spin");
        out.closed
            .iter()
            .for_each(|face| self.network.close_face(*face));
        for (name, address) in &out.dials {
            let peer = name.parse().unwrap();
            _ = if address.is_some() {
                process.dialed_nodes.insert(peer)
            } else {
                process.dialed_nodes.remove(&peer)
            };
        }
        Some(out)
    }

    /// Each copy takes one tick, unless `are_copies_paused` is set.
    fn run_result_copies(&mut self, index: usize) {
        while !self.nodes[index].are_copies_paused
            && let Some(copy) = self.nodes[index]
                .get_engine()
                .and_then(Engine::poll_result_copy)
        {
            let (id, source) = (copy.id, copy.source.to_index());
            let links = [(index, source), (source, index)];
            let is_reachable = !self.nodes[source].is_paused
                && !links
                    .iter()
                    .any(|link| self.network.blocked_links.contains(link));
            let result = match self.nodes[source].get_engine().filter(|_| is_reachable) {
                Some(engine) => copy.run(&mut engine.export_results()),
                None => Err(CopyError::Connection(std::io::ErrorKind::TimedOut.into())),
            };
            self.imported_count += result
                .as_ref()
                .map_or(0, |import| import.summary.result_count);
            let now = self.now;
            self.get_engine(index).handle_copy_end(now, id, result);
        }
    }

    fn dial_peers(&mut self, index: usize) {
        let process = self.nodes[index]
            .process
            .as_ref()
            .filter(|_| self.now.as_millis().is_multiple_of(10));
        for peer in process
            .map(|process| process.dialed_nodes.clone())
            .unwrap_or_default()
        {
            if self.nodes[peer].get_engine().is_some() {
                self.network.dial_node(index, peer);
            }
        }
    }
}
