//! Advice for the errors that the TLS and HTTP/2 libraries give when a connection is misconfigured.
//!
//! The errors are matched by their text, because the client keeps only the text of a library's
//! error.

/// Fragments of library messages, and the advice for each.
const HINTS: [(&[&str], &str); 5] = [
    (
        &["frame with invalid size"],
        "it seems to want TLS: give --tls-ca, --tls-cert and --tls-key",
    ),
    (
        &["InvalidContentType"],
        "it does not speak TLS; if it runs with --insecure, leave out the --tls flags",
    ),
    (
        &["UnknownIssuer"],
        "--tls-ca is not the CA that issued the replica's certificate",
    ),
    (
        &["UnknownCA"],
        "--tls-cert was not issued by a CA that the replica trusts",
    ),
    (
        &["broken pipe", "connection closed", "connection reset"],
        "something hung up there: give the port of a replica's --listen, and not that of --peers or --http",
    ),
];

/// Fragments of error messages which show that a replica was reached. They come from the client's
/// report of a replica's status, and from the rejections that a client retries.
const FROM_REPLICA: [&str; 4] = [
    "its status says",
    "send the same request again",
    "no replica in reach",
    "the log has used all its positions",
];

/// Whether `message`, the reason why a call got no answer, came from a replica. If so, the caller's
/// addresses and certificate are not at fault.
pub fn is_from_replica(message: &str) -> bool {
    FROM_REPLICA.iter().any(|sign| message.contains(sign))
}

/// The advice for a library's error message, if there is any.
pub fn for_message(message: &str) -> Option<&'static str> {
    let (_, hint) = HINTS
        .iter()
        .find(|(signs, _)| signs.iter().any(|sign| message.contains(sign)))?;
    Some(hint)
}

#[cfg(test)]
mod tests {
    use mendlog_replica::Rejection;

    #[test]
    fn every_rejection_that_is_retried_is_recognized() {
        for rejection in Rejection::ALL {
            let is_retried = !matches!(
                rejection,
                Rejection::NumberUsed
                    | Rejection::LevelNotOffered(_)
                    | Rejection::LevelTooLow(_)
                    | Rejection::NotAnchored
                    | Rejection::EarlyIdsUnchecked
                    | Rejection::Fenced(_)
                    | Rejection::NotLoading
                    | Rejection::HoldTooLong
                    | Rejection::ForgedReturn
            );
            let is_recognized = super::is_from_replica(&rejection.to_string());
            assert_eq!(is_recognized, is_retried, "{rejection}");
        }
    }
}
