//! Finds the restrictions and settlements among the entries that a plan gives up.
//!
//! A restore that undoes a theft also undoes the denial of the stolen key. Nothing is carried over,
//! since the thief may have denied the operators. The plan names each, and `mendlog open` asks.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Hash, Head, Position};
use mendlog_checker::{Loss, LossKind};
use mendlog_ledger::{BankStatus, Control, GaveUp, Limit, SetLimit, Settlement};
use mendlog_state::unproposed_controls;
use mendlog_store::LogBlock;

use super::choice::{Chosen, is_about_an_account};
use super::pool::Pool;
use super::walk::Walk;
use super::{Caution, Host, Plan, RestoreError, entry};

/// The most restrictions that a plan names of those about an account, and of the others. Every machine reads the
/// whole report, and one change of policy can touch every account.
const MAX_NAMED: usize = 5000;

/// The restrictions that have been found.
#[derive(Default)]
struct Found {
    /// The earliest, with their descriptions. The second set has those about an account.
    named: [BTreeSet<(Position, String)>; 2],
    /// The first and last position of the rest.
    unnamed: Option<(Position, Position)>,
}

impl Found {
    /// Adds each restriction in a block, whatever its outcome was, unless the plan has written it again.
    fn add(&mut self, block: &LogBlock, rewritten: &BTreeMap<Position, Control>) {
        for (position, control) in unproposed_controls(block) {
            if rewritten.get(&position) == Some(&control) {
                continue;
            }
            let named = &mut self.named[usize::from(is_about_an_account(control))];
            named.extend(describe(control).map(|it| (position, it)));
            if named.len() > MAX_NAMED
                && let Some((latest, _)) = named.pop_last()
            {
                let (first, last) = self.unnamed.unwrap_or((latest, latest));
                self.unnamed = Some((first.min(latest), last.max(latest)));
            }
        }
    }
}

/// A caution for each restriction that can be read in `losses`, which are those of `plan`. It shows each block
/// that it reads to `also_visit`.
pub(super) fn find(
    pool: &Pool,
    plan: &Plan,
    chosen: &Chosen,
    losses: &[Loss],
    host: &dyn Host,
    mut also_visit: impl FnMut(&LogBlock),
) -> Result<Vec<Caution>, RestoreError> {
    // Whoever opened the chosen log was asked about what its own plan gave up. The cut may be before
    // that plan's entry, where the ledger was open for another reason.
    let unopened = entry::while_closed(pool, chosen.wanted)?;
    let is_settled = |loss: &Loss| unopened.is_none() && chosen.recorded.contains(loss);
    // A deposed primary's last blocks took effect nowhere.
    let was_abandoned = |loss: &Loss| {
        let mut disks = pool.disks.iter().filter(|it| it.name == loss.source);
        chosen.tip == chosen.wanted
            && chosen.list.losses.contains(loss)
            && disks.any(|it| it.survey.evidence.metadata.commit().blocks <= loss.blocks.start)
    };
    // The first block of each stretch, by its length and its last hash.
    let mut unread: BTreeMap<(u64, Hash), u64> = BTreeMap::new();
    for loss in losses {
        let is_readable = matches!(loss.kind, LossKind::Branch | LossKind::Uncompared);
        if is_readable && !is_settled(loss) && !was_abandoned(loss) {
            let first = unread.entry((loss.blocks.end, loss.id)).or_insert(u64::MAX);
            *first = loss.blocks.start.min(*first);
        }
    }

    let walk = Walk {
        source: &pool.source,
        host,
        checkpoints: &[],
    };
    let mut found = Found::default();
    let rewritten = BTreeMap::from_iter(plan.new_blocks().flat_map(unproposed_controls));
    while let Some(((blocks, hash), first)) = unread.pop_last() {
        let end = Head {
            blocks,
            hash,
            ..Head::GENESIS
        };
        let visit = |block: &LogBlock| {
            found.add(block, &rewritten);
            also_visit(block);
            // Most sources hold a part of the same stretch, which need not be read again.
            let here = (block.index() + 1, block.block().hash());
            if unread.get(&here).is_some_and(|&it| it >= first) {
                unread.remove(&here);
            }
        };
        walk.back_from(end, first, |_| Ok(false), visit)?;
    }
    let more = found.unnamed.map(|it| Caution::UndoneMore(it.0, it.1));
    let found = BTreeSet::from_iter(found.named.into_iter().flatten());
    // The sources may no longer have what an earlier plan gave up, but its question is in the log.
    let is_named = |position| found.iter().any(|it| it.0 == position);
    let earlier = (unopened.iter().flatten())
        .filter(|it| it.loss == GaveUp::RESTRICTIONS && !(is_named(it.first) && is_named(it.last)))
        .map(|it| (it.first, it.last));
    let earlier = BTreeSet::from_iter(earlier).into_iter();
    let earlier = earlier.map(|it| Caution::UndoneEarlier(it.0, it.1));
    let cautions = found.into_iter().map(|it| Caution::Undone(it.0, it.1));
    Ok(cautions.chain(more).chain(earlier).collect())
}

