//! Encodes the API's `Control` message.

use mendlog_ledger::{AccountRange, Control, Subject};

use super::Message;

impl Message<'_> {
    /// Appends the fields of a `Control`.
    pub(super) fn control(&mut self, control: Control) {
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
            Control::BeginLoading { client } => self.nested(200, |m| m.text_id(1, client.0)),
            Control::EndLoading => self.nested(201, |_| {}),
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
            Control::SetFrozen {
                account,
                debits,
                credits,
            } => self.nested(20, |m| {
                m.number(1, account.0);
                m.optional(2, debits.map(u64::from));
                m.optional(3, credits.map(u64::from));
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
            Control::SettleCycle(settlement) => self.nested(190, |m| {
                m.number(1, settlement.cycle);
                m.optional(2, settlement.bank.map(|bank| bank.0.into()));
                if let Some(currency) = settlement.currency {
                    m.text(3, &currency.0);
                }
            }),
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
}
