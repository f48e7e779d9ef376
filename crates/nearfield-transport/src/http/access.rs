//! Decides which origins and credentials may make an HTTP request.

use std::net::IpAddr;

use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt};
use hyper::header::{self, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, StatusCode, Version};
use nearfield_wire::config::split_address;
use nearfield_wire::{ErrorCode, Failure};

use super::{Request, Response, create_response};
use crate::security::Access;
use crate::{Caller, LocalNode};

pub(super) fn is_device_path(path: &str) -> bool {
    ["/v1/call/", "/v1/lookup/", "/v1/cancel/", "/v1/submit/"]
        .iter()
        .any(|prefix| path.starts_with(prefix))
        || path == "/v1/ndn"
}

/// Refuses a request from a foreign web page. Returns the origin if `cors_origins` admits it.
pub(super) fn check_origin(
    context: &LocalNode,
    request: &Request,
) -> Result<Option<HeaderValue>, Failure> {
    let host_count = request.headers().get_all(header::HOST).iter().count();
    // RFC 9112, section 3.2.
    if host_count > 1 || host_count == 0 && request.version() == Version::HTTP_11 {
        let message = format!("the request has {host_count} Host headers; it must have one");
        return Err(Failure::new(ErrorCode::InvalidParams, message));
    }
    let authority = (request.uri().authority()).filter(|_| request.version() == Version::HTTP_2);
    let host = (authority.map(Authority::as_str))
        .or_else(|| request.headers().get(header::HOST)?.to_str().ok())
        .unwrap_or_default();
    // Without TLS, DNS rebinding would give a foreign page this node's origin.
    if context.authenticator.is_none() && !is_own_host(context, host) {
        return Err(Failure::new(
            ErrorCode::Forbidden,
            format!("Host {host:?} is not this node's http_address, localhost or an IP address"),
        ));
    }
    let Some(origin) = request.headers().get(header::ORIGIN) else {
        return Ok(None);
    };
    let origin_text = origin.to_str().unwrap_or_default();
    if origin_text
        .split_once("://")
        .is_some_and(|(_, origin_host)| origin_host == host)
    {
        return Ok(None);
    }
    if !is_device_path(request.uri().path()) {
        return Err(Failure::new(
            ErrorCode::Forbidden,
            format!("a page from origin {origin_text:?} cannot read or administer this node"),
        ));
    }
    if !context
        .cors_origins
        .iter()
        .any(|allowed| allowed == "*" || allowed.eq_ignore_ascii_case(origin_text))
    {
        return Err(Failure::new(
            ErrorCode::Forbidden,
            format!("origin {origin_text:?} is not in cors_origins"),
        ));
    }
    Ok(Some(origin.clone()))
}

fn is_own_host(context: &LocalNode, host_header: &str) -> bool {
    if host_header == context.node.http_address {
        return true;
    }
    let host = split_address(host_header).map_or(host_header, |(host, _)| host);
    host.is_empty()
        || host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || split_address(&context.node.http_address)
            .is_some_and(|(own_host, _)| own_host.eq_ignore_ascii_case(host))
}

pub(super) fn create_preflight_response() -> Response {
    let mut response = create_response(StatusCode::NO_CONTENT, "text/plain", "");
    response.headers_mut().extend([
        (
            header::ACCESS_CONTROL_ALLOW_METHODS,
            HeaderValue::from_static("GET, POST"),
        ),
        (
            header::ACCESS_CONTROL_ALLOW_HEADERS,
            HeaderValue::from_static("authorization, *"),
        ),
        (
            header::ACCESS_CONTROL_MAX_AGE,
            HeaderValue::from_static("7200"),
        ),
    ]);
    response
}

pub(super) fn allow_origin(response: &mut Response, origin: HeaderValue) {
    response.headers_mut().extend([
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, origin),
        (
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            HeaderValue::from_static("*"),
        ),
        (header::VARY, HeaderValue::from_static("origin")),
    ]);
}

/// Finds a bearer token, a Basic password, or the `access_token` that a WebSocket URL must use.
pub fn find_token(request: &Request) -> Result<String, Failure> {
    let headers = request.headers();
    let query = request.uri().query().unwrap_or_default();
    headers
        .typed_get::<Authorization<Bearer>>()
        .map(|bearer| bearer.token().into())
        .or_else(|| {
            headers
                .typed_get::<Authorization<Basic>>()
                .map(|basic| basic.password().into())
        })
        .or_else(|| {
            query
                .split('&')
                .find_map(|pair| pair.strip_prefix("access_token="))
                .map(String::from)
        })
        .ok_or_else(|| {
            Failure::new(
                ErrorCode::Unauthenticated,
                "the request has no `Authorization: Bearer TOKEN` header",
            )
        })
}

pub(super) fn check_access(caller: &Caller, request: &Request) -> Result<(), Failure> {
    let is_permitted = match caller.get_access() {
        None | Some(Access::Admin) => true,
        Some(Access::Monitor) => {
            matches!(*request.method(), Method::GET | Method::HEAD)
                && !request.uri().path().starts_with("/v1/admin/")
        }
        Some(Access::Device(_) | Access::Worker) => is_device_path(request.uri().path()),
    };
    if is_permitted {
        return Ok(());
    }
    let message = format!(
        "the credential of {} does not permit {} {}",
        caller.peer.name,
        request.method(),
        request.uri().path()
    );
    Err(Failure::new(ErrorCode::Forbidden, message))
}
