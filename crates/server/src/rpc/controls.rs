//! Converts controls (the operator's log entries, such as setting a bank's limit) and limits
//! between the ledger's types and the API's messages. The calls that use them are in `ledger.rs`.

use mendlog_api as api;
use mendlog_base::{Level, ReplicaId, Roster};
use mendlog_ledger::{
    AccountId, AccountRange, BankId, BankStatus, Caller, Control, Currency, Holder, Horizon,
    IdWindow, Limit, MemberAddress, MemberKey, Operation, SetLimit, Settlement, StoreName,
    StoreRecord, Subject,
};
use mendlog_state::BankLimits;

/// Decodes a member's or a replica's number. One that is too high becomes one that nobody has.
pub fn decode_member(number: u32) -> ReplicaId {
    ReplicaId(number.try_into().unwrap_or(u8::MAX))
}

fn encode_roster(roster: Roster) -> api::Members {
    let places = roster.members().map(|(replica, member)| api::Place {
        member: member.0.into(),
        replica: replica.0.into(),
        retired: roster.is_retired(member),
        ..Default::default()
    });
    api::Members {
        serial: roster.serial,
        places: places.collect(),
        ..Default::default()
    }
}

fn encode_machines(machines: &mendlog_ledger::NewMachines) -> api::Machines {
    let members = machines.iter().map(|(member, id)| api::MemberMachine {
        member: member.0.into(),
        machine: id.to_string(),
        ..Default::default()
    });
    api::Machines {
        incarnation: machines.incarnation(),
        members: members.collect(),
        ..Default::default()
    }
}

/// Decodes one control. An error message is the end of a field path plus the problem, as in
/// `.kind must not be ...`. The caller prepends the start of the path, such as `controls[3]`.
pub fn decode(caller: Caller, control: &api::ControlView) -> Result<Operation, &'static str> {
    let control = match control
        .kind
        .as_ref()
        .ok_or(".kind must be one that this version knows")?
    {
        api::control::KindView::SetLimit(change) => {
            let limit = u8::try_from(change.limit.to_i32())
                .ok()
                .and_then(Limit::from_number);
            Control::SetLimit(SetLimit {
                bank: match (caller, change.bank) {
                    (Caller::Bank(own), None) => Some(own),
                    (_, bank) => bank.map(BankId),
                },
                limit: limit.ok_or(".set_limit.limit must be one that this version knows")?,
                value: change.value,
            })
        }
        api::control::KindView::Archived(_) => {
            return Err(".archived must not be sent, as only the cluster logs it");
        }
        api::control::KindView::AcceptArchiveLoss(loss) => Control::AcceptArchiveLoss {
            epochs: loss.epochs,
        },
        api::control::KindView::MemberAddress(it) => Control::MemberAddress {
            member: decode_member(it.member),
            address: MemberAddress::new(it.address)
                .ok_or(".member_address.address must be at most 100 bytes")?,
        },
        api::control::KindView::MemberKey(it) => Control::MemberKey(MemberKey {
            member: decode_member(it.member),
            replica: decode_member(it.replica),
            incarnation: it.incarnation,
            key: it
                .key
                .try_into()
                .or(Err(".member_key.key must be 32 bytes"))?,
        }),
        api::control::KindView::DropStore(it) => Control::DropStore {
            name: StoreName::of(it.name),
            cancel: it.cancel,
        },
        api::control::KindView::SetAccess(it) => Control::SetAccess {
            subject: decode_subject(it)?,
            is_allowed: it.allowed,
        },
        api::control::KindView::RequireApproval(it) => Control::RequireApproval {
            is_required: it.required,
        },
        api::control::KindView::WithdrawProposal(it) => {
            Control::WithdrawProposal(mendlog_base::Position(it.position))
        }
        api::control::KindView::Restored(_) => {
            return Err(".restored must not be sent, as only `mendlog restore` logs it");
        }
        api::control::KindView::GaveUp(_) => {
            return Err(".gave_up must not be sent; give its token in `open.confirm`");
        }
        api::control::KindView::Open(open) => Control::Open {
            incarnation: open.incarnation,
        },
        api::control::KindView::BeginLoading(begin) => Control::BeginLoading {
            client: api::id::parse(begin.client_id)
                .map(mendlog_ledger::ClientId)
                .ok_or(".begin_loading.client_id must be a UUID, with its hyphens")?,
        },
        api::control::KindView::EndLoading(_) => Control::EndLoading,
        api::control::KindView::SetIdWindow(_)
        | api::control::KindView::RecordStore(_)
        | api::control::KindView::Members(_)
        | api::control::KindView::Machines(_)
        | api::control::KindView::AcceptDisks(_)
        | api::control::KindView::MoveHorizon(_)
        | api::control::KindView::AllowDates(_) => {
            return Err(".kind must not be one that only the cluster logs");
        }
        api::control::KindView::FreezeAccount(freeze) => Control::FreezeAccount {
            account: AccountId(freeze.account),
            debits: freeze.debits,
            credits: freeze.credits,
        },
        api::control::KindView::SetFrozen(change) => Control::SetFrozen {
            account: AccountId(change.account),
            debits: change.debits,
            credits: change.credits,
        },
        api::control::KindView::CloseAccount(close) => {
            Control::CloseAccount(AccountId(close.account))
        }
        api::control::KindView::SetOverdraftLimit(change) => Control::SetOverdraftLimit {
            account: AccountId(change.account),
            limit: change.overdraft_limit,
        },
        api::control::KindView::SetBankStatus(change) => {
            let status = u8::try_from(change.status.to_i32())
                .ok()
                .and_then(BankStatus::from_number);
            Control::SetBankStatus {
                bank: BankId(change.bank),
                status: status
                    .ok_or(".set_bank_status.status must be one that this version knows")?,
            }
        }
        api::control::KindView::SetReceiving(change) => Control::SetReceiving {
            bank: match (caller, change.bank) {
                (Caller::Bank(own), 0) => own,
                (_, bank) => BankId(bank),
            },
            firm_only: change.firm_only,
            signed_off: change.signed_off,
        },
        api::control::KindView::SetNetDebitCap(change) => {
            let Ok(currency) = change.currency.as_bytes().try_into() else {
                return Err(
                    ".set_net_debit_cap.currency must be three capital letters, such as GBP",
                );
            };
            Control::SetNetDebitCap {
                bank: BankId(change.bank),
                currency: Currency(currency),
                cap: change.cap,
            }
        }
        api::control::KindView::SetAccountRange(change) => Control::SetAccountRange {
            bank: BankId(change.bank),
            range: AccountRange::from_ends(change.first, change.last),
        },
        api::control::KindView::CloseCycle(close) => Control::CloseCycle { cycle: close.cycle },
        api::control::KindView::SettleCycle(it) => {
            let currency = it
                .currency
                .map(|code| code.as_bytes().try_into().map(Currency));
            Control::SettleCycle(Settlement {
                cycle: it.cycle,
                bank: it.bank.map(BankId),
                currency: currency.transpose().or(Err(
                    ".settle_cycle.currency must be three capital letters, such as GBP",
                ))?,
            })
        }
        api::control::KindView::RaiseLevel(raise) => {
            let level =
                u8::try_from(raise.level).map_err(|_| ".raise_level.level must be at most 255")?;
            Control::RaiseLevel(Level(level))
        }
    };
    Ok(Operation::Control(control))
}

