//! The URLs that `--archive` takes.
//!
//! ```text
//! file:///var/lib/mendlog-archive
//! s3://BUCKET[/PREFIX][?endpoint=https://HOST:PORT&region=REGION&credentials=FILE&ca=FILE&checksum=off]
//! ```
//!
//! A URL may not contain an access key. Errors never quote the parts of a URL where somebody might
//! have put a key by mistake.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use hyper::Uri;
use percent_encoding::percent_decode_str;

/// Where one store of the archive is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveUrl {
    pub(super) location: Location,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Location {
    Directory(PathBuf),
    S3(S3Location),
}

/// The parts of an `s3://` URL. Any that are left out come from the usual `AWS_` variables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct S3Location {
    pub bucket: String,
    /// The prefix of every key. It is empty, or ends in `/`.
    pub prefix: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// A file with this store's credentials. It is needed when two stores have different
    /// credentials, since the `AWS_` environment variables can hold only one set.
    pub credentials: Option<PathBuf>,
    /// The CA certificates to trust instead of the system's.
    pub ca: Option<PathBuf>,
    /// Whether puts go without a checksum header, for a store that refuses one.
    pub omits_checksum: bool,
}

/// Why a URL cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ArchiveUrlError(String);

impl ArchiveUrlError {
    pub(super) fn new(why: impl Into<String>) -> Self {
        Self(why.into())
    }
}

impl ArchiveUrl {
    /// The path, if the store is a directory.
    pub fn directory(&self) -> Option<&PathBuf> {
        if let Location::Directory(path) = &self.location {
            Some(path)
        } else {
            None
        }
    }

    /// Whether all this store's objects would also be in `other`, as far as the URLs show.
    pub fn is_inside(&self, other: &Self) -> bool {
        match (&self.location, &other.location) {
            (Location::Directory(inner), Location::Directory(outer)) => inner.starts_with(outer),
            (Location::S3(inner), Location::S3(outer)) => {
                (&inner.endpoint, &inner.bucket) == (&outer.endpoint, &outer.bucket)
                    && inner.prefix.starts_with(&outer.prefix)
            }
            _ => false,
        }
    }

    /// The URL `text`, in which the path of each file that an option names has been replaced.
    /// `replace` is given the option's name and that path.
    pub fn with_files<E: From<ArchiveUrlError>>(
        text: &str,
        mut replace: impl FnMut(&str, PathBuf) -> Result<PathBuf, E>,
    ) -> Result<String, E> {
        text.parse::<Self>()?;
        let Some((location, query)) = text.split_once('?') else {
            return Ok(text.into());
        };
        let mut options = Vec::new();
        for option in query.split('&') {
            options.push(match option.split_once('=') {
                Some((name @ ("credentials" | "ca"), path)) => {
                    let path = replace(name, decode(path)?.into())?;
                    let spelled = Self::spell_directory(&path).replace('&', "%26");
                    format!("{name}={}", spelled.trim_start_matches("file://"))
                }
                _ => option.into(),
            });
        }
        Ok(format!("{location}?{}", options.join("&")))
    }

    /// Formats a directory's path as a `file://` URL that [`ArchiveUrl`] can parse. The path must
    /// be absolute.
    pub fn spell_directory(path: &std::path::Path) -> String {
        const RESERVED: &percent_encoding::AsciiSet = &percent_encoding::CONTROLS
            .add(b'%')
            .add(b',')
            .add(b'?')
            .add(b'#')
            .add(b' ');
        format!(
            "file://{}",
            percent_encoding::utf8_percent_encode(&path.to_string_lossy(), RESERVED)
        )
    }
}

impl FromStr for ArchiveUrl {
    type Err = ArchiveUrlError;

    fn from_str(text: &str) -> Result<Self, ArchiveUrlError> {
        let location = match text.split_once("://") {
            Some(("file", path)) => Location::Directory(parse_directory(path)?),
            Some(("s3", rest)) => Location::S3(parse_s3(rest)?),
            _ => return Err(ArchiveUrlError::new("it must begin with s3:// or file://")),
        };
        Ok(Self { location })
    }
}

fn parse_directory(path: &str) -> Result<PathBuf, ArchiveUrlError> {
    if !path.starts_with('/') || path.contains(['?', '#']) {
        return Err(ArchiveUrlError::new(
            "file:// must be followed by an absolute path, as in file:///mnt/archive",
        ));
    }
    Ok(PathBuf::from(decode(path)?).components().collect())
}

