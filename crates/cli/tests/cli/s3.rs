//! A real S3 server for the tests: `s3s-fs`, which checks signatures and keeps objects as files.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::dto::{
    GetObjectInput, GetObjectOutput, ListObjectsV2Input, ListObjectsV2Output, Object,
    PutObjectInput, PutObjectOutput,
};
use s3s::service::S3ServiceBuilder;
use s3s::{S3, S3Request, S3Response, S3Result};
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
    read_delay_millis: Arc<AtomicU64>,
}

impl S3Server {
    pub fn start() -> Self {
        let parent =
            std::env::var_os("TEST_CLUSTERS_DIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
        let root = TempDir::new_in(parent).unwrap();
        fs::create_dir_all(root.path().join("buckets/ledger")).unwrap();
        let read_delay_millis = Arc::<AtomicU64>::default();
        let mut service = S3ServiceBuilder::new(Objects {
            read_delay_millis: read_delay_millis.clone(),
            files: s3s_fs::FileSystem::new(root.path().join("buckets")).unwrap(),
            bucket: root.path().join("buckets/ledger"),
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

    /// Makes every get take this much longer.
    pub fn delay_reads(&self, millis: u64) {
        self.read_delay_millis.store(millis, Relaxed);
    }

    fn keys(&self) -> PathBuf {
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

/// The server's objects. Gets and puts go to `s3s-fs`, but listings do not. To answer any listing,
/// `s3s-fs` walks the whole bucket and switches threads for each directory, which on an overloaded
/// machine takes longer than a client waits.
struct Objects {
    files: s3s_fs::FileSystem,
    bucket: PathBuf,
    read_delay_millis: Arc<AtomicU64>,
}

#[async_trait::async_trait]
impl S3 for Objects {
    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        if let millis @ 1.. = self.read_delay_millis.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
        self.files.get_object(request).await
    }

    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        self.files.put_object(request).await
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
        let after = input.continuation_token.max(input.start_after);
        let directory = self.bucket.join(prefix);
        let paths = directory.is_dir().then(|| paths_under(&directory));
        let key_of = |path: PathBuf| {
            path.strip_prefix(&self.bucket)
                .unwrap()
                .display()
                .to_string()
        };
        let mut keys: Vec<String> = paths.into_iter().flatten().map(key_of).collect();
        keys.retain(|key| Some(key) > after.as_ref());
        keys.sort();
        let page_size = input.max_keys.unwrap_or(1000) as usize;
        let is_truncated = keys.len() > page_size;
        keys.truncate(page_size);
        let object = |key: &String| {
            let file = fs::metadata(self.bucket.join(key)).unwrap();
            Object {
                key: Some(key.clone()),
                last_modified: Some(file.modified().unwrap().into()),
                size: Some(file.len() as i64),
                ..Object::default()
            }
        };
        Ok(S3Response::new(ListObjectsV2Output {
            contents: Some(keys.iter().map(object).collect()),
            is_truncated: Some(is_truncated),
            next_continuation_token: keys.pop().filter(|_| is_truncated),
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