/// A limit or cap counts whether it was lowered or raised, since its entry has only the new value.
fn describe(control: Control) -> Option<String> {
    match control {
        Control::SetAccess {
            subject,
            is_allowed: false,
        } => Some(format!("the denial of {subject}")),
        Control::FreezeAccount {
            account,
            debits,
            credits,
        } if debits || credits => Some(format!("the freeze of account {}", account.0)),
        Control::SetFrozen {
            account,
            debits,
            credits,
        } if [debits, credits].contains(&Some(true)) => {
            Some(format!("the freeze of account {}", account.0))
        }
        Control::CloseAccount(account) => Some(format!("the closing of account {}", account.0)),
        Control::SetBankStatus { bank, status } if status != BankStatus::Active => {
            Some(format!("the suspension of bank {}", bank.0))
        }
        Control::RequireApproval { is_required: true } => Some("the two-person rule".into()),
        Control::CloseCycle { .. } => Some("the close of a settlement cycle".into()),
        // The debt comes back, and counts against its bank's cap.
        Control::SettleCycle(Settlement {
            cycle,
            bank,
            currency,
        }) => {
            let bank = bank.map_or("every bank".into(), |it| format!("bank {}", it.0));
            let currency = currency
                .map(|it| format!(" in {}", String::from_utf8_lossy(&it.0)))
                .unwrap_or_default();
            Some(format!(
                "the settlement of cycle {cycle} by {bank}{currency}"
            ))
        }
        // It is about an earlier incarnation, so it would no longer count.
        Control::SetLimit(it) if it.limit == Limit::Reconciled => None,
        Control::SetLimit(SetLimit { bank, .. }) => Some(match bank {
            Some(bank) => format!("a change to a limit of bank {}", bank.0),
            None => "a change to a default limit".into(),
        }),
        Control::SetNetDebitCap {
            bank, cap: Some(_), ..
        } => Some(format!("a change to a net debit cap of bank {}", bank.0)),
        Control::SetOverdraftLimit { account, .. } => Some(format!(
            "a change to the overdraft limit of account {}",
            account.0
        )),
        Control::SetAccountRange { bank, .. } => {
            Some(format!("a change to the account range of bank {}", bank.0))
        }
        Control::SetReceiving {
            bank,
            firm_only,
            signed_off,
        } if [firm_only, signed_off].contains(&Some(true)) => {
            Some(format!("a restriction on what bank {} takes", bank.0))
        }
        Control::WithdrawProposal(_) => Some("the withdrawal of a proposal".into()),
        // These lift restrictions.
        Control::SetAccess { .. }
        | Control::FreezeAccount { .. }
        | Control::SetFrozen { .. }
        | Control::SetBankStatus { .. }
        | Control::RequireApproval { .. }
        | Control::SetNetDebitCap { .. }
        | Control::SetReceiving { .. } => None,
        // These concern the cluster, and stop no payment.
        Control::Restored(_)
        | Control::GaveUp(_)
        | Control::Open { .. }
        | Control::BeginLoading { .. }
        | Control::EndLoading
        | Control::Archived { .. }
        | Control::AcceptArchiveLoss { .. }
        | Control::RecordStore(_)
        | Control::AcceptDisks { .. }
        | Control::DropStore { .. }
        | Control::SetIdWindow(_)
        | Control::MoveHorizon(_)
        | Control::RaiseLevel(_)
        | Control::Members(_)
        | Control::MemberAddress { .. }
        | Control::MemberKey(_)
        | Control::Machines(_)
        | Control::AllowDates { .. } => None,
    }
}
