//! Decides whether an answer from S3 is a success.
//!
//! The status alone does not say. S3 may send an error with status 200, and a gateway may send a
//! page of its own. `object_store` would read either as a listing with no keys, from which the
//! archive would conclude that history is lost.

use bytes::Bytes;
use hyper::{Method, StatusCode, Uri};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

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
            code.len() <= MAX_CODE_LENGTH
                && code.chars().all(|c| c.is_ascii_alphabetic() || c == '.')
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

#[derive(Deserialize, Serialize)]
enum Document {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        next_continuation_token: String,
        #[serde(skip_serializing)]
        error: Option<serde::de::IgnoredAny>,
        #[serde(default)]
        contents: Vec<Listed>,
    },
}

/// The fields of a listed object that `object_store` requires.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    size: u64,
    last_modified: String,
}

/// The listing in `body` without the keys that `object_store` cannot represent, or `None` unless it
/// is a complete listing. The archive writes no such key. `object_store` would strip the last slash
/// of a folder object, which puts it out of order, and would fail the whole listing for `a//b`.
fn usable_listing(body: &[u8]) -> Option<Bytes> {
    let mut document = quick_xml::de::from_reader(body).ok()?;
    let Document::ListBucketResult {
        is_truncated,
        next_continuation_token,
        error,
        contents,
    } = &mut document;
    if error.is_some() || *is_truncated && next_continuation_token.is_empty() {
        return None;
    }
    contents.retain(|it| Path::parse(&it.key).is_ok_and(|path| path.as_ref() == it.key));
    quick_xml::se::to_string(&document).ok().map(Bytes::from)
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
    /// Returns the body to pass on.
    pub fn check(self, status: StatusCode, body: &Bytes) -> Result<Bytes, ErrorResponse> {
        let checked = match self {
            _ if !status.is_success() => None,
            Self::Listing => usable_listing(body),
            Self::NoDocument if body.trim_ascii_start().starts_with(b"<") => None,
            Self::NoDocument | Self::Anything => Some(body.clone()),
        };
        checked.ok_or_else(|| ErrorResponse::new(status, body))
    }
}

/// Whether a body is plain text or empty, and so is a message in place of the object. Every object
/// of the archive has a control character in its header.
pub(super) fn is_message(body: &[u8]) -> bool {
    str::from_utf8(body).is_ok_and(|it| it.chars().all(|c| c.is_whitespace() || !c.is_control()))
}
