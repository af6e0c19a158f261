//! The sending side of a stream of transfers, in which all requests that are ready leave as one
//! piece.
//!
//! The RPC library's own sender passes 32 messages each time that its task is run, each in an
//! HTTP/2 frame of its own. On a busy runtime that caps a stream's rate well below what its
//! connection can carry. So the library opens the call and reads its answers, and only the body of
//! the request is ours.

use std::sync::Arc;

use buffa::Message;
use connectrpc::ConnectError;
use connectrpc::client::{BidiRecvHalf, BoxFuture, ClientBody, ClientTransport};
use connectrpc::envelope::Envelope;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Bytes, Frame, Incoming};
use mendlog_api::{LedgerServiceClient, WriteResponseView};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::link::{Services, Transport};
use crate::request::Request;

/// Sending never blocks. What waits in it is bounded by the batcher's window.
pub(crate) struct Outbox(mpsc::UnboundedSender<Bytes>);

pub(crate) type Answers = BidiRecvHalf<Incoming, WriteResponseView<'static>>;

pub(crate) async fn open(services: &Services) -> Result<(Outbox, Answers), ConnectError> {
    let (sender, mut pieces) = mpsc::unbounded_channel();
    let frames = futures::stream::poll_fn(move |context| {
        pieces
            .poll_recv(context)
            .map(|piece| piece.map(|piece| Ok(Frame::data(piece))))
    });
    let body = Arc::new(Mutex::new(Some(StreamBody::new(frames).boxed())));
    let transport = WithBody {
        transport: services.transport.clone(),
        body,
    };
    let stream = LedgerServiceClient::new(transport, services.ledger.config().clone())
        .stream_transfers()
        .await?;
    Ok((Outbox(sender), stream.into_split().1))
}

impl Outbox {
    pub fn send(&self, requests: impl Iterator<Item = Arc<Request>>) {
        let mut piece = Vec::new();
        for request in requests {
            piece.extend_from_slice(
                &Envelope::data(request.transfers_to_wire().encode_to_bytes()).encode(),
            );
        }
        if !piece.is_empty() {
            // If the stream has ended, its answers will say why.
            let _ = self.0.send(piece.into());
        }
    }
}

/// Sends one call, with `body` in place of its own.
#[derive(Clone)]
struct WithBody {
    transport: Transport,
    body: Arc<Mutex<Option<ClientBody>>>,
}

impl ClientTransport for WithBody {
    type ResponseBody = Incoming;
    type Error = hyper::Error;

    fn send(
        &self,
        request: hyper::Request<ClientBody>,
    ) -> BoxFuture<'static, hyper::Result<hyper::Response<Incoming>>> {
        self.transport
            .send(request.map(|_| self.body.lock().take().expect("it is used for one call")))
    }
}
