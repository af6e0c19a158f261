//! Checks this build against the data directories and archives that earlier releases wrote, in
//! `testing/golden/`. A failure here means that an upgrade or a rollback would break. Fix the code,
//! and never the golden files.

mod contents;
mod dump;
mod host;
mod level_6;
mod level_7;
mod members;
mod migration;
mod script;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::MemoryBucket;
use mendlog_base::{Hash, Level, Position};
use mendlog_ledger::{AccountId, Operation, Outcome, Step, Transfer, TransferId, TransferKind};

use mendlog_offline::restore::{ArchiveCheck, Replay, Sequential};
use mendlog_state::{Entry, Found, Query, ReceiptOf};
use mendlog_store::{Disk, FileName, MemoryDisk};

use host::{FOUNDED_AT, Host};
use script::{OPEN_HOLD, finality, first_payment, from_bank, request, transfer};

/// The highest level that has golden files.
const RELEASED: Level = Level::V7;

/// A golden ledger: the data directory and archive that were written by the release that introduced
/// compatibility level `level`.
struct Golden {
    level: Level,
    disk: Arc<MemoryDisk>,
    bucket: Arc<MemoryBucket>,
}

impl Golden {
    fn path(level: Level, file: &str) -> PathBuf {
        format!(
            "{}/../../testing/golden/level-{level}/{file}",
            env!("CARGO_MANIFEST_DIR")
        )
        .into()
    }

    fn text(level: Level, file: &str) -> String {
        let text = std::fs::read_to_string(Self::path(level, file));
        text.unwrap_or_else(|_| panic!("level {level} has no {file}; see testing/golden/README.md"))
    }

    /// Loads the golden ledger of each released level.
    fn all() -> impl Iterator<Item = Self> {
        (Level::FIRST.0..=RELEASED.0).map(Level).map(Self::of)
    }

    fn of(level: Level) -> Self {
        Self {
            level,
            disk: dump::to_disk(&Self::text(level, "directory.txt")),
            bucket: dump::to_bucket(&Self::text(level, "archive.txt")),
        }
    }

    /// Loads those on which this build starts without a migration.
    fn served() -> impl Iterator<Item = Self> {
        let served = Self::all().filter(|it| it.level >= Level::OLDEST_SERVED);
        served.inspect(|it| host::found_anchor(it.level, &it.disk, &it.bucket))
    }

    /// Starts this build on the disk, with its wall clock an hour after the ledger's founding.
    fn start_as_it_is(&self) -> Host {
        let wall = FOUNDED_AT + Duration::from_secs(3600);
        Host::start(&self.disk, &self.bucket, Level::NEWEST, wall)
    }

    /// The same, after a migration if the ledger needs one.
    fn start(&self) -> Host {
        if self.level < Level::OLDEST_SERVED {
            return self.migrate();
        }
        host::found_anchor(self.level, &self.disk, &self.bucket);
        self.start_as_it_is()
    }

    /// A transfer with a new random ID. A migrated ledger takes one only from a sender that has searched
    /// for it, since a lower level may have forgotten it.
    fn checked(&self, transfer: Transfer) -> Transfer {
        Transfer {
            id_checked: self.level < Level::OLDEST_SERVED,
            ..transfer
        }
    }

    /// Asserts that the line of this ledger's `facts.txt` that starts with `name` continues with
    /// `value`.
    #[track_caller]
    fn expect(&self, name: &str, value: &str) {
        let facts = Self::text(self.level, "facts.txt");
        let expected = facts.lines().find_map(|line| line.strip_prefix(name));
        assert_eq!(
            expected.map(str::trim),
            Some(value),
            "{name} at level {}",
            self.level
        );
    }

    /// The position of the last entry that the release logged.
    fn end(&self) -> Position {
        let facts = Self::text(self.level, "facts.txt");
        Position(facts.split(' ').nth(1).unwrap().parse().unwrap())
    }

    /// A hash of every entry's receipt, and of the consistency proof from every size of the tree.
    fn proofs(&self) -> String {
        let mut host = Host::start(&self.disk, &self.bucket, Level::NEWEST, FOUNDED_AT);
        let status = host.replica.status();
        let first = status.receipts.first.unwrap();
        let mut text = String::new();
        for index in 0..=status.applied - first {
            let of = ReceiptOf::Position(first + index);
            let receipt = host.read(Query::Receipt {
                of,
                with_request: true,
            });
            let consistency = host.read(Query::Consistency {
                old_size: index + 1,
                through: None,
            });
            match (receipt, consistency) {
                (Found::Receipt(found), Found::Consistency(proof)) => {
                    text += &format!("{}{proof}", found.1)
                }
                other => panic!("leaf {index} has no proofs: {other:?}"),
            }
        }
        Hash::of(text.as_bytes()).to_string()
    }
}

