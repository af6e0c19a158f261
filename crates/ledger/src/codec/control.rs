//! The long form of the controls, and of the values that only they and snapshots hold.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Level, Position, Timestamp, varint};

use super::{
    ACCEPT_ARCHIVE_LOSS, ACCEPT_DISKS, ALLOW_DATES, ARCHIVED, BEGIN_LOADING, CLOSE_ACCOUNT,
    CLOSE_CYCLE, CONTROL, DROP_STORE, END_LOADING, FREEZE_ACCOUNT, GAVE_UP, MACHINES,
    MEMBER_ADDRESS, MEMBER_KEY, MEMBERS, MOVE_HORIZON, OPEN, RAISE_LEVEL, RECORD_STORE,
    REQUIRE_APPROVAL, RESTORED, RESTORED_WITH_LIMITS, SET_ACCESS, SET_ACCOUNT_RANGE,
    SET_BANK_STATUS, SET_FROZEN, SET_ID_WINDOW, SET_LIMIT, SET_NET_DEBIT_CAP, SET_OVERDRAFT_LIMIT,
    SET_RECEIVING, SETTLE_CYCLE, WITHDRAW_PROPOSAL, put_account_range, put_optional,
    put_short_text, take_account_id, take_array, take_flag, take_optional, take_short_text,
    take_u32,
};
use crate::{
    AccountRange, BankId, BankStatus, CertificateSerial, Control, Currency, CursorLimits, GaveUp,
    Horizon, IdWindow, Limit, Restored, SetLimit, Settlement, Subject,
};

