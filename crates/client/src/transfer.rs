//! The [`Transfer`] types, and their conversion to and from the API's messages.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mendlog_api as api;
use serde::Serialize;
use uuid::Uuid;

use crate::AccountId;

/// The most that the [sizes](Transfer::size) of one call's transfers may come to.
pub const MAX_REQUEST_SIZE: usize = 1_600_000;

/// What a transfer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum TransferKind {
    /// Moves the amount at once.
    Immediate,
    /// Reserves the amount on the debit account until it is posted, voided or expires.
    Hold {
        /// How long the hold stays open, from one second to 30 days.
        timeout_seconds: u32,
    },
    /// Closes a hold: moves the transfer's amount, which may not exceed the hold's amount, and
    /// releases the rest of the hold.
    Post {
        /// The ID of the hold to post.
        hold_id: Uuid,
    },
    /// Releases a hold and moves nothing.
    Void {
        /// The ID of the hold to void.
        hold_id: Uuid,
    },
    /// Releases a hold that has timed out. The cluster logs this itself, with a nil transfer ID.
    Expire {
        /// The ID of the hold that expired.
        hold_id: Uuid,
    },
    /// Pays back some or all of an earlier payment. See
    /// [`Client::returnable`](crate::Client::returnable).
    Return {
        /// The payment to pay back.
        original: Original,
    },
    /// Moves nothing, and only delivers its reference and attachment. See [`Transfer::note`].
    Note,
}

impl TransferKind {
    /// The ID of the hold that a post, a void or an expiry closes.
    pub fn hold_id(self) -> Option<Uuid> {
        match self {
            Self::Immediate | Self::Hold { .. } | Self::Return { .. } | Self::Note => None,
            Self::Post { hold_id } | Self::Void { hold_id } | Self::Expire { hold_id } => {
                Some(hold_id)
            }
        }
    }
}

/// The payment that a return pays back. It comes from
/// [`Client::returnable`](crate::Client::returnable).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Original {
    /// The payment's ID.
    pub id: Uuid,
    /// The payment's position in the log.
    pub position: u64,
    /// When the payment was logged, in nanoseconds since 1970.
    pub time: u64,
    /// The payment's full amount, in minor units.
    pub amount: u64,
    /// An authentication code that the ledger computes from the payment, and verifies when a return
    /// names the payment. Pass it back unchanged.
    pub seal: u64,
}

impl Original {
    pub(crate) fn to_wire(self) -> api::Original {
        api::Original {
            id: id_to_wire(self.id),
            position: self.position,
            time: self.time,
            amount: self.amount,
            seal: self.seal,
            ..Default::default()
        }
    }

    pub(crate) fn from_wire(wire: &api::OriginalView) -> Option<Self> {
        Some(Self {
            id: id_from_wire(wire.id)?,
            position: wire.position,
            time: wire.time,
            amount: wire.amount,
            seal: wire.seal,
        })
    }
}

/// A payment, a hold, the closing of a hold, the return of a payment, or a note.
///
/// Each transfer is created with a [new ID](new_transfer_id). If a payment must survive a crash of *your* process,
/// give it an ID that you have stored ([`Transfer::with_id`]). When it is resent with the same ID
/// and contents, it runs once and returns its original outcome. The same applies to a post or a
/// void, which has its own ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Transfer {
    /// The transfer's ID, in the sending bank's own namespace. The first entry to use an ID
    /// reserves it, even if that entry is refused. The ID stays reserved for as long as that entry
    /// is in the ID window (the recent history in which IDs are remembered), or for good if the
    /// transfer has no date.
    pub id: Uuid,
    /// What the transfer does.
    #[serde(flatten)]
    pub kind: TransferKind,
    /// The account that pays.
    pub debit: AccountId,
    /// The account that is paid.
    pub credit: AccountId,
    /// The amount in the currency's minor units: 0 for a note, and otherwise at least 1.
    pub amount: u64,
    /// Whether the transfer is chained to the next transfer in the same call, so that both are
    /// accepted or neither is.
    pub linked: bool,
    /// Whether a hold is firm. See [`Transfer::firm_hold`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub firm: bool,
    /// Whether an immediate transfer is funding. See [`Transfer::funding`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub funding: bool,
    /// The most that a [sweep](Self::up_to()) may move. Its `amount` is 0 when it is sent. In an
    /// [`Entry`](crate::Entry), its `amount` is what it moved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub up_to: Option<u64>,
    /// Whether it [passes a freeze](Self::despite_freeze()) of its debit account.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub despite_freeze: bool,
    /// The sender's own text, at most 35 characters.
    pub reference: String,
    /// The sender's opaque message, of at most 4,096 bytes. As JSON it is in Base64.
    #[serde(
        skip_serializing_if = "Vec::is_empty",
        with = "buffa::json_helpers::bytes"
    )]
    pub attachment: Vec<u8>,
    /// Why a hold is voided or a payment returned: up to four capital letters or digits, such as
    /// ISO 20022's `AC04`. It is optional for a void or a return, and must be empty for other kinds
    /// of transfer.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub reason: String,
    /// When the sender first created the transfer, in nanoseconds since 1970. If this is older than
    /// the ID window (the recent history in which IDs are remembered), the transfer is refused with
    /// [`Outcome::TooOld`](crate::Outcome::TooOld). A version 7 ID has such a date in it. Any other ID
    /// that is not named by its date is kept for good, within [`Limit::UndatedIds`](crate::Limit::UndatedIds).
    pub created_at: Option<u64>,
    /// Whether the ID and `created_at` together name the payment. See [`Transfer::named_by_date`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub named_by_date: bool,
    /// Whether all history has been searched for the ID. See [`Client::vouch_for`](crate::Client::vouch_for).
    /// It is not part of the payment, so an entry that is read back never has it.
    #[serde(skip)]
    pub id_checked: bool,
    /// Whether this is an older system's transfer, which happened at `created_at`. See
    /// [`Client::begin_loading`](crate::Client::begin_loading).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub loaded: bool,
}

