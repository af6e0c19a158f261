//! Encodes log entries as leaves of the Merkle tree that receipts are proved against.
//!
//! A leaf holds the API's `Entry` message in protobuf, so a verifier in any language can read it
//! with its generated code. Protobuf libraries do not promise identical bytes from one version to
//! the next, and every replica must produce identical leaves for ever. So this module writes the
//! bytes itself: fields in order of number, and no field that has its default value unless the
//! field is `optional`. The bytes of an existing kind of entry must never change.

use mendlog_base::{Position, Timestamp, varint};
use mendlog_ledger::{
    Account, AccountRange, Author, Caller, Control, Operation, Outcome, Step, Subject, Transfer,
    TransferId, TransferKind,
};
use mendlog_receipt::{Opening, TreeHash, hash_leaves, leaf_hash, start_leaf};

use crate::Entry;

const SALT_SIZE: usize = 16;

/// How many consecutive positions' salts are derived at once. BLAKE3 computes this much output in
/// parallel.
const SALTS_PER_GROUP: usize = 64;

/// How many leaves are encoded and then hashed together. They fit in the processor's first cache.
const LEAVES_PER_PASS: usize = 64;

/// Enough bytes for most encoded entries.
const USUAL_ENTRY_SIZE: usize = 160;

/// Encodes and hashes leaves. It is fastest when given consecutive positions.
pub struct LeafEncoder {
    salt_key: [u8; 32],
    masked_from: Option<Position>,
    /// The time and the group of positions whose salts are in `salts`.
    group: Option<(Timestamp, u64)>,
    salts: [[u8; SALT_SIZE]; SALTS_PER_GROUP],
    leaf: Vec<u8>,
}

impl LeafEncoder {
    /// Creates an encoder whose salts are derived from `secret`. Every replica must use the same
    /// secret, and no bank may learn it. `masked_from` is the first position at level 4, if any.
    pub fn new(secret: &[u8; 32], masked_from: Option<Position>) -> Self {
        Self {
            masked_from,
            salt_key: blake3::derive_key("mendlog salts of receipt leaves", secret),
            group: None,
            salts: [[0; SALT_SIZE]; SALTS_PER_GROUP],
            leaf: Vec::new(),
        }
    }

    /// Returns the hash of the leaf of `entry`, which must not have been redacted.
    pub fn hash(&mut self, entry: &Entry) -> TreeHash {
        self.encode(entry);
        leaf_hash(&self.leaf)
    }

    /// Returns the leaf of `entry`, which must not have been redacted, and the opening of the
    /// leaf's commitment.
    pub fn leaf(&mut self, entry: &Entry) -> (Vec<u8>, Opening) {
        let opening = self.encode(entry);
        (self.leaf.clone(), opening)
    }

    /// Whether the leaf of `entry` gives a reason for its refusal that only its sender may know.
    pub(crate) fn reveals_reason(&self, entry: &Entry) -> bool {
        let outcome = entry.result.as_ref().map(|result| result.1);
        self.outcome_in_leaf(entry) != outcome.map(Outcome::for_counterparty)
    }

    #[inline]
    fn outcome_in_leaf(&self, entry: &Entry) -> Option<Outcome> {
        let outcome = entry.result.as_ref()?.1;
        Some(match self.masked_from {
            Some(first) if first <= entry.position => outcome.for_counterparty(),
            _ => outcome.in_early_leaf(),
        })
    }

    fn encode(&mut self, entry: &Entry) -> Opening {
        let opening = self.opening(entry);
        self.leaf.clear();
        start_leaf(&mut self.leaf, opening);
        let outcome = self.outcome_in_leaf(entry);
        Message(&mut self.leaf).entry(entry, outcome);
        opening
    }

    #[inline]
    fn opening(&mut self, entry: &Entry) -> Opening {
        Opening {
            salt: self.salt(entry.time, entry.position),
            client_id: entry.request.map_or(0, |request| request.client.0),
            request_number: entry.request.map_or(0, |request| request.number),
            outcome: entry.result.as_ref().map_or(0, |result| result.1 as u8),
        }
    }

    /// Returns the 16 bytes at offset `16 * position` in BLAKE3's extendable output for `time`,
    /// keyed with `salt_key`. A restored log uses positions again, so without the time, the opening
    /// of a lost entry would reveal the salt of the entry that replaced it.
    fn salt(&mut self, time: Timestamp, position: Position) -> [u8; SALT_SIZE] {
        let group = position.0 / SALTS_PER_GROUP as u64;
        if self.group != Some((time, group)) {
            let salts = self.salts.as_flattened_mut();
            let mut hasher = blake3::Hasher::new_keyed(&self.salt_key);
            let mut stream = hasher.update(&time.0.to_le_bytes()).finalize_xof();
            stream.set_position(group * salts.len() as u64);
            stream.fill(salts);
            self.group = Some((time, group));
        }
        self.salts[position.0 as usize % SALTS_PER_GROUP]
    }
}

