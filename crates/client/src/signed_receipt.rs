//! Signed receipts and consistency proofs: the [`Client`]'s calls that fetch them, and
//! [`ReceiptKeys`], which verifies them without a cluster. `docs/receipts.md` says what they prove.

use std::fmt;
use std::str::FromStr;

use buffa::MessageView;
use mendlog_api as api;
use mendlog_receipt::{Keys, SignedCheckpoint, VerifiedCheckpoint, VerifiedLeaf};
use serde::Serialize;
use uuid::Uuid;

use crate::route::CallKind;
use crate::transfer::id_to_wire;
use crate::{Client, Control, Entry, Error, Operation, Outcome, Result, Sender, VerifyError};

/// Names the entry for which [`Client::signed_receipt`] fetches a receipt.
#[derive(Clone, Debug)]
pub struct ReceiptQuery(api::GetReceiptRequest);

impl ReceiptQuery {
    /// Names the entry at a log position. The entry need not be in the ID window.
    pub fn position(position: u64) -> Self {
        Self(api::GetReceiptRequest {
            position,
            ..Default::default()
        })
    }

    /// The transfer in the ID window that `sender` sent with this ID.
    pub fn transfer(sender: Sender, id: Uuid) -> Self {
        Self(api::GetReceiptRequest {
            transfer_id: id_to_wire(id),
            sender_bank: sender.to_wire(),
            ..Default::default()
        })
    }

    /// Makes the receipt also prove the entry's client ID, its request number and the exact reason
    /// for a refusal. A payee is not shown these, so do not give such a receipt to another bank.
    /// This has no effect unless the caller sent the entry or is the operator.
    pub fn with_request(mut self) -> Self {
        self.0.with_request = true;
        self
    }
}

/// A size and root hash of the log's Merkle tree, which a majority of the replicas have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Checkpoint {
    /// The log's name, which changes when the ledger is restored.
    pub origin: String,
    /// How many entries the tree has.
    pub size: u64,
    /// The numbers of the replicas whose signatures were verified, in order.
    pub signers: Vec<u8>,
    /// The checkpoint with its signatures. Store this, and pass it as `trusted` the next time.
    pub text: String,
}

impl From<VerifiedCheckpoint> for Checkpoint {
    fn from(VerifiedCheckpoint { signed, signers }: VerifiedCheckpoint) -> Self {
        Self {
            origin: signed.checkpoint.origin.to_string(),
            size: signed.checkpoint.size,
            signers: signers.into_iter().collect(),
            text: signed.to_string(),
        }
    }
}

/// What a receipt proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct VerifiedReceipt {
    /// The entry, decoded from the signed bytes. Check that it is the one that you expect.
    pub entry: Entry,
    /// The checkpoint whose tree includes the entry.
    pub checkpoint: Checkpoint,
}

/// The replicas' public keys. Parse them from the text that `mendlog receipt keys` prints.
#[derive(Clone, Debug)]
pub struct ReceiptKeys(Keys);

impl FromStr for ReceiptKeys {
    type Err = VerifyError;

    fn from_str(text: &str) -> Result<Self, VerifyError> {
        text.parse().map(Self)
    }
}

impl fmt::Display for ReceiptKeys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl ReceiptKeys {
    /// Verifies the proof that `mendlog member replace` saved for a successor, and returns this list
    /// with that member's key added. An earlier member's key does not displace a later one's.
    pub fn with_member_key(&self, proof: &str) -> Result<Self, VerifyError> {
        self.0.with_proved_key(proof, Self::member_key_in).map(Self)
    }

    /// The key that a leaf gives to a member.
    fn member_key_in(leaf: &VerifiedLeaf) -> Result<mendlog_receipt::ProvedKey, VerifyError> {
        let entry = decode_entry(leaf).ok_or(VerifyError::UnknownEntry)?;
        let origin = leaf.checkpoint.signed.checkpoint.origin;
        if let Some(Operation::Control(Control::MemberKey {
            replica,
            incarnation,
            key,
            ..
        })) = entry.operation
            && entry.outcome == Some(Outcome::Accepted)
            && incarnation == origin.incarnation
            && let (Ok(replica), Ok(bytes)) = (replica.try_into(), key.try_into())
        {
            let position = entry.position;
            return Ok(mendlog_receipt::ProvedKey {
                replica,
                bytes,
                position,
            });
        }
        Err(VerifyError::NoMemberKey)
    }