impl Control {
    /// Appends the encoding of the operation that is this control.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::SetLimit(change) => {
                out.extend_from_slice(&[CONTROL, SET_LIMIT]);
                change.encode(out);
            }
            Self::Archived { epochs } => {
                out.extend_from_slice(&[CONTROL, ARCHIVED]);
                varint::put(out, (*epochs).into());
            }
            Self::AcceptArchiveLoss { epochs } => {
                out.extend_from_slice(&[CONTROL, ACCEPT_ARCHIVE_LOSS]);
                varint::put(out, (*epochs).into());
            }
            Self::RecordStore(change) => {
                out.extend_from_slice(&[CONTROL, RECORD_STORE]);
                change.serialize(out).expect("a Vec takes any write");
            }
            Self::Members(roster) => {
                out.extend_from_slice(&[CONTROL, MEMBERS]);
                roster.serialize(out).expect("a Vec takes any write");
            }
            Self::MemberAddress { member, address } => {
                out.extend_from_slice(&[CONTROL, MEMBER_ADDRESS]);
                (member, address)
                    .serialize(out)
                    .expect("a Vec takes any write");
            }
            Self::Machines(machines) => {
                out.extend_from_slice(&[CONTROL, MACHINES]);
                machines.serialize(out).expect("a Vec takes any write");
            }
            Self::MemberKey(key) => {
                out.extend_from_slice(&[CONTROL, MEMBER_KEY]);
                key.serialize(out).expect("a Vec takes any write");
            }
            Self::AcceptDisks { before } => {
                out.extend_from_slice(&[CONTROL, ACCEPT_DISKS]);
                varint::put(out, before.0);
            }
            Self::DropStore { name, cancel } => {
                out.extend_from_slice(&[CONTROL, DROP_STORE, (*cancel).into()]);
                name.serialize(out).expect("a Vec takes any write");
            }
            Self::Restored(restored) => {
                let limits = Some(restored.cursors).filter(|it| *it != CursorLimits::NONE);
                out.extend_from_slice(&[
                    CONTROL,
                    limits.map_or(RESTORED, |_| RESTORED_WITH_LIMITS),
                ]);
                varint::put(out, restored.incarnation);
                varint::put(out, restored.parent);
                out.extend_from_slice(&restored.parent_hash.0);
                if let Some(limits) = limits {
                    let flag = u64::from(limits.is_recovery) << u32::BITS;
                    varint::put(out, flag | u64::from(limits.unproven));
                    for (incarnation, shared_through) in limits.abandoned {
                        varint::put(out, incarnation);
                        varint::put(out, shared_through.0);
                    }
                }
            }
            Self::GaveUp(record) => {
                out.extend_from_slice(&[CONTROL, GAVE_UP]);
                out.extend_from_slice(&record.token.0);
                out.extend_from_slice(&record.loss.0);
                varint::put(out, record.first.0);
                varint::put(out, record.last.0);
            }
            Self::Open { incarnation } => {
                out.extend_from_slice(&[CONTROL, OPEN]);
                varint::put(out, *incarnation);
            }
            Self::BeginLoading { client } => {
                out.extend_from_slice(&[CONTROL, BEGIN_LOADING]);
                out.extend_from_slice(&client.0.to_be_bytes());
            }
            Self::EndLoading => out.extend_from_slice(&[CONTROL, END_LOADING]),
            Self::SetIdWindow(window) => {
                out.extend_from_slice(&[CONTROL, SET_ID_WINDOW]);
                window.encode(out);
            }
            Self::MoveHorizon(horizon) => {
                out.extend_from_slice(&[CONTROL, MOVE_HORIZON]);
                horizon.encode(out);
            }
            Self::AllowDates { until } => {
                out.extend_from_slice(&[CONTROL, ALLOW_DATES]);
                varint::put(out, until.0);
            }
            Self::FreezeAccount {
                account,
                debits,
                credits,
            } => {
                out.extend_from_slice(&[CONTROL, FREEZE_ACCOUNT]);
                out.extend_from_slice(&account.0.to_le_bytes());
                out.extend_from_slice(&[(*debits).into(), (*credits).into()]);
            }
            Self::SetFrozen {
                account,
                debits,
                credits,
            } => {
                out.extend_from_slice(&[CONTROL, SET_FROZEN]);
                (account.0, debits, credits)
                    .serialize(out)
                    .expect("a Vec takes any write");
            }
            Self::CloseAccount(account) => {
                out.extend_from_slice(&[CONTROL, CLOSE_ACCOUNT]);
                out.extend_from_slice(&account.0.to_le_bytes());
            }
            Self::SetOverdraftLimit { account, limit } => {
                out.extend_from_slice(&[CONTROL, SET_OVERDRAFT_LIMIT]);
                out.extend_from_slice(&account.0.to_le_bytes());
                varint::put(out, *limit);
            }
            Self::SetBankStatus { bank, status } => {
                out.extend_from_slice(&[CONTROL, SET_BANK_STATUS, *status as u8]);
                varint::put(out, bank.0.into());
            }
            Self::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => {
                out.extend_from_slice(&[CONTROL, SET_NET_DEBIT_CAP]);
                varint::put(out, bank.0.into());
                out.extend_from_slice(&currency.0);
                put_optional(out, *cap);
            }
            Self::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => {
                out.extend_from_slice(&[CONTROL, SET_RECEIVING]);
                varint::put(out, bank.0.into());
                (firm_only, signed_off)
                    .serialize(out)
                    .expect("a Vec takes any write");
            }
            Self::CloseCycle { cycle } => {
                out.extend_from_slice(&[CONTROL, CLOSE_CYCLE]);
                varint::put(out, *cycle);
            }
            Self::SettleCycle(settlement) => {
                out.extend_from_slice(&[CONTROL, SETTLE_CYCLE]);
                varint::put(out, settlement.cycle);
                put_optional(out, settlement.bank.map(|bank| bank.0.into()));
                out.push(settlement.currency.is_some().into());
                out.extend(settlement.currency.iter().flat_map(|it| it.0));
            }
            Self::SetAccountRange { bank, range } => {
                out.extend_from_slice(&[CONTROL, SET_ACCOUNT_RANGE]);
                varint::put(out, bank.0.into());
                put_account_range(out, *range);
            }
            Self::SetAccess {
                subject,
                is_allowed,
            } => {
                out.extend_from_slice(&[CONTROL, SET_ACCESS, (*is_allowed).into()]);
                subject.encode(out);
            }
            Self::RequireApproval { is_required } => {
                out.extend_from_slice(&[CONTROL, REQUIRE_APPROVAL, (*is_required).into()]);
            }
            Self::WithdrawProposal(position) => {
                out.extend_from_slice(&[CONTROL, WITHDRAW_PROPOSAL]);
                varint::put(out, position.0);
            }
            Self::RaiseLevel(level) => {
                out.extend_from_slice(&[CONTROL, RAISE_LEVEL, level.0]);
            }
        }
    }

    /// Decodes a control from the bytes that follow its operation's first.
    pub(super) fn take(bytes: &mut &[u8]) -> Option<Self> {
        match *bytes.split_off_first()? {
            RECORD_STORE => BorshDeserialize::deserialize(bytes)
                .ok()
                .map(Self::RecordStore),
            MEMBERS => BorshDeserialize::deserialize(bytes).ok().map(Self::Members),
            MACHINES => BorshDeserialize::deserialize(bytes)
                .ok()
                .map(Self::Machines),
            MEMBER_ADDRESS => BorshDeserialize::deserialize(bytes)
                .ok()
                .map(|(member, address)| Self::MemberAddress { member, address }),
            MEMBER_KEY => BorshDeserialize::deserialize(bytes)
                .ok()
                .map(Self::MemberKey),
            DROP_STORE => Some(Self::DropStore {
                cancel: take_flag(bytes)?,
                name: BorshDeserialize::deserialize(bytes).ok()?,
            }),
            SET_LIMIT => SetLimit::take(bytes).map(Self::SetLimit),
            ARCHIVED => Some(Self::Archived {
                epochs: take_u32(bytes)?,
            }),
            ACCEPT_ARCHIVE_LOSS => Some(Self::AcceptArchiveLoss {
                epochs: take_u32(bytes)?,
            }),
            kind @ (RESTORED | RESTORED_WITH_LIMITS) => Some(Self::Restored(Restored {
                incarnation: varint::take(bytes)?,
                parent: varint::take(bytes)?,
                parent_hash: Hash(take_array(bytes)?),
                cursors: match kind {
                    RESTORED => CursorLimits::NONE,
                    _ => take_cursor_limits(bytes)?,
                },
            })),
            GAVE_UP => Some(Self::GaveUp(GaveUp {
                token: Hash(take_array(bytes)?),
                loss: Hash(take_array(bytes)?),
                first: Position(varint::take(bytes)?),
                last: Position(varint::take(bytes)?),
            })),
            OPEN => Some(Self::Open {
                incarnation: varint::take(bytes)?,
            }),
            BEGIN_LOADING => Some(Self::BeginLoading {
                client: crate::ClientId(u128::from_be_bytes(take_array(bytes)?)),
            }),
            END_LOADING => Some(Self::EndLoading),
            SET_ID_WINDOW => IdWindow::take(bytes).map(Self::SetIdWindow),
            MOVE_HORIZON => Horizon::take(bytes).map(Self::MoveHorizon),
            ALLOW_DATES => Some(Self::AllowDates {
                until: Timestamp(varint::take(bytes)?),
            }),
            ACCEPT_DISKS => Some(Self::AcceptDisks {
                before: Timestamp(varint::take(bytes)?),
            }),
            FREEZE_ACCOUNT => Some(Self::FreezeAccount {
                account: take_account_id(bytes)?,
                debits: take_flag(bytes)?,
                credits: take_flag(bytes)?,
            }),
            SET_FROZEN => Some(Self::SetFrozen {
                account: take_account_id(bytes)?,
                debits: BorshDeserialize::deserialize(bytes).ok()?,
                credits: BorshDeserialize::deserialize(bytes).ok()?,
            }),
            CLOSE_ACCOUNT => take_account_id(bytes).map(Self::CloseAccount),
            SET_OVERDRAFT_LIMIT => Some(Self::SetOverdraftLimit {
                account: take_account_id(bytes)?,
                limit: varint::take(bytes)?,
            }),
            SET_BANK_STATUS => Some(Self::SetBankStatus {
                status: BankStatus::from_number(*bytes.split_off_first()?)?,
                bank: BankId(take_u32(bytes)?),
            }),
            SET_NET_DEBIT_CAP => Some(Self::SetNetDebitCap {
                bank: BankId(take_u32(bytes)?),
                currency: Currency(take_array(bytes)?),
                cap: take_optional(bytes)?,
            }),
            SET_RECEIVING => Some(Self::SetReceiving {
                bank: BankId(take_u32(bytes)?),
                firm_only: BorshDeserialize::deserialize(bytes).ok()?,
                signed_off: BorshDeserialize::deserialize(bytes).ok()?,
            }),
            CLOSE_CYCLE => Some(Self::CloseCycle {
                cycle: varint::take(bytes)?,
            }),
            SETTLE_CYCLE => Some(Self::SettleCycle(Settlement {
                cycle: varint::take(bytes)?,
                bank: match take_flag(bytes)? {
                    true => Some(BankId(take_u32(bytes)?)),
                    false => None,
                },
                currency: match take_flag(bytes)? {
                    true => Some(Currency(take_array(bytes)?)),
                    false => None,
                },
            })),
            SET_ACCOUNT_RANGE => Some(Self::SetAccountRange {
                bank: BankId(take_u32(bytes)?),
                range: AccountRange::from_ends(varint::take(bytes)?, varint::take(bytes)?),
            }),
            SET_ACCESS => Some(Self::SetAccess {
                is_allowed: take_flag(bytes)?,
                subject: Subject::take(bytes)?,
            }),
            REQUIRE_APPROVAL => Some(Self::RequireApproval {
                is_required: take_flag(bytes)?,
            }),
            WITHDRAW_PROPOSAL => Some(Self::WithdrawProposal(Position(varint::take(bytes)?))),
            RAISE_LEVEL => Some(Self::RaiseLevel(Level(*bytes.split_off_first()?))),
            _ => None,
        }
    }
}

