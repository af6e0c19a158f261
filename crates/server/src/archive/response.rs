//! Decides whether an answer from S3 is a success.
//!
//! The status alone does not say. S3 may send an error with status 200, and a gateway may send a
//! page of its own. `object_store` would read either as a listing with no keys, from which the
//! archive would conclude that history is lost.

use hyper::{Method, StatusCode, Uri};
use serde::Deserialize;

/// The longest S3 error code that is passed on.
const MAX_CODE_LENGTH: usize = 48;

/// A response that is not a success. It keeps nothing else of the body, which may quote secrets.
#[derive(Debug, thiserror::Error)]
#[error("HTTP {status}{}", self.remark())]
pub(super) struct ErrorResponse {
    pub status: StatusCode,
    /// The S3 error code, such as `NoSuchKey`. Empty if the body has none.
    pub code: String,
}

impl ErrorResponse {
    /// Reduces a response to its status, and the word between `<Code>` and `</Code>`.
    pub fn new(status: StatusCode, body: &[u8]) -> Self {
        let body = String::from_utf8_lossy(body);
        let code = body
            .split_once("<Code>")
            .and_then(|(_, rest)| rest.split_once("</Code>"))
            .map(|(code, _)| code);
        let is_a_word = |code: &&str| {
            code.len() <= MAX_CODE_LENGTH && code.chars().all(|c| c.is_ascii_alphabetic())
        };
        let code = code.filter(is_a_word).unwrap_or_default().to_owned();
        Self { status, code }
    }

    fn remark(&self) -> String {
        match self.code.as_str() {
            "" if self.status.is_success() => ", with a malformed answer".into(),
            "" => String::new(),
            code => format!(" ({code})"),
        }
    }
}

/// What the body of a successful answer must be.
#[derive(Clone, Copy)]
pub(super) enum Expected {
    Listing,
    /// No XML or HTML document. S3 answers a put with nothing, and a service of credentials answers
    /// one with a token.
    NoDocument,
    Anything,
}

#[derive(Deserialize)]
enum Document {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
        error: Option<serde::de::IgnoredAny>,
    },
}

impl Expected {
    /// What to expect for this request.
    pub fn of(method: &Method, uri: &Uri) -> Self {
        let mut options = uri.query().unwrap_or_default().split('&');
        match *method {
            Method::PUT => Self::NoDocument,
            _ if options.any(|it| it == "list-type=2") => Self::Listing,
            _ => Self::Anything,
        }
    }

    /// Fails unless the response is a success, by both its status and its body. A listing must be
    /// complete, and must give the token of the next page if it says that there is one.
    pub fn check(self, status: StatusCode, body: &[u8]) -> Result<(), ErrorResponse> {
        let is_success = status.is_success()
            && match self {
                Self::Listing => quick_xml::de::from_reader(body).is_ok_and(|document| {
                    let Document::ListBucketResult {
                        is_truncated,
                        next_continuation_token,
                        error,
                    } = document;
                    error.is_none() && !(is_truncated && next_continuation_token.is_empty())
                }),
                Self::NoDocument => !body.trim_ascii_start().starts_with(b"<"),
                Self::Anything => true,
            };
        if is_success {
            Ok(())
        } else {
            Err(ErrorResponse::new(status, body))
        }
    }
}

/// Whether a body is plain text or empty, and so is a message in place of the object. Every object
/// of the archive has a control character in its header.
pub(super) fn is_message(body: &[u8]) -> bool {
    str::from_utf8(body).is_ok_and(|it| it.chars().all(|c| c.is_whitespace() || !c.is_control()))
}
