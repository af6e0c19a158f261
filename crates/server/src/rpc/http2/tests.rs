//! Tests of whole connections, with the `h2` library as the client or with frames written by hand.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt};
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::{HeaderMap, Request, Response};
use mendlog_ledger::{BankId, Caller};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::frame::*;
use super::*;
use crate::config::{CONNECTION_WINDOW, MAX_HEADER_BLOCK, STREAM_WINDOW, USUAL_HEADERS};

/// Answers `/echo` with its body and then trailers, `/count` with its body's length, counted on
/// another task, `/never` not at all, and any other path with its headers.
struct Echo;

impl Service for Echo {
    type Body = BoxBody<Bytes, std::io::Error>;

    fn call(&self, request: Request<RequestBody>) -> BoxFuture<'static, Response<Self::Body>> {
        let full = |text: String| {
            Full::from(text)
                .map_err(|it: Infallible| match it {})
                .boxed()
        };
        async move {
            let (head, body) = request.into_parts();
            match head.uri.path() {
                "/echo" => {
                    let trailers = HeaderMap::from_iter([(hyper::header::ETAG, 7.into())]);
                    Response::new(body.with_trailers(async { Some(Ok(trailers)) }).boxed())
                }
                "/count" => {
                    let whole = tokio::spawn(body.collect()).await.unwrap();
                    Response::new(full(whole.map_or(0, |it| it.to_bytes().len()).to_string()))
                }
                "/endless" => {
                    let frame = || Ok(hyper::body::Frame::data(Bytes::from(vec![0; 1000])));
                    Response::new(BodyExt::boxed(StreamBody::new(
                        futures::stream::repeat_with(frame),
                    )))
                }
                "/never" => std::future::pending().await,
                _ => {
                    let mut response = Response::new(full(String::new()));
                    *response.headers_mut() = head.headers;
                    response
                }
            }
        }
        .boxed()
    }
}

fn bank() -> CallerContext {
    CallerContext::alone(Caller::Bank(BankId(1)))
}

/// Returns the client's end of a connection, and the server's task.
fn connect(
    caller: &CallerContext,
    buffer: usize,
) -> (DuplexStream, JoinHandle<Option<&'static str>>) {
    let (client, server) = tokio::io::duplex(buffer);
    let caller = caller.clone();
    let task = tokio::spawn(async move {
        let (transport, _) = Metered::open(Box::new(server), caller.clone()).await.ok()?;
        serve(Echo, &caller, transport).await
    });
    (client, task)
}

async fn library_client(
    caller: &CallerContext,
    buffer: usize,
    window: u32,
) -> h2::client::SendRequest<Bytes> {
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(window).header_table_size(100);
    let (calls, connection) = builder.handshake(connect(caller, buffer).0).await.unwrap();
    tokio::spawn(connection);
    calls
}

fn post(path: &str) -> Request<()> {
    Request::post(format!("http://x{path}")).body(()).unwrap()
}

