//! Converts between HTTP/2's lists of fields and the heads of requests and responses (RFC 9113, section 8).

use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::http::uri::PathAndQuery;
use hyper::{Method, Request, StatusCode, Version};

use super::hpack::{self, Field};
use crate::config::MAX_HEADER_BLOCK;

/// Collects the fields of a request's header block.
#[derive(Default)]
pub struct HeadReader {
    /// How many fields the block has, and their size.
    pub fields: usize,
    bytes: usize,
    has_pseudo_header: bool,
    is_malformed: bool,
    method: Option<Method>,
    path: Option<PathAndQuery>,
    scheme: Option<()>,
    authority: Option<()>,
    headers: HeaderMap,
}

/// Why a header block is not a request's head.
pub enum BadHead {
    Malformed,
    TooLarge,
}

impl HeadReader {
    /// Takes the block's next field.
    pub fn add(&mut self, field: Field) {
        self.fields += 1;
        self.bytes += field.size();
        self.has_pseudo_header |= field.name.starts_with(b":");
        if self.bytes <= MAX_HEADER_BLOCK && !self.is_malformed {
            self.is_malformed = self.store(field).is_none();
        }
    }

    fn store(&mut self, Field { name, value }: Field) -> Option<()> {
        fn set_once<T>(place: &mut Option<T>, value: T) -> Option<()> {
            place.replace(value).is_none().then_some(())
        }
        match &name[..] {
            [b':', ..] if !self.headers.is_empty() => None,
            b":method" => set_once(&mut self.method, Method::from_bytes(&value).ok()?),
            b":path" if value.starts_with(b"/") || value == "*" => {
                set_once(&mut self.path, PathAndQuery::from_maybe_shared(value).ok()?)
            }
            b":scheme" => set_once(&mut self.scheme, ()),
            b":authority" => set_once(&mut self.authority, ()),
            b"te" if value != "trailers" => None,
            name if is_for_http1(name) => None,
            name => {
                let name = HeaderName::from_lowercase(name).ok()?;
                let value = HeaderValue::from_maybe_shared(value).ok()?;
                self.headers.try_append(name, value).ok().map(drop)
            }
        }
    }

    /// Whether the block has a field that only the head of a request may have.
    pub fn has_pseudo_header(&self) -> bool {
        self.has_pseudo_header
    }

    /// Whether the block may end a request.
    pub fn is_trailers(&self) -> bool {
        !self.has_pseudo_header && !self.is_malformed
    }

    /// Returns the request, and the length that it gives for its body.
    pub fn into_request(self) -> Result<(Request<()>, Option<u64>), BadHead> {
        if self.bytes > MAX_HEADER_BLOCK {
            return Err(BadHead::TooLarge);
        }
        let (false, Some(method), Some(path), Some(())) =
            (self.is_malformed, self.method, self.path, self.scheme)
        else {
            return Err(BadHead::Malformed);
        };
        let mut length = None;
        for value in self.headers.get_all(header::CONTENT_LENGTH) {
            let given = value.to_str().ok().and_then(|text| text.parse().ok());
            if given.is_none() || length.is_some_and(|first| Some(first) != given) {
                return Err(BadHead::Malformed);
            }
            length = given;
        }
        let mut request = Request::new(());
        *request.method_mut() = method;
        *request.uri_mut() = path.into();
        *request.version_mut() = Version::HTTP_2;
        *request.headers_mut() = self.headers;
        Ok((request, length))
    }
}

/// Whether HTTP/2 forbids this header, which is about one connection.
fn is_for_http1(name: &[u8]) -> bool {
    matches!(
        name,
        b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade"
    )
}

/// Appends a response's head to `block`, or its trailers if there is no status.
pub fn encode(block: &mut Vec<u8>, status: Option<StatusCode>, headers: &HeaderMap) {
    if let Some(status) = status {
        hpack::encode(block, ":status", status.as_str().as_bytes());
    }
    for (name, value) in headers {
        if !is_for_http1(name.as_ref()) {
            hpack::encode(block, name.as_str(), value.as_bytes());
        }
    }
}