fn parse_s3(rest: &str) -> Result<S3Location, ArchiveUrlError> {
    let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
    if path.contains('@') {
        return Err(keys_in_url());
    }
    let is_plain = |name: &str| {
        let is_allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        !matches!(name, "" | "." | "..") && name.chars().all(is_allowed)
    };
    let mut names = path.strip_suffix('/').unwrap_or(path).split('/');
    if !names.clone().all(is_plain) {
        return Err(ArchiveUrlError::new(
            "s3:// must be followed by BUCKET or BUCKET/PREFIX, in letters, digits, `-`, `_` and `.`",
        ));
    }
    let mut location = S3Location {
        bucket: names.next().unwrap_or_default().to_owned(),
        prefix: names.map(|name| format!("{name}/")).collect(),
        ..S3Location::default()
    };
    for option in query.split('&').filter(|option| !option.is_empty()) {
        match option
            .split_once('=')
            .filter(|(_, value)| !value.is_empty())
        {
            Some(("endpoint", value)) => location.endpoint = Some(check_endpoint(&decode(value)?)?),
            Some(("region", value)) if is_plain(value) => location.region = Some(value.to_owned()),
            Some(("credentials", value)) => location.credentials = Some(decode(value)?.into()),
            Some(("ca", value)) => location.ca = Some(decode(value)?.into()),
            Some(("checksum", "off")) => location.omits_checksum = true,
            _ => {
                return Err(ArchiveUrlError::new(
                    "its options can only be endpoint=URL, region=NAME, credentials=FILE, ca=FILE and checksum=off",
                ));
            }
        }
    }
    Ok(location)
}

/// Validates an S3 endpoint URL, and returns it without any trailing `/`.
pub(super) fn check_endpoint(endpoint: &str) -> Result<String, ArchiveUrlError> {
    if endpoint.contains('@') {
        return Err(keys_in_url());
    }
    let is_valid = |uri: Uri| {
        let Some((host, authority)) = uri.host().zip(uri.authority()) else {
            return false;
        };
        let has_valid_port = authority.as_str() == host || uri.port_u16().is_some();
        matches!(uri.scheme_str(), Some("http" | "https"))
            && has_valid_port
            && uri.query().is_none()
    };
    if !endpoint.parse().is_ok_and(is_valid) || ::url::Url::parse(endpoint).is_err() {
        return Err(ArchiveUrlError::new(
            "its endpoint must be like https://s3.example.com or http://10.0.0.7:7480",
        ));
    }
    Ok(endpoint.trim_end_matches('/').to_owned())
}

/// Whether requests to a valid endpoint may leave this machine without TLS.
pub(super) fn leaves_unencrypted(endpoint: &str) -> bool {
    ::url::Url::parse(endpoint).is_ok_and(|url| {
        let is_loopback = match url.host() {
            Some(::url::Host::Ipv4(address)) => address.is_loopback(),
            Some(::url::Host::Ipv6(address)) => address.is_loopback(),
            host => host == Some(::url::Host::Domain("localhost")),
        };
        url.scheme() == "http" && !is_loopback
    })
}

fn keys_in_url() -> ArchiveUrlError {
    ArchiveUrlError::new(
        "keys do not belong in a URL; give them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or with \
         ?credentials=FILE",
    )
}

fn decode(text: &str) -> Result<String, ArchiveUrlError> {
    let decoded = percent_decode_str(text)
        .decode_utf8()
        .ok()
        .filter(|text| !text.contains(char::is_control));
    decoded
        .map(String::from)
        .ok_or_else(|| ArchiveUrlError::new("it has characters that cannot be printed"))
}

/// The store's name in logs and the status: its URL without the authentication options.
impl fmt::Display for ArchiveUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.location {
            Location::Directory(path) => f.write_str(&Self::spell_directory(path)),
            Location::S3(S3Location {
                bucket,
                prefix,
                endpoint,
                ..
            }) => {
                write!(
                    f,
                    "s3://{}",
                    format!("{bucket}/{prefix}").trim_end_matches('/')
                )?;
                endpoint
                    .iter()
                    .try_for_each(|endpoint| write!(f, "?endpoint={endpoint}"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_shown_without_its_login_options() {
        for (text, shown) in [
            ("file:///mnt//archive/", "file:///mnt/archive"),
            ("file:///mnt/a%2Cb", "file:///mnt/a%2Cb"),
            ("s3://ledger", "s3://ledger"),
            ("s3://ledger/a/b/?region=eu-west-2", "s3://ledger/a/b"),
            (
                "s3://ledger?credentials=/etc/keys&endpoint=http://h:7480/",
                "s3://ledger?endpoint=http://h:7480",
            ),
        ] {
            assert_eq!(text.parse::<ArchiveUrl>().unwrap().to_string(), shown);
        }
    }

    #[test]
    fn a_malformed_url_is_refused_without_being_quoted() {
        for text in [
            "hunter2",
            "gs://hunter2",
            "file://hunter2/archive",
            "s3://",
            "s3://ledger/../hunter2",
            "s3://key:hunter2@ledger",
            "s3://key:hun/ter2@ledger",
            "s3://ledger?secret_access_key=hunter2",
            "s3://ledger?endpoint=https://key:hunter2@host",
            "s3://ledger?endpoint=hunter2",
            "s3://ledger?endpoint=http://host:hunter2",
        ] {
            let error = text.parse::<ArchiveUrl>().unwrap_err().to_string();
            assert!(!error.contains("ter2"), "{text}: {error}");
        }
    }
}
