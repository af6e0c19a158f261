//! Where a new connection waits until it has said who it is.
//!
//! Anyone can open connections and say nothing. Refusing newcomers once the lobby is full would let them
//! lock everyone out, so the one that has waited longest is thrown out instead. An honest caller needs a
//! round trip or two, and is through long before its turn comes.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::muffler::Muffler;

/// How long a connection has to say who it is.
const PATIENCE: Duration = Duration::from_secs(5);

/// Enough for every bank to come at once from a replica that has died.
const BACKLOG: u32 = 4096;

/// Where packets may be huge, as on loopback and in tunnels, a young connection's window can be smaller than
/// one of them. A sender with a backlog then waits 200 ms for room that never comes (`journal/packets.md`).
const LARGEST_SEGMENT: u32 = 16 << 10;

/// Listens on the first of a name's addresses that will have it.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Only speed depends on it.
        SockRef::from(&socket).set_tcp_mss(LARGEST_SEGMENT).ok();
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in tokio::net::lookup_host(address).await? {
        result = result.or_else(|_| bind(address));
    }
    result
}

pub struct Lobby {
    listener: TcpListener,
    seats: usize,
    /// Oldest first. Dropping one throws its connection out.
    taken: VecDeque<oneshot::Sender<()>>,
    /// One that is thrown out holds its descriptor until its thread gets round to it.
    vacant: Arc<Semaphore>,
    complaints: Muffler<()>,
}

/// A place in the lobby.
pub struct Seat {
    needed: oneshot::Receiver<()>,
    _occupied: OwnedSemaphorePermit,
}

impl Lobby {
    /// It has fewer seats if they could use up the descriptors that the disk needs.
    pub fn new(listener: TcpListener, seats: usize) -> Self {
        let seats = getrlimit(Resource::Nofile).current.map_or(seats, |limit| seats.min(limit as usize / 8));
        Self {
            listener,
            seats,
            taken: VecDeque::new(),
            vacant: Arc::new(Semaphore::new(seats)),
            complaints: Muffler::new(1, Duration::from_secs(10)),
        }
    }

    pub async fn accept(&mut self) -> (TcpStream, SocketAddr, Seat) {
        loop {
            match self.listener.accept().await {
                Ok((socket, address)) if socket.set_nodelay(true).is_ok() => {
                    return (socket, address, self.seat().await);
                }
                Ok(_) => {}
                Err(error) => {
                    if let Some(skipped) = self.complaints.admit((), Instant::now()) {
                        tracing::warn!(%error, skipped, "cannot accept a connection");
                    }
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    async fn seat(&mut self) -> Seat {
        self.taken.retain(|seat| !seat.is_closed());
        if self.taken.len() >= self.seats {
            self.taken.pop_front();
        }
        let _occupied = self.vacant.clone().acquire_owned().await.expect("it is never closed");
        let (held, needed) = oneshot::channel();
        self.taken.push_back(held);
        Seat { needed, _occupied }
    }
}

impl Seat {
    /// Runs a handshake, unless it takes too long or the seat is needed.
    pub async fn greet<T>(self, handshake: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            greeted = tokio::time::timeout(PATIENCE, handshake) => greeted.ok(),
            _ = self.needed => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_caller_is_told_to_send_segments_that_fit_a_small_window() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();

        assert!(SockRef::from(&caller).tcp_mss().unwrap() <= LARGEST_SEGMENT);
    }

    #[tokio::test(start_paused = true)]
    async fn the_silent_make_way_for_newcomers_and_then_time_out() {
        let mut lobby = Lobby::new(listen("127.0.0.1:0").await.unwrap(), 2);
        let (oldest, older) = (lobby.seat().await, lobby.seat().await);

        let mut newcomer = std::pin::pin!(lobby.seat());
        assert!(newcomer.as_mut().now_or_never().is_none(), "the oldest has yet to leave");
        assert_eq!(oldest.greet(pending::<()>()).now_or_never(), Some(None));
        assert_eq!(newcomer.await.greet(ready("hello")).await, Some("hello"));

        let began = tokio::time::Instant::now();
        assert_eq!(older.greet(pending::<()>()).await, None);
        assert!(began.elapsed() >= PATIENCE);
    }
}
