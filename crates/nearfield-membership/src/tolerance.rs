//! Which losses a layout of nodes survives: every shard serves again, without an operator.
//!
//! It applies the quorum rules to the worst placement that spreads each shard over the zones, so it holds
//! however the cluster has grown. The replication crate's `tests/cluster/layouts.rs` checks it on whole engines.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use nearfield_wire::Role;
use nearfield_wire::config::{NodeConfig, split_address};
use serde::Serialize;

use crate::controller::witnesses::list_witness_groups;
use crate::{ClusterMap, Members, NodeDescriptor, Observers, QUORUM, REPLICA_COUNT};

/// Machines that fail at once, while all others run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum LossKind {
    Host,
    Zone,
    ZoneAndHost,
}

impl fmt::Display for LossKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Host => "any host",
            Self::Zone => "any zone",
            Self::ZoneAndHost => "any zone and one more host",
        })
    }
}

/// Why requests would fail until the lost machines return or an operator acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Obstacle {
    #[error("the controllers have no majority")]
    Controllers,
    #[error("too few compute nodes and witnesses remain to declare the others dead")]
    Members,
    #[error("a shard can lose every replica")]
    Replicas,
    #[error("one compute node cannot save a result")]
    Copies,
    #[error("too few nodes remain to confirm that a shard's last replica is complete")]
    Observers,
    #[error("no edge router or no compute node has a zone router")]
    Routers,
}

/// A loss that the layout does not survive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FatalLoss {
    pub zone: Option<String>,
    pub host: Option<String>,
    pub obstacle: Obstacle,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FaultTolerance {
    /// Each kind of loss, with an example unless the layout survives all of that kind.
    pub fatal_losses: BTreeMap<LossKind, Option<FatalLoss>>,
    /// The compute nodes are in two zones, and no witness is in a third.
    pub lacks_witness: bool,
}

impl FaultTolerance {
    /// Evaluates the `nodes` of one site. Returns `None` if they are too few for a cluster.
    pub fn evaluate_nodes(nodes: &[NodeConfig]) -> Option<Self> {
        let layout = Layout::new(nodes)?;
        let zones = BTreeSet::from_iter(nodes.iter().map(|node| Some(node.zone.as_str())));
        let hosts = BTreeSet::from_iter(nodes.iter().map(|node| Some(get_host(node))));
        let nothing = BTreeSet::from([None]);
        let fatal_losses = [
            (LossKind::Host, &nothing, &hosts),
            (LossKind::Zone, &zones, &nothing),
            (LossKind::ZoneAndHost, &zones, &hosts),
        ]
        .map(|(kind, zones, hosts)| {
            let mut losses =
                (zones.iter()).flat_map(|zone| hosts.iter().map(|host| (*zone, *host)));
            let example = losses.find_map(|(zone, host)| {
                let is_lost =
                    |node: &NodeConfig| zone == Some(&node.zone) || host == Some(get_host(node));
                Some(FatalLoss {
                    obstacle: layout.find_obstacle(is_lost)?,
                    zone: zone.map(String::from),
                    host: host.map(String::from),
                })
            });
            (kind, example)
        });
        let member_zones = BTreeSet::from_iter(layout.members.iter().map(|node| &node.zone));
        Some(Self {
            fatal_losses: fatal_losses.into(),
            lacks_witness: layout.compute_zone_count == 2 && member_zones.len() == 2,
        })
    }
}

/// Names the losses that the layout survives, and an example of the smallest that it does not.
impl fmt::Display for FaultTolerance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let survived = (self.fatal_losses.iter()).filter(|(_, example)| example.is_none());
        let survived = Vec::from_iter(survived.map(|(kind, _)| kind.to_string()));
        if !survived.is_empty() {
            let list = survived.join(", or ");
            writeln!(
                formatter,
                "With every node running, this layout survives the loss of {list}."
            )?;
        }
        if let Some(loss) = self.fatal_losses.values().flatten().next() {
            let zone = loss.zone.iter().map(|zone| format!("zone {zone}"));
            let host = loss.host.iter().map(|host| format!("host {host}"));
            let list = Vec::from_iter(zone.chain(host)).join(" and ");
            writeln!(
                formatter,
                "This layout does not survive the loss of {list}: {}.",
                loss.obstacle
            )?;
        }
        if self.lacks_witness {
            writeln!(
                formatter,
                "WARNING: two zones need a witness at a third location to survive the loss of either; add the line `HOST ZONE witness` to the hosts file."
            )?;
        }
        Ok(())
    }
}