impl Transfer {
    /// A transfer that moves `amount` at once.
    pub fn new(debit: AccountId, credit: AccountId, amount: u64) -> Self {
        let id = new_transfer_id();
        let kind = TransferKind::Immediate;
        Self {
            id,
            kind,
            debit,
            credit,
            amount,
            linked: false,
            firm: false,
            funding: false,
            up_to: None,
            despite_freeze: false,
            reference: String::new(),
            attachment: Vec::new(),
            reason: String::new(),
            created_at: Some(date_now()),
            named_by_date: false,
            id_checked: false,
            loaded: false,
        }
    }

    /// A hold that reserves `amount` for `timeout`, which is rounded up to whole seconds.
    pub fn hold(debit: AccountId, credit: AccountId, amount: u64, timeout: Duration) -> Self {
        let timeout_seconds = timeout
            .as_nanos()
            .div_ceil(1_000_000_000)
            .try_into()
            .unwrap_or(u32::MAX);
        Self {
            kind: TransferKind::Hold { timeout_seconds },
            ..Self::new(debit, credit, amount)
        }
    }

    /// A message from the bank of one account to the bank of another, which moves no money. It is in
    /// both banks' feeds, and on no statement.
    pub fn note(from: AccountId, to: AccountId, attachment: impl Into<Vec<u8>>) -> Self {
        Self {
            kind: TransferKind::Note,
            ..Self::new(from, to, 0).with_attachment(attachment)
        }
    }

    /// An immediate transfer that counts in no bank's net figure or cap, such as an opening balance or a
    /// top-up. Only the operator may send it, and it needs level 4.
    pub fn funding(debit: AccountId, credit: AccountId, amount: u64) -> Self {
        Self {
            funding: true,
            ..Self::new(debit, credit, amount)
        }
    }

    /// A hold that the payee's bank decides, by a hard deadline: its [date](Self::created_at), which
    /// is now, plus `timeout`. Only that bank can close it, by posting the whole amount or by
    /// voiding it [with a reason](Self::with_reason). It needs level 4.
    pub fn firm_hold(debit: AccountId, credit: AccountId, amount: u64, timeout: Duration) -> Self {
        Self {
            firm: true,
            created_at: Some(nanos_since_1970(SystemTime::now())),
            ..Self::hold(debit, credit, amount, timeout)
        }
    }

    /// The transfer that settles `amount` of this hold, and releases the rest. It has the hold's
    /// reference.
    pub fn post(&self, amount: u64) -> Self {
        Self {
            kind: TransferKind::Post { hold_id: self.id },
            reference: self.reference.clone(),
            ..Self::new(self.debit, self.credit, amount)
        }
    }

    /// The transfer that releases this hold. It has the hold's reference.
    pub fn void(&self) -> Self {
        Self {
            kind: TransferKind::Void { hold_id: self.id },
            ..self.post(self.amount)
        }
    }

    /// Sets an ID of your own, such as the payment's UETR (its ISO 20022 end-to-end reference).
    /// This also clears [`created_at`](Self::created_at); use
    /// [`with_id_and_date`](Self::with_id_and_date) to keep a date. A firm hold needs one, and takes
    /// it from a version 7 ID.
    pub fn with_id(self, id: Uuid) -> Self {
        Self {
            id,
            created_at: date_in(id).filter(|_| self.firm),
            named_by_date: false,
            id_checked: false,
            loaded: false,
            ..self
        }
    }

