//! The verdict on a whole cluster: whether it serves, how many replicas it can spare, and what a
//! restore from the archive would lose.
//!
//! [`Verdict::of`] decides it from each replica's account of itself, since only a replica knows that
//! its disk has stalled. `mendlog status` collects those accounts by calls, and the console from the
//! samples that peers send.

use std::collections::BTreeSet;

use mendlog_api as api;
use mendlog_replica::Founding;
use serde::{Deserialize, Serialize};

/// How a replica's trouble begins if it concerns all payments.
const REFUSED: &str = "writes are refused: ";

const LOADING: &str = "not serving: the ledger is being loaded, until `mendlog open`";

/// What one replica says of itself.
#[derive(Clone, Debug, Default)]
pub struct ReplicaReport {
    /// The replica that it acts as.
    pub replica: u32,
    /// Its founding, or nothing if it has none or does not say.
    pub founding: String,
    /// Its view.
    pub view: u64,
    /// Whether it leads that view.
    pub is_primary: bool,
    /// Whether it is caught up in that view, as the primary or a backup.
    pub is_in_view: bool,
    /// Whether it is fetching what it has missed.
    pub is_catching_up: bool,
    /// Whether its ledger is in the loading phase, and so takes no payments.
    pub is_loading: bool,
    /// What is wrong with it. Empty if nothing is.
    pub trouble: String,
    /// The last position that it knows to be committed.
    pub commit: u64,
    /// Its stores, in the order of its settings.
    pub stores: Vec<StoreProgress>,
}

/// What one replica knows of one store.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoreProgress {
    /// Whether the store answers, and has all the history that it should.
    pub is_healthy: bool,
    /// The store has the log up to this position.
    pub uploaded: u64,
    /// How long the oldest entry that it lacks has been committed.
    pub lag_milliseconds: u64,
}

/// Whether the cluster takes payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// It has a primary, which knows no reason to refuse them.
    Serving,
    /// It refuses them, or has no primary.
    NotServing,
    /// The primary has not answered, and no replica says that anything is wrong.
    Unknown,
}

/// The state of a cluster, in figures and in two sentences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    /// Whether it takes payments.
    pub state: Service,
    /// How many more voters may fail before it stops. `None` unless a majority is known to vote.
    pub spare_replicas: Option<u32>,
    /// Those two, for a person.
    pub summary: String,
    /// How many committed entries no healthy store has. `None` if that is not known.
    pub restore_loses_entries: Option<u64>,
    /// The age of the oldest of those entries.
    pub restore_loses_milliseconds: Option<u64>,
    /// What a restore from the archive alone would lose, for a person.
    pub restore: String,
}

impl Verdict {
    /// The verdict on a cluster with this many seats, of which these replicas have answered.
    pub fn of(seats: u32, all: &[ReplicaReport]) -> Self {
        let in_views = all.iter().filter(|it| it.is_in_view);
        let lead = in_views.max_by_key(|it| (it.view, it.is_primary));
        let (state, spare_replicas, summary) = match lead {
            Some(primary) if primary.is_primary && !primary.trouble.starts_with(REFUSED) => {
                let (spare, summary) = margin(seats, primary, all);
                match primary.is_loading {
                    true => (Service::NotServing, spare, LOADING.into()),
                    false => (Service::Serving, spare, summary),
                }
            }
            _ => {
                let (state, summary) = stoppage(seats, lead, all);
                (state, None, summary)
            }
        };
        let (loss, restore) = match loss(lead, all) {
            Ok(loss) => (Some(loss), loss.describe()),
            Err(why) => (None, why.into()),
        };
        Self {
            state,
            spare_replicas,
            summary,
            restore_loses_entries: loss.map(|it| it.entries),
            restore_loses_milliseconds: loss.map(|it| it.milliseconds),
            restore,
        }
    }
}

/// How many voters the cluster of `primary` can spare. A voter that has not answered is not counted.
fn margin(seats: u32, primary: &ReplicaReport, all: &[ReplicaReport]) -> (Option<u32>, String) {
    let votes = |it: &&ReplicaReport| {
        let is_fit = it.is_in_view && !it.is_catching_up && it.trouble.is_empty();
        is_fit && it.replica < seats && it.view == primary.view && it.shares_ledger_with(primary)
    };
    let voters = BTreeSet::from_iter(all.iter().filter(votes).map(|it| it.replica)).len() as u32;
    let spare = voters.checked_sub(seats / 2 + 1);
    let summary = match spare {
        Some(0) => "serving, with no replica to spare".into(),
        Some(1) => "serving, with 1 replica to spare".into(),
        Some(spare) => format!("serving, with {spare} replicas to spare"),
        None => format!(
            "serving, the primary says, but only {voters} of {seats} replicas are known to be fit"
        ),
    };
    (spare, summary)
}

