//! An S3 bucket, through `object_store`.
//!
//! It needs only `PutObject`, `GetObject` and `ListBucket`. It makes one attempt at each call,
//! since the replica decides when to try again.

use std::ops::Range;

use bytes::Bytes;
use hyper::StatusCode;
use mendlog_archive::{Bucket, BucketError, PutMode, Task};
use object_store::aws::{AmazonS3, AmazonS3ConfigKey, Checksum};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::{ClientConfigKey, GetOptions, ObjectStore, RetryConfig};

use super::failure::{cause_of, classify, classify_get, classify_get_response};
use super::http::Client;
use super::response::{ErrorResponse, is_message};
use super::url::{S3Location, check_endpoint, leaves_unencrypted};
use super::{ArchiveUrlError, Call, Caller};

pub(super) struct S3Bucket {
    name: String,
    prefix: String,
    store: AmazonS3,
    caller: Caller,
}

impl S3Bucket {
    pub fn new(
        name: String,
        location: &S3Location,
        caller: Caller,
    ) -> Result<Self, ArchiveUrlError> {
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            Some((name.into_string().ok()?, value.to_string_lossy().into()))
        });
        let mut builder = super::credentials::builder(variables, location.credentials.as_deref())
            .with_bucket_name(&location.bucket)
            .with_http_connector(Client::new(location.ca.as_deref()))
            .with_retry(RetryConfig {
                max_retries: 0,
                ..RetryConfig::default()
            });
        let endpoint_keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let from_environment = endpoint_keys
            .iter()
            .find_map(|key| builder.get_config_value(key));
        if let Some(endpoint) = location.endpoint.clone().or(from_environment) {
            let endpoint = check_endpoint(&endpoint)?;
            let allows_http = builder
                .get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp))
                .is_some_and(|it| it.eq_ignore_ascii_case("true"));
            if leaves_unencrypted(&endpoint) && !allows_http {
                return Err(ArchiveUrlError::new(format!(
                    "{endpoint} would get the ledger unencrypted; use https://, or on a network that you trust, set AWS_ALLOW_HTTP=true"
                )));
            }
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        if let Some(region) = &location.region {
            builder = builder.with_region(region);
        }
        // A bucket with Object Lock refuses a put that has no checksum.
        if !location.omits_checksum {
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        let store = builder
            .build()
            .map_err(|error| ArchiveUrlError::new(error.to_string()))?;
        Ok(Self {
            name,
            prefix: location.prefix.clone(),
            store,
            caller,
        })
    }

    fn path(&self, key: &str) -> object_store::path::Path {
        format!("{}{key}", self.prefix).into()
    }
}

impl Bucket for S3Bucket {
    fn name(&self) -> &str {
        &self.name
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        // This lets four large reads run at full speed.
        super::run_on_threads(tasks, 128);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        let mode = match mode {
            PutMode::Create => object_store::PutMode::Create,
            PutMode::Overwrite => object_store::PutMode::Overwrite,
        };
        self.caller.wait(Call::Put, bytes.len() as u64, async {
            let put = self
                .store
                .put_opts(&self.path(key), bytes.into(), mode.into())
                .await;
            put.map(drop).map_err(|error| classify(&error))
        })
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let bytes = range
            .as_ref()
            .map_or(0, |range| range.end.saturating_sub(range.start));
        // An HTTP `Range` header cannot express an empty range. So for an empty range, request one
        // byte, which checks that the object exists, and discard that byte.
        let is_empty = range.as_ref().is_some_and(Range::is_empty);
        let is_whole = range.is_none();
        let options = GetOptions::new().with_range(if is_empty { Some(0..1) } else { range });
        self.caller.wait(Call::Get, bytes, async {
            let get = async {
                let answer = self.store.get_opts(&self.path(key), options).await?;
                let length = answer.range.end - answer.range.start;
                Ok((length, answer.bytes().await?))
            };
            match get.await {
                Ok(_) if is_empty => Ok(Bytes::new()),
                Ok((length, body))
                    if length != body.len() as u64 || is_whole && is_message(&body) =>
                {
                    let response = ErrorResponse::new(StatusCode::OK, &body);
                    Err(classify_get_response(&response))
                }
                Ok((_, body)) => Ok(body),
                Err(error) if cause_of(&error).is_some_and(starts_past_the_end) => Ok(Bytes::new()),
                Err(error) => Err(classify_get(&error)),
            }
        })
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        let prefix = format!("{}{prefix}", self.prefix);
        let offset = (!after.is_empty()).then(|| format!("{}{after}", self.prefix));
        self.caller.wait(Call::List, 0, async {
            let mut keys = Vec::new();
            let mut page_token = None;
            // Keep listing, because S3 may return a short page even though more keys follow.
            while keys.len() < limit {
                let max_keys = Some(limit - keys.len());
                let options = PaginatedListOptions {
                    offset: offset.clone(),
                    max_keys,
                    page_token,
                    ..Default::default()
                };
                let page = self.store.list_paginated(Some(&prefix), options).await;
                let page = page.map_err(|error| classify(&error).into_outage())?;
                let paths = page
                    .result
                    .objects
                    .iter()
                    .map(|object| object.location.as_ref());
                keys.extend(
                    paths
                        .filter_map(|path| path.strip_prefix(&self.prefix))
                        .map(String::from),
                );
                page_token = page.page_token;
                if page_token.is_none() {
                    break;
                }
            }
            keys.truncate(limit);
            Ok(keys)
        })
    }
}

