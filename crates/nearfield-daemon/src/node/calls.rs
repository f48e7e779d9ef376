//! Connects the node's runs to the gateway through which they call other functions.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::Context;
use nearfield_transport::security::CredentialsDirectory;
use nearfield_transport::{DeviceCredentials, LoopbackTls, Reactor};
use nearfield_wire::Role;
use nearfield_wire::config::{Listener, NodeConfig};
use nearfield_worker::ExecutionResult;
use nearfield_worker::gateway::{ChildRequest, Edges, Gateway, MAX_EDGE_COUNT};

use crate::node::driver::{Driver, update_executor};
use crate::process::NodeContext;

/// The authority file is padded to whole blocks, since btrfs overwrites no smaller file in place.
const AUTHORITY_BLOCK_BYTES: usize = 4096;

/// Nodes start at different edge routers, and prefer those of their zone. An open listener would
/// ignore the node's token.
pub(crate) fn select_edges(context: &NodeContext, nodes: &[NodeConfig]) -> Vec<NodeConfig> {
    let mut edges = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Edge));
    rand::seq::SliceRandom::shuffle(&mut edges[..], &mut rand::rng());
    edges.sort_by_key(|edge| {
        let is_open = edge.open_listeners.contains(&Listener::Ndn);
        (is_open, edge.zone != context.node.zone)
    });
    edges.into_iter().take(MAX_EDGE_COUNT).cloned().collect()
}

/// Returns the file that functions get as `NEARFIELD_CA_FILE`, in a cluster with credentials.
pub(crate) fn find_gateway_authority_file(context: &NodeContext) -> Option<PathBuf> {
    (context.config.credentials.as_ref()).map(|_| context.directory.join("gateway-authority.pem"))
}

pub(crate) fn create_gateway(context: &NodeContext) -> anyhow::Result<Rc<Gateway>> {
    let mut edges = Edges {
        nodes: select_edges(context, &context.config.nodes),
        credentials: None,
    };
    let paths = (context.config.credentials.as_ref()).zip(find_gateway_authority_file(context));
    // A witness runs no function, and has no token for calls.
    let Some((credentials_path, authority_path)) =
        paths.filter(|_| context.node.role == Role::Compute)
    else {
        return Ok(Gateway::new(edges, None));
    };
    let directory = CredentialsDirectory::new(credentials_path);
    let token = directory.read_worker_token(&context.node.name);
    let authority_pem = directory.read_authority()?;
    edges.credentials = Some(DeviceCredentials::new(
        &authority_pem,
        &token.unwrap_or_default(),
    )?);
    let (tls, gateway_authority_pem) = LoopbackTls::generate()?;
    let mut content = Vec::<u8>::from(gateway_authority_pem);
    content.resize(content.len().next_multiple_of(AUTHORITY_BLOCK_BYTES), b'\n');
    overwrite_file(&authority_path, &content)
        .with_context(|| format!("cannot write {}", authority_path.display()))?;
    let authority_path = std::path::absolute(authority_path)?;
    Ok(Gateway::new(edges, Some((tls, authority_path))))
}

/// Reuses the blocks of the file at `path`. A full disk would not return them after a truncation.
fn overwrite_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = (File::options().write(true).create(true).truncate(false)).open(path)?;
    nearfield_store::allocate_for_overwrites(&file, content.len() as u64)?;
    file.write_all(content)?;
    file.set_len(content.len() as u64)
}

/// Returns the result to record. A failure that a child's unsaved failure may have caused is not
/// saved either. A crash counts unless it follows such a failure.
pub(crate) fn end_execution(
    gateway: &Gateway,
    execution_id: u64,
    execution_result: ExecutionResult,
) -> ExecutionResult {
    match (execution_result, gateway.end_execution(execution_id)) {
        (ExecutionResult::Crashed(message), Some(call)) if !call.has_failed => {
            ExecutionResult::Crashed(message)
        }
        (ExecutionResult::Error(message) | ExecutionResult::Crashed(message), Some(call)) => {
            ExecutionResult::Transient(format!(
                "{message} (not saved, because {})",
                call.description
            ))
        }
        (execution_result, _) => execution_result,
    }
}

/// Stops the run of `child`, whose parent has been cancelled, unless others wait for it.
pub(crate) async fn cancel_child(reactor: Reactor<Driver>, child: ChildRequest) {
    let Some(identity) = child.compute_identity().await else {
        return;
    };
    update_executor(&reactor, |executor, now, links| {
        executor.cancel_orphan(now, identity, links)
    });
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use nix::fcntl::{FcntlArg, SealFlag, fcntl};
    use nix::sys::memfd::{MFdFlags, memfd_create};

    use super::*;

    #[test]
    fn overwriting_a_file_does_not_free_its_blocks_first() {
        let descriptor = memfd_create("authority", MFdFlags::MFD_ALLOW_SEALING).unwrap();
        let path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
        overwrite_file(&path, b"longer").unwrap();
        overwrite_file(&path, b"old").unwrap();
        fcntl(&descriptor, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_GROW)).unwrap();
        overwrite_file(&path, b"new").unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"new");
    }
}
