//! Who is at the other end of a connection. Every socket passes through here before a byte of it is believed.

use std::io;

use mendlog_base::ReplicaId;
use mendlog_ledger::Caller;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

/// A connection, after whatever handshake it needs.
pub trait Wire: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Wire for T {}

#[derive(Clone)]
pub enum Security {
    /// No TLS. Every client is the operator, and a peer is who it says it is.
    Insecure,
}

impl Security {
    pub(crate) async fn accept_client(&self, socket: TcpStream) -> io::Result<(impl Wire + use<>, Caller)> {
        // A connection that has said nothing stays in the lobby.
        socket.peek(&mut [0]).await?;
        Ok((socket, Caller::Operator))
    }

    /// Also gives the replica that the other end has proved itself to be, if it had to.
    pub(crate) async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(impl Wire + use<>, Option<ReplicaId>)> {
        Ok((socket, None))
    }

    pub(crate) async fn connect_peer(
        &self,
        socket: TcpStream,
        _to: ReplicaId,
    ) -> io::Result<impl Wire + use<>> {
        Ok(socket)
    }
}
