//! Decides what a failed call to S3 says about the store, and about the object that it asked for.
//!
//! Amazon throttles each prefix by itself, and a gateway may lose its way to some of a store's nodes.
//! So one key can fail while others are read, although its object is intact. Only the failures that
//! [`may_concern_object`] lists are ever taken for damage.

use std::error::Error;

use hyper::StatusCode;
use mendlog_archive::{BucketError, Outage, OutageCause};

use super::response::ErrorResponse;
use super::roots::UnusableCa;

/// MinIO's code for an object of which too few shards can be read. Its status is 503.
const TOO_FEW_SHARDS: &str = "SlowDownRead";

/// Parts of the codes with which stores, and the key services behind them, ask for fewer calls.
const THROTTLING_WORDS: [&str; 7] = [
    "SlowDown",
    "Throttl",
    "TooMany",
    "LimitExceeded",
    "ThroughputExceeded",
    "RateLimit",
    "Busy",
];

/// An answer that began, and then broke off.
#[derive(Debug, thiserror::Error)]
#[error("the answer broke off")]
pub(super) struct BrokenBody(#[source] pub Box<dyn Error + Send + Sync>);

/// Why the store's keys cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct UnusableCredentials(pub String);

/// The first error of type `T` among the causes of `error`.
pub(super) fn cause_of<'a, T: Error + 'static>(error: &'a (dyn Error + 'static)) -> Option<&'a T> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// Converts the error of any call.
pub(super) fn classify(error: &object_store::Error) -> BucketError {
    if let Some(response) = cause_of(error) {
        return classify_response(response);
    }
    let root_cause = causes(error).last().unwrap_or(error);
    let cause = if root_cause.is::<UnusableCredentials>() || root_cause.is::<UnusableCa>() {
        OutageCause::Refused
    } else {
        OutageCause::Unreachable
    };
    Outage::new(cause, root_cause.to_string()).into()
}

/// Converts the error of a get.
pub(super) fn classify_get(error: &object_store::Error) -> BucketError {
    if let Some(response) = cause_of(error) {
        return classify_get_response(response);
    }
    match classify(error) {
        // A store that finds damage part of the way through an object can only hang up.
        BucketError::Unavailable(outage) if cause_of::<BrokenBody>(error).is_some() => {
            BucketError::Unreadable(outage)
        }
        other => other,
    }
}

/// Converts an answer to a get that is not the object.
pub(super) fn classify_get_response(response: &ErrorResponse) -> BucketError {
    match classify_response(response) {
        BucketError::Unavailable(outage) if may_concern_object(response, outage.cause) => {
            BucketError::Unreadable(outage)
        }
        other => other,
    }
}

/// A key counts as absent only if S3's error code says so, because a plain 404 may also come from a
/// proxy, or mean that the bucket is missing.
fn classify_response(response: &ErrorResponse) -> BucketError {
    let cause = match (response.status, response.code.as_str()) {
        (StatusCode::NOT_FOUND, "NoSuchKey") => return BucketError::NotFound,
        (StatusCode::PRECONDITION_FAILED, _) => return BucketError::AlreadyExists,
        (StatusCode::INSUFFICIENT_STORAGE, _)
        | (_, "QuotaExceeded" | "InsufficientCapacity" | "XMinioAdminBucketQuotaExceeded") => {
            OutageCause::Full
        }
        (_, TOO_FEW_SHARDS) => OutageCause::Unreachable,
        (StatusCode::TOO_MANY_REQUESTS, _) => OutageCause::Throttled,
        (_, code) if THROTTLING_WORDS.iter().any(|it| code.contains(it)) => OutageCause::Throttled,
        (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, _) => OutageCause::Refused,
        (_, "ExpiredToken" | "InvalidToken" | "AuthorizationHeaderMalformed") => {
            OutageCause::Refused
        }
        _ => OutageCause::Unreachable,
    };
    Outage::new(cause, response.to_string()).into()
}

/// Whether an answer can mean that this object is damaged, frozen or under a key that is gone.
fn may_concern_object(response: &ErrorResponse, cause: OutageCause) -> bool {
    match (response.status, response.code.as_str()) {
        _ if cause == OutageCause::Throttled || cause == OutageCause::Full => false,
        (_, TOO_FEW_SHARDS) => true,
        (_, "RequestTimeout" | "ServiceUnavailable" | "ExpiredToken" | "NoSuchBucket") => false,
        (StatusCode::OK | StatusCode::INTERNAL_SERVER_ERROR | StatusCode::FORBIDDEN, _) => true,
        (StatusCode::BAD_REQUEST | StatusCode::CONFLICT, code) => !code.is_empty(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_answered_with(status: u16, code: &str) -> BucketError {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let status = StatusCode::from_u16(status).unwrap();
        classify_get_response(&ErrorResponse::new(status, body.as_bytes()))
    }

    #[test]
    fn an_answer_about_load_or_the_way_to_the_store_says_nothing_of_the_object() {
        use OutageCause::{Throttled, Unreachable};
        for (status, code, cause) in [
            (503, "SlowDown", Throttled),
            (200, "SlowDown", Throttled),
            (429, "", Throttled),
            (400, "KMS.ThrottlingException", Throttled),
            (403, "RequestLimitExceeded", Throttled),
            (503, "ServerBusy", Throttled),
            (503, "ServiceUnavailable", Unreachable),
            (503, "", Unreachable),
            (502, "", Unreachable),
            (504, "", Unreachable),
            (408, "", Unreachable),
            (400, "RequestTimeout", Unreachable),
            (307, "TemporaryRedirect", Unreachable),
        ] {
            let error = get_answered_with(status, code);
            assert!(
                matches!(&error, BucketError::Unavailable(it) if it.cause == cause),
                "{status} {code}: {error:?}"
            );
        }
    }

    #[test]
    fn an_answer_that_damage_can_cause_may_concern_the_object() {
        for (status, code) in [
            (500, "InternalError"),
            (503, "SlowDownRead"),
            (403, "InvalidObjectState"),
            (400, "KMS.DisabledException"),
        ] {
            let error = get_answered_with(status, code);
            assert!(matches!(error, BucketError::Unreadable(_)), "{code}");
        }
    }
}
