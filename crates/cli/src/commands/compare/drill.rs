//! Compares the balances of a rehearsal with those that the real cluster had at the same position.

use serde::Serialize;

use crate::commands::export::{Balance, balances_at};
use crate::connect::Cluster;
use crate::error::{Context, Error, Exit, Result};
use crate::output::Format;

/// How many differences are listed.
const MAX_LISTED: usize = 20;

/// What a comparison has found.
#[derive(Serialize)]
struct Comparison {
    /// The last entry that the drill took from the real ledger.
    position: u64,
    /// How many entries the real ledger has logged since.
    later_entries: u64,
    accounts: usize,
    different_accounts: usize,
    /// The first few differences.
    differences: Vec<Difference>,
}

/// An account that is not the same in both. A side is `None` if it lacks the account.
#[derive(Debug, PartialEq, Serialize)]
struct Difference {
    account: u64,
    cluster: Option<String>,
    drill: Option<String>,
}

/// Prints the comparison, and fails unless the two agree.
pub async fn compare(cluster: &Cluster, drill: &Cluster, format: Format) -> Result {
    let (_, _, live_founding) = super::witness(cluster).await?;
    let (_, copy, copy_founding) = super::witness(drill).await.context("--drill")?;
    if live_founding.is_rehearsal() || !copy_founding.is_rehearsal() || copy.restored_position == 0
    {
        return Err(
            Error::new("--drill must be a rehearsal, and --addresses the real cluster")
                .help("`mendlog restore --rehearsal` makes one; see docs/disaster-recovery.md")
                .exit(Exit::Usage),
        );
    }
    if live_founding.ledger != copy_founding.ledger {
        return Err(Error::new(format!(
            "the drill is of ledger {}, and the cluster is of ledger {}",
            copy_founding.ledger, live_founding.ledger
        ))
        .help("restore the drill from this cluster's archive"));
    }
    let position = copy.restored_position - 1;
    let end = cluster.client()?.positions(None).await?.position;
    let Some(later_entries) = end.checked_sub(position) else {
        return Err(Error::new(format!(
            "the drill has the ledger up to position {position}, but the cluster ends at {end}"
        ))
        .help("the cluster has lost entries, or was restored to an earlier point after the drill was made"));
    };
    let restored = balances_at(drill, position).await.context("--drill")?;
    let real = balances_at(cluster, position).await?;
    let describe = |it: &Balance| {
        let (bank, currency) = (it.owner.bank, it.owner.currency);
        format!("{} {} at bank {bank}", it.closing, currency.as_str())
    };
    let key = |it: &Balance| (it.account, (it.closing, it.owner.bank, it.owner.currency));
    let mut differences = Vec::new();
    let mut different_accounts = 0;
    for (account, sides) in different(&real, &restored, key) {
        different_accounts += 1;
        if differences.len() < MAX_LISTED {
            let [cluster, drill] = sides.map(|it| it.map(describe));
            differences.push(Difference {
                account,
                cluster,
                drill,
            });
        }
    }
    let found = Comparison {
        position,
        later_entries,
        accounts: real.len(),
        different_accounts,
        differences,
    };
    format.print_one(&found, || found.describe())?;
    if different_accounts > 0 {
        return Err(Error::new("the drill and the cluster differ")
            .help("if the cluster has been restored since the drill was made, make a new drill")
            .help("otherwise keep every disk and store, and run `mendlog compare` and `mendlog archive verify --replay`"));
    }
    Ok(())
}

/// The accounts that are not the same in two lists, which are in order of accounts. `key` gives an
/// item's account, and what is compared.
fn different<'a, T, V: PartialEq>(
    left: &'a [T],
    right: &'a [T],
    key: impl Fn(&T) -> (u64, V),
) -> impl Iterator<Item = (u64, [Option<&'a T>; 2])> {
    let mut lists = [left, right].map(|it| it.iter().peekable());
    std::iter::from_fn(move || {
        loop {
            let heads = lists
                .iter_mut()
                .filter_map(|it| it.peek().map(|it| key(it).0));
            let account = heads.min()?;
            let sides = lists
                .each_mut()
                .map(|it| it.next_if(|it| key(it).0 == account));
            if sides[0].map(&key) != sides[1].map(&key) {
                return Some((account, sides));
            }
        }
    })
}

impl Comparison {
    fn describe(&self) -> String {
        let Self {
            position,
            later_entries,
            accounts,
            different_accounts,
            ..
        } = self;
        if self.differences.is_empty() {
            return format!(
                "the drill and the cluster agree: at position {position}, all {accounts} accounts have the same balances\n\
                 the cluster has logged {later_entries} entries since, which the drill lacks"
            );
        }
        let side = |it: &Option<String>| it.clone().unwrap_or("no such account".into());
        let rows = self.differences.iter();
        let rows = rows.map(|it| [it.account.to_string(), side(&it.cluster), side(&it.drill)]);
        let table = crate::output::table([">ACCOUNT", "CLUSTER", "DRILL"], rows);
        format!("at position {position}, {different_accounts} accounts differ\n{table}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_differs_if_its_balance_does_or_either_side_lacks_it() {
        let left = [(1, 5), (2, 5), (4, 5), (6, 5)];
        let right = [(2, 5), (3, 5), (4, 6), (6, 5), (7, 0)];
        let found = different(&left, &right, |it| *it);
        let found: Vec<_> = found
            .map(|(id, sides)| (id, sides.map(|it| it.is_some())))
            .collect();
        assert_eq!(
            found,
            [
                (1, [true, false]),
                (3, [false, true]),
                (4, [true, true]),
                (7, [false, true])
            ]
        );
    }
}