/// The state of a cluster in which no primary says that it serves.
fn stoppage(seats: u32, lead: Option<&ReplicaReport>, all: &[ReplicaReport]) -> (Service, String) {
    let mut troubles = lead.into_iter().chain(all).map(|it| &*it.trouble);
    let refusal = troubles.find_map(|it| it.strip_prefix(REFUSED));
    // What follows the first clause is advice.
    let reason = refusal.and_then(|it| it.split("; ").next());
    let seated = all.iter().filter(|it| it.replica < seats);
    let answered = BTreeSet::from_iter(seated.map(|it| it.replica)).len() as u32;
    let has_sound_backup = lead.is_some_and(|it| it.trouble.is_empty());
    match reason {
        _ if all.is_empty() => (Service::Unknown, "not known: no replica answered".into()),
        _ if has_sound_backup => (
            Service::Unknown,
            "not known: the primary did not answer".into(),
        ),
        Some(reason) => (Service::NotServing, format!("not serving: {reason}")),
        None if answered > seats / 2 => (
            Service::NotServing,
            "not serving: there is no primary".into(),
        ),
        None => (
            Service::Unknown,
            format!(
                "not known: only {answered} of {seats} replicas answered, and none is the primary"
            ),
        ),
    }
}

/// The committed entries that no healthy store has.
#[derive(Clone, Copy)]
struct Loss {
    uploaded: u64,
    entries: u64,
    milliseconds: u64,
}

/// What a restore from the best store would lose, or a sentence that says why there is no figure.
fn loss(lead: Option<&ReplicaReport>, all: &[ReplicaReport]) -> Result<Loss, &'static str> {
    // Outside a view, no replica knows where the committed log ends.
    let lead = lead
        .ok_or("what a restore would lose is not known; the plan of `mendlog restore` shows it")?;
    if lead.founding.parse().is_ok_and(Founding::is_rehearsal) {
        return Err("this is a rehearsal, and no restore would keep its entries");
    }
    let own = all.iter().filter(|it| it.shares_ledger_with(lead));
    let stores = own.clone().flat_map(|it| &it.stores);
    if stores.clone().next().is_none() {
        return Err("there is no archive, so nothing could be restored without the disks");
    }
    // Replicas take turns to upload, so the one that knows most is believed.
    let healthy = stores.filter(|it| it.is_healthy);
    let best = healthy.max_by_key(|it| (it.uploaded, it.lag_milliseconds));
    let best =
        best.ok_or("no store is known to be healthy, so a restore may not be possible now")?;
    // A plan gives the stores its log, but a replica counts that only once it has listed them.
    let is_restored = lead
        .founding
        .parse()
        .is_ok_and(|it: Founding| it.incarnation != 0);
    if is_restored && best.uploaded == 0 {
        return Err(
            "what a restore would lose is not known yet, since no store is known to have this incarnation's log",
        );
    }
    let commit = own.map(|it| it.commit).max().unwrap_or_default();
    let entries = commit.saturating_sub(best.uploaded);
    Ok(Loss {
        uploaded: best.uploaded,
        entries,
        milliseconds: if entries == 0 {
            0
        } else {
            best.lag_milliseconds
        },
    })
}

impl Loss {
    fn describe(self) -> String {
        let age = match self.milliseconds {
            ..120_000 => format!("{:.1} s", self.milliseconds as f64 / 1000.0),
            milliseconds => format!("{} min", milliseconds / 60_000),
        };
        let lost = match self.entries {
            0 => "nothing".into(),
            1 => format!("1 entry, from the last {age}"),
            entries => format!("{entries} entries, from the last {age}"),
        };
        let uploaded = self.uploaded;
        format!("a restore from the archive would lose {lost}, and end at position {uploaded}")
    }
}

impl ReplicaReport {
    /// Whether nothing shows the two to hold different ledgers.
    fn shares_ledger_with(&self, other: &Self) -> bool {
        self.founding == other.founding || self.founding.is_empty() || other.founding.is_empty()
    }
}

