//! Starts and ends processes, as their drivers and supervisors do on real hosts.

use std::time::Duration;

use nearfield_checker::{ProcessExit, ProcessId};
use nearfield_client::{Device, DeviceConfig, Edge, EdgeLocation, select_spread_edges};
use nearfield_executor::ComputeConfig;
use nearfield_forwarder::{Forwarder, ForwarderConfig};
use nearfield_membership::{Launch, NodeDescriptor};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Outbox, Peer, Role};
use rand::Rng;

use super::Simulation;
use super::consensus::FIRST_SITE;
use super::site_calls::list_site_functions;
use crate::compute::ComputeProcess;
use crate::controller::{ControllerProcess, LogReplica};
use crate::function::{OTHER_FUNCTION_INDEX, list_functions};
use crate::host::HostId;
use crate::network::HostOutbox;
use crate::process::Process;
use crate::trace::trace;

pub fn to_descriptor(peer: &Peer) -> NodeDescriptor {
    NodeDescriptor {
        name: peer.name.clone(),
        zone: peer.zone.clone(),
        address: peer.name.clone(),
        is_witness: peer.role == Role::Witness,
    }
}

/// Whether the driver of `local` dials `remote` at startup. No two sites have a zone of the same name.
fn is_dialed(local: &Peer, remote: &Peer, is_same_site: bool) -> bool {
    match (local.role, remote.role) {
        (Role::Edge | Role::Compute, Role::ZoneRouter) => local.zone == remote.zone,
        (Role::ZoneRouter, Role::ZoneRouter) => local.name < remote.name,
        (Role::Compute | Role::Witness, Role::Controller) => is_same_site,
        _ => false,
    }
}

impl Simulation {
    /// Bootstraps the cluster and starts every host but the spare compute nodes.
    pub fn start_cluster(&mut self) {
        trace!(self, "{:?}", self.scenario);
        let mut members = Vec::from_iter(self.list_hosts(Role::Compute));
        self.faults.spare_hosts = members.split_off(self.scenario.topology.compute_count);
        // Some clusters with spare nodes gain their witness later.
        for witness in self.list_hosts(Role::Witness) {
            match !self.faults.spare_hosts.is_empty() && self.timeline.rng.random_ratio(1, 4) {
                true => self.faults.spare_hosts.insert(0, witness),
                false => members.push(witness),
            }
        }
        for &host in &self.faults.spare_hosts {
            self.hosts[host].outage_count = 1;
        }
        (0..self.hosts.len()).for_each(|host| self.start_process(host));
        for site in 0..self.scenario.site_count {
            let mut members = members.clone();
            members.retain(|host| self.network.host_sites[*host] == site);
            self.bootstrap_map(site, &members);
        }
    }

    /// Starts the devices once every zone serves, so that each stays with its preferred edge router.
    pub fn start_cluster_before_devices(&mut self) {
        let devices = self.list_hosts(Role::Device);
        (devices.clone()).for_each(|device| self.hosts[device].outage_count = 1);
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(Duration::from_secs(2));
        devices.for_each(|device| self.end_outage(device));
        self.run_for(Duration::from_secs(1));
    }

    pub fn get_process_id(&self, host: HostId) -> ProcessId {
        ProcessId {
            node: host as u32,
            pid: self.hosts[host].start_count,
        }
    }

    /// Does nothing if the process is running, or if its supervisor is not.
    pub fn start_process(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        if host.process.is_some() || host.outage_count > 0 || host.pause_count > 0 {
            return;
        }
        host.start_count += 1;
        if host.start_count > 1 {
            self.recorder.replies.draining_routers.remove(&id);
            self.record_edge_fault(id, Duration::ZERO);
        }
        let peer = self.peers[id].clone();
        trace!(self, "process {} starts", peer.name);
        let mut process = match peer.role {
            Role::Compute | Role::Witness => self.create_compute_node(id),
            Role::Controller => Process::Controller(
                ControllerProcess::new(
                    self.scenario.control.clone(),
                    LogReplica::default(),
                    self.timeline.rng.random(),
                )
                .into(),
            ),
            Role::Edge | Role::ZoneRouter => self.create_router(id),
            Role::Device | Role::Admin => self.create_device(id),
        };
        self.network.start_listening(id);
        let remotes =
            Vec::from_iter((0..self.peers.len()).filter(|remote| self.is_dialed(id, *remote)));
        let node_configs = match process {
            Process::Router(_) => self.list_node_configs(),
            _ => Vec::new(),
        };
        let now = self.read_clock(id);
        let out = &mut HostOutbox {
            host: id,
            network: &mut self.network,
            timeline: &mut self.timeline,
        };
        for remote in remotes.into_iter().map(|remote| &self.peers[remote]) {
            out.connect(&remote.name, &remote.name);
        }
        if let Process::Router(router) = &mut process {
            router.set_sites(now, &node_configs, out);
        }
        if let Process::Device(device) = &mut process {
            device.start(out.timeline.now, out);
        }
        self.hosts[id].process = Some(process);
        self.schedule_batch(id, self.timeline.now);
    }

