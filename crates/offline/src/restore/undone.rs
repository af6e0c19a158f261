//! Finds the restrictions among the entries that a plan gives up.
//!
//! A restore that undoes a theft also undoes the denial of the stolen key. Nothing is carried over,
//! since the thief may have denied the operators. The plan names each, and `mendlog open` asks.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Hash, Head, Position};
use mendlog_checker::{Loss, LossKind};
use mendlog_ledger::{BankStatus, Control, GaveUp, Limit, SetLimit};
use mendlog_state::unproposed_controls;
use mendlog_store::LogBlock;

use super::choice::Chosen;
use super::pool::Pool;
use super::walk::Walk;
use super::{Caution, Host, Plan, RestoreError, entry};

/// A caution for each restriction that can be read in `losses`, which are those of `plan`.
pub(super) fn find(
    pool: &Pool,
    plan: &Plan,
    chosen: &Chosen,
    losses: &[Loss],
    host: &dyn Host,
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
    let mut found = BTreeSet::new();
    while let Some(((blocks, hash), first)) = unread.pop_last() {
        let end = Head {
            blocks,
            hash,
            ..Head::GENESIS
        };
        let visit = |block: &LogBlock| {
            found.extend(restrictions(block));
            // Most sources hold a part of the same stretch, which need not be read again.
            let here = (block.index() + 1, block.block().hash());
            if unread.get(&here).is_some_and(|&it| it >= first) {
                unread.remove(&here);
            }
        };
        walk.back_from(end, first, |_| Ok(false), visit)?;
    }
    for kept in plan.new_blocks().flat_map(restrictions) {
        found.remove(&kept);
    }
    // The sources may no longer have what an earlier plan gave up, but its question is in the log.
    let is_named = |position| found.iter().any(|it| it.0 == position);
    let earlier = (unopened.iter().flatten())
        .filter(|it| it.loss == GaveUp::RESTRICTIONS && !(is_named(it.first) && is_named(it.last)))
        .map(|it| (it.first, it.last));
    let earlier = BTreeSet::from_iter(earlier).into_iter();
    let earlier = earlier.map(|it| Caution::UndoneEarlier(it.0, it.1));
    let cautions = found.into_iter().map(|it| Caution::Undone(it.0, it.1));
    Ok(cautions.chain(earlier).collect())
}

/// The position and a description of each restriction in a block, whatever its outcome was.
fn restrictions(block: &LogBlock) -> impl Iterator<Item = (Position, String)> {
    unproposed_controls(block)
        .filter_map(|(position, control)| Some((position, describe(control)?)))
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
        Control::CloseAccount(account) => Some(format!("the closing of account {}", account.0)),
        Control::SetBankStatus { bank, status } if status != BankStatus::Active => {
            Some(format!("the suspension of bank {}", bank.0))
        }
        Control::RequireApproval { is_required: true } => Some("the two-person rule".into()),
        Control::CloseCycle { .. } => Some("the close of a settlement cycle".into()),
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
        | Control::SetBankStatus { .. }
        | Control::RequireApproval { .. }
        | Control::SetNetDebitCap { .. }
        | Control::SettleCycle(_)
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
