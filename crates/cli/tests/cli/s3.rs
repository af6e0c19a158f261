//! An S3 server for the tests. `s3s` speaks the protocol and checks signatures, and the objects are
//! kept in memory.

mod objects;

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub use self::objects::Fault;
use self::objects::Objects;
use crate::cluster::{host, ports};

pub const ACCESS_KEY: &str = "AKIATESTACCESSKEY";
pub const SECRET_KEY: &str = "test-secret-key";

/// A server with one bucket. It runs on its own threads, so it answers while a test is blocked on a
/// command.
pub struct S3Server {
    root: TempDir,
    address: String,
    runtime: Option<Runtime>,
    objects: Objects,
}

impl S3Server {
    pub fn start() -> Self {
        let parent =
            std::env::var_os("TEST_CLUSTERS_DIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
        let root = TempDir::new_in(parent).unwrap();
        let objects = Objects::default();
        let address = format!("{}:{}", host(), ports());
        let listener = TcpListener::bind(&address).unwrap();
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        runtime.spawn(objects.clone().serve(listener, ACCESS_KEY, SECRET_KEY));
        let server = Self {
            root,
            address,
            runtime: Some(runtime),
            objects,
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
        *self.objects.fault.lock() = fault;
    }

    /// Replaces the objects under the prefix `to` with copies of those under `from`.
    pub fn copy(&self, from: &str, to: &str) {
        let [from, to] = [from, to].map(|it| format!("{it}/"));
        let mut by_key = self.objects.by_key.lock();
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
        self.objects.read_delay_millis.store(millis, Relaxed);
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
