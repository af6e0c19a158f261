//! The catalog of attacks. Each entry becomes a test, and a row of the benchmark.
//!
//! An entry says who attacks (a `bank`, or a `stranger` without a certificate), and lists refusal
//! reasons, one of which `mendlog_refusals_total` must show. If a bank's attack lists no reasons,
//! the bank must instead stand out in `mendlog_bank_busy_seconds_total`. A stranger's attack that
//! lists no reasons need not show in the metrics.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use mendlog_client::{AccountId, Transfer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::wire::Answers::{NoWindow, Read, Stalled};
use super::wire::*;

pub struct Attack {
    pub name: &'static str,
    pub has_certificate: bool,
    pub reasons: &'static [&'static str],
    /// Runs the attack until the future is dropped.
    pub run: fn(Attacker) -> BoxFuture<'static, ()>,
}

macro_rules! attacks {
    ($($(#[$doc:meta])* $who:ident $name:ident $reasons:tt |$attacker:ident| $body:block)*) => {
        pub const ALL: &[Attack] = &[$($name::ATTACK),*];

        $($(#[$doc])*
        pub mod $name {
            use super::*;

            pub const ATTACK: Attack = Attack {
                name: stringify!($name),
                has_certificate: matches!(stringify!($who).as_bytes(), b"bank"),
                reasons: &$reasons,
                run: |$attacker| Box::pin(async move { $body }),
            };

            #[tokio::test]
            async fn is_withstood() {
                crate::attacks::assert_withstands(&ATTACK).await;
            }
        })*
    };
}

const CREATE_TRANSFERS: &str = "mendlog.v1.LedgerService/CreateTransfers";
const STREAM_TRANSFERS: &str = "mendlog.v1.LedgerService/StreamTransfers";
const GET_ACCOUNTS: &str = "mendlog.v1.LedgerService/GetAccounts";
const READ_LOG: &str = "mendlog.v1.LedgerService/ReadLog";
const GET_STATUS: &str = "mendlog.v1.ReplicaService/GetStatus";
const GET_TRANSFERS: &str = "mendlog.v1.LedgerService/GetTransfers";
const GET_STATEMENT: &str = "mendlog.v1.LedgerService/GetStatement";
const SEARCH_LOG: &str = "mendlog.v1.LedgerService/SearchLog";
const GET_LOG_PAGE: &str = "mendlog.v1.LedgerService/GetLogPage";
const CHECK_HEALTH: &str = "grpc.health.v1.Health/Check";
const WATCH_HEALTH: &str = "grpc.health.v1.Health/Watch";
const REFLECTION: &str = "grpc.reflection.v1.ServerReflection/ServerReflectionInfo";

const GRPC: &str = "application/grpc";
const JSON: &str = "application/json";

const ENDLESS: u32 = u32::MAX;
const FOUR_MIB: usize = (4 << 20) - 100;

/// A thirty-byte reflection request whose response is the API's whole descriptor.
fn reflection_request() -> Vec<u8> {
    prefixed(b"\x22\x18mendlog.v1.LedgerService")
}

/// Connects, sends `bytes`, and waits for the first byte of a response or for the connection to
/// close.
async fn send_and_wait(source: Ipv4Addr, port: SocketAddr, bytes: &[u8]) -> io::Result<()> {
    let mut socket = dial(source, port).await?;
    socket.write_all(bytes).await?;
    socket.read(&mut [0]).await.map(drop)
}

/// Makes 256 payments whose attachments come to 1 MiB, and returns the first.
async fn pay_with_attachments(attacker: &Attacker) -> Transfer {
    let payment = |_| {
        Transfer::new(AccountId(attacker.bank.into()), AccountId(1), 1).with_attachment([7; 4096])
    };
    let payments = Vec::from_iter((0..256).map(payment));
    while attacker.client.submit(payments.clone()).await.is_err() {}
    payments[0].clone()
}

/// Sends a thousand copies of a call at once, reads every answer, and starts again after three seconds.
async fn ask_at_once(attacker: &Attacker, method: &str, request: serde_json::Value) {
    let request = request.to_string();
    loop {
        let frames = |id| call(id, method, JSON, request.as_bytes());
        let round = attacker.http2(1, 1000, Read, frames);
        tokio::time::timeout(Duration::from_secs(3), round)
            .await
            .ok();
    }
}

attacks! {
    /// Sends compressed messages of 4 KiB that expand to 4 MiB.
    bank gzip_bombs ["unimplemented"] |attacker| {
        let bomb = gzip(&[&b"\x08\x01\x7a\x80\x80\xff\x01"[..], &vec![0; 0x3f_c000]].concat());
        let message = [&[1], &prefixed(&bomb)[1..]].concat();
        let encoding = field("grpc-encoding", "gzip");
        let frames = |id| [head(id, GET_ACCOUNTS, GRPC, &encoding), frame(DATA, END_STREAM, id, &message)].concat();
        attacker.http2(4, 256, Read, frames).await
    }

    bank calls_with_no_body ["open_calls"] |attacker| {
        attacker.http2(60, 1024, Read, |id| head(id, CREATE_TRANSFERS, GRPC, &[])).await
    }

    /// Sends many one-byte headers, each a reference to HPACK's static table.
    bank header_references ["headers_too_large"] |attacker| {
        attacker.http2(60, 1024, Read, |id| head(id, CREATE_TRANSFERS, GRPC, &[0x80 | 19; 400])).await
    }

    /// Like `header_references`, but each call is just within the limit on header size.
    bank header_references_within_the_limit ["header_rate", "memory_quota", "memory_pool"] |attacker| {
        attacker.http2(60, 1024, Read, |id| head(id, CREATE_TRANSFERS, GRPC, &[0x80 | 19; 200])).await
    }

    bank unfinished_headers ["headers_too_large"] |attacker| {
        let huge_value = [&[0, 1, b'x', 0x7f, 0xff, 0xff, 0x7f][..], &[b'a'; 16_000]].concat();
        let more = |id| frame(CONTINUATION, 0, id, &[b'a'; MAX_FRAME]).repeat(4);
        attacker.http2(60, 1, Read, |id| [frame(HEADERS, 0, id, &huge_value), more(id)].concat()).await
    }

    /// Fills the connection's table of compressed headers (HPACK) with `:path` entries, each of
    /// which keeps a whole read buffer allocated in the server.
    bank header_table_pinning ["memory_overdraft", "memory_quota", "memory_pool"] |attacker| {
        let block = [&b"\x83\x87\x44\x01/"[..], &field(":authority", "x"), &[0x80 | 19; 10]].concat();
        let junk = frame(UNKNOWN, 0, 0, &[0; MAX_FRAME]);
        let frames = |id| [frame(HEADERS, END_HEADERS | END_STREAM, id, &block), junk.clone()].concat();
        attacker.http2(60, 110, Read, frames).await
    }

    bank half_sent_requests ["memory_quota", "memory_pool"] |attacker| {
        let start = &prefixed(&vec![0; FOUR_MIB])[..1 << 20];
        let method = |id| if id % 4 == 1 { CREATE_TRANSFERS } else { STREAM_TRANSFERS };
        attacker.http2(60, 7, Read, |id| [head(id, method(id), GRPC, &[]), data(id, start)].concat()).await
    }

    bank half_sent_http1_requests ["memory_quota", "memory_pool"] |attacker| {
        attacker.http1(60, &post(CREATE_TRANSFERS, JSON, FOUR_MIB, &vec![b' '; FOUR_MIB - 1])).await
    }

    /// Grants no flow control window for responses, so that the replica stops reading the streams
    /// and their receive windows fill.
    bank full_windows ["memory_quota", "memory_pool", "memory_overdraft"] |attacker| {
        let requests = reflection_request().repeat(60_000);
        attacker.http2(60, 4, NoWindow, |id| [head(id, REFLECTION, GRPC, &[]), data(id, &requests)].concat()).await
    }

    /// Sends each byte of a body next to a large meaningless frame, in an attempt to make the
    /// replica keep a whole read buffer allocated for each byte.
    bank buffer_pinning [] |attacker| {
        let pair = [frame(DATA, 0, 1, b" "), frame(UNKNOWN, 0, 0, &[0; MAX_FRAME - 100])].concat();
        let frames = |id| if id == 1 { head(1, CREATE_TRANSFERS, JSON, &[]) } else { pair.repeat(10) };
        attacker.http2(16, 400, Read, frames).await
    }

    /// Sends 20 KB requests whose responses are nearly a megabyte, and grants no flow control
    /// window for the responses.
    bank unread_answers ["memory_quota", "memory_overdraft", "memory_pool"] |attacker| {
        let request = serde_json::json!({"ids": vec![attacker.bank; 10_000]}).to_string();
        attacker.http2(30, 200, NoWindow, |id| call(id, GET_ACCOUNTS, JSON, request.as_bytes())).await
    }

    /// Sends requests of a few bytes whose answers have a megabyte of attachments. So do the next three.
    bank statements_with_attachments ["memory_quota", "memory_pool"] |attacker| {
        pay_with_attachments(&attacker).await;
        ask_at_once(&attacker, GET_STATEMENT, serde_json::json!({"account": attacker.bank, "limit": 256})).await
    }

    bank searches_with_attachments ["memory_quota", "memory_pool"] |attacker| {
        pay_with_attachments(&attacker).await;
        ask_at_once(&attacker, SEARCH_LOG, serde_json::json!({"account": attacker.bank, "since": 1, "limit": 256})).await
    }

    bank feed_pages_with_attachments ["memory_quota", "memory_pool"] |attacker| {
        pay_with_attachments(&attacker).await;
        ask_at_once(&attacker, GET_LOG_PAGE, serde_json::json!({})).await
    }

    bank look_ups_of_one_attachment ["memory_quota", "memory_pool"] |attacker| {
        let id = pay_with_attachments(&attacker).await.id.to_string();
        ask_at_once(&attacker, GET_TRANSFERS, serde_json::json!({"ids": vec![id; 256]})).await
    }

    /// Sends calls, and never reads the responses from its sockets. The replica must stop the
    /// attacker in one of two ways: by disconnecting it when the unread responses exceed the bank's
    /// memory quota, or by refusing the bank's calls at the quota and then closing the stalled
    /// connections.
    bank stalled_connections ["memory_overdraft", "memory_reclaimed"] |attacker| {
        let requests = reflection_request().repeat(100);
        attacker.http2(60, 256, Stalled, |id| [head(id, REFLECTION, GRPC, &[]), data(id, &requests)].concat()).await
    }

    /// Like `stalled_connections`, with too few calls to overdraw the quota, so only the write
    /// timeout can free the memory.
    bank stalled_connections_within_the_quota ["memory_reclaimed"] |attacker| {
        let requests = reflection_request().repeat(1000);
        attacker.http2(60, 2, Stalled, |id| [head(id, REFLECTION, GRPC, &[]), data(id, &requests)].concat()).await
    }

    /// Sends a long string where a boolean belongs, which the parser's error would quote at twenty
    /// times its size, and never reads the errors.
    bank unread_errors_of_json ["invalid_argument"] |attacker| {
        let request = prefixed(&[&br#"{"ownOnly":""#[..], &[0x7f; 1_900_000], br#""}"#].concat());
        attacker.http2(16, 4, Stalled, |id| call(id, GET_TRANSFERS, "application/grpc+json", &request)).await
    }

    /// Asks for the health of a service with a long name, and never reads the errors.
    bank unread_errors_of_health_checks ["not_found"] |attacker| {
        let request = prefixed(&[&b"\x0a\x80\x7d"[..], &[0x7f; 16_000]].concat());
        attacker.http2(16, 500, Stalled, |id| call(id, CHECK_HEALTH, GRPC, &request)).await
    }

    /// Calls an unknown method with a long name, and never reads the errors.
    bank unread_errors_of_unknown_methods ["unimplemented"] |attacker| {
        let method = format!("a/{}", "%".repeat(7000));
        attacker.http2(16, 2000, Stalled, |id| call(id, &method, GRPC, &prefixed(&[]))).await
    }

    /// Sends JSON in which every three bytes decode to a whole transfer.
    bank json_of_empty_objects ["invalid_argument"] |attacker| {
        let body = format!(r#"{{"transfers": [{}{{}}]}}"#, "{},".repeat(FOUR_MIB / 3 - 10));
        attacker.http1(4, &post(CREATE_TRANSFERS, JSON, body.len(), body.as_bytes())).await
    }

    /// Sends protobuf in which every two bytes decode to a whole transfer.
    bank protobuf_of_empty_messages ["invalid_argument"] |attacker| {
        let body = b"\x1a\x00".repeat(FOUR_MIB / 2);
        attacker.http1(2, &post(CREATE_TRANSFERS, "application/proto", body.len(), &body)).await
    }

    /// Opens health watches. Each connection stays within the replica's limit on streams, so only
    /// the bank's limit on open calls can stop it.
    bank health_watches ["open_calls"] |attacker| {
        attacker.http2(60, 256, Read, |id| call(id, WATCH_HEALTH, GRPC, &prefixed(&[]))).await
    }

    /// Opens four times as many streams on each connection as the replica allows. The HTTP/2
    /// library closes such a connection, either before or after the bank reaches its limit on open
    /// calls.
    bank health_watches_beyond_the_stream_limit ["open_calls", "http2_abuse"] |attacker| {
        attacker.http2(60, 4 * 2016, Read, |id| call(id, WATCH_HEALTH, GRPC, &prefixed(&[]))).await
    }

    bank many_feeds ["open_calls", "memory_quota", "memory_pool", "open_feeds"] |attacker| {
        attacker.http2(60, 256, NoWindow, |id| call(id, READ_LOG, "application/grpc+json", &prefixed(br#"{"follow": true}"#))).await
    }

    bank status_flood [] |attacker| {
        attacker.http1(60, &post(GET_STATUS, JSON, 2, b"{}")).await
    }

    /// Makes ordinary reads as fast as they are answered.
    bank read_flood [] |attacker| {
        let read = |_| async { attacker.client.account(AccountId(attacker.bank.into())).await.map(drop).map_err(io::Error::other) };
        keep_up(200, read).await
    }

    bank ping_flood ["ping_rate"] |attacker| {
        attacker.http2(16, ENDLESS, Read, |_| frame(PING, 0, 0, &[0; 8]).repeat(1000)).await
    }

    bank settings_flood ["control_frame_rate"] |attacker| {
        attacker.http2(16, ENDLESS, Read, |_| frame(SETTINGS, 0, 0, &[]).repeat(1000)).await
    }

    bank rapid_resets ["reset_rate", "http2_abuse"] |attacker| {
        let cancel = |id| frame(RST_STREAM, 0, id, &8_u32.to_be_bytes());
        attacker.http2(16, ENDLESS, Read, |id| [call(id, GET_STATUS, JSON, b"{}"), cancel(id)].concat()).await
    }

    bank idle_connections ["bank_connections"] |attacker| {
        attacker.http2(1000, 0, Read, |_| Vec::new()).await
    }

    bank reconnect_flood ["handshake_rate"] |attacker| {
        keep_up(16, |_| async { attacker.connect().await?.shutdown().await }).await
    }

    /// Sends TLS ClientHellos to the peer port and the client port, as fast as they are accepted.
    stranger hello_flood [] |attacker| {
let hello = attacker.hello();
let ports = [attacker.peer_port, attacker.client_port];
        keep_up(400, |number| send_and_wait(SOURCE, ports[number % 2], &hello)).await
    }

    stranger hello_flood_from_the_honest_address [] |attacker| {
let hello = attacker.hello();
let ports = [attacker.peer_port, attacker.client_port];
        keep_up(64, |number| send_and_wait(Ipv4Addr::LOCALHOST, ports[number % 2], &hello)).await
    }

    stranger hello_flood_from_many_addresses ["handshake_queue_full"] |attacker| {
let hello = attacker.hello();
let ports = [attacker.peer_port, attacker.client_port];
        let next = AtomicU16::new(0);
        let source = || Ipv4Addr::from_bits(0x7f01_0000 + u32::from(next.fetch_add(1, Relaxed)));
        keep_up(4400, |number| send_and_wait(source(), ports[number % 2], &hello)).await
    }

    /// Opens sockets to all three ports from the honest bank's address, sends nothing, and reopens
    /// each one that is closed.
    stranger silent_sockets ["handshake_queue_full"] |attacker| {
        let ports = [attacker.peer_port, attacker.http_port, attacker.client_port, attacker.client_port];
        keep_up(4400, |number| send_and_wait(Ipv4Addr::LOCALHOST, ports[number % 4], b"")).await
    }

    stranger unfinished_handshakes ["handshake_queue_full"] |attacker| {
        // Build the first four TLS records of a ClientHello that claims to be 64 KiB long.
        let record = |start: &[u8]| [&[0x16, 3, 1, 0x3e, 0x80], start, &vec![0; 16_000 - start.len()]].concat();
        let start = [record(&[1, 0, 0xff, 0xff]), record(&[]).repeat(3)].concat();
        let ports = [attacker.peer_port, attacker.client_port];
        keep_up(1200, |number| send_and_wait(SOURCE, ports[number % 2], &start)).await
    }

    /// Opens connections to the `--http` port. Most never finish their request, and the rest never
    /// read the response.
    stranger slow_scrapers ["handshake_queue_full"] |attacker| {
        keep_up(1500, |number| async move {
            let request = b"GET /metrics HTTP/1.1\r\nhost: x\r\n\r\n";
            if number % 4 != 0 {
                return send_and_wait(SOURCE, attacker.http_port, &request[..20]).await;
            }
            let mut socket = dial(SOURCE, attacker.http_port).await?;
            socket.write_all(request).await?;
            sleep(Duration::from_millis(100)).await;
            Ok(())
        })
        .await
    }
}