async fn call(
    calls: &h2::client::SendRequest<Bytes>,
    path: &str,
    body: Vec<u8>,
) -> (Vec<u8>, Option<HeaderMap>) {
    let mut calls = calls.clone().ready().await.unwrap();
    let (response, mut sender) = calls.send_request(post(path), false).unwrap();
    sender.send_data(body.into(), true).unwrap();
    let mut stream = response.await.unwrap().into_body();
    let mut received = Vec::new();
    while let Some(chunk) = stream.data().await {
        let chunk = chunk.unwrap();
        stream.flow_control().release_capacity(chunk.len()).unwrap();
        received.extend(chunk);
    }
    (received, stream.trailers().await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn many_calls_larger_than_every_window_come_back_whole_through_a_narrow_socket() {
    let sizes = [0, 1, 16_384, 70_000, 3 << 20, 3 << 20, 3 << 20, 3 << 20];
    for (buffer, window) in [(997, 1 << 20), (1 << 20, 5000), (1 << 20, 1 << 30)] {
        let operator = CallerContext::alone(Caller::Operator);
        let calls = &library_client(&operator, buffer, window).await;
        join_all(sizes.map(|size| async move {
            let body = Vec::from_iter((0..size).map(|it| (it % 251) as u8));
            let (echoed, trailers) = call(calls, "/echo", body.clone()).await;
            assert!(echoed == body);
            assert_eq!(trailers.unwrap()["etag"], "7");
            assert_eq!(
                call(calls, "/count", body).await.0,
                size.to_string().as_bytes()
            );
        }))
        .await;
        assert_eq!(operator.quota.used(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn every_byte_that_a_header_may_have_survives_compression() {
    let mut calls = library_client(&bank(), 1000, 1000).await;
    for round in 0..300 {
        let mut request = post("/");
        let bytes = (0x21..=0xff)
            .filter(|&it| it != 0x7f)
            .cycle()
            .skip(round % 40);
        let value = Vec::from_iter(bytes.take(1 + round % 40 * 7));
        let headers = request.headers_mut();
        headers.insert("x-varies", value.try_into().unwrap());
        headers.insert("x-same", "a b\tc".parse().unwrap());
        let sent = headers.clone();
        let response = calls.send_request(request, true).unwrap().0.await.unwrap();
        assert_eq!(response.headers(), &sent);
    }
}

#[tokio::test(start_paused = true)]
async fn unread_data_is_charged_up_to_the_windows_and_a_cancelled_call_frees_it() {
    let bank = bank();
    let mut calls = library_client(&bank, 1 << 16, 1000).await;
    for _ in 0..3 {
        let mut open = Vec::new();
        for _ in 0..6 {
            let (response, mut sender) = calls.send_request(post("/never"), false).unwrap();
            sender.send_data(vec![0; 3 << 20].into(), false).unwrap();
            open.push((response, sender));
        }
        sleep(Duration::from_secs(1)).await;
        let window = CONNECTION_WINDOW as usize;
        assert!((window * 2 / 3..window * 9 / 8).contains(&bank.quota.used()));
        for (_, mut sender) in open {
            sender.send_reset(h2::Reason::CANCEL);
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(bank.quota.used(), 0);
    }
}

#[tokio::test]
async fn a_call_is_answered_beside_endless_downloads_that_are_read_or_not() {
    for is_read in [false, true] {
        let mut calls = library_client(&bank(), 1 << 16, 20_000).await;
        let mut unread = Vec::new();
        for _ in 0..2 {
            let response = calls.send_request(post("/endless"), true).unwrap().0;
            let mut stream = response.await.unwrap().into_body();
            if is_read {
                let mut window = stream.flow_control().clone();
                let take =
                    move |chunk: Result<Bytes, _>| window.release_capacity(chunk.unwrap().len());
                let chunks = futures::stream::poll_fn(move |context| stream.poll_data(context));
                tokio::spawn(chunks.map(take).for_each(|_| async {}));
            } else {
                unread.push(stream);
            }
        }
        assert_eq!(call(&calls, "/count", vec![0; 5]).await.0, b"5");
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes, kind, flags, stream, payload);
    bytes
}

fn opening() -> Vec<u8> {
    [
        &b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..],
        &frame(SETTINGS, 0, 0, &[]),
    ]
    .concat()
}

fn block(path: &str, more: &[(&str, &str)]) -> Vec<u8> {
    let mut block = b"\x83\x86".to_vec();
    for (name, value) in [(":path", path)].iter().chain(more) {
        hpack::encode(&mut block, name, value.as_bytes());
    }
    block
}

fn head(stream: u32, path: &str, more: &[(&str, &str)]) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, &block(path, more))
}

/// The type, the stream and the payload of a frame from the server.
type Sent = (u8, u32, Vec<u8>);

/// Gives a connection `input` in pieces of `cut` bytes, with no socket. Returns what it sends after
/// its settings, and its count of control frames or the error that ends it.
fn exchange(input: &[u8], cut: usize) -> (Vec<Sent>, Result<u32, ErrorCode>) {
    let mut out = Vec::new();
    let mut connection = Connection::new(Echo, bank().quota, 3, BANK_MAX_FRAME, &mut Vec::new());
    let mut reader = FrameReader::new(BANK_MAX_FRAME);
    let input = [&opening(), input].concat();
    let result = input.chunks(cut).try_for_each(|piece| {
        reader.read(piece, |frame| connection.on_frame(frame, &mut out))?;
        while connection.run_next(&mut out, 1 << 20) {}
        Ok(())
    });
    let mut frames = Vec::new();
    let mut rest = &out[..];
    while let Some((&[a, b, c, kind, _, ref stream @ ..], tail)) = rest.split_first_chunk::<9>() {
        let (payload, tail) = tail.split_at(u32::from_be_bytes([0, a, b, c]) as usize);
        frames.push((kind, u32::from_be_bytes(*stream), payload.to_vec()));
        rest = tail;
    }
    frames.retain(|it| it.0 != SETTINGS);
    (frames, result.map(|()| connection.control_frames.count - 1))
}

/// Frames of every kind, with padding, priorities, continuations and trailers.
fn varied_frames() -> Vec<u8> {
    let block = block("/echo", &[("content-length", "6")]);
    let first = [&[2, 0, 0, 0, 0, 9], &block[..4], &[0, 0]].concat();
    [
        frame(HEADERS, PADDED | HAS_PRIORITY, 1, &first),
        frame(CONTINUATION, END_HEADERS, 1, &block[4..]),
        frame(DATA, 0, 1, b"abc"),
        frame(PING, 0, 0, b"12345678"),
        frame(DATA, 0, 1, &[]),
        frame(PRIORITY, 0, 9, &[0; 5]),
        frame(0xee, 0, 0, &[1; 30]),
        frame(WINDOW_UPDATE, 0, 1, &[0, 0, 0, 1]),
        frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 1, 0]),
        frame(DATA, PADDED, 1, b"\x03def\0\0\0"),
        frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x40\x01x\x01y"),
        head(3, "/never", &[]),
        frame(RST_STREAM, 0, 3, &[0; 4]),
        frame(DATA, 0, 3, b"late"),
    ]
    .concat()
}

#[test]
fn frames_are_understood_and_counted_wherever_the_reads_are_cut() {
    let input = varied_frames();
    for cut in 1..input.len() + 40 {
        let (frames, counted) = exchange(&input, cut);
        let data = frames.iter().filter(|it| it.0 == DATA);
        assert_eq!(Vec::from_iter(data.flat_map(|it| it.2.clone())), b"abcdef");
        assert!(frames.contains(&(PING, 0, b"12345678".to_vec())));
        assert!(frames.iter().all(|it| it.0 != RST_STREAM));
        assert_eq!(counted, Ok(7));
    }
}

#[test]
fn no_change_of_one_byte_causes_a_panic() {
    let good = varied_frames();
    let mut refused = 0;
    for place in 0..good.len() {
        for byte in 0..=255 {
            let mut changed = good.clone();
            changed[place] = byte;
            refused += usize::from(exchange(&changed, 1 + usize::from(byte)).1.is_err());
        }
    }
    assert!(refused > 10_000);
}

#[test]
fn a_broken_rule_of_the_connection_ends_it() {
    use ErrorCode::*;
    let open = head(3, "/never", &[]);
    let unfinished = frame(HEADERS, 0, 1, &[0x82; MAX_HEADER_BLOCK]);
    let fill = |stream| frame(DATA, 0, stream, &[0; 1 << 14]).repeat(STREAM_WINDOW as usize >> 14);
    let cases = [
        (frame(DATA, 0, 1, b"a"), Protocol),
        (frame(DATA, 0, 0, b"a"), Protocol),
        (frame(RST_STREAM, 0, 1, &[0; 4]), Protocol),
        (head(2, "/", &[]), Protocol),
        ([open.clone(), head(1, "/", &[])].concat(), Protocol),
        (
            [open.clone(), frame(DATA, PADDED, 3, b"\x02a")].concat(),
            Protocol,
        ),
        (frame(CONTINUATION, END_HEADERS, 1, &[]), Protocol),
        (frame(PUSH_PROMISE, END_HEADERS, 1, &[0; 4]), Protocol),
        (
            [unfinished.clone(), frame(PING, 0, 0, &[0; 8])].concat(),
            Protocol,
        ),
        (
            [unfinished, frame(CONTINUATION, 0, 1, &[0x82])].concat(),
            Excessive,
        ),
        (frame(HEADERS, END_HEADERS, 1, &[0xff]), Compression),
        (frame(PING, 0, 0, &[0; 7]), FrameSize),
        (frame(0xee, 0, 0, &[0; (1 << 14) + 1]), FrameSize),
        (frame(WINDOW_UPDATE, 0, 0, &[0; 4]), Protocol),
        (
            frame(WINDOW_UPDATE, 0, 0, &MAX_WINDOW.to_be_bytes()),
            FlowControl,
        ),
        (frame(SETTINGS, 0, 0, &[0, 4, 0x80, 0, 0, 0]), FlowControl),
    ];
    for (index, (input, code)) in cases.into_iter().enumerate() {
        assert_eq!(exchange(&input, 1000).1, Err(code), "case {index}");
    }
    let beyond_the_window = [open, fill(3), frame(DATA, 0, 3, b"a")].concat();
    let reset = (RST_STREAM, 3, vec![0, 0, 0, FlowControl as u8]);
    assert_eq!(exchange(&beyond_the_window, 1000).0[0], reset);
}

#[test]
fn a_broken_rule_of_a_stream_ends_only_that_stream() {
    use ErrorCode::*;
    let with = |name, value| head(7, "/never", &[(name, value)]);
    let then = |first: Vec<u8>, second: Vec<u8>| [first, second].concat();
    let three_open = [1, 3, 5].map(|id| head(id, "/never", &[])).concat();
    let ended = frame(HEADERS, END_HEADERS | END_STREAM, 7, &block("/never", &[]));
    let cases = [
        (head(7, "", &[]), Protocol),
        (with(":path", "/"), Protocol),
        (with(":status", "200"), Protocol),
        (with("Upper", "x"), Protocol),
        (with("x", "a\nb"), Protocol),
        (with("connection", "close"), Protocol),
        (with("te", "gzip"), Protocol),
        (with("content-length", "x"), Protocol),
        (
            then(
                with("content-length", "2"),
                frame(DATA, END_STREAM, 7, b"a"),
            ),
            Protocol,
        ),
        (
            then(with("content-length", "0"), frame(DATA, 0, 7, b"a")),
            Protocol,
        ),
        (
            then(with("x", "y"), frame(HEADERS, END_HEADERS, 7, &[])),
            Protocol,
        ),
        (then(ended, frame(DATA, 0, 7, b"a")), StreamClosed),
        (then(three_open, with("x", "y")), RefusedStream),
    ];
    for (index, (input, code)) in cases.into_iter().enumerate() {
        let (frames, counted) = exchange(&input, 1000);
        assert_eq!(
            frames,
            [(RST_STREAM, 7, vec![0, 0, 0, code as u8])],
            "case {index}"
        );
        assert!(counted.unwrap() > 0);
    }
}

#[test]
fn surplus_headers_count_as_control_frames_and_too_many_are_refused() {
    let with = |count| {
        let block = [block("/never", &[]), vec![0x80 | 19; count]].concat();
        exchange(&frame(HEADERS, END_HEADERS | END_STREAM, 1, &block), 1000)
    };
    assert_eq!(with(USUAL_HEADERS - 3), (Vec::new(), Ok(0)));
    assert_eq!(with(USUAL_HEADERS + 2), (Vec::new(), Ok(5)));
    assert!(with(1000).0[0].2.ends_with(b"431"));
}

#[tokio::test(start_paused = true)]
async fn a_silent_client_is_pinged_and_then_left() {
    let (mut client, server) = connect(&bank(), 1 << 16);
    client.write_all(&opening()).await.unwrap();
    let mut received = Vec::new();
    let wait = timeout(CLIENT_IDLE_TIMEOUT * 4, client.read_to_end(&mut received));
    wait.await.unwrap().unwrap();
    assert!(received.ends_with(&frame(PING, 0, 0, &[0; 8])));
    assert_eq!(server.await.unwrap(), None);

    let calls = library_client(&bank(), 1000, 1000).await;
    sleep(CLIENT_IDLE_TIMEOUT * 10).await;
    assert_eq!(call(&calls, "/count", vec![0]).await.0, b"1");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_no_replies_to_its_pings_is_no_longer_read() {
    let (mut client, _server) = connect(&CallerContext::alone(Caller::Operator), 1000);
    let pings = frame(PING, 0, 0, &[0; 8]).repeat(4 * MAX_UNWRITTEN_BYTES / 17);
    let flood = [opening(), pings].concat();
    assert!(
        timeout(Duration::from_secs(1), client.write_all(&flood))
            .await
            .is_err()
    );
}