    /// Sets an ID of your own, and the time at which you first created the transfer. If you pass
    /// the same ID and time on every retry, the transfer is never paid twice, however late the
    /// retry.
    pub fn with_id_and_date(self, id: Uuid, created_at: SystemTime) -> Self {
        Self {
            id,
            created_at: Some(nanos_since_1970(created_at)),
            named_by_date: false,
            id_checked: false,
            loaded: false,
            ..self
        }
    }

    /// Names the payment by an ID, such as its UETR, and the original date of its message. That pair
    /// is paid at most once, however late, and counts toward no limit of undated IDs. The ID alone is
    /// a duplicate only within the ID window, so never take the date from a clock. It needs level 6.
    pub fn named_by_date(self, id: Uuid, original_date: SystemTime) -> Self {
        Self {
            named_by_date: true,
            ..self.with_id_and_date(id, original_date)
        }
    }

    /// Sets the reference, a text of at most 35 characters that appears in statements.
    pub fn with_reference(self, reference: impl Into<String>) -> Self {
        Self {
            reference: reference.into(),
            ..self
        }
    }

    /// Sets the attachment: up to 4,096 bytes, which reach the other bank if the transfer is accepted.
    pub fn with_attachment(self, attachment: impl Into<Vec<u8>>) -> Self {
        Self {
            attachment: attachment.into(),
            ..self
        }
    }

    /// What the transfer counts toward [`MAX_REQUEST_SIZE`].
    pub fn size(&self) -> usize {
        125 + self.reference.len() + self.attachment.len()
    }

    /// Sets the reason code of a void or a return.
    pub fn with_reason(self, reason: impl Into<String>) -> Self {
        Self {
            reason: reason.into(),
            ..self
        }
    }

    /// Chains this transfer to the next one in the same call. Either all transfers of a chain are
    /// accepted, or none.
    pub fn linked(self) -> Self {
        Self {
            linked: true,
            ..self
        }
    }

    /// Makes an immediate transfer or a return a *sweep*, whose amount is only the most that it may move.
    /// It moves no more than the debit account has and does not hold, and is refused if that is nothing.
    /// [`Receipt::moved`](crate::Receipt::moved) says what it moved. It needs level 6.
    ///
    /// ```no_run
    /// # use mendlog_client::{AccountId, Client, Transfer};
    /// # async fn example(client: Client) -> mendlog_client::Result<()> {
    /// let sweep = Transfer::new(AccountId(1), AccountId(2), 5000).up_to();
    /// let receipts = client.submit(vec![sweep]).await?;
    /// let moved = receipts.iter().next().and_then(|receipt| receipt.moved);
    /// # Ok(()) }
    /// ```
    pub fn up_to(self) -> Self {
        Self {
            up_to: self.up_to.or(Some(self.amount)),
            amount: 0,
            ..self
        }
    }

    /// Lets an immediate transfer or a return take money from an account whose debits are frozen, but
    /// never from its overdraft. Only the operator may send it, and it needs level 6.
    pub fn despite_freeze(self) -> Self {
        Self {
            despite_freeze: true,
            ..self
        }
    }

    pub(crate) fn to_wire(&self) -> api::Transfer {
        self.to_wire_as(IdForm::Text)
    }

    pub(crate) fn to_wire_as(&self, form: IdForm) -> api::Transfer {
        let (id, binary_id) = form.encode(self.id);
        let hold = self.kind.hold_id().map(|id| form.encode(id));
        let (hold_id, binary_hold_id) = hold.unwrap_or_default();
        let (kind, timeout_seconds) = match self.kind {
            TransferKind::Immediate => (api::TransferKind::Immediate, 0),
            TransferKind::Hold { timeout_seconds } => (api::TransferKind::Hold, timeout_seconds),
            TransferKind::Post { .. } => (api::TransferKind::Post, 0),
            TransferKind::Void { .. } => (api::TransferKind::Void, 0),
            TransferKind::Expire { .. } => (api::TransferKind::Expire, 0),
            TransferKind::Return { .. } => (api::TransferKind::Return, 0),
            TransferKind::Note => (api::TransferKind::Note, 0),
        };
        let original = match self.kind {
            TransferKind::Return { original } => original.to_wire().into(),
            TransferKind::Immediate
            | TransferKind::Hold { .. }
            | TransferKind::Post { .. }
            | TransferKind::Void { .. }
            | TransferKind::Expire { .. }
            | TransferKind::Note => Default::default(),
        };
        api::Transfer {
            id,
            binary_id,
            kind: kind.into(),
            debit_account: self.debit.0,
            credit_account: self.credit.0,
            amount: self.amount,
            hold_id,
            binary_hold_id,
            timeout_seconds,
            linked: self.linked,
            firm: self.firm,
            funding: self.funding,
            up_to: self.up_to.unwrap_or(0),
            despite_freeze: self.despite_freeze,
            reference: self.reference.clone(),
            original,
            reason: self.reason.clone(),
            attachment: self.attachment.clone(),
            created_at: self.created_at.unwrap_or(0),
            named_by_date: self.named_by_date,
            id_checked: self.id_checked,
            loaded: self.loaded,
            ..Default::default()
        }
    }

