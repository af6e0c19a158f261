//! Tells a caller why its new connection was refused, instead of only closing it.
//!
//! The connection has no share of any quota. So only a few are kept open for this, each for a moment
//! and for one call's worth of bytes.

use std::convert::Infallible;
use std::error::Error;
use std::future::poll_fn;

use connectrpc::ConnectError;
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::sync::Semaphore;

use crate::config::{MAX_HEADER_BLOCK, MAX_TURNED_AWAY, REFUSAL_LINGER};
use crate::net::security::Transport;

static PLACES: Semaphore = Semaphore::const_new(MAX_TURNED_AWAY);

/// Answers the first call on a connection with `UNAVAILABLE` and the text `why`, and closes it.
pub async fn turn_away(transport: impl Transport, why: &'static str) {
    if let Ok(_place) = PLACES.try_acquire() {
        tokio::time::timeout(REFUSAL_LINGER, answer(transport, why))
            .await
            .ok();
    }
}

async fn answer(
    transport: impl Transport,
    why: &'static str,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let (reader, writer) = tokio::io::split(transport);
    let mut reader = BufReader::new(reader.take(MAX_HEADER_BLOCK as u64));
    let is_http2 = reader.fill_buf().await?.starts_with(b"PRI ");
    let transport = tokio::io::join(reader, writer);
    let refusal = |headers: &_| ConnectError::unavailable(why).into_http_response(headers);
    if !is_http2 {
        let service = service_fn(|request| {
            std::future::ready(Ok::<_, Infallible>(refusal(request.headers())))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(transport), service);
        return Ok(connection.await?);
    }

    let mut connection = h2::server::handshake(transport).await?;
    let (request, mut respond) = connection.accept().await.ok_or("no call came")??;
    let (head, body) = refusal(request.headers()).into_parts();
    // A gRPC error is all in the headers.
    let body = body.collect().await?.to_bytes();
    let mut stream =
        respond.send_response(hyper::Response::from_parts(head, ()), body.is_empty())?;
    if !body.is_empty() {
        stream.send_data(body, true)?;
    }
    connection.graceful_shutdown();
    Ok(poll_fn(|context| connection.poll_closed(context)).await?)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_grpc_call_is_told_why() {
        let (client, server) = duplex(4096);
        tokio::spawn(answer(server, "full"));
        let (mut calls, connection) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(connection);
        let request =
            hyper::Request::post("http://x/a/b").header("content-type", "application/grpc");
        let (response, _body) = calls
            .send_request(request.body(()).unwrap(), false)
            .unwrap();

        let response = response.await.unwrap();
        assert_eq!(response.headers()["grpc-status"], "14");
        assert_eq!(response.headers()["grpc-message"], "full");
    }

    #[tokio::test]
    async fn a_json_call_is_told_why() {
        let (mut client, server) = duplex(4096);
        tokio::spawn(answer(server, "full"));
        let request = "POST /a/b HTTP/1.1\r\ncontent-type: application/json\r\n\r\n";
        client.write_all(request.as_bytes()).await.unwrap();

        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        assert!(
            response.starts_with("HTTP/1.1 503") && response.contains(r#""message":"full""#),
            "{response}"
        );
    }
}