/// Computes the same hashes as [`LeafEncoder::hash`], but faster, by hashing many leaves together.
pub(crate) struct LeafHasher {
    encoder: LeafEncoder,
    /// The openings of the leaves that have not been hashed yet.
    openings: Vec<Opening>,
    /// The encoded entry for each of `openings`. The other buffers are spare.
    entries: [Vec<u8>; LEAVES_PER_PASS],
    hashes: Vec<TreeHash>,
}

impl LeafHasher {
    /// Creates a hasher of the leaves that `encoder` makes.
    pub fn new(encoder: LeafEncoder) -> Self {
        Self {
            encoder,
            openings: Vec::new(),
            entries: std::array::from_fn(|_| Vec::with_capacity(USUAL_ENTRY_SIZE)),
            hashes: Vec::new(),
        }
    }

    /// Adds the leaf of `entry`, which must not have been redacted.
    pub fn push(&mut self, entry: &Entry) {
        let bytes = &mut self.entries[self.openings.len()];
        bytes.clear();
        Message(bytes).entry(entry, self.encoder.outcome_in_leaf(entry));
        self.openings.push(self.encoder.opening(entry));
        if self.openings.len() == LEAVES_PER_PASS {
            self.hash_waiting();
        }
    }

    /// Takes the hashes of the leaves that have been added, in order.
    pub fn take_hashes(&mut self) -> Vec<TreeHash> {
        self.hash_waiting();
        std::mem::take(&mut self.hashes)
    }

    fn hash_waiting(&mut self) {
        let entries = &self.entries[..self.openings.len()];
        self.hashes.extend(hash_leaves(&self.openings, entries));
        self.openings.clear();
    }
}

/// Protobuf's wire types.
const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const LENGTH_DELIMITED: u64 = 2;

/// Where the two digits of each byte are in the text of a UUID.
const UUID_OFFSETS: [usize; 16] = [0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34];

/// The two hexadecimal digits of each byte.
static HEX: [[u8; 2]; 256] = {
    let digits = b"0123456789abcdef";
    let mut table = [[0; 2]; 256];
    let mut byte = 0;
    while byte < 256 {
        table[byte] = [digits[byte / 16], digits[byte % 16]];
        byte += 1;
    }
    table
};

/// Appends the fields of a protobuf message. The field numbers are those of `ledger.proto`.
struct Message<'a>(&'a mut Vec<u8>);

