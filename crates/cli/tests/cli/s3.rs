//! A real S3 server for the tests: `s3s-fs`, which checks signatures and keeps objects as files.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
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
}

impl S3Server {
    pub fn start() -> Self {
        let parent =
            std::env::var_os("TEST_CLUSTERS_DIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
        let root = TempDir::new_in(parent).unwrap();
        fs::create_dir_all(root.path().join("buckets/ledger")).unwrap();
        let mut service =
            S3ServiceBuilder::new(s3s_fs::FileSystem::new(root.path().join("buckets")).unwrap());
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

/// Every file under a directory, with its contents, in order.
pub fn files_under(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            files.extend(files_under(&path));
        } else {
            files.push((path.clone(), fs::read(path).unwrap()));
        }
    }
    files.sort();
    files
}