impl From<&api::GetStatusResponse> for ReplicaReport {
    fn from(status: &api::GetStatusResponse) -> Self {
        let store = |it: &api::StoreStatus| StoreProgress {
            is_healthy: it.health == "healthy",
            uploaded: it.uploaded_position,
            lag_milliseconds: it.lag_milliseconds,
        };
        let is_primary = status.role == api::Role::Primary;
        Self {
            replica: status.replica,
            founding: status.founding.clone(),
            view: status.view,
            is_primary,
            is_in_view: is_primary || status.role == api::Role::Backup,
            is_catching_up: status.catch_up.is_set(),
            is_loading: status.loading.is_set(),
            trouble: status.trouble.clone(),
            commit: status.commit_position,
            stores: status.archive.stores.iter().map(store).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six sound replicas at position 100, led by replica 0, with two stores that have everything.
    fn six() -> Vec<ReplicaReport> {
        let sound = |replica| ReplicaReport {
            replica,
            founding: "ours".into(),
            view: 3,
            is_primary: replica == 0,
            is_in_view: true,
            commit: 100,
            stores: vec![store(true, 100, 0); 2],
            ..ReplicaReport::default()
        };
        (0..6).map(sound).collect()
    }

    fn store(is_healthy: bool, uploaded: u64, lag_milliseconds: u64) -> StoreProgress {
        StoreProgress {
            is_healthy,
            uploaded,
            lag_milliseconds,
        }
    }

    #[test]
    fn each_way_in_which_a_backup_cannot_vote_costs_one_spare() {
        assert_eq!(
            Verdict::of(6, &six()).summary,
            "serving, with 2 replicas to spare"
        );
        let faults: [fn(&mut ReplicaReport); 7] = [
            |it| it.is_in_view = false,
            |it| it.is_catching_up = true,
            |it| it.trouble = "this replica acknowledges nothing".into(),
            |it| it.view = 2,
            |it| it.founding = "another".into(),
            // A standby, and a replica that two addresses lead to.
            |it| it.replica += 6,
            |it| it.replica = 1,
        ];
        for fault in faults {
            let mut all = six();
            fault(&mut all[5]);
            assert_eq!(Verdict::of(6, &all).spare_replicas, Some(1));
            fault(&mut all[4]);
            assert_eq!(
                Verdict::of(6, &all).summary,
                "serving, with no replica to spare"
            );
            fault(&mut all[3]);
            assert_eq!(Verdict::of(6, &all).spare_replicas, None);
        }
    }

    #[test]
    fn a_store_that_has_yet_to_be_listed_after_a_recovery_is_not_taken_for_empty() {
        let founding = Founding::recovered(mendlog_store::LedgerId(1), 1, 7, false);
        let mut all = six();
        for report in &mut all {
            report.founding = founding.to_string();
            report.stores = vec![store(true, 0, 0)];
        }
        assert_eq!(Verdict::of(6, &all).restore_loses_entries, None);
        all[3].stores = vec![store(true, 90, 0)];
        assert_eq!(Verdict::of(6, &all).restore_loses_entries, Some(10));
    }

    #[test]
    fn only_the_primary_of_the_latest_view_can_say_that_the_cluster_serves() {
        let state = |all: &[ReplicaReport]| Verdict::of(6, all).state;
        assert_eq!(state(&[]), Service::Unknown);
        assert_eq!(state(&six()[1..]), Service::Unknown);
        assert_eq!(state(&six()[..1]), Service::Serving);

        let mut deposed = six();
        deposed[0].view = 2;
        assert_eq!(state(&deposed), Service::Unknown);

        let mut choosing = six();
        choosing.iter_mut().for_each(|it| it.is_in_view = false);
        assert_eq!(state(&choosing), Service::NotServing);
        assert_eq!(state(&choosing[..3]), Service::Unknown);
        assert_eq!(Verdict::of(6, &choosing).restore_loses_entries, None);

        let mut halted = six();
        halted[4].trouble = format!("{REFUSED}this one is denied");
        assert_eq!(state(&halted), Service::Serving);
        halted[0].trouble = format!("{REFUSED}the disks are full; make room");
        assert_eq!(
            Verdict::of(6, &halted).summary,
            "not serving: the disks are full"
        );
    }

    #[test]
    fn a_restore_loses_what_the_best_healthy_store_lacks() {
        let with = |stores: &[StoreProgress]| {
            let mut all = six();
            all.iter_mut().for_each(|it| it.stores = stores.into());
            all[2].commit = 130;
            Verdict::of(6, &all)
        };
        let behind = with(&[store(true, 90, 9000), store(true, 120, 400)]);
        assert!(behind.restore.contains("10 entries, from the last 0.4 s"));
        let failing = with(&[store(true, 90, 600_000), store(false, 130, 0)]);
        assert!(failing.restore.contains("40 entries, from the last 10 min"));
        assert!(with(&[store(true, 130, 0)]).restore.contains("nothing"));
        assert_eq!(with(&[store(false, 130, 0)]).restore_loses_entries, None);
        assert!(with(&[]).restore.contains("no archive"));
    }
}
