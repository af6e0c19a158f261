//! An S3 server for the tests. `s3s` speaks the protocol and checks signatures, and the objects are
//! kept in memory.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::TryStreamExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::dto::{
    ETag, GetObjectInput, GetObjectOutput, ListObjectsV2Input, ListObjectsV2Output, Object,
    PutObjectInput, PutObjectOutput,
};
use s3s::service::S3ServiceBuilder;
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::cluster::{host, ports};

pub const ACCESS_KEY: &str = "AKIATESTACCESSKEY";
pub const SECRET_KEY: &str = "test-secret-key";

/// A server with one bucket. It runs on its own threads, so it answers while a test is blocked on a
/// command.
pub struct S3Server {
    root: TempDir,
    address: String,
    runtime: Option<Runtime>,
    by_key: Arc<Mutex<BTreeMap<String, Stored>>>,
    fault: Arc<Mutex<Option<Fault>>>,
    read_delay_millis: Arc<AtomicU64>,
}

/// A way in which the server misbehaves.
#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Down,
    Full,
    /// It ignores `If-None-Match`.
    Overwrites,
    /// Listings leave out the objects that were written after this time.
    ListsUntil(SystemTime),
}

impl S3Server {
    pub fn start() -> Self {
        let parent =
            std::env::var_os("TEST_CLUSTERS_DIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
        let root = TempDir::new_in(parent).unwrap();
        let read_delay_millis = Arc::<AtomicU64>::default();
        let by_key = Arc::<Mutex<BTreeMap<String, Stored>>>::default();
        let fault = Arc::<Mutex<Option<Fault>>>::default();
        let mut service = S3ServiceBuilder::new(Objects {
            read_delay_millis: read_delay_millis.clone(),
            by_key: by_key.clone(),
            fault: fault.clone(),
        });
        service.set_auth(SimpleAuth::from_single(ACCESS_KEY, SECRET_KEY));
        let service = service.build();

        let address = format!("{}:{}", host(), ports());
        let listener = TcpListener::bind(&address).unwrap();
        listener.set_nonblocking(true).unwrap();
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        runtime.spawn(async move {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            while let Ok((socket, _)) = listener.accept().await {
                socket.set_nodelay(true).ok();
                let http = hyper::server::conn::http1::Builder::new();
                tokio::spawn(http.serve_connection(TokioIo::new(socket), service.clone()));
            }
        });
        let server = Self {
            root,
            address,
            runtime: Some(runtime),
            by_key,
            fault,
            read_delay_millis,
        };
        server.set_secret_key(SECRET_KEY);
        server
    }

    /// The URL to give to `--archive`. `TEST_S3_URL` can name another server's bucket instead, such
    /// as Ceph's, with `%` where a unique prefix should go.
    pub fn url(&self) -> String {
        match std::env::var("TEST_S3_URL") {
            Ok(url) => url.replace(
                '%',
                &self.root.path().file_name().unwrap().to_string_lossy(),
            ),
            Err(_) => self.own_url(),
        }
    }

    /// The URL of this server's own bucket.
    pub fn own_url(&self) -> String {
        let keys = self.keys();
        format!(
            "s3://ledger/prefix?endpoint=http://{}&credentials={}",
            self.address,
            keys.display()
        )
    }

    /// Changes the secret key that clients send. The server still expects the original.
    pub fn set_secret_key(&self, secret: &str) {
        let next = self.keys().with_extension("next");
        fs::write(
            &next,
            format!("aws_access_key_id={ACCESS_KEY}\naws_secret_access_key={secret}\n"),
        )
        .unwrap();
        fs::rename(next, self.keys()).unwrap();
    }

    /// Begins or ends a fault.
    pub fn set_fault(&self, fault: Option<Fault>) {
        *self.fault.lock() = fault;
    }

    /// Replaces the objects under the prefix `to` with copies of those under `from`.
    pub fn copy(&self, from: &str, to: &str) {
        let [from, to] = [from, to].map(|it| format!("{it}/"));
        let mut by_key = self.by_key.lock();
        by_key.retain(|key, _| !key.starts_with(&to));
        for (key, stored) in by_key.clone() {
            by_key.extend(
                key.strip_prefix(&from)
                    .map(|rest| (format!("{to}{rest}"), stored)),
            );
        }
    }

    /// Makes every get take this much longer.
    pub fn delay_reads(&self, millis: u64) {
        self.read_delay_millis.store(millis, Relaxed);
    }

    /// The file of credentials that the URL names.
    pub fn keys(&self) -> PathBuf {
        self.root.path().join("keys")
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which is not allowed inside the test's own runtime.
        self.runtime
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

/// The server's objects. No call touches a disk or waits for another thread: on an overloaded machine,
/// a server that reads files in small pieces takes longer to send one object than a client waits.
struct Objects {
    by_key: Arc<Mutex<BTreeMap<String, Stored>>>,
    fault: Arc<Mutex<Option<Fault>>>,
    read_delay_millis: Arc<AtomicU64>,
}

impl Objects {
    fn expect_up(&self) -> S3Result<Option<Fault>> {
        match *self.fault.lock() {
            Some(Fault::Down) => Err(s3_error!(ServiceUnavailable)),
            other => Ok(other),
        }
    }
}

#[derive(Clone)]
struct Stored {
    bytes: Bytes,
    written_at: SystemTime,
}

impl Stored {
    fn e_tag(&self) -> ETag {
        let age = self.written_at.duration_since(SystemTime::UNIX_EPOCH);
        ETag::Strong(age.unwrap().as_nanos().to_string())
    }
}

#[async_trait::async_trait]
impl S3 for Objects {
    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        self.expect_up()?;
        if let millis @ 1.. = self.read_delay_millis.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
        let input = request.input;
        let stored = self.by_key.lock().get(&input.key).cloned();
        let stored = stored.ok_or_else(|| s3_error!(NoSuchKey))?;
        let size = stored.bytes.len() as u64;
        let range = input.range.map(|it| it.check(size)).transpose()?;
        let bytes = match &range {
            Some(range) => stored.bytes.slice(range.start as usize..range.end as usize),
            None => stored.bytes.clone(),
        };
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(bytes.len() as i64),
            content_range: range.map(|it| format!("bytes {}-{}/{size}", it.start, it.end - 1)),
            body: Some(Body::from(bytes).into()),
            e_tag: Some(stored.e_tag()),
            last_modified: Some(stored.written_at.into()),
            ..GetObjectOutput::default()
        }))
    }

    /// As in S3, only one of several create-only puts of a key succeeds. The body is read even if the
    /// put is refused, since the connection would otherwise close before the client has its answer.
    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let input = request.input;
        let body = input.body.ok_or_else(|| s3_error!(IncompleteBody))?;
        let chunks = body.try_collect::<Vec<Bytes>>().await;
        let chunks = chunks.map_err(|_| s3_error!(IncompleteBody))?;
        if self.expect_up()? == Some(Fault::Full) {
            let mut error = s3_error!(InternalError);
            error.set_status_code(hyper::StatusCode::INSUFFICIENT_STORAGE);
            return Err(error);
        }
        let stored = Stored {
            bytes: chunks.concat().into(),
            written_at: SystemTime::now(),
        };
        let e_tag = Some(stored.e_tag());
        let obeys = self.expect_up()? != Some(Fault::Overwrites);
        let mut by_key = self.by_key.lock();
        if obeys
            && input.if_none_match.is_some_and(|it| it.is_any())
            && by_key.contains_key(&input.key)
        {
            return Err(s3_error!(PreconditionFailed));
        }
        by_key.insert(input.key, stored);
        Ok(S3Response::new(PutObjectOutput {
            e_tag,
            ..PutObjectOutput::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let prefix = input.prefix.unwrap_or_default();
        assert!(
            prefix.is_empty() || prefix.ends_with('/'),
            "only directories can be listed"
        );
        let start = match input.continuation_token.max(input.start_after) {
            Some(after) if after >= prefix => Bound::Excluded(after),
            _ => Bound::Included(prefix.clone()),
        };
        let fault = self.expect_up()?;
        let by_key = self.by_key.lock();
        let mut listed = by_key
            .range((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(&prefix))
            .filter(|(_, it)| !matches!(fault, Some(Fault::ListsUntil(end)) if it.written_at > end))
            .map(|(key, stored)| Object {
                key: Some(key.clone()),
                last_modified: Some(stored.written_at.into()),
                size: Some(stored.bytes.len() as i64),
                ..Object::default()
            });
        let page_size = input.max_keys.unwrap_or(1000) as usize;
        let page: Vec<Object> = listed.by_ref().take(page_size).collect();
        let is_truncated = listed.next().is_some();
        let last = page.last().filter(|_| is_truncated);
        Ok(S3Response::new(ListObjectsV2Output {
            next_continuation_token: last.and_then(|it| it.key.clone()),
            contents: Some(page),
            is_truncated: Some(is_truncated),
            ..ListObjectsV2Output::default()
        }))
    }
}

/// The path of every file under a directory, in order.
fn paths_under(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            paths.extend(paths_under(&path));
        } else {
            paths.push(path);
        }
    }
    paths.sort();
    paths
}

/// Every file under a directory, with its contents, in order.
pub fn files_under(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let with_contents = |path| {
        let contents = fs::read(&path).unwrap();
        (path, contents)
    };
    paths_under(directory)
        .into_iter()
        .map(with_contents)
        .collect()
}
