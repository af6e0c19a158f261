//! A socket that moves with its connection, from the handshake thread to whichever thread serves
//! the connection.
//!
//! Tokio reports a socket's events through the runtime that registered the socket. If an
//! authenticated connection stayed registered with the handshake thread, it would stall whenever
//! that thread was flooded with handshakes.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime;

/// A TCP stream that re-registers itself with the runtime of each thread that uses it.
/// The default value is a closed socket.
#[derive(Default)]
pub struct Socket {
    stream: Option<TcpStream>,
    /// The runtime that the stream is registered with.
    runtime: Option<runtime::Id>,
}

impl Socket {
    /// Wraps a stream that the calling thread has accepted or connected.
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream: Some(stream),
            runtime: Some(runtime::Handle::current().id()),
        }
    }

    /// Makes writes block while the kernel holds `bytes` unsent bytes.
    pub fn limit_unsent(&mut self, bytes: u32) -> io::Result<()> {
        socket2::SockRef::from(&*self.stream()?).set_tcp_notsent_lowat(bytes)
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let current = runtime::Handle::current().id();
        if self.runtime.replace(current) != Some(current)
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream
            .as_mut()
            .map(Pin::new)
            .ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::thread;
    use std::time::Duration;

    use tokio::io::AsyncReadExt;
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_socket_is_served_while_the_thread_that_accepted_it_is_stuck() {
        let runtime = || Builder::new_current_thread().enable_all().build().unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let accepted = listener.accept().unwrap().0;
        accepted.set_nonblocking(true).unwrap();
        let stuck = runtime();
        let mut socket =
            stuck.block_on(async { Socket::new(TcpStream::from_std(accepted).unwrap()) });

        caller.write_all(&[7]).unwrap();
        let read =
            async move { tokio::time::timeout(Duration::from_secs(60), socket.read_u8()).await };
        assert_eq!(
            thread::spawn(move || runtime().block_on(read))
                .join()
                .unwrap()
                .unwrap()
                .unwrap(),
            7
        );
    }
}