    /// Ends the process on a host that stays up, so that its supervisor starts another.
    pub fn exit_process(&mut self, host: HostId, reason: &'static str) {
        self.end_process(host, reason, true);
        let delay = self.timeline.draw_duration(0.005..=0.5);
        self.schedule_callback(delay, move |simulation| simulation.start_process(host));
    }

    pub fn end_process(&mut self, id: HostId, reason: &'static str, is_powered: bool) {
        self.network
            .stop_listening(&mut self.timeline, id, is_powered);
        let host = &mut self.hosts[id];
        host.inputs.clear();
        host.batch.clear();
        host.disk.crash_process();
        if host.process.take().is_none() {
            return;
        }
        trace!(self, "process {} ends: {reason}", self.peers[id].name);
        if self.peers[id].role.is_member() {
            let exit = ProcessExit {
                process: self.get_process_id(id),
                last_alive_us: self.timeline.get_microseconds(),
            };
            self.recorder.history.exits.push(exit);
            self.recorder.coverage.increment("compute exit", reason);
        }
    }

    fn is_dialed(&self, local: HostId, remote: HostId) -> bool {
        let is_same_site = self.network.host_sites[local] == self.network.host_sites[remote];
        is_dialed(&self.peers[local], &self.peers[remote], is_same_site)
    }

    fn get_site_name(&self, host: HostId) -> String {
        self.scenario.format_site(self.network.host_sites[host])
    }

    /// Lists the nodes of the cluster file.
    fn list_node_configs(&self) -> Vec<NodeConfig> {
        Vec::from_iter((0..self.list_hosts(Role::Device).start).map(|host| {
            let Peer {
                name, role, zone, ..
            } = self.peers[host].clone();
            NodeConfig {
                site: self.get_site_name(host),
                ..NodeConfig::new(name.clone(), role, zone, name.clone(), name)
            }
        }))
    }

    fn create_router(&mut self, id: HostId) -> Process {
        let peer = &self.peers[id];
        let mut config = ForwarderConfig {
            seed: self.timeline.rng.random(),
            short_hash_mask: self.scenario.short_hash_mask,
            site: self.get_site_name(id),
            neighbour_count: (0..self.peers.len())
                .filter(|&other| self.is_dialed(id, other) || self.is_dialed(other, id))
                .count(),
            zone_node_count: (self.peers.iter())
                .filter(|other| other.role == Role::Compute && other.zone == peer.zone)
                .count(),
            limits: self.scenario.router_limits.clone(),
            ..ForwarderConfig::new(&peer.name, &peer.zone, peer.role)
        };
        if !self.scenario.has_direct_links {
            config.max_direct_links = 0;
        }
        Process::Router(Forwarder::new(config, ()).into())
    }

    /// Lists the edge routers of the device on `host`, in order of preference.
    pub fn list_device_edges(&self, host: HostId) -> Vec<HostId> {
        let (devices, edges) = (self.list_hosts(Role::Device), self.list_hosts(Role::Edge));
        let preferred = (host - devices.start) * edges.len() / devices.len();
        let locations: Vec<_> = (self.peers[edges.clone()].iter())
            .map(|peer| EdgeLocation::new(&peer.zone, &peer.name))
            .collect();
        let indexes = select_spread_edges(preferred, &locations, host as u64).into_iter();
        indexes.map(|index| edges.start + index).collect()
    }

    fn create_device(&self, host: HostId) -> Process {
        let names = self
            .list_device_edges(host)
            .into_iter()
            .map(|edge| &self.peers[edge].name);
        let edges = names
            .map(|name| Edge {
                name: name.clone(),
                address: name.clone(),
            })
            .collect();
        Process::Device(Device::new(DeviceConfig::new(edges)).into())
    }

    fn create_compute_node(&mut self, id: HostId) -> Process {
        let host = &self.hosts[id];
        let (&host_lock, dead_host_locks) =
            host.host_locks.split_last().expect("the host has booted");
        let site = self.network.host_sites[id];
        let mut functions = list_functions(self.scenario.retentions);
        if site != FIRST_SITE {
            functions.clear();
        }
        if self.scenario.has_site_functions {
            functions.extend(list_site_functions());
        }
        let config = ComputeConfig {
            site: self.get_site_name(id),
            work_spawner: None,
            descriptor: to_descriptor(&self.peers[id]),
            controllers: self
                .list_site_controllers(site)
                .map(|host| self.peers[host].name.clone())
                .collect(),
            launch: Launch {
                host_lock,
                sequence: host.start_count.into(),
            },
            dead_host_locks: dead_host_locks.to_vec(),
            settings: self.scenario.compute.clone(),
            functions: match self.peers[id].role {
                Role::Witness => Vec::new(),
                _ => functions,
            },
            seed: self.timeline.rng.random(),
        };
        let now = host.clock.to_local_time(self.timeline.now);
        let mut process = ComputeProcess::new(now, config, host.disk.clone());
        if self.scenario.has_cold_reads {
            host.disk.evict_cache();
        }
        if self.scenario.has_batches && self.peers[id].role == Role::Compute {
            process
                .node
                .set_ready_workers(OTHER_FUNCTION_INDEX.into(), 1, true);
        }
        Process::Compute(process.into())
    }
}
