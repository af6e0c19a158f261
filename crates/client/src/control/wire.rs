//! Converts a [`Control`] to and from its message in the API.

use mendlog_api as api;

use super::{BankStatus, Control, Limit, StoreRecord};
use crate::AccountId;

impl Control {
    pub(crate) fn to_wire(&self) -> api::Control {
        let kind = match self.clone() {
            Self::SetLimit { bank, limit, value } => api::SetLimit {
                bank,
                limit: limit.to_wire().into(),
                value,
                ..Default::default()
            }
            .into(),
            Self::Restored {
                incarnation,
                parent_incarnation,
                parent_hash,
            } => api::Restored {
                incarnation,
                parent_incarnation,
                parent_hash,
                ..Default::default()
            }
            .into(),
            Self::GaveUp {
                token,
                last_block_hash,
                first_position,
                last_position,
            } => api::GaveUp {
                token,
                last_block_hash,
                first_position,
                last_position,
                ..Default::default()
            }
            .into(),
            Self::OpenGivingUp { incarnation, token } => api::Open {
                incarnation,
                confirm: token,
                ..Default::default()
            }
            .into(),
            Self::Archived { epochs } => api::Archived {
                epochs,
                ..Default::default()
            }
            .into(),
            Self::AcceptArchiveLoss { epochs } => api::AcceptArchiveLoss {
                epochs,
                ..Default::default()
            }
            .into(),
            Self::Open { incarnation } => api::Open {
                incarnation,
                ..Default::default()
            }
            .into(),
            Self::RecordStore {
                revision,
                index,
                ref record,
            } => api::RecordStore {
                revision,
                index,
                record: record.as_ref().map(StoreRecord::to_wire).into(),
                ..Default::default()
            }
            .into(),
            Self::AcceptDisks { before } => api::AcceptDisks {
                before,
                ..Default::default()
            }
            .into(),
            Self::Members { serial, places } => {
                let place = |(member, replica)| api::Place {
                    member,
                    replica,
                    ..Default::default()
                };
                api::Members {
                    serial,
                    places: places.into_iter().map(place).collect(),
                    ..Default::default()
                }
                .into()
            }
            Self::Machines {
                incarnation,
                members,
            } => {
                let encode = |(member, machine)| api::MemberMachine {
                    member,
                    machine,
                    ..Default::default()
                };
                api::Machines {
                    incarnation,
                    members: members.into_iter().map(encode).collect(),
                    ..Default::default()
                }
                .into()
            }
            Self::MemberAddress { member, address } => api::MemberAddress {
                member,
                address,
                ..Default::default()
            }
            .into(),
            Self::MemberKey {
                member,
                replica,
                incarnation,
                key,
            } => api::MemberKey {
                member,
                replica,
                incarnation,
                key,
                ..Default::default()
            }
            .into(),
            Self::DropStore { ref name, cancel } => api::DropStore {
                name: name.clone(),
                cancel,
                ..Default::default()
            }
            .into(),
            Self::SetIdWindow { seconds, entries } => api::SetIdWindow {
                seconds,
                entries,
                ..Default::default()
            }
            .into(),
            Self::AllowDates { until } => api::AllowDates {
                until,
                ..Default::default()
            }
            .into(),
            Self::MoveHorizon {
                position,
                time,
                epochs,
            } => api::MoveHorizon {
                position,
                time,
                epochs,
                ..Default::default()
            }
            .into(),
            Self::FreezeAccount {
                account,
                debits,
                credits,
            } => api::FreezeAccount {
                account: account.0,
                debits,
                credits,
                ..Default::default()
            }
            .into(),
            Self::SetFrozen {
                account,
                debits,
                credits,
            } => api::SetFrozen {
                account: account.0,
                debits,
                credits,
                ..Default::default()
            }
            .into(),
            Self::CloseAccount { account } => api::CloseAccount {
                account: account.0,
                ..Default::default()
            }
            .into(),
            Self::SetOverdraftLimit {
                account,
                overdraft_limit,
            } => api::SetOverdraftLimit {
                account: account.0,
                overdraft_limit,
                ..Default::default()
            }
            .into(),
            Self::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => api::SetReceiving {
                bank: bank.unwrap_or(0),
                firm_only,
                signed_off,
                ..Default::default()
            }
            .into(),
            Self::SetBankStatus { bank, status } => api::SetBankStatus {
                bank,
                status: status.to_wire().into(),
                ..Default::default()
            }
            .into(),
            Self::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => api::SetNetDebitCap {
                bank,
                currency,
                cap,
                ..Default::default()
            }
            .into(),
            Self::SetAccountRange { bank, first, last } => api::SetAccountRange {
                bank,
                first,
                last,
                ..Default::default()
            }
            .into(),
            Self::RaiseLevel { level } => api::RaiseLevel {
                level,
                ..Default::default()
            }
            .into(),
            Self::SettleCycle {
                cycle,
                bank,
                ref currency,
            } => api::SettleCycle {
                cycle,
                bank,
                currency: currency.clone(),
                ..Default::default()
            }
            .into(),
            Self::BeginLoading { client_id } => api::BeginLoading {
                client_id: client_id.to_string(),
                ..Default::default()
            }
            .into(),
            Self::EndLoading => api::EndLoading::default().into(),
            Self::CloseCycle { cycle } => api::CloseCycle {
                cycle: cycle.unwrap_or(0),
                ..Default::default()
            }
            .into(),
            Self::SetAccess {
                bank,
                certificate_serial,
                holder,
                allowed,
            } => api::SetAccess {
                bank: bank.unwrap_or(0),
                certificate_serial: certificate_serial.unwrap_or_default(),
                holder: holder.unwrap_or_default(),
                allowed,
                ..Default::default()
            }
            .into(),
            Self::RequireApproval { required } => api::RequireApproval {
                required,
                ..Default::default()
            }
            .into(),
            Self::WithdrawProposal { proposal } => api::WithdrawProposal {
                position: proposal,
                ..Default::default()
            }
            .into(),
            Self::Unknown => None,
        };
        api::Control {
            kind,
            ..Default::default()
        }
    }