fn starts_past_the_end(response: &ErrorResponse) -> bool {
    response.status == StatusCode::RANGE_NOT_SATISFIABLE
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::{Arc, mpsc};

    use mendlog_archive::{Outage, OutageCause};

    use super::*;
    use crate::archive::{ArchiveUrl, IfAbsent};

    /// A store that answers one call with this status, these headers and this body. Also returns
    /// the head of the request.
    fn store_answering(
        options: &str,
        status: u16,
        headers: &str,
        body: &str,
    ) -> (Arc<dyn Bucket>, mpsc::Receiver<String>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut keys = tempfile::NamedTempFile::new().unwrap();
        writeln!(
            keys,
            "[default]\naws_access_key_id = AKIAHUNTER2\naws_secret_access_key = hunter2"
        )
        .unwrap();
        let url = format!(
            "s3://b?endpoint=http://{}&credentials={}{options}",
            listener.local_addr().unwrap(),
            keys.path().display()
        );
        let response = format!(
            "HTTP/1.1 {status} \r\netag: 1\r\n{headers}content-length: {}\r\n\r\n{body}",
            body.len()
        );
        let (sender, request) = mpsc::channel();
        std::thread::spawn(move || {
            let (mut socket, _) = listener.accept().unwrap();
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            _ = sender.send(lines.take_while(|line| !line.is_empty()).collect());
            drop(keys);
            socket.write_all(response.as_bytes()).unwrap();
        });
        let url: ArchiveUrl = url.parse().unwrap();
        (url.open(IfAbsent::Fail).unwrap(), request)
    }

    fn get_answered_with(status: u16, body: &str) -> Result<Bytes, BucketError> {
        let (store, _) = store_answering("", status, "", body);
        store.get("key", Some(5..9))
    }

    const ERROR: &str = "<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code></Error>";
    const PAGE: &str = "<html>Down for maintenance</html>";

    #[test]
    fn only_a_complete_listing_is_a_listing() {
        let list = |body: &str| store_answering("", 200, "", body).0.list("", "", 10);
        let key = "<Contents><Key>k</Key><Size>1</Size>\
                   <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>";
        let listing = |rest| {
            format!(
                "<?xml version=\"1.0\"?><ListBucketResult xmlns=\"s3\">{rest}{key}{key}</ListBucketResult>"
            )
        };
        let whole = listing("<IsTruncated>false</IsTruncated>");
        assert_eq!(list(&whole).unwrap(), ["k", "k"]);
        assert_eq!(list(&listing("")).unwrap(), ["k", "k"]);
        for body in [
            ERROR,
            PAGE,
            "",
            "{}",
            "<ListAllMyBucketsResult><IsTruncated>false</IsTruncated></ListAllMyBucketsResult>",
            whole.strip_suffix("</ListBucketResult>").unwrap(),
            &listing("<IsTruncated>true</IsTruncated>"),
            &listing("<IsTruncated>false</IsTruncated><Error><Code>InternalError</Code></Error>"),
        ] {
            let result = list(body);
            assert!(
                matches!(result, Err(BucketError::Unavailable(_))),
                "{body}: {result:?}"
            );
        }
    }

    #[test]
    fn a_listing_passes_over_folder_objects_and_keys_that_are_no_paths() {
        let object = |key| {
            format!(
                "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            )
        };
        for stray in ["a/", "a//b", "a/../b", "/a"] {
            let objects = [stray, "a/k&amp;l"].map(object).concat();
            let body = format!("<ListBucketResult>{objects}</ListBucketResult>");
            let store = store_answering("", 200, "", &body).0;
            assert_eq!(store.list("", "", 9).unwrap(), ["a/k&l"], "{stray}");
        }
    }

    #[test]
    fn an_error_with_status_200_is_neither_an_object_nor_a_stored_one() {
        let store = |body| store_answering("", 200, "", body).0;
        for body in [ERROR, PAGE] {
            assert!(
                store(body)
                    .put("key", Bytes::new(), PutMode::Create)
                    .is_err()
            );
        }
        for body in [ERROR, PAGE, "", "{\"error\": 1}"] {
            assert!(store(body).get("key", None).is_err(), "{body}");
            assert!(store(body).get("key", Some(0..9)).is_err(), "{body}");
        }
        assert_eq!(
            store("mendlog\x01").get("key", None).unwrap(),
            "mendlog\x01"
        );
    }

    #[test]
    fn a_range_that_is_cut_short_is_not_a_short_object() {
        let get = |body| {
            let (store, _) = store_answering("", 206, "content-range: bytes 5-8/20\r\n", body);
            store.get("key", Some(5..9))
        };
        assert_eq!(get("abcd").unwrap(), "abcd");
        assert!(get("ab").is_err());
    }

    #[test]
    fn a_put_has_the_checksum_that_object_lock_demands_unless_the_url_says_not_to() {
        for (options, is_sent) in [("", true), ("&checksum=off", false)] {
            let (store, request) = store_answering(options, 200, "", "");
            store.put("key", Bytes::new(), PutMode::Overwrite).unwrap();
            assert_eq!(
                request.recv().unwrap().contains("x-amz-checksum-sha256:"),
                is_sent
            );
        }
    }

    fn outage(status: u16, body: &'static str) -> Outage {
        match get_answered_with(status, body) {
            Err(BucketError::Unreadable(outage) | BucketError::Unavailable(outage)) => outage,
            other => panic!("{status} gave {other:?}"),
        }
    }

    #[test]
    fn only_no_such_key_means_that_an_object_is_absent() {
        assert_eq!(
            get_answered_with(404, "<Error><Code>NoSuchKey</Code></Error>"),
            Err(BucketError::NotFound)
        );
        assert_eq!(
            outage(404, "<Error><Code>NoSuchBucket</Code></Error>").cause,
            OutageCause::Unreachable
        );
        assert_eq!(
            outage(404, "<html>no such page</html>").cause,
            OutageCause::Unreachable
        );
        assert_eq!(
            outage(403, "<Error><Code>QuotaExceeded</Code></Error>").cause,
            OutageCause::Full
        );
        assert_eq!(get_answered_with(416, ""), Ok(Bytes::new()));
    }

    #[test]
    fn a_store_that_throttles_is_not_blamed_on_the_object_but_one_that_hangs_up_in_it_may_be() {
        let throttled = get_answered_with(503, "<Error><Code>SlowDown</Code></Error>");
        assert!(
            matches!(&throttled, Err(BucketError::Unavailable(it)) if it.cause == OutageCause::Throttled),
            "{throttled:?}"
        );
        // The answer is no chunked body, so it breaks off.
        let (store, _) = store_answering("", 200, "transfer-encoding: chunked\r\n", "9\r\nmend");
        let broken = store.get("key", None);
        assert!(
            matches!(broken, Err(BucketError::Unreadable(_))),
            "{broken:?}"
        );
    }

    #[test]
    fn a_refusal_is_reported_without_the_key_that_it_quotes() {
        let body = "<Error><Code>InvalidAccessKeyId</Code><AWSAccessKeyId>AKIAHUNTER2</AWSAccessKeyId></Error>";
        assert_eq!(
            outage(403, body).to_string(),
            "refused: HTTP 403 Forbidden (InvalidAccessKeyId)"
        );
    }
}