impl Message<'_> {
    fn entry(&mut self, entry: &Entry, outcome: Option<Outcome>) {
        self.number(1, entry.position.0);
        self.number(2, entry.time.0);
        self.number(5, outcome.map_or(0, |outcome| outcome as u8));
        if let Some((operation, _)) = &entry.result {
            match operation {
                Operation::Account(account) => self.nested(6, |m| m.account(account)),
                Operation::Transfer(Transfer {
                    kind: TransferKind::Note,
                    ..
                }) => {}
                Operation::Transfer(transfer) => self.nested(7, |m| m.transfer(transfer, entry)),
                Operation::Control(_) => {}
            }
        }
        if let Some(Caller::Bank(bank)) = entry.sender() {
            self.number(8, bank.0);
        }
        if let Some((Operation::Control(control), _)) = entry.result {
            self.nested(9, |m| m.control(control));
        }
        if let Some((Operation::Transfer(note), _)) = &entry.result
            && matches!(note.kind, TransferKind::Note)
        {
            self.nested(10, |m| m.transfer(note, entry));
        }
        if let Some(author) = &entry.author {
            self.author(author);
        }
    }

    #[inline(never)]
    fn author(&mut self, author: &Author) {
        self.text(15, author.certificate.to_string().as_bytes());
        if let Some(name) = author.name {
            self.text(16, name.as_str().as_bytes());
        }
        if let Step::Approves { proposal, proposer } = author.step {
            self.number(17, proposal.0);
            self.text(18, proposer.as_str().as_bytes());
        }
    }

    fn account(&mut self, account: &Account) {
        self.number(1, account.id.0);
        self.number(2, account.bank.0);
        self.text(3, &account.currency.0);
        self.number(4, account.overdraft_limit);
    }

    fn transfer(&mut self, transfer: &Transfer, entry: &Entry) {
        let kind: u8 = match transfer.kind {
            TransferKind::Immediate | TransferKind::Funding => 0,
            TransferKind::Hold { .. } | TransferKind::FirmHold { .. } => 1,
            TransferKind::Post { .. } => 2,
            TransferKind::Void { .. } => 3,
            TransferKind::Expire { .. } => 4,
            TransferKind::Note => 6,
            TransferKind::Return { .. } => 5,
        };
        self.id(1, transfer.id);
        self.number(2, kind);
        self.number(3, transfer.debit.0);
        self.number(4, transfer.credit.0);
        self.number(5, transfer.amount);
        if let Some(hold) = transfer.kind.closes() {
            self.id(6, hold);
        }
        if let Some(timeout_seconds) = transfer.kind.timeout_seconds() {
            self.number(7, timeout_seconds);
        }
        self.number(8, transfer.linked);
        self.text(9, entry.reference().as_bytes());
        self.number(10, transfer.created_at.map_or(0, |date| date.0));
        if let TransferKind::Return { original, .. } = transfer.kind {
            self.nested(11, |m| {
                m.id(1, original.id);
                m.number(2, original.position.0);
                m.number(3, original.time.0);
                m.number(4, original.amount);
                m.fixed(5, original.mac);
            });
        }
        if let TransferKind::Void { reason, .. } | TransferKind::Return { reason, .. } =
            transfer.kind
        {
            self.text(12, reason.as_str().as_bytes());
        }
        self.number(13, transfer.named_by_date);
        self.number(14, transfer.kind.is_firm());
        // The payee may have this leaf, and a refused transfer delivers no attachment.
        if matches!(entry.result, Some((_, Outcome::Accepted))) {
            self.text(15, entry.attachment());
        }
        self.number(16, transfer.id_checked);
        self.number(18, matches!(transfer.kind, TransferKind::Funding));
    }

    fn control(&mut self, control: Control) {
        match control {
            Control::SetLimit(change) => self.nested(1, |m| {
                m.optional(1, change.bank.map(|bank| bank.0.into()));
                m.number(2, change.limit as u8);
                m.optional(3, change.value);
            }),
            Control::SetIdWindow(window) => self.nested(4, |m| {
                m.number(1, window.seconds);
                m.number(2, window.entries);
            }),
            Control::MoveHorizon(horizon) => self.nested(5, |m| {
                m.number(1, horizon.position.0);
                m.number(2, horizon.time.0);
                m.number(3, horizon.epochs);
            }),
            Control::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => self.nested(19, |m| {
                m.number(1, bank.0);
                m.optional(2, firm_only.map(u64::from));
                m.optional(3, signed_off.map(u64::from));
            }),
            Control::AllowDates { until } => self.nested(18, |m| m.number(1, until.0)),
            Control::Archived { epochs } => self.nested(6, |m| m.number(1, epochs)),
            Control::AcceptArchiveLoss { epochs } => self.nested(7, |m| m.number(1, epochs)),
            Control::RecordStore(change) => self.nested(30, |m| {
                m.number(1, change.revision);
                m.number(2, change.index);
                if let Some(record) = change.record {
                    m.nested(3, |m| {
                        m.fixed(1, record.id);
                        m.text(2, record.name.as_str().as_bytes());
                        m.number(3, record.state.number());
                        m.number(4, record.state.proven_epochs().unwrap_or(0));
                        m.number(5, record.is_incomplete);
                    });
                }
            }),
            Control::Members(roster) => self.nested(36, |m| {
                m.number(1, roster.serial);
                for (replica, member) in roster.members() {
                    m.nested(2, |m| {
                        m.number(1, member.0);
                        m.number(2, replica.0);
                        m.number(3, roster.is_retired(member));
                    });
                }
            }),
            Control::Machines(machines) => self.nested(100, |m| {
                m.number(1, machines.incarnation());
                for (member, id) in machines.iter() {
                    m.nested(2, |m| {
                        m.number(1, member.0);
                        m.text(2, id.to_string().as_bytes());
                    });
                }
            }),
            Control::MemberAddress { member, address } => self.nested(37, |m| {
                m.number(1, member.0);
                m.text(2, address.as_str().as_bytes());
            }),
            Control::MemberKey(key) => self.nested(38, |m| {
                m.number(1, key.member.0);
                m.number(2, key.replica.0);
                m.number(3, key.incarnation);
                m.text(4, &key.key);
            }),
            Control::AcceptDisks { before } => self.nested(35, |m| m.number(1, before.0)),
            Control::DropStore { name, cancel } => self.nested(31, |m| {
                m.text(1, name.as_str().as_bytes());
                m.number(2, cancel);
            }),
            Control::Restored(restored) => self.nested(8, |m| {
                m.number(1, restored.incarnation);
                m.number(2, restored.parent);
                m.text(3, restored.parent_hash.to_string().as_bytes());
            }),
            Control::GaveUp(record) => self.nested(50, |m| {
                m.text(1, record.token.to_string().as_bytes());
                m.text(2, record.loss.to_string().as_bytes());
                m.number(3, record.first.0);
                m.number(4, record.last.0);
            }),
            Control::Open { incarnation } => self.nested(9, |m| m.number(1, incarnation)),
            Control::FreezeAccount {
                account,
                debits,
                credits,
            } => self.nested(10, |m| {
                m.number(1, account.0);
                m.number(2, debits);
                m.number(3, credits);
            }),
            Control::CloseAccount(account) => self.nested(11, |m| m.number(1, account.0)),
            Control::SetOverdraftLimit { account, limit } => self.nested(12, |m| {
                m.number(1, account.0);
                m.number(2, limit);
            }),
            Control::SetBankStatus { bank, status } => self.nested(13, |m| {
                m.number(1, bank.0);
                m.number(2, status as u8);
            }),
            Control::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => self.nested(14, |m| {
                m.number(1, bank.0);
                m.text(2, &currency.0);
                m.optional(3, cap);
            }),
            Control::CloseCycle { cycle } => self.nested(15, |m| m.number(1, cycle)),
            Control::SetAccountRange { bank, range } => self.nested(17, |m| {
                let [first, last] = AccountRange::ends(range);
                m.number(1, bank.0);
                m.number(2, first);
                m.number(3, last);
            }),
            Control::SetAccess {
                subject,
                is_allowed,
            } => self.nested(40, |m| {
                match subject {
                    Subject::Bank(bank) => m.number(1, bank.0),
                    Subject::Certificate(serial) => m.text(2, serial.to_string().as_bytes()),
                    Subject::Holder(_) => {}
                }
                m.number(3, is_allowed);
                if let Subject::Holder(holder) = subject {
                    m.text(4, holder.to_string().as_bytes());
                }
            }),
            Control::RequireApproval { is_required } => {
                self.nested(41, |m| m.number(1, is_required))
            }
            Control::WithdrawProposal(position) => self.nested(42, |m| m.number(1, position.0)),
            Control::RaiseLevel(level) => self.nested(16, |m| m.number(1, level.0)),
        }
    }

    #[inline(always)]
    fn tag(&mut self, field: u64, wire_type: u64) {
        varint::put(self.0, field << 3 | wire_type);
    }

    #[inline(always)]
    fn optional(&mut self, field: u64, number: Option<u64>) {
        if let Some(number) = number {
            self.tag(field, VARINT);
            varint::put_branchless(self.0, number);
        }
    }

    #[inline(always)]
    fn number(&mut self, field: u64, number: impl Into<u64>) {
        self.optional(field, Some(number.into()).filter(|&number| number != 0));
    }

    fn fixed(&mut self, field: u64, number: u64) {
        if number != 0 {
            self.tag(field, FIXED_64);
            self.0.extend_from_slice(&number.to_le_bytes());
        }
    }

    #[inline(always)]
    fn text(&mut self, field: u64, text: &[u8]) {
        if !text.is_empty() {
            self.tag(field, LENGTH_DELIMITED);
            varint::put(self.0, text.len() as u64);
            self.0.extend_from_slice(text);
        }
    }

    #[inline]
    fn id(&mut self, field: u64, id: TransferId) {
        if id != TransferId::NIL {
            self.text(field, b"00000000-0000-0000-0000-000000000000");
            let text: &mut [u8; 36] = self.0.last_chunk_mut().expect("it was just appended");
            for (byte, offset) in id.0.to_be_bytes().into_iter().zip(UUID_OFFSETS) {
                text[offset..][..2].copy_from_slice(&HEX[usize::from(byte)]);
            }
        }
    }

    /// Appends a nested message, whose fields `write` appends.
    #[inline]
    fn nested(&mut self, field: u64, write: impl FnOnce(&mut Self)) {
        self.tag(field, LENGTH_DELIMITED);
        // Reserve one byte for the length. A message of 128 bytes or more needs a second byte,
        // which is inserted afterwards.
        self.0.push(0);
        let start = self.0.len();
        write(self);
        let length = self.0.len() - start;
        assert!(length < 1 << 14, "the length fits in two bytes");
        self.0[start - 1] = length as u8;
        if length >= 0x80 {
            self.0[start - 1] |= 0x80;
            self.0.insert(start, (length >> 7) as u8);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaves_hash_together_as_they_do_alone() {
        let entry = |position| Entry {
            position: Position(position),
            time: Timestamp(position / 50),
            request: None,
            author: None,
            result: None,
            annex: Default::default(),
        };
        let mut encoder = LeafEncoder::new(&[7; 32], None);
        let mut hasher = LeafHasher::new(LeafEncoder::new(&[7; 32], None));
        for count in [0, 1, 63, 64, 65, 200] {
            (1..=count).for_each(|position| hasher.push(&entry(position)));
            let alone = (1..=count).map(|position| encoder.hash(&entry(position)));
            assert_eq!(hasher.take_hashes(), alone.collect::<Vec<_>>());
        }
    }
}
