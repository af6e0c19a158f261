//! The objects of an S3 server, in memory. The tests and the examples share this.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::ops::Bound;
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

/// The server's objects. No call touches a disk or waits for another thread: on an overloaded machine,
/// a server that reads files in small pieces takes longer to send one object than a client waits.
#[derive(Clone, Default)]
pub struct Objects {
    pub by_key: Arc<Mutex<BTreeMap<String, Stored>>>,
    pub fault: Arc<Mutex<Option<Fault>>>,
    pub read_delay_millis: Arc<AtomicU64>,
    pub write_delay_millis: Arc<AtomicU64>,
}

impl Objects {
    /// Answers calls that are signed with these keys, for as long as the listener works.
    pub async fn serve(self, listener: TcpListener, access_key: &str, secret_key: &str) {
        let mut service = S3ServiceBuilder::new(self);
        service.set_auth(SimpleAuth::from_single(access_key, secret_key));
        let service = service.build();
        listener.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).ok();
            let http = hyper::server::conn::http1::Builder::new();
            tokio::spawn(http.serve_connection(TokioIo::new(socket), service.clone()));
        }
    }

    fn expect_up(&self) -> S3Result<Option<Fault>> {
        match *self.fault.lock() {
            Some(Fault::Down) => Err(s3_error!(ServiceUnavailable)),
            other => Ok(other),
        }
    }
}

#[derive(Clone)]
pub struct Stored {
    pub bytes: Bytes,
    written_at: SystemTime,
}

impl Stored {
    pub fn new(bytes: Bytes) -> Self {
        let written_at = SystemTime::now();
        Self { bytes, written_at }
    }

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
        delay(&self.read_delay_millis).await;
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
        delay(&self.write_delay_millis).await;
        if self.expect_up()? == Some(Fault::Full) {
            let mut error = s3_error!(InternalError);
            error.set_status_code(hyper::StatusCode::INSUFFICIENT_STORAGE);
            return Err(error);
        }
        let stored = Stored::new(chunks.concat().into());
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

async fn delay(millis: &AtomicU64) {
    if let millis @ 1.. = millis.load(Relaxed) {
        tokio::time::sleep(Duration::from_millis(millis)).await;
    }
}
