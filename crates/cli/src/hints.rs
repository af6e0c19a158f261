//! Plain words for what the TLS and HTTP/2 libraries say when a connection is set up wrongly.
//!
//! By the time that such an error has come through a client's retries, only its text is left to go
//! by.

/// What a library says, and what to do about it.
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

pub fn for_message(message: &str) -> Option<&'static str> {
    let (_, hint) = HINTS
        .iter()
        .find(|(signs, _)| signs.iter().any(|sign| message.contains(sign)))?;
    Some(hint)
}