/// Replays the whole archive. `Replay` fails unless it recomputes every archived segment index
/// and base checkpoint byte for byte. Returns the position and state hash at the end.
fn replay(bucket: &Arc<MemoryBucket>) -> String {
    let check = ArchiveCheck::open(&[bucket.clone() as _], None).unwrap();
    let scratch = Arc::new(MemoryDisk::default());
    let mut replay = Replay::start(&check, 0, scratch, 1, &Sequential).unwrap();
    for epoch in check.epochs() {
        assert_eq!(check.check_epoch(epoch, &Sequential).unwrap().missing, []);
        replay.replay_epoch(epoch, &Sequential).unwrap();
    }
    let end = replay.finish(&Sequential).unwrap();
    format!("{} {}", end.position, end.state_hash)
}

fn read_log(host: &mut Host) -> Vec<Entry> {
    let mut log = Vec::new();
    loop {
        let after = Position(log.len() as u64);
        match host.read(Query::Log { after, limit: 1000 }) {
            Found::Log { entries, .. } if entries.is_empty() => return log,
            Found::Log { entries, .. } => log.extend(entries),
            other => panic!("a read of the log found {other:?}"),
        }
    }
}

#[test]
fn a_golden_directory_verifies_and_starts_in_the_same_state() {
    for golden in Golden::all() {
        let verification = mendlog_offline::verify(golden.disk.clone()).unwrap();
        assert!(verification.damage.is_empty(), "{verification:?}");
    }
    for golden in Golden::served() {
        // Start with the clock at the time when the ledger was created. With a later clock the
        // replica could log a move of the ID window, which would change its state hash.
        let mut host = Host::start(&golden.disk, &golden.bucket, Level::NEWEST, FOUNDED_AT);
        golden.expect("state:", &host.state());
        assert_eq!(host.replica.status().level, golden.level);
    }
}

#[test]
fn a_golden_archive_replays_to_the_same_tables_and_state() {
    for golden in Golden::all() {
        golden.expect("state:", &replay(&golden.bucket));
    }
}

#[test]
fn a_golden_ledger_keeps_its_promises_and_its_level_as_it_grows() {
    for golden in Golden::all() {
        let mut host = golden.start();
        let log = read_log(&mut host);
        let is_first_payment = |entry: &&Entry| entry.request == Some(first_payment().id());
        let paid_at = log.iter().find(is_first_payment).unwrap().position;
        assert_eq!(host.write(first_payment()).first, paid_at);

        let hold = TransferId(OPEN_HOLD);
        let late = from_bank(
            300,
            &[
                transfer(213, TransferKind::Immediate),
                golden.checked(transfer(300, TransferKind::Post { hold })),
            ],
        );
        assert_eq!(
            *host.write(late).outcomes,
            [Outcome::DuplicateId, Outcome::Accepted]
        );
        let statement = Query::Statement {
            account: AccountId(1),
            before: None,
            limit: 100,
        };
        let Found::Statement(account, ..) = host.read(statement) else {
            panic!("account 1 has no statement");
        };
        assert_eq!((account.balance, account.held), (-226, 0));

        // Until the compatibility level is raised, this build may write only the kinds of table
        // that the golden ledger already has.
        let kinds = table_kinds(&golden.disk);
        for id in 301..330 {
            host.write(from_bank(
                id,
                &[golden.checked(transfer(id, TransferKind::Immediate))],
            ));
        }
        host.run_for(Duration::from_secs(30));
        if golden.level >= Level::OLDEST_SERVED {
            assert_eq!(table_kinds(&golden.disk), kinds);
            assert_eq!(host.replica.status().required_level, golden.level);
        }
        assert_eq!(replay(&golden.bucket), host.state());
    }
}

#[test]
fn a_golden_ledger_gives_the_same_receipts_and_consistency_proofs() {
    for golden in Golden::served() {
        golden.expect("proofs:", &golden.proofs());
    }
}

#[test]
fn a_migrated_ledger_proves_every_old_entry_and_every_old_root() {
    let migrated = Level::RECEIPTS..Level::OLDEST_SERVED;
    for golden in Golden::all().filter(|it| migrated.contains(&it.level)) {
        contents::assert_proofs_hold(&mut golden.start(), golden.end());
    }
}

