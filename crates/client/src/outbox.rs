//! The sending half of the `StreamTransfers` call, which writes all ready requests as one chunk.
//!
//! The RPC library's own sender passes only 32 messages each time its task runs, each in its own
//! HTTP/2 frame. On a busy runtime, this limits a stream to well below its connection's capacity.
//! So the library only opens the call and reads the responses, and this module supplies the request
//! body.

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
use crate::transfer::IdForm;

/// The request body of a stream. Sending never blocks. The buffer stays bounded because the batcher
/// limits the number of requests in flight.
pub(crate) struct Outbox {
    pieces: mpsc::UnboundedSender<Bytes>,
    id_form: IdForm,
}

/// The receiving half of a stream.
pub(crate) type Answers = BidiRecvHalf<Incoming, WriteResponseView<'static>>;

/// Opens a `StreamTransfers` call.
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
    let outbox = Outbox {
        pieces: sender,
        id_form: services.id_form(),
    };
    Ok((outbox, stream.into_split().1))
}

impl Outbox {
    /// Encodes `requests`, and sends them as one chunk.
    pub fn send(&self, requests: impl Iterator<Item = Arc<Request>>) {
        let mut piece = Vec::new();
        for request in requests {
            piece.extend_from_slice(
                &Envelope::data(request.transfers_to_wire(self.id_form).encode_to_bytes()).encode(),
            );
        }
        if !piece.is_empty() {
            // Ignore the error: if the stream has ended, its receiving half reports why.
            let _ = self.pieces.send(piece.into());
        }
    }
}

/// A transport for one call, which substitutes `body` for the library's request body.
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