    /// Decodes a control. `None` if this client does not know its kind.
    pub(crate) fn from_wire(wire: &api::ControlView) -> Option<Self> {
        Some(match wire.kind.as_ref()? {
            api::control::KindView::SetLimit(change) => {
                let limit = Limit::from_wire(change.limit.as_known()?)?;
                Self::SetLimit {
                    bank: change.bank,
                    limit,
                    value: change.value,
                }
            }
            api::control::KindView::Restored(restored) => Self::Restored {
                incarnation: restored.incarnation,
                parent_incarnation: restored.parent_incarnation,
                parent_hash: restored.parent_hash.to_owned(),
            },
            api::control::KindView::GaveUp(record) => Self::GaveUp {
                token: record.token.to_owned(),
                last_block_hash: record.last_block_hash.to_owned(),
                first_position: record.first_position,
                last_position: record.last_position,
            },
            api::control::KindView::Archived(archived) => Self::Archived {
                epochs: archived.epochs,
            },
            api::control::KindView::AcceptArchiveLoss(loss) => Self::AcceptArchiveLoss {
                epochs: loss.epochs,
            },
            api::control::KindView::RecordStore(change) => Self::RecordStore {
                revision: change.revision,
                index: change.index,
                record: change.record.as_option().map(StoreRecord::from_wire),
            },
            api::control::KindView::AcceptDisks(it) => Self::AcceptDisks { before: it.before },
            api::control::KindView::Members(it) => Self::Members {
                serial: it.serial,
                places: it.places.iter().map(|it| (it.member, it.replica)).collect(),
            },
            api::control::KindView::Machines(it) => Self::Machines {
                incarnation: it.incarnation,
                members: it
                    .members
                    .iter()
                    .map(|it| (it.member, it.machine.to_owned()))
                    .collect(),
            },
            api::control::KindView::MemberAddress(it) => Self::MemberAddress {
                member: it.member,
                address: it.address.to_owned(),
            },
            api::control::KindView::MemberKey(it) => Self::MemberKey {
                member: it.member,
                replica: it.replica,
                incarnation: it.incarnation,
                key: it.key.to_vec(),
            },
            api::control::KindView::DropStore(it) => Self::DropStore {
                name: it.name.to_owned(),
                cancel: it.cancel,
            },
            api::control::KindView::Open(open) => Self::Open {
                incarnation: open.incarnation,
            },
            api::control::KindView::SetIdWindow(window) => Self::SetIdWindow {
                seconds: window.seconds,
                entries: window.entries,
            },
            api::control::KindView::AllowDates(it) => Self::AllowDates { until: it.until },
            api::control::KindView::MoveHorizon(to) => Self::MoveHorizon {
                position: to.position,
                time: to.time,
                epochs: to.epochs,
            },
            api::control::KindView::FreezeAccount(freeze) => Self::FreezeAccount {
                account: AccountId(freeze.account),
                debits: freeze.debits,
                credits: freeze.credits,
            },
            api::control::KindView::SetFrozen(change) => Self::SetFrozen {
                account: AccountId(change.account),
                debits: change.debits,
                credits: change.credits,
            },
            api::control::KindView::CloseAccount(close) => Self::CloseAccount {
                account: AccountId(close.account),
            },
            api::control::KindView::SetOverdraftLimit(change) => Self::SetOverdraftLimit {
                account: AccountId(change.account),
                overdraft_limit: change.overdraft_limit,
            },
            api::control::KindView::SetBankStatus(change) => Self::SetBankStatus {
                bank: change.bank,
                status: BankStatus::from_wire(change.status.as_known()?)?,
            },
            api::control::KindView::SetReceiving(change) => Self::SetReceiving {
                bank: Some(change.bank),
                firm_only: change.firm_only,
                signed_off: change.signed_off,
            },
            api::control::KindView::SetNetDebitCap(change) => Self::SetNetDebitCap {
                bank: change.bank,
                currency: change.currency.to_owned(),
                cap: change.cap,
            },
            api::control::KindView::SetAccountRange(change) => Self::SetAccountRange {
                bank: change.bank,
                first: change.first,
                last: change.last,
            },
            api::control::KindView::SetAccess(it) => Self::SetAccess {
                bank: Some(it.bank).filter(|&bank| bank != 0),
                certificate_serial: Some(it.certificate_serial.to_owned())
                    .filter(|it| !it.is_empty()),
                holder: Some(it.holder.to_owned()).filter(|it| !it.is_empty()),
                allowed: it.allowed,
            },
            api::control::KindView::RequireApproval(it) => Self::RequireApproval {
                required: it.required,
            },
            api::control::KindView::WithdrawProposal(it) => Self::WithdrawProposal {
                proposal: it.position,
            },
            api::control::KindView::RaiseLevel(raise) => Self::RaiseLevel { level: raise.level },
            api::control::KindView::SettleCycle(it) => Self::SettleCycle {
                cycle: it.cycle,
                bank: it.bank,
                currency: it.currency.map(str::to_owned),
            },
            api::control::KindView::BeginLoading(begin) => Self::BeginLoading {
                client_id: begin.client_id.parse().ok()?,
            },
            api::control::KindView::EndLoading(_) => Self::EndLoading,
            api::control::KindView::CloseCycle(close) => Self::CloseCycle {
                cycle: Some(close.cycle).filter(|&cycle| cycle != 0),
            },
        })
    }
}