/// Whether these are controls that a bank may send: changes to what it receives itself, and its own mark.
pub fn are_banks_own(caller: Caller, controls: &[api::ControlView]) -> bool {
    let is_own = |control: &api::ControlView| match &control.kind {
        Some(api::control::KindView::SetReceiving(it)) => {
            it.bank == 0 || caller == Caller::Bank(BankId(it.bank))
        }
        Some(api::control::KindView::SetLimit(_)) => {
            matches!(decode(caller, control), Ok(Operation::Control(it)) if it.is_banks_own_mark(caller))
        }
        _ => false,
    };
    !controls.is_empty() && controls.iter().all(is_own)
}

fn decode_subject(access: &api::SetAccessView) -> Result<Subject, &'static str> {
    match (access.bank, access.certificate_serial, access.holder) {
        (bank @ 1.., "", "") => Ok(Subject::Bank(BankId(bank))),
        (0, serial, "") if !serial.is_empty() => serial
            .parse()
            .map(Subject::Certificate)
            .or(Err(".set_access.certificate_serial must be in hex")),
        (0, "", holder) if !holder.is_empty() => holder.parse::<Holder>().map(Subject::from).or(
            Err(".set_access.holder must be a client, such as operator-alice or bank-7-readonly"),
        ),
        _ => Err(".set_access must have one of bank, certificate_serial and holder"),
    }
}

/// Encodes the log's record of a store.
pub fn encode_store(record: &StoreRecord) -> api::StoreRecord {
    api::StoreRecord {
        id: record.id,
        name: record.name.to_string(),
        state: i32::from(record.state.number()).into(),
        proven_epochs: record.state.proven_epochs().unwrap_or(0),
        incomplete: record.is_incomplete,
        ..Default::default()
    }
}