fn get_host(node: &NodeConfig) -> &str {
    split_address(&node.ndn_address).map_or(&node.ndn_address, |(host, _)| host)
}

struct Layout<'a> {
    nodes: &'a [NodeConfig],
    /// The compute nodes and witnesses, by node ID.
    members: Vec<&'a NodeConfig>,
    /// The observers of each of them.
    observers: Vec<Observers>,
    /// Half of each must remain to fence the others, and so half of all, who then store a recovery.
    lease_groups: Vec<Members>,
    compute_zone_count: usize,
}

impl<'a> Layout<'a> {
    fn new(nodes: &'a [NodeConfig]) -> Option<Self> {
        let members = Vec::from_iter(nodes.iter().filter(|node| node.role.is_member()));
        let descriptors = members.iter().copied().map(NodeDescriptor::from);
        // The narrowest copysets are the fastest to place, and still give every compute node a shard.
        let map = ClusterMap::new_running(descriptors.collect(), REPLICA_COUNT).ok()?;
        let zones = BTreeSet::from_iter(map.iter_compute_nodes().map(|node| &node.zone));
        Some(Self {
            nodes,
            members,
            observers: Vec::from_iter(
                (map.get_nodes().iter()).map(|node| map.select_observers(node.id)),
            ),
            lease_groups: list_witness_groups(&map),
            compute_zone_count: zones.len(),
        })
    }

    fn find_obstacle(&self, is_lost: impl Fn(&NodeConfig) -> bool) -> Option<Obstacle> {
        let (lost, remaining): (Vec<_>, Vec<_>) = self.nodes.iter().partition(|node| is_lost(node));
        let count_role =
            |nodes: &[&NodeConfig], role| nodes.iter().filter(|node| node.role == role).count();
        let are_members_lost = Vec::from_iter(self.members.iter().map(|node| is_lost(node)));
        let has_lost_majority = |group: &Members| {
            let lost = group
                .iter()
                .filter(|member| are_members_lost[member.node.to_index()]);
            2 * lost.count() > group.len()
        };

        // A shard has up to this many replicas in one zone.
        let zone_limit = REPLICA_COUNT.div_ceil(self.compute_zone_count);
        let mut lost_counts = BTreeMap::<&str, usize>::new();
        for node in lost.iter().filter(|node| node.role == Role::Compute) {
            *lost_counts.entry(&node.zone).or_default() += 1;
        }
        let count_lost_replicas = |survivor_zone: Option<&str>| -> usize {
            let limit_count = |(zone, count): (&&str, &usize)| {
                (zone_limit - usize::from(survivor_zone == Some(zone))).min(*count)
            };
            lost_counts.iter().map(limit_count).sum()
        };
        let lacks_observers = |(node, observers): (&&NodeConfig, &Observers)| {
            let answering = (observers.nodes.iter()).filter(|id| !are_members_lost[id.to_index()]);
            node.role == Role::Compute
                && answering.count() < observers.get_read_quorum()
                && !is_lost(node)
                && count_lost_replicas(Some(&node.zone)) >= QUORUM
        };

        let routers = remaining
            .iter()
            .filter(|node| node.role == Role::ZoneRouter);
        let routed_zones = BTreeSet::from_iter(routers.map(|node| &node.zone));
        let is_routed = |role| {
            (remaining.iter()).any(|node| node.role == role && routed_zones.contains(&node.zone))
        };
        [
            (
                count_role(&remaining, Role::Controller) <= count_role(&lost, Role::Controller),
                Obstacle::Controllers,
            ),
            (
                self.lease_groups.iter().any(has_lost_majority),
                Obstacle::Members,
            ),
            (
                count_lost_replicas(None) >= REPLICA_COUNT,
                Obstacle::Replicas,
            ),
            (
                count_role(&remaining, Role::Compute) < QUORUM,
                Obstacle::Copies,
            ),
            (
                self.members
                    .iter()
                    .zip(&self.observers)
                    .any(lacks_observers),
                Obstacle::Observers,
            ),
            (
                !is_routed(Role::Edge) || !is_routed(Role::Compute),
                Obstacle::Routers,
            ),
        ]
        .into_iter()
        .find_map(|(applies, obstacle)| applies.then_some(obstacle))
    }
}
