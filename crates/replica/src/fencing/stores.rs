//! Works out, from all the replicas' answers, which stores a cold start is still waiting for.

use mendlog_archive::{BucketId, Home};

use crate::message::{Verdict, Whereabouts};

/// What the log says about the archive's stores.
pub(crate) struct Recorded {
    /// The name and ID of each store that the log records.
    pub stores: Vec<(String, BucketId)>,
    /// Whether a store that is not among them can be taken to have held nothing. It cannot at a
    /// level that records no stores, unless the log is empty.
    pub is_complete: bool,
}

impl Recorded {
    /// Whether one replica's answers include that of the store with this record.
    ///
    /// A store that began as a copy of another has its ID. So answers under unrecorded names count only
    /// if there is one for each record with that ID that has none under its own.
    fn is_answered(&self, name: &str, id: BucketId, answers: &[(String, Verdict)]) -> bool {
        let with_id = || answers.iter().filter(|it| it.1.id() == Some(id));
        let records = self.stores.iter().filter(|it| it.1 == id);
        // A twin that this replica has under its recorded name is not the one that answered.
        let is_known_silent = |twin: &str| {
            twin != name
                && answers
                    .iter()
                    .any(|it| it.0 == twin && it.1.id() != Some(id))
        };
        with_id().any(|it| it.0 == name)
            || with_id().count() >= records.filter(|it| !is_known_silent(&it.0)).count()
    }
}

/// A store that has given no answer that counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Awaited {
    pub name: String,
    /// The most telling of the answers that it has given.
    pub verdict: Option<Verdict>,
}

impl Awaited {
    /// What is wrong with the store, and what would settle that.
    pub fn problem(&self) -> &'static str {
        match self.verdict {
            None => {
                "is recorded in the log, but no replica was started with it; add it to --archive, or if it is gone, waive it and then run `mendlog archive drop`"
            }
            Some(Verdict::Asking | Verdict::Uncompared | Verdict::Failing) => {
                "has not answered, or cannot be read; bring it back"
            }
            Some(Verdict::Empty) => {
                "is empty, and may have held this ledger; check that it is mounted"
            }
            Some(Verdict::Foreign) => {
                "holds another ledger; check --archive, and which disks are mounted"
            }
            Some(Verdict::Unidentified) => {
                "has lost its identity, and perhaps more; put its objects back"
            }
            Some(Verdict::Unrecorded) => {
                "has not confirmed where a majority of the replicas listen, so a restore could take them for \
                 stopped; let them reach it and write to it"
            }
            Some(Verdict::Agrees(_) | Verdict::Checked { .. } | Verdict::Contradicts(_)) => {
                "is not the store that the log records, so it has been emptied or replaced; check --archive"
            }
        }
    }
}

/// The stores that have neither answered nor been waived. `answers` has one list for each replica.
///
/// A store need answer only one replica. Replicas may know one store by different names, so the
/// settings are satisfied once all the stores of one replica are, unless another has more stores.
/// A contradiction is an answer: the caller deals with it.
pub(super) fn awaited(
    answers: &[&[(String, Verdict)]],
    recorded: &Recorded,
    waived: &[String],
) -> Vec<Awaited> {
    let all = || answers.iter().copied().flatten();
    let verdicts =
        |name: &str| -> Vec<Verdict> { all().filter(|it| it.0 == name).map(|it| it.1).collect() };
    let is_settled = |name: &String| {
        let verdicts = verdicts(name);
        // One replica's bare mount point must not speak for a store that another is still reading.
        let is_only_empty = verdicts.contains(&Verdict::Empty)
            && verdicts
                .iter()
                .all(|it| matches!(it, Verdict::Empty | Verdict::Failing));
        waived.contains(name)
            || verdicts.iter().any(|&it| it.id().is_some())
            || is_only_empty && recorded.is_complete
    };
    let most = answers.iter().map(|it| it.len()).max().unwrap_or(0);
    let fullest = answers.iter().filter(|it| it.len() == most);
    let unsettled = fullest.map(|stores| {
        let names = stores.iter().map(|it| &it.0);
        names.filter(|name| !is_settled(name)).collect::<Vec<_>>()
    });
    let mut names = unsettled.min_by_key(Vec::len).unwrap_or_default();

    for (name, id) in &recorded.stores {
        let has_answered = answers.iter().any(|it| recorded.is_answered(name, *id, it));
        if !has_answered && !waived.contains(name) && !names.contains(&name) {
            names.push(name);
        }
    }
    let describe = |name: &String| Awaited {
        name: name.clone(),
        verdict: verdicts(name).into_iter().max_by_key(|it| match it {
            Verdict::Asking | Verdict::Uncompared => 0,
            Verdict::Failing => 1,
            _ => 2,
        }),
    };
    names.into_iter().map(describe).collect()
}

/// A store that may know a replica only by addresses that it has left, given that replica's `own`
/// answers. That is one that would not record a move, or else any, if only other replicas are answered.
pub(super) fn unaware(
    own: &[(String, Verdict)],
    all: &[&[(String, Verdict)]],
    waived: &[String],
) -> Option<Awaited> {
    let counts = |it: &&(String, Verdict)| !waived.contains(&it.0);
    let own = || own.iter().filter(counts);
    let mut all = all.iter().copied().flatten().filter(counts);
    let is_located = own().any(|it| it.1.id().is_some() || it.1 == Verdict::Uncompared);
    let is_left_out = !is_located && all.any(|it| it.1.id().is_some());
    let refusal = own().find(|it| it.1 == Verdict::Unrecorded);
    // A replica that must move makes no claim while another of its stores fails.
    let failing = own().find(|it| matches!(it.1, Verdict::Failing | Verdict::Empty));
    let refusal = refusal.map(|it| failing.unwrap_or(it));
    let (name, _) = refusal.or(own().next().filter(|_| is_left_out))?;
    Some(Awaited {
        name: name.clone(),
        verdict: Some(Verdict::Unrecorded),
    })
}

