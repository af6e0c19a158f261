//! The S3 store of `benchmarks/production/restore.py`. Each machine reaches it over a link of its own,
//! and is known by its key: `machine-0`, `machine-1` and so on. The key `near` has no delay. Each secret
//! key is the same as its access key.
//!
//! For each line on its standard input, it prints how many bytes and requests each machine has had. It
//! ends when that input closes.

// The benchmark gives the store no fault.
#[allow(dead_code)]
#[path = "../tests/cli/s3/objects.rs"]
mod objects;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use clap::Parser;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::dto::{
    GetObjectInput, GetObjectOutput, ListObjectsV2Input, ListObjectsV2Output, PutObjectInput,
    PutObjectOutput,
};
use s3s::service::S3ServiceBuilder;
use s3s::{S3, S3Request, S3Response, S3Result};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep_until};

use self::objects::{Objects, Stored};

/// What a listing sends for each object, beside its key.
const LISTED_BYTES: usize = 100;

#[derive(Parser)]
struct Args {
    /// Where the store listens
    #[arg(long)]
    listen: SocketAddr,
    /// How many machines there are
    #[arg(long)]
    machines: usize,
    /// The round trip from each machine
    #[arg(long)]
    round_trip_ms: u64,
    /// What each machine can download in a second
    #[arg(long)]
    megabits: u64,
    /// Begin with the objects in this directory
    #[arg(long)]
    load: Option<PathBuf>,
    /// At the end, write the objects to this directory
    #[arg(long)]
    save: Option<PathBuf>,
    /// Print each request to standard error, with its time
    #[arg(long)]
    trace: bool,
}

struct Link {
    /// When all that has been asked for will have been sent.
    free_at: Instant,
    bytes: u64,
    requests: u64,
}

#[derive(Clone)]
struct DistantStore {
    objects: Objects,
    links: Arc<Mutex<BTreeMap<String, Link>>>,
    round_trip: Duration,
    bytes_per_second: f64,
    traces_since: Option<Instant>,
}

impl DistantStore {
    /// Waits until an answer of so many bytes would have reached the machine that has this key.
    async fn deliver(&self, key: &str, bytes: u64) {
        let sent_at = self.links.lock().get_mut(key).map(|link| {
            let sending = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
            link.free_at = link.free_at.max(Instant::now()) + sending;
            link.bytes += bytes;
            link.requests += 1;
            link.free_at
        });
        if let Some(sent_at) = sent_at {
            sleep_until(sent_at + self.round_trip).await;
        }
    }

    fn trace(&self, key: &str, call: &str, object: &str) {
        if let Some(began) = self.traces_since {
            eprintln!("{:.3} {key} {call} {object}", began.elapsed().as_secs_f64());
        }
    }

    async fn serve(self, listener: TcpListener) {
        let mut keys = SimpleAuth::from_single("near", "near");
        for key in self.links.lock().keys() {
            keys.register(key.clone(), key.as_str().into());
        }
        let mut service = S3ServiceBuilder::new(self);
        service.set_auth(keys);
        let service = service.build();
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).ok();
            let http = hyper::server::conn::http1::Builder::new();
            tokio::spawn(http.serve_connection(TokioIo::new(socket), service.clone()));
        }
    }
}

fn key_of<T>(request: &S3Request<T>) -> String {
    let credentials = request.credentials.as_ref();
    credentials.map_or_else(String::new, |it| it.access_key.clone())
}

#[async_trait::async_trait]
impl S3 for DistantStore {
    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let key = key_of(&request);
        self.trace(&key, "get", &request.input.key);
        let answer = self.objects.get_object(request).await;
        let bytes = answer.as_ref().ok().and_then(|it| it.output.content_length);
        self.deliver(&key, bytes.unwrap_or(0) as u64).await;
        answer
    }

    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let key = key_of(&request);
        self.trace(&key, "put", &request.input.key);
        let answer = self.objects.put_object(request).await;
        self.deliver(&key, 0).await;
        answer
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let key = key_of(&request);
        let input = &request.input;
        let from = input.start_after.as_ref().or(input.prefix.as_ref());
        self.trace(&key, "list", from.map_or("", |it| it));
        let answer = self.objects.list_objects_v2(request).await?;
        let listed = answer.output.contents.iter().flatten();
        let bytes = listed.map(|it| LISTED_BYTES + it.key.as_ref().map_or(0, String::len));
        self.deliver(&key, bytes.sum::<usize>() as u64).await;
        Ok(answer)
    }
}

/// Adds the files under `directory` as objects, whose keys begin with `prefix`.
fn load(objects: &Objects, directory: &Path, prefix: &str) -> io::Result<()> {
    for entry in directory.read_dir()? {
        let entry = entry?;
        let key = format!("{prefix}{}", entry.file_name().display());
        if entry.file_type()?.is_dir() {
            load(objects, &entry.path(), &format!("{key}/"))?;
        } else {
            let stored = Stored::new(fs::read(entry.path())?.into());
            objects.by_key.lock().insert(key, stored);
        }
    }
    Ok(())
}

fn save(objects: &Objects, directory: &Path) -> io::Result<()> {
    while let Some((key, stored)) = objects.by_key.lock().pop_first() {
        let path = directory.join(key);
        fs::create_dir_all(path.parent().unwrap_or(directory))?;
        fs::write(path, stored.bytes)?;
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let args = Args::parse();
    let link = |number| {
        let link = Link {
            free_at: Instant::now(),
            bytes: 0,
            requests: 0,
        };
        (format!("machine-{number}"), link)
    };
    let store = DistantStore {
        objects: Objects::default(),
        links: Arc::new(Mutex::new((0..args.machines).map(link).collect())),
        round_trip: Duration::from_millis(args.round_trip_ms),
        bytes_per_second: args.megabits as f64 * 1e6 / 8.0,
        traces_since: args.trace.then(Instant::now),
    };
    if let Some(directory) = &args.load {
        load(&store.objects, directory, "")?;
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let listener = runtime.block_on(TcpListener::bind(args.listen))?;
    runtime.spawn(store.clone().serve(listener));
    println!("ready");
    for _ in io::stdin().lines() {
        let links = store.links.lock();
        let counts = Vec::from_iter(links.values().map(|it| [it.bytes, it.requests]));
        println!("{counts:?}");
    }
    if let Some(directory) = &args.save {
        save(&store.objects, directory)?;
    }
    std::process::exit(0)
}
