//! Works out, from all the replicas' answers, which stores a cold start is still waiting for.

use mendlog_archive::BucketId;
use mendlog_replica_api::message::Verdict;

/// The name of each store in one replica's settings, with its answer about the log.
pub(super) type Answers = [(String, Verdict)];

/// What the log says about the archive's stores.
pub(crate) struct Recorded {
    /// The name and ID of each store that the log records.
    pub stores: Vec<(String, BucketId)>,
    /// Whether a store that is not among them can be taken to have held nothing. It cannot if the
    /// log records none, since the disks may be from before it was added.
    pub is_complete: bool,
}

impl Recorded {
    /// Whether the log records a store with this name, or with this ID.
    pub(super) fn has(&self, name: &str, id: Option<BucketId>) -> bool {
        self.stores
            .iter()
            .any(|it| it.0 == name || Some(it.1) == id)
    }

    /// Whether one replica's answers include that of the store with this record.
    ///
    /// A store that began as a copy of another has its ID. So answers under unrecorded names count only
    /// if there is one for each record with that ID that has none under its own.
    fn is_answered(&self, name: &str, id: BucketId, answers: &Answers) -> bool {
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
                "is recorded in the log, but no replica was started with it; add it to --archive"
            }
            Some(
                Verdict::Asking | Verdict::Uncompared | Verdict::Unrecorded | Verdict::Failing,
            ) => "has not answered, or cannot be read; bring it back",
            Some(Verdict::Empty) => {
                "is empty, and may have held this ledger; check that it is mounted"
            }
            Some(Verdict::Foreign) => {
                "holds another ledger; check --archive, and which disks are mounted"
            }
            Some(Verdict::Unidentified) => {
                "has lost its identity, and perhaps more; put its objects back"
            }
            Some(Verdict::Agrees(_) | Verdict::Checked { .. } | Verdict::Contradicts(_)) => {
                "is not the store that the log records, so it has been emptied or replaced; check --archive"
            }
        }
    }
}

/// The stores that have neither answered nor been declared lost. `answers` has one list for each replica.
///
/// A store need answer only one replica. Replicas may know one store by different names, so the
/// settings are satisfied once all the stores of one replica are, unless another has more stores.
/// A contradiction is an answer: the caller deals with it.
pub(super) fn awaited(answers: &[&Answers], recorded: &Recorded, lost: &[String]) -> Vec<Awaited> {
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
        lost.contains(name)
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
        if !has_answered && !lost.contains(name) && !names.contains(&name) {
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

/// Whether a store agrees with the log in a `peer`'s answers, and does not at that URL in one's `own`.
pub(super) fn reaches_more(peer: &Answers, own: &Answers) -> bool {
    let agrees = |it: &&(String, Verdict)| matches!(it.1, Verdict::Agrees(_));
    let mut theirs = peer.iter().filter(agrees);
    theirs.any(|it| own.iter().filter(agrees).all(|own| own.0 != it.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `replicas` is like "a=1 b=down; a=empty b=2", and `recorded` like "a=1 b=2".
    fn awaited_names(replicas: &str, recorded: Option<&str>, lost: &str) -> String {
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
        let awaited = awaited(&answers, &recorded, &[lost.to_owned()]);
        awaited.into_iter().map(|it| it.name).collect()
    }

    #[test]
    fn every_named_or_recorded_store_must_answer_some_replica_or_be_lost() {
        for (replicas, recorded, lost, expected) in [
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
            ("a=uncompared; a=empty", Some(""), "", "a"),
            ("a=7", Some("a=1"), "", "a"),
            ("a=foreign", Some(""), "", "a"),
            ("a=1", Some("a=1 b=1"), "", "b"),
            ("a=1 b=empty; x=1 b=empty", Some("a=1 b=1"), "", "b"),
            ("x=1 b=down", Some("a=1 b=1"), "b", ""),
            ("x=1 y=1", Some("a=1 b=1"), "", ""),
        ] {
            let awaited = awaited_names(replicas, recorded, lost);
            assert_eq!(awaited, expected, "{replicas:?}, {recorded:?}, {lost:?}");
        }
    }
}