impl SetLimit {
    /// Encodes the kind of limit, and then the bank and the value, each preceded by a byte that
    /// says whether it is present.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.limit as u8);
        put_optional(out, self.bank.map(|bank| bank.0.into()));
        put_optional(out, self.value);
    }

    /// Decodes a [`SetLimit`] from the front of `bytes`.
    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            limit: Limit::from_number(*bytes.split_off_first()?)?,
            bank: if take_flag(bytes)? {
                Some(BankId(take_u32(bytes)?))
            } else {
                None
            },
            value: take_optional(bytes)?,
        })
    }
}

/// What a [`Subject::Holder`] begins with. No bank has this number.
const HOLDER_SUBJECT: u64 = 1 << 32;

impl Subject {
    /// Appends a bank's number, or 0 and a serial number, or [`HOLDER_SUBJECT`] and a holder's text.
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        match self {
            Self::Bank(bank) => varint::put(out, bank.0.into()),
            Self::Certificate(serial) => {
                out.push(0);
                out.extend_from_slice(&serial.0);
            }
            Self::Holder(holder) => {
                varint::put(out, HOLDER_SUBJECT);
                put_short_text(out, &holder.to_string());
            }
        }
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(match varint::take(bytes)? {
            0 => Self::Certificate(CertificateSerial(take_array(bytes)?)),
            HOLDER_SUBJECT => {
                Self::Holder(str::from_utf8(take_short_text(bytes)?).ok()?.parse().ok()?)
            }
            bank => Self::Bank(BankId(bank.try_into().ok()?)),
        })
    }
}

impl IdWindow {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.seconds.into());
        varint::put(out, self.entries);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            seconds: take_u32(bytes)?,
            entries: varint::take(bytes)?,
        })
    }
}

impl Horizon {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.epochs.into());
        varint::put(out, self.position.0);
        varint::put(out, self.time.0);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            epochs: take_u32(bytes)?,
            position: Position(varint::take(bytes)?),
            time: Timestamp(varint::take(bytes)?),
        })
    }
}

/// Decodes limits that say something. Those that say nothing have the shorter encoding.
fn take_cursor_limits(bytes: &mut &[u8]) -> Option<CursorLimits> {
    let mut limits = CursorLimits::NONE;
    let flagged = varint::take(bytes).filter(|it| it >> u32::BITS <= 1)?;
    limits.unproven = flagged as u32;
    limits.is_recovery = flagged >> u32::BITS == 1;
    for slot in &mut limits.abandoned {
        *slot = (varint::take(bytes)?, Position(varint::take(bytes)?));
    }
    (limits != CursorLimits::NONE).then_some(limits)
}