    /// Verifies that a receipt proves that money moved, and returns what it proves. The receipt of
    /// a refusal, a hold or any other entry gives [`VerifyError::NoPayment`].
    pub fn verify_receipt(&self, receipt: &str) -> Result<VerifiedReceipt, VerifyError> {
        let verified = self.verify_entry(receipt)?;
        match verified.entry.payment() {
            Some(_) => Ok(verified),
            None => Err(VerifyError::NoPayment),
        }
    }

    /// Verifies the receipt of any entry, such as a refusal, a hold or a new account. Success is
    /// not proof of payment: for that, call [`Self::verify_receipt`].
    pub fn verify_entry(&self, receipt: &str) -> Result<VerifiedReceipt, VerifyError> {
        let leaf = self.0.verify_receipt(receipt)?;
        Ok(VerifiedReceipt {
            entry: decode_entry(&leaf).ok_or(VerifyError::UnknownEntry)?,
            checkpoint: leaf.checkpoint.into(),
        })
    }

    /// Verifies that the checkpoint in `proof` is signed and extends `trusted`, and returns that
    /// checkpoint. `trusted` is the [text](Checkpoint::text) of a checkpoint that you verified
    /// earlier, or `None` if you have not verified one yet. The signatures of `trusted` are not
    /// checked again.
    pub fn verify_consistency(
        &self,
        trusted: Option<&str>,
        proof: &str,
    ) -> Result<Checkpoint, VerifyError> {
        let trusted = parse_trusted(trusted)?;
        Ok(self.0.verify_consistency(trusted.as_ref(), proof)?.into())
    }
}

fn decode_entry(leaf: &VerifiedLeaf) -> Option<Entry> {
    let mut entry = Entry::from_wire(&api::EntryView::decode_view(&leaf.entry).ok()?)?;
    if let Some(opening) = leaf.opening {
        let outcome = buffa::EnumValue::from(i32::from(opening.outcome));
        entry.outcome = Outcome::from_wire(outcome.as_known()?);
        entry.client_id = Uuid::from_u128(opening.client_id);
        entry.request_number = opening.request_number;
    }
    // Refuse an entry that has an outcome but no operation, because its operation is of a kind that
    // this client does not know. A placeholder for a retry has neither, and is accepted.
    let is_known = entry.outcome.is_some() == entry.operation.is_some()
        && entry.outcome != Some(Outcome::Unknown)
        && entry.operation != Some(Operation::Control(Control::Unknown));
    is_known.then_some(entry)
}

fn parse_trusted(text: Option<&str>) -> Result<Option<mendlog_receipt::Checkpoint>, VerifyError> {
    let signed = text.map(SignedCheckpoint::from_str).transpose()?;
    Ok(signed.map(|signed| signed.checkpoint))
}

impl Client {
    /// Fetches an entry's receipt, as text. Pass it to [`ReceiptKeys::verify_receipt`] before you
    /// rely on it. For a new entry, this waits about a second for the replicas to sign.
    ///
    /// An entry from before the cluster began to sign its log gives [`Error::Precondition`].
    pub async fn signed_receipt(&self, query: &ReceiptQuery) -> Result<String> {
        self.call(CallKind::Proof, 1, |services| async move {
            let answer = services.ledger.get_receipt(query.0.clone()).await?;
            Ok(answer.view().receipt.to_owned())
        })
        .await
    }

    /// Fetches a recent checkpoint, with the proof that it extends `trusted`, as text. Pass
    /// `trusted` and that text to [`ReceiptKeys::verify_consistency`].
    ///
    /// A log that is shorter than `trusted` gives [`Error::Precondition`].
    pub async fn consistency_proof(&self, trusted: Option<&str>) -> Result<String> {
        let trusted = parse_trusted(trusted).map_err(|error| Error::Invalid(error.to_string()))?;
        self.call(CallKind::Proof, 1, |services| async move {
            let request = api::GetConsistencyRequest {
                old_size: trusted.map_or(0, |checkpoint| checkpoint.size),
                ..Default::default()
            };
            let answer = services.ledger.get_consistency(request).await?;
            Ok(answer.view().proof.to_owned())
        })
        .await
    }
}
