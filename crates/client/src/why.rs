//! What an error says to a person, and its cause in a form that a program can act on.

use std::error::Error as StdError;
use std::ops::Deref;
use std::{fmt, io};

use mendlog_api::reason::Reason;
use rustls::{AlertDescription, CertificateError, InvalidMessage};

/// An error's text, which it dereferences to, and its cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Why {
    text: String,
    cause: Cause,
}

/// What lies behind an error, where that decides what to do about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Cause {
    /// Nothing is known but the text.
    #[default]
    Other,
    /// A replica answered, so the address and the certificates are right. It may have given a reason.
    Replica(Option<Reason>),
    /// The other end speaks TLS, and this client does not.
    NeedsTls,
    /// This client speaks TLS, and the other end does not.
    LacksTls,
    /// The replica's certificate is from a CA that this client does not trust.
    ReplicaNotTrusted,
    /// This client's certificate is from a CA that the replica does not trust.
    CallerNotTrusted,
    /// The other end closed the connection.
    HungUp,
}

impl Why {
    pub(crate) fn new(text: impl Into<String>, cause: Cause) -> Self {
        Self {
            text: text.into(),
            cause,
        }
    }

    /// The cause.
    pub fn cause(&self) -> Cause {
        self.cause
    }

    /// The same cause, with a text that is made from this one.
    pub(crate) fn reworded(self, reword: impl FnOnce(&str) -> String) -> Self {
        Self::new(reword(&self.text), self.cause)
    }

    /// Explains the failure of a connection.
    pub(crate) fn of_transport(error: &(dyn StdError + 'static)) -> Self {
        let chain = || std::iter::successors(Some(error), |&error| error.source());
        let root = chain().last().unwrap_or(error);
        let cause = chain().filter_map(cause_of).last();
        Self::new(root.to_string(), cause.unwrap_or_default())
    }
}

/// The cause that one error of a chain shows, if any.
fn cause_of(error: &(dyn StdError + 'static)) -> Option<Cause> {
    if let Some(error) = error.downcast_ref::<io::Error>() {
        return cause_of_io(error);
    }
    if let Some(error) = error.downcast_ref::<h2::Error>() {
        // The first bytes of a TLS alert read as the header of a huge frame.
        let is_tls = error.reason() == Some(h2::Reason::FRAME_SIZE_ERROR);
        return (is_tls.then_some(Cause::NeedsTls)).or_else(|| cause_of_io(error.get_io()?));
    }
    let error = error.downcast_ref::<hyper::Error>()?;
    (error.is_closed() || error.is_canceled()).then_some(Cause::HungUp)
}

fn cause_of_io(error: &io::Error) -> Option<Cause> {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType)) => {
            Some(Cause::LacksTls)
        }
        Some(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
            Some(Cause::ReplicaNotTrusted)
        }
        _ if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {
            Some(Cause::HungUp)
        }
        // This alert comes after the handshake, when the HTTP/2 library keeps only an error's text.
        _ => {
            let alert = rustls::Error::AlertReceived(AlertDescription::UnknownCA);
            (error.to_string() == alert.to_string()).then_some(Cause::CallerNotTrusted)
        }
    }
}

impl Deref for Why {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Why {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&self.text)
    }
}

impl From<String> for Why {
    fn from(text: String) -> Self {
        Self::new(text, Cause::Other)
    }
}

impl From<&str> for Why {
    fn from(text: &str) -> Self {
        Self::new(text, Cause::Other)
    }
}
