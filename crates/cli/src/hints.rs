//! Advice for the errors that the TLS and HTTP/2 libraries give when a connection is misconfigured.
//!
//! These are matched by their text, because that is all that survives the client's retries.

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

/// The advice for a library's error message, if there is any.
pub fn for_message(message: &str) -> Option<&'static str> {
    let (_, hint) = HINTS
        .iter()
        .find(|(signs, _)| signs.iter().any(|sign| message.contains(sign)))?;
    Some(hint)
}
