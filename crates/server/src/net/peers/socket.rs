//! The TCP settings of connections between replicas.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::TcpStream;

use crate::config::{BBR_RESTART_PERIOD, PEER_TIMEOUT};

/// Sets TCP keep-alive and a user timeout, so that the kernel detects a vanished peer even on an
/// idle connection.
pub fn enable_keepalive(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(socket, PEER_TIMEOUT.as_millis() as u32)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, Duration::from_secs(1))?;
    Ok(sockopt::set_tcp_keepintvl(socket, Duration::from_secs(1))?)
}

/// A socket that sends with BBR, which does not take random loss for congestion.
pub struct Bbr(OwnedFd);

impl Bbr {
    /// Returns `None`, and leaves the system's congestion control, if the kernel lacks BBR or does
    /// not let this process choose it.
    pub fn enable(socket: &TcpStream) -> Option<Self> {
        let copy = socket.as_fd().try_clone_to_owned().ok()?;
        sockopt::set_tcp_congestion(socket, "bbr").ok()?;
        Some(Self(copy))
    }

    /// Keeps BBR from pausing the connection. Returns only if the socket fails.
    ///
    /// Once its least round trip is ten seconds old, BBR measures it again by sending next to nothing
    /// for 200 ms, and every payment would wait. Choosing BBR anew forgets that age, and keeps the
    /// congestion window.
    pub async fn keep_from_pausing(self) -> io::Result<()> {
        loop {
            tokio::time::sleep(BBR_RESTART_PERIOD).await;
            sockopt::set_tcp_congestion(&self.0, "reno")?;
            sockopt::set_tcp_congestion(&self.0, "bbr")?;
        }
    }
}