    pub(crate) fn from_wire(wire: &api::TransferView) -> Option<Self> {
        let hold_id = id_from_either(wire.hold_id, wire.binary_hold_id)?;
        let kind = match wire.kind.as_known()? {
            api::TransferKind::Immediate => TransferKind::Immediate,
            api::TransferKind::Hold => TransferKind::Hold {
                timeout_seconds: wire.timeout_seconds,
            },
            api::TransferKind::Post => TransferKind::Post { hold_id },
            api::TransferKind::Void => TransferKind::Void { hold_id },
            api::TransferKind::Expire => TransferKind::Expire { hold_id },
            api::TransferKind::Note => TransferKind::Note,
            api::TransferKind::Return => TransferKind::Return {
                original: Original::from_wire(&wire.original)?,
            },
        };
        Some(Self {
            id: id_from_either(wire.id, wire.binary_id)?,
            kind,
            debit: AccountId(wire.debit_account),
            credit: AccountId(wire.credit_account),
            amount: wire.amount,
            linked: wire.linked,
            firm: wire.firm,
            funding: wire.funding,
            up_to: Some(wire.up_to).filter(|&most| most != 0),
            despite_freeze: wire.despite_freeze,
            reference: wire.reference.to_owned(),
            reason: wire.reason.to_owned(),
            attachment: wire.attachment.to_vec(),
            created_at: Some(wire.created_at).filter(|&date| date != 0),
            named_by_date: wire.named_by_date,
            id_checked: false,
            loaded: wire.loaded,
        })
    }
}

/// Makes a transfer ID: a version 7 UUID, with the current time and 74 random bits. The ledger never
/// pays such an ID twice, however late it is sent again, and finds it quickly at any age.
pub fn new_transfer_id() -> Uuid {
    // `Uuid::now_v7` would make all threads share a lock, to order the IDs of one millisecond.
    let [_, _, _, _, _, _, random @ ..] = Uuid::new_v4().into_bytes();
    let milliseconds = nanos_since_1970(SystemTime::now()) / 1_000_000;
    uuid::Builder::from_unix_timestamp_millis(milliseconds, &random).into_uuid()
}

/// The date in a version 7 UUID, in nanoseconds since 1970.
pub(crate) fn date_in(id: Uuid) -> Option<u64> {
    let is_version_7 = id.get_version_num() == 7 && id.get_variant() == uuid::Variant::RFC4122;
    is_version_7.then(|| ((id.as_u128() >> 80) as u64).saturating_mul(1_000_000))
}

/// The current time in nanoseconds since 1970, rounded down to a whole second because such a time
/// takes less space in the log.
pub(crate) fn date_now() -> u64 {
    let now = nanos_since_1970(SystemTime::now());
    now - now % 1_000_000_000
}

pub(crate) fn nanos_since_1970(time: SystemTime) -> u64 {
    let nanos = time
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_nanos();
    nanos.try_into().unwrap_or(u64::MAX)
}

pub(crate) fn id_to_wire(id: Uuid) -> String {
    api::id::format(id.as_u128())
}

/// How the IDs of a request of transfers are sent.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum IdForm {
    Text,
    Bytes,
}

impl IdForm {
    /// The values of an ID's text field and of its binary field.
    pub fn encode(self, id: Uuid) -> (String, Vec<u8>) {
        match self {
            Self::Text => (id_to_wire(id), Vec::new()),
            Self::Bytes => (String::new(), id.into_bytes().into()),
        }
    }
}

pub(crate) fn id_from_either(text: &str, bytes: &[u8]) -> Option<Uuid> {
    match bytes {
        [] => id_from_wire(text),
        _ => Uuid::from_slice(bytes).ok(),
    }
}

/// Parses an ID from a message. An empty string is the nil UUID.
pub(crate) fn id_from_wire(text: &str) -> Option<Uuid> {
    if text.is_empty() {
        Some(Uuid::nil())
    } else {
        api::id::parse(text).map(Uuid::from_u128)
    }
}
