//! Keeps a link to each controller, wherever it has moved.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use nearfield_transport::Reactor;
use nearfield_wire::{Outbox, Role};

use crate::node::driver::Driver;
use crate::process::NodeContext;

/// How long the node dials one address of a controller before it tries the other.
const ADDRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Either the cluster file or the published controllers may be outdated, so both are dialed in turn.
pub(crate) async fn maintain_controller_links(context: Rc<NodeContext>, reactor: Reactor<Driver>) {
    let configured: BTreeMap<_, _> = (context.config.list_nodes(Role::Controller))
        .map(|node| (node.name.clone(), node.ndn_address.clone()))
        .collect();
    let mut dialed_names = BTreeSet::<String>::new();
    for round in 0_usize.. {
        reactor.with(|driver, _, links| {
            let agent = driver.node.get_agent();
            let mut addresses = BTreeMap::<_, Vec<_>>::new();
            for (name, address) in configured
                .iter()
                .chain(&agent.get_published_controllers().addresses)
            {
                addresses.entry(name).or_default().push(address);
            }
            for name in dialed_names
                .iter()
                .filter(|name| !addresses.contains_key(name))
            {
                links.disconnect(name);
            }
            dialed_names = addresses.keys().map(|name| (*name).clone()).collect();
            for (name, candidates) in addresses {
                if !agent.is_connected_to_controller(name) {
                    links.connect(name, candidates[round % candidates.len()]);
                }
            }
        });
        tokio::time::sleep(ADDRESS_INTERVAL).await;
    }
}