#[test]
fn a_golden_ledger_keeps_its_firm_holds_attachments_and_roles() {
    for golden in Golden::all().filter(|golden| golden.level >= Level::V4) {
        let mut kinds = BTreeSet::from([1, 2, 3, 4, 5, 6, 8, 9]);
        kinds.extend((golden.level >= Level::V6).then_some(10));
        assert_eq!(table_kinds(&golden.disk), kinds);
        let mut host = golden.start();
        let log = read_log(&mut host);
        let hold = log.iter().find(|it| !it.attachment().is_empty()).unwrap();
        assert_eq!(hold.attachment(), finality::attachment());
        assert_eq!(hold.reference(), finality::LONG_REFERENCE);

        let hold = TransferId(finality::OPEN_FIRM_HOLD);
        let post = [golden.checked(finality::payment(400, TransferKind::Post { hold }))];
        let plain = [golden.checked(finality::payment(401, TransferKind::Immediate))];
        for (request, outcome) in [
            (
                request(finality::PAYER, 400, &post, []),
                Outcome::NotPermitted,
            ),
            (request(finality::PAYEE, 400, &post, []), Outcome::Accepted),
            (
                request(finality::PAYER, 401, &plain, []),
                Outcome::CounterpartyUnavailable,
            ),
        ] {
            assert_eq!(*host.write(request).outcomes, [outcome]);
        }

        assert_eq!(
            *host.replica.denials().subjects(),
            finality::denied().into()
        );
        let Found::Approvals(approvals, _) = host.read(Query::Approvals) else {
            panic!("that is not the list of proposals");
        };
        let proposals: Vec<_> = approvals.proposals().map(|it| it.position).collect();
        if golden.level < Level::OLDEST_SERVED {
            assert_eq!(proposals, [], "a plan closes every proposal");
            continue;
        }
        let [open] = proposals[..] else {
            panic!("the open proposals are {proposals:?}");
        };
        for (number, step, outcome) in [
            (1000, Step::Alone, Outcome::NeedsApproval),
            (1001, finality::approval(open), Outcome::Accepted),
        ] {
            assert_eq!(
                *host.write(finality::raise_overdraft(number, step)).outcomes,
                [outcome]
            );
        }
    }
}

fn table_kinds(disk: &MemoryDisk) -> BTreeSet<u8> {
    let files = disk.list().unwrap().into_iter();
    let kinds = files.filter_map(|file| match file {
        FileName::Table(name) => Some(name.kind as u8),
        _ => None,
    });
    kinds.collect()
}

#[test]
fn the_first_golden_ledger_has_every_kind_of_table_and_entry_of_its_level() {
    let golden = Golden::all().next().unwrap();
    assert_eq!(table_kinds(&golden.disk), [1, 2, 3, 4, 5, 6, 8].into());
    let code = |operation: Operation| {
        let mut bytes = Vec::new();
        operation.encode(&mut bytes);
        match operation {
            Operation::Control(_) => (bytes[0], bytes[1]),
            _ => (bytes[0] & 7, 0),
        }
    };
    let mut log = read_log(&mut golden.start());
    log.truncate(golden.end().0 as usize);
    let logged: BTreeSet<_> = log
        .iter()
        .filter_map(|entry| Some(code(entry.result?.0)))
        .collect();
    let controls = [0, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16].map(|kind| (6, kind));
    assert_eq!(
        logged,
        (0..=7).map(|kind| (kind, 0)).chain(controls).collect()
    );
}

/// Without its golden files, a release's formats would bind no later one.
#[test]
fn the_newest_level_has_golden_files() {
    assert_eq!(RELEASED, Level::NEWEST, "see testing/golden/README.md");
}

#[test]
#[ignore = "it writes the golden files of a new level"]
fn write_the_golden_ledger_of_the_newest_level() {
    let level = Level::NEWEST;
    let folder = Golden::path(level, "");
    std::fs::create_dir(folder)
        .expect("this level already has golden files, which must not change");
    let write = |file: &str, text: String| std::fs::write(Golden::path(level, file), text).unwrap();

    let (disk, bucket) = script::run();
    write("directory.txt", dump::of_disk(&disk));
    write("archive.txt", dump::of_bucket(&bucket));
    let golden = Golden {
        level,
        disk,
        bucket,
    };
    let state = replay(&golden.bucket);
    let proofs = golden.proofs();
    let mut host = Host::start(&golden.disk, &golden.bucket, level, FOUNDED_AT);
    let end = host.replica.status().applied;
    let entries = contents::entries(&mut host, end, true);
    let balances = contents::balances(&mut host);
    write(
        "facts.txt",
        format!(
            "state: {state}\nproofs: {proofs}\nentries: {end} {entries}\nbalances: {balances}\n"
        ),
    );
    members::record(write);
}
