//! What surrounds a cluster in `benchmarks/production.py`: a slow S3 store, and the distance between
//! sites. It runs until its standard input closes.

// The benchmark gives the store no fault.
#[allow(dead_code)]
#[path = "../tests/cli/s3/objects.rs"]
mod objects;

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;

use self::objects::Objects;

#[derive(Parser)]
struct Args {
    /// Where the store listens. Its access key and its secret key are both "bench"
    #[arg(long)]
    store: SocketAddr,
    /// How long each get takes
    #[arg(long)]
    get_ms: u64,
    /// How long each put takes
    #[arg(long)]
    put_ms: u64,
    /// The round trip that each link adds
    #[arg(long)]
    round_trip_ms: u64,
    /// Links, each as the address to listen on and then the address to connect to
    links: Vec<SocketAddr>,
}

fn main() -> io::Result<()> {
    let args = Args::parse();
    let delay = Duration::from_millis(args.round_trip_ms) / 2;
    for &[from, to] in args.links.as_chunks().0 {
        let listener = TcpListener::bind(from)?;
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                // If the far end is down, the caller's connection just closes.
                link(near, to, delay).ok();
            }
        });
    }
    let objects = Objects::default();
    objects.read_delay_millis.store(args.get_ms, Relaxed);
    objects.write_delay_millis.store(args.put_ms, Relaxed);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    runtime.spawn(objects.serve(TcpListener::bind(args.store)?, "bench", "bench"));
    println!("ready");
    io::copy(&mut io::stdin(), &mut io::sink())?;
    std::process::exit(0)
}

fn link(near: TcpStream, to: SocketAddr, delay: Duration) -> io::Result<()> {
    let far = TcpStream::connect(to)?;
    carry(near.try_clone()?, far.try_clone()?, delay)?;
    carry(far, near, delay)
}

/// Writes whatever arrives on `from` to `to`, `delay` later. One thread reads and another writes, so
/// the delay does not limit the bandwidth.
fn carry(mut from: TcpStream, mut to: TcpStream, delay: Duration) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, in_flight) = mpsc::sync_channel::<(Instant, Vec<u8>)>(1024);
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 18];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let piece = (Instant::now() + delay, buffer[..length].to_vec());
            if sender.send(piece).is_err() {
                break;
            }
        }
    });
    thread::spawn(move || {
        for (due, bytes) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if to.write_all(&bytes).is_err() {
                break;
            }
        }
        to.shutdown(Shutdown::Both).ok();
    });
    Ok(())
}
