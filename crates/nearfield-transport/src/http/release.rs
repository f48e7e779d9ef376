//! Keeps an administration command from acting on a node of another wire version.

use hyper::header::{self, HeaderMap, HeaderValue};
use nearfield_wire::limits::{PROTOCOL_VERSION, RELEASE, WIRE_VERSION};
use nearfield_wire::{ErrorCode, Failure};

use super::{REVOCATIONS_PATH, Request};

const RELEASE_HEADER: &str = "nearfield-release";
const WIRE_VERSION_HEADER: &str = "nearfield-wire-version";
const PROTOCOL_VERSION_HEADER: &str = "nearfield-protocol-version";

/// Revocations are signed text that every release reads, and must reach a node that awaits its upgrade.
pub(crate) fn depends_on_release(path: &str) -> bool {
    path.starts_with("/v1/admin/") && path != REVOCATIONS_PATH
}

pub(crate) fn add_release_headers(headers: &mut HeaderMap) {
    headers.insert(RELEASE_HEADER, HeaderValue::from_static(RELEASE));
    headers.insert(WIRE_VERSION_HEADER, WIRE_VERSION.into());
    headers.insert(PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION.into());
}

pub(super) fn has_release_headers(headers: &HeaderMap) -> bool {
    headers.contains_key(WIRE_VERSION_HEADER)
}

/// Checks the command that has sent `request`. Every command declares a JSON body, even for a `GET`.
pub(super) fn check_command_release(request: &Request, node_name: &str) -> Result<(), Failure> {
    let headers = request.headers();
    if depends_on_release(request.uri().path())
        && (headers.get(header::CONTENT_TYPE)).is_some_and(|value| value == "application/json")
        && let Some(release) = find_other_release(headers)
    {
        return Err(create_failure(release, node_name, RELEASE));
    }
    Ok(())
}

/// Refuses a command that would drop the fields of a map with `protocol_version`.
pub fn check_command_protocol(request: &Request, protocol_version: u32) -> Result<(), Failure> {
    let headers = request.headers();
    let value = headers.get(PROTOCOL_VERSION_HEADER);
    // Release 0.7.0 sends none.
    let command_version = (value.and_then(|value| value.to_str().ok()?.parse().ok())).unwrap_or(1);
    if depends_on_release(request.uri().path())
        && has_release_headers(headers)
        && command_version < protocol_version
    {
        let message = format!(
            "this command supports protocol version {command_version}, but the cluster has moved to version \
             {protocol_version}; use the `nearfield` binary of the cluster's release"
        );
        return Err(Failure::new(ErrorCode::InvalidParams, message));
    }
    Ok(())
}

/// Checks the node that has sent a response with `headers`.
pub(crate) fn check_node_release(headers: &HeaderMap, node_name: &str) -> Result<(), Failure> {
    find_other_release(headers).map_or(Ok(()), |release| {
        Err(create_failure(RELEASE, node_name, release))
    })
}

/// Returns the sender's release if it has another wire version.
fn find_other_release(headers: &HeaderMap) -> Option<&str> {
    let get_header = |name| headers.get(name)?.to_str().ok();
    let wire_version = get_header(WIRE_VERSION_HEADER).and_then(|text| text.parse().ok());
    (wire_version != Some(WIRE_VERSION))
        .then(|| get_header(RELEASE_HEADER).unwrap_or("0.6.0 or earlier"))
}

fn create_failure(command_release: &str, node_name: &str, node_release: &str) -> Failure {
    let message = format!(
        "this command is of release {command_release}, but {node_name} runs release {node_release}; \
         use the `nearfield` binary of the cluster's release, or finish the upgrade"
    );
    Failure::new(ErrorCode::InvalidParams, message)
}