/// Whether a replica's `own` answers show that it is at home in every store that it can read.
pub(super) fn is_at_home(own: &[(String, Verdict)], waived: &[String]) -> bool {
    let mut verdicts = own
        .iter()
        .filter(|it| !waived.contains(&it.0))
        .map(|it| it.1);
    verdicts
        .clone()
        .any(|it| matches!(it, Verdict::Agrees(_) | Verdict::Uncompared))
        && verdicts.all(|it| !matches!(it, Verdict::Asking | Verdict::Unrecorded))
}

/// A store in which one of the `readers` has found that another disk has taken the place of `whose`.
pub(super) fn displacing<'a>(
    whose: &Whereabouts,
    readers: impl Iterator<Item = &'a Whereabouts>,
) -> Option<&'a str> {
    let place = whose.place.as_ref()?;
    let displaces = |it: &Home| {
        it.place.addresses.replica == place.addresses.replica
            && !it.place.matches(place)
            && !whose.tokens.contains(&it.token)
    };
    let mut stores = readers.flat_map(|it| &it.homes);
    stores
        .find(|it| it.1.iter().any(displaces))
        .map(|it| it.0.as_str())
}

/// An empty store that is not waived, unless some replica is at home in a store.
pub(super) fn unclaimed(all: &[&[(String, Verdict)]], waived: &[String]) -> Option<Awaited> {
    let mut all = all
        .iter()
        .copied()
        .flatten()
        .filter(|it| !waived.contains(&it.0));
    let (name, _) = all.clone().find(|it| it.1 == Verdict::Empty)?;
    all.all(|it| it.1.id().is_none()).then(|| Awaited {
        name: name.clone(),
        verdict: Some(Verdict::Unrecorded),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `replicas` is like "a=1 b=down; a=empty b=2", and `recorded` like "a=1 b=2".
    fn awaited_names(replicas: &str, recorded: Option<&str>, waived: &str) -> String {
        let parse = |text: &str| -> Vec<(String, Verdict)> {
            let pairs = text
                .split_whitespace()
                .map(|it| it.split_once('=').unwrap());
            let verdict = |word: &str| match word {
                "asking" => Verdict::Asking,
                "uncompared" => Verdict::Uncompared,
                "down" => Verdict::Failing,
                "empty" => Verdict::Empty,
                "foreign" => Verdict::Foreign,
                id => Verdict::Agrees(BucketId(id.parse().unwrap())),
            };
            pairs
                .map(|(name, word)| (name.to_owned(), verdict(word)))
                .collect()
        };
        let answers: Vec<_> = replicas.split(';').map(parse).collect();
        let answers: Vec<_> = answers.iter().map(Vec::as_slice).collect();
        let stores = parse(recorded.unwrap_or_default()).into_iter();
        let recorded = Recorded {
            stores: stores.map(|(name, it)| (name, it.id().unwrap())).collect(),
            is_complete: recorded.is_some(),
        };
        let awaited = awaited(&answers, &recorded, &[waived.to_owned()]);
        awaited.into_iter().map(|it| it.name).collect()
    }

    #[test]
    fn a_replica_that_cannot_compare_the_log_is_located_but_vouches_for_nothing() {
        let [behind, sound] =
            [Verdict::Uncompared, Verdict::Agrees(BucketId(1))].map(|it| [("a".to_owned(), it)]);
        assert_eq!(unaware(&behind, &[&behind, &sound], &[]), None);
        assert_eq!(awaited_names("a=uncompared; a=empty", Some(""), ""), "a");
    }

    #[test]
    fn every_named_or_recorded_store_must_answer_some_replica_or_be_waived() {
        for (replicas, recorded, waived, expected) in [
            (";", Some(""), "", ""),
            ("a=1 b=down; a=down b=2", Some("a=1 b=2"), "", ""),
            ("a=1 b=down; b=down a=1", None, "", "b"),
            ("a=1 b=down", Some("a=1 b=2"), "b", ""),
            ("a=down b=down", Some("a=1 b=2"), "b", "a"),
            ("; a=down", None, "", "a"),
            ("a=1; a=1 b=down", None, "", "b"),
            (";", Some("a=1"), "", "a"),
            ("x=1; y=down", Some("a=1"), "", ""),
            ("a=empty", Some("a=1"), "", "a"),
            ("a=empty", None, "", "a"),
            ("a=1 b=empty", Some("a=1"), "", ""),
            ("a=empty; a=asking", Some(""), "", "a"),
            ("a=7", Some("a=1"), "", "a"),
            ("a=foreign", Some(""), "", "a"),
            ("a=1", Some("a=1 b=1"), "", "b"),
            ("a=1 b=empty; x=1 b=empty", Some("a=1 b=1"), "", "b"),
            ("x=1 b=down", Some("a=1 b=1"), "b", ""),
            ("x=1 y=1", Some("a=1 b=1"), "", ""),
        ] {
            let awaited = awaited_names(replicas, recorded, waived);
            assert_eq!(awaited, expected, "{replicas:?}, {recorded:?}, {waived:?}");
        }
    }
}