/// Encodes a control that was read from the log.
pub fn encode(control: Control) -> api::Control {
    let kind = match control {
        Control::SetLimit(SetLimit { bank, limit, value }) => api::SetLimit {
            bank: bank.map(|bank| bank.0),
            limit: i32::from(limit as u8).into(),
            value,
            ..Default::default()
        }
        .into(),
        Control::Archived { epochs } => api::Archived {
            epochs,
            ..Default::default()
        }
        .into(),
        Control::AcceptArchiveLoss { epochs } => api::AcceptArchiveLoss {
            epochs,
            ..Default::default()
        }
        .into(),
        Control::RecordStore(change) => api::RecordStore {
            revision: change.revision,
            index: change.index.into(),
            record: change.record.as_ref().map(encode_store).into(),
            ..Default::default()
        }
        .into(),
        Control::Members(roster) => encode_roster(roster).into(),
        Control::Machines(machines) => encode_machines(&machines).into(),
        Control::MemberAddress { member, address } => api::MemberAddress {
            member: member.0.into(),
            address: address.as_str().to_owned(),
            ..Default::default()
        }
        .into(),
        Control::MemberKey(it) => api::MemberKey {
            member: it.member.0.into(),
            replica: it.replica.0.into(),
            incarnation: it.incarnation,
            key: it.key.to_vec(),
            ..Default::default()
        }
        .into(),
        Control::AcceptDisks { before } => api::AcceptDisks {
            before: before.0,
            ..Default::default()
        }
        .into(),
        Control::DropStore { name, cancel } => api::DropStore {
            name: name.to_string(),
            cancel,
            ..Default::default()
        }
        .into(),
        Control::SetAccess {
            subject,
            is_allowed,
        } => {
            let mut access = api::SetAccess {
                allowed: is_allowed,
                ..Default::default()
            };
            match subject {
                Subject::Bank(bank) => access.bank = bank.0,
                Subject::Certificate(serial) => access.certificate_serial = serial.to_string(),
                Subject::Holder(holder) => access.holder = holder.to_string(),
            }
            access.into()
        }
        Control::RequireApproval { is_required } => api::RequireApproval {
            required: is_required,
            ..Default::default()
        }
        .into(),
        Control::WithdrawProposal(position) => api::WithdrawProposal {
            position: position.0,
            ..Default::default()
        }
        .into(),
        Control::Restored(restored) => api::Restored {
            incarnation: restored.incarnation,
            parent_incarnation: restored.parent,
            parent_hash: restored.parent_hash.to_string(),
            ..Default::default()
        }
        .into(),
        Control::GaveUp(record) => api::GaveUp {
            token: record.token.to_string(),
            last_block_hash: record.loss.to_string(),
            first_position: record.first.0,
            last_position: record.last.0,
            ..Default::default()
        }
        .into(),
        Control::Open { incarnation } => api::Open {
            incarnation,
            ..Default::default()
        }
        .into(),
        Control::BeginLoading { client } => api::BeginLoading {
            client_id: api::id::format(client.0),
            ..Default::default()
        }
        .into(),
        Control::EndLoading => api::EndLoading::default().into(),
        Control::SetIdWindow(IdWindow { seconds, entries }) => api::SetIdWindow {
            seconds,
            entries,
            ..Default::default()
        }
        .into(),
        Control::AllowDates { until } => api::AllowDates {
            until: until.0,
            ..Default::default()
        }
        .into(),
        Control::MoveHorizon(Horizon {
            epochs,
            position,
            time,
        }) => api::MoveHorizon {
            position: position.0,
            time: time.0,
            epochs,
            ..Default::default()
        }
        .into(),
        Control::FreezeAccount {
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
        Control::SetFrozen {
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
        Control::CloseAccount(account) => api::CloseAccount {
            account: account.0,
            ..Default::default()
        }
        .into(),
        Control::SetOverdraftLimit { account, limit } => api::SetOverdraftLimit {
            account: account.0,
            overdraft_limit: limit,
            ..Default::default()
        }
        .into(),
        Control::SetReceiving {
            bank,
            firm_only,
            signed_off,
        } => api::SetReceiving {
            bank: bank.0,
            firm_only,
            signed_off,
            ..Default::default()
        }
        .into(),
        Control::SetBankStatus { bank, status } => api::SetBankStatus {
            bank: bank.0,
            status: i32::from(status as u8).into(),
            ..Default::default()
        }
        .into(),
        Control::SetNetDebitCap {
            bank,
            currency,
            cap,
        } => api::SetNetDebitCap {
            bank: bank.0,
            currency: String::from_utf8_lossy(&currency.0).into_owned(),
            cap,
            ..Default::default()
        }
        .into(),
        Control::SetAccountRange { bank, range } => {
            let [first, last] = AccountRange::ends(range);
            api::SetAccountRange {
                bank: bank.0,
                first,
                last,
                ..Default::default()
            }
            .into()
        }
        Control::RaiseLevel(level) => api::RaiseLevel {
            level: level.0.into(),
            ..Default::default()
        }
        .into(),
        Control::SettleCycle(it) => api::SettleCycle {
            cycle: it.cycle,
            bank: it.bank.map(|bank| bank.0),
            currency: (it.currency).map(|code| String::from_utf8_lossy(&code.0).into_owned()),
            ..Default::default()
        }
        .into(),
        Control::CloseCycle { cycle } => api::CloseCycle {
            cycle,
            ..Default::default()
        }
        .into(),
    };
    api::Control {
        kind,
        ..Default::default()
    }
}

/// Encodes one bank's limits, or the defaults, for `GetLimits`.
pub fn encode_limits(
    BankLimits {
        bank,
        limits,
        open_holds,
        undated_ids,
    }: BankLimits,
) -> api::BankLimits {
    let values = limits.into_iter().map(|it| api::LimitValue {
        limit: i32::from(it.limit as u8).into(),
        value: it.value,
        is_set: it.is_set,
        ..Default::default()
    });
    api::BankLimits {
        bank: bank.map(|bank| bank.0),
        limits: values.collect(),
        open_holds,
        undated_ids,
        ..Default::default()
    }
}
