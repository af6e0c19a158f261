//! The packed form of a `Prepare`, which a link to another site carries from wire version 14.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, ReplicaSet, View};
pub use mendlog_ledger::compact::{Packer, Unpacker};
use mendlog_state::packed;
use mendlog_store::ClusterId;
use mendlog_vsr::BootId;

use super::{Body, Malformed, Message, Stamp, append_checksum, without_checksum};
use crate::Founding;
use crate::levels::LevelClaim;

/// All of a `Prepare` message but its batch.
#[derive(BorshSerialize, BorshDeserialize)]
struct Envelope {
    view: View,
    commit: Head,
    onward: ReplicaSet,
    founding: Option<Founding>,
    boot: BootId,
    levels: LevelClaim,
    stamp: Option<Stamp>,
}

impl Message {
    /// The bytes in the batch's blocks, without padding, if this is a `Prepare`. Only such a message
    /// may have a packed form.
    pub fn prepared_bytes(&self) -> Option<usize> {
        let Body::Prepare { batch, .. } = &self.body else {
            return None;
        };
        Some(
            batch
                .blocks()
                .iter()
                .map(|it| it.block().body().len())
                .sum(),
        )
    }

    /// Appends the message's packed form and returns true, if it has one. That form must be sent on
    /// the connection of `packer`, in the order in which it was made.
    pub fn pack(&self, cluster: ClusterId, packer: &mut Packer, out: &mut Vec<u8>) -> bool {
        let Body::Prepare {
            view,
            commit,
            ref batch,
            onward,
        } = self.body
        else {
            return false;
        };
        if !packed::is_packable(batch) {
            return false;
        }
        let envelope = Envelope {
            view,
            commit,
            onward,
            founding: self.founding,
            boot: self.boot,
            levels: self.levels,
            stamp: self.stamp,
        };
        let start = out.len();
        envelope.serialize(out).expect("a Vec takes any write");
        packed::pack(packer, batch, out);
        append_checksum(cluster, start, out);
        true
    }

    /// Like [`decode`](Self::decode), for the packed form. After an error, the connection of
    /// `unpacker` must be closed.
    pub fn unpack(
        cluster: ClusterId,
        unpacker: &mut Unpacker,
        bytes: &[u8],
    ) -> Result<Self, Malformed> {
        let mut rest = without_checksum(cluster, bytes)?;
        let envelope = Envelope::deserialize(&mut rest).map_err(|_| Malformed)?;
        let batch = packed::unpack(unpacker, &mut rest).filter(|_| rest.is_empty());
        Ok(Self {
            body: Body::Prepare {
                view: envelope.view,
                commit: envelope.commit,
                batch: batch.ok_or(Malformed)?,
                onward: envelope.onward,
            },
            founding: envelope.founding,
            boot: envelope.boot,
            levels: envelope.levels,
            stamp: envelope.stamp,
        })
    }
}
