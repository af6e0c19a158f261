//! Packs the batches on a connection whose bandwidth is scarce, such as one to another site.
//!
//! Each end keeps a history of what the connection has carried. An outbox may drop a frame, so a
//! message is packed only when it is about to be written, and a new connection starts a new history.

use mendlog_replica::{Malformed, Message, Packer, Unpacker};
use mendlog_store::ClusterId;

use super::outbox::Frame;
use super::{PACKED_MESSAGE, write_frame};

/// The sending end of one connection.
pub struct Sender {
    cluster: ClusterId,
    /// It grows to 23 MB, so it is made only when it is first needed.
    packer: Option<Packer>,
    buffer: Vec<u8>,
}

impl Sender {
    /// For a new connection.
    pub fn new(cluster: ClusterId) -> Self {
        Self {
            cluster,
            packer: None,
            buffer: Vec::new(),
        }
    }

    /// The bytes to write for the connection's next frame. They must all be written.
    pub fn bytes_of<'a>(&'a mut self, frame: &'a Frame) -> &'a [u8] {
        let Some(message) = &frame.to_pack else {
            return &frame.bytes;
        };
        let packer = self.packer.get_or_insert_default();
        let mut is_packed = false;
        write_frame(&mut self.buffer, PACKED_MESSAGE, |buffer| {
            is_packed = message.pack(self.cluster, packer, buffer);
        });
        if is_packed {
            &self.buffer
        } else {
            &frame.bytes
        }
    }
}

/// The receiving end of one connection.
#[derive(Default)]
pub struct Receiver(Option<Unpacker>);

impl Receiver {
    /// Decodes the connection's next packed message, and returns it with the size of its blocks.
    pub fn unpack(
        &mut self,
        cluster: ClusterId,
        bytes: &[u8],
    ) -> Result<(Message, usize), Malformed> {
        let message = Message::unpack(cluster, self.0.get_or_insert_default(), bytes)?;
        let size = message.prepared_bytes().unwrap_or(0);
        Ok((message, size))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_base::{Head, Level, ReplicaSet, Timestamp, View};
    use mendlog_ledger::{
        AccountId, Annex, Caller, ClientId, Operation, Reference, Request, RequestId, Transfer,
        TransferId, TransferKind,
    };
    use mendlog_replica_api::levels::LevelClaim;
    use mendlog_replica_api::message::Body;
    use mendlog_state::{Sealing, seal_with};
    use mendlog_store::LedgerId;
    use mendlog_vsr::BootId;

    use super::super::{LENGTH_SIZE, MESSAGE, frame};
    use super::*;

    const CLUSTER: ClusterId = ClusterId(1);

    /// The frame of a `Prepare` of one payment, for a distant peer.
    fn prepare(attachment: &[u8]) -> Frame {
        let payment = Operation::Transfer(Transfer {
            id: TransferId(7),
            kind: TransferKind::Immediate,
            debit: AccountId(u64::MAX),
            credit: AccountId(1 << 60),
            amount: 5,
            linked: false,
            reference: Reference::EMPTY,
            created_at: None,
            named_by_date: false,
            id_checked: false,
            terms: mendlog_ledger::Terms::NONE,
            loaded: false,
        });
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: 1,
        };
        let requests =
            [Request::with_annexes(id, &[payment], [Annex::new("", attachment)]).unwrap()];
        let sealing = Sealing {
            level: Level::V6,
            key_seed: None,
        };
        let batch = seal_with(
            LedgerId(2),
            Head::GENESIS,
            View(3),
            Timestamp(4),
            &requests,
            &[],
            sealing,
        );
        let message = Message {
            body: Body::Prepare {
                view: View(5),
                commit: batch.head(),
                batch,
                onward: ReplicaSet::NONE.with(mendlog_base::ReplicaId(3)),
            },
            founding: None,
            boot: BootId(6),
            levels: LevelClaim {
                offered: Level::V6,
                in_force: Level::V5,
            },
            stamp: None,
        };
        Frame {
            bytes: encoded(&message),
            to_pack: Some(Arc::new(message)),
        }
    }

    fn encoded(message: &Message) -> bytes::Bytes {
        frame(&mut Vec::new(), MESSAGE, |buffer| {
            message.encode(CLUSTER, buffer)
        })
    }

    #[test]
    fn a_packed_message_arrives_as_it_was_sent_and_only_on_its_own_connection() {
        let mut sender = Sender::new(CLUSTER);
        let mut receiver = Receiver::default();
        let frame = prepare(&[]);
        let sent = [(); 2].map(|()| sender.bytes_of(&frame).to_vec());
        assert!(sent[1].len() < sent[0].len());
        for bytes in &sent {
            assert_eq!(bytes[LENGTH_SIZE], PACKED_MESSAGE);
            let (message, _) = receiver.unpack(CLUSTER, &bytes[LENGTH_SIZE + 1..]).unwrap();
            assert_eq!(encoded(&message), frame.bytes);
        }
        let second = &sent[1][LENGTH_SIZE + 1..];
        assert!(Receiver::default().unpack(CLUSTER, second).is_err());
    }

    #[test]
    fn a_batch_with_an_attachment_goes_as_a_plain_frame() {
        let frame = prepare(b"x");
        assert_eq!(Sender::new(CLUSTER).bytes_of(&frame), frame.bytes);
    }
}
