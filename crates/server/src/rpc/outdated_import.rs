//! Stops a `mendlog import` from before 0.4.0.
//!
//! That command does not look for altered lines, so it pays a line again if a spreadsheet has rewritten
//! it. Three things together give it away. Its IDs are version 8 UUIDs. It does not set
//! `long_references`, as every later client does. And it speaks gRPC without naming a user agent, which
//! no stock library does.

use connectrpc::ConnectError;
use hyper::HeaderMap;
use hyper::header::{CONTENT_TYPE, USER_AGENT};
use mendlog_ledger::{Operation, Request};

/// Whether a call has the headers that this project's Rust client sends.
pub fn has_its_headers(headers: &HeaderMap) -> bool {
    let is_grpc = |it: &hyper::header::HeaderValue| it.as_bytes().starts_with(b"application/grpc");
    !headers.contains_key(USER_AGENT) && headers.get(CONTENT_TYPE).is_some_and(is_grpc)
}

/// Checks a request that came with those headers, and without `long_references`.
pub fn check(request: &Request) -> Result<(), ConnectError> {
    let has_version_8 = |it: Operation| {
        it.as_transfer()
            .is_some_and(|it| (it.id.0 >> 76) & 0xf == 8)
    };
    if request.operations().any(has_version_8) {
        return Err(ConnectError::invalid_argument(
            "this looks like a `mendlog import` from before 0.4.0, which could pay lines twice; upgrade the command, or in any other program set `long_references`",
        ));
    }
    Ok(())
}
