//! Records what one real replica writes to its superblock and its log.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{Head, Level, ReplicaId, View};
use mendlog_ledger::{KeySeed, Operation};
use mendlog_replica::{Config, FixedKey, HashSeed, RecordedLog};
use mendlog_sim::{Cluster, Setup, account, is_superblock, millis, transfer};
use mendlog_store::{BLOCK_SIZE, Block, EndMark, FileName, LogBlock, superblock};

/// The replica whose writes are recorded.
const ME: u8 = 2;
/// The length of a log file, which is small so that the history crosses into a second file.
pub const FILE_BLOCKS: usize = 8;
const FILES: usize = 3;
/// Where a sector of the stamp has its sequence number.
const SEQUENCE: usize = 25;

/// A block of the disk: one of [`OUTSIDE_LOG`], or else log block `place - LOG`.
pub type Place = usize;
/// The six slots, pair by pair, the stamp, and a block of the superblock's file that is not in use.
const OUTSIDE_LOG: [(FileName, u64); 8] = [
    (FileName::Superblock, 0),
    (FileName::Superblock, 256),
    (FileName::Superblock, 1),
    (FileName::Superblock, 257),
    (FileName::SpareSuperblock, 0),
    (FileName::SpareSuperblock, 256),
    superblock::STAMP,
    (FileName::Superblock, 2),
];
pub const SLOTS: usize = 6;
pub const STAMP: Place = SLOTS;
pub const LOG: Place = OUTSIDE_LOG.len();
pub const PLACES: usize = LOG + FILES * FILE_BLOCKS;

pub fn place(file: FileName, block: u64) -> Option<Place> {
    let FileName::LogFile(number) = file else {
        return OUTSIDE_LOG.iter().position(|it| *it == (file, block));
    };
    let place = LOG + number as usize * FILE_BLOCKS + block as usize;
    (place < PLACES && (block as usize) < FILE_BLOCKS).then_some(place)
}

pub fn location(place: Place) -> (FileName, u64) {
    let in_log = |it| {
        let file = FileName::LogFile((it / FILE_BLOCKS) as u64);
        (file, (it % FILE_BLOCKS) as u64)
    };
    place
        .checked_sub(LOG)
        .map_or_else(|| OUTSIDE_LOG[place], in_log)
}

pub fn name(place: Place) -> String {
    match place {
        ..SLOTS => format!("{} slot {}", ["even", "odd", "spare"][place / 2], place % 2),
        STAMP => "the stamp".into(),
        _ if place < LOG => "free space".into(),
        _ => format!("log block {}", place - LOG),
    }
}

/// A block that the replica wrote.
pub struct Content {
    pub bytes: Bytes,
    /// Where it belongs.
    pub home: Place,
    /// The step that wrote it.
    pub step: usize,
    /// If it is a superblock, its sequence number.
    pub sequence: Option<u64>,
    /// If it is a stamp, its sequence number.
    pub stamp: Option<u64>,
    pub log_block: Option<LogBlock>,
    pub end_mark: Option<EndMark>,
}

/// One call that writes consecutive blocks.
pub struct Write {
    pub step: usize,
    /// Indexes into [`History::contents`].
    pub contents: Vec<u8>,
}

/// The writes of one replica. A *step* is the writes that one flush made durable.
pub struct History {
    pub config: Config,
    /// Content 0 is a block of zeros.
    pub contents: Vec<Content>,
    pub writes: Vec<Write>,
    pub steps: usize,
    /// The last step of founding the cluster, after which the faults begin.
    founded: usize,
}

/// Starts six replicas, led by replica 0, whose disks keep a journal of their writes.
pub fn journaled_cluster(mut setup: Setup) -> Cluster {
    setup.geometry.log_file_blocks = FILE_BLOCKS as u32;
    let mut cluster = Cluster::formatted(setup);
    cluster.tamper(0..6, |drive| drive.journal = Some(vec![Vec::new()]));
    let accounts = (1..=4).map(|id| Operation::Account(account(id)));
    cluster.nominate(0).start(0..6).commit_all(accounts);
    cluster.heal().run_for(millis(300));
    cluster
}

/// About a hundred payments fill a block.
pub fn payments(count: usize) -> impl Iterator<Item = Operation> {
    (0..count).map(|_| Operation::Transfer(transfer(1, 2, 1)))
}

impl History {
    /// Takes a backup through batches, two view changes and a restart.
    pub fn record() -> Self {
        let mut cluster = journaled_cluster(Setup::of(6));
        let founded = Self::of(&cluster, ME).steps - 1;

        // A batch of one block, one of two, and a superblock that has only a new commit point.
        cluster.commit_all(payments(1));
        cluster.settle().commit_all(payments(150));
        cluster.run_for(millis(300));
        // A view change, which truncates a batch that only this replica got.
        cluster.write_uncommitted(0, [ME], transfer(1, 2, 1));
        cluster
            .crash([0])
            .repartition([ME])
            .nominate(1)
            .run_until_leading(1);
        cluster.heal().run_until_caught_up(ME).run_for(millis(300));
        // The new view overwrites that batch, and fills the file with a batch of three blocks.
        cluster.commit_all(payments(1));
        cluster.settle().commit_all(payments(250));
        // A view change for which this replica's promise is needed, and a batch in a new file.
        cluster.settle().crash([1]).nominate(3).run_until_leading(3);
        cluster.heal().settle().commit_all(payments(1));
        // A restart.
        cluster.start([0, 1]).assert_converges().reboot([ME]);
        cluster.run_until_caught_up(ME).commit_all(payments(1));
        cluster.settle();
        Self {
            founded,
            ..Self::of(&cluster, ME)
        }
    }

    /// What a replica has written so far.
    pub fn of(cluster: &Cluster, replica: u8) -> Self {
        let setup = &cluster.world.setup;
        let config = Config {
            cluster: setup.cluster(),
            expected_founding: None,
            watermark: Default::default(),
            machine: None,
            environment: 0,
            me: ReplicaId(replica),
            tuning: setup.tuning.clone(),
            archive: Default::default(),
            key_seed: KeySeed([0; 32]),
            uptime: None,
            hash_seed: HashSeed(1),
            receipt_key: Arc::new(FixedKey([0; 32])),
            offered: Level::NEWEST,
        };
        let mut steps = cluster.world.drive(config.me).journal.clone().unwrap();
        for step in &mut steps {
            step.retain(|it| is_superblock(it.file) || matches!(it.file, FileName::LogFile(_)));
        }
        steps.retain(|step| !step.is_empty());
        let mut history = Self {
            config,
            contents: vec![Content::new(vec![0; BLOCK_SIZE].into(), PLACES, 0)],
            writes: Vec::new(),
            steps: steps.len(),
            founded: 0,
        };
        for (step, extents) in steps.into_iter().enumerate() {
            for extent in extents {
                let mut contents = Vec::new();
                for (bytes, block) in extent.blocks.into_iter().zip(extent.first_block..) {
                    contents.push(history.contents.len().try_into().unwrap());
                    let home = place(extent.file, block).unwrap();
                    history.contents.push(Content::new(bytes, home, step));
                }
                history.writes.push(Write { step, contents });
            }
        }
        history
    }

    /// The steps after which the replica may crash.
    pub fn crash_points(&self) -> std::ops::Range<usize> {
        self.founded..self.steps
    }

    pub fn content(&self, content: u8) -> &Content {
        &self.contents[usize::from(content)]
    }

    pub fn written_in(&self, step: usize) -> impl Iterator<Item = &Content> + Clone {
        self.contents[1..].iter().filter(move |it| it.step == step)
    }

    /// The place after the last one that has been written by this step.
    pub fn written_end(&self, step: usize) -> Place {
        let written = self.contents[1..].iter().filter(|it| it.step <= step);
        written.map(|it| it.home + 1).max().unwrap()
    }

    /// The last superblock that was finished by this step. A version ends in the main file.
    pub fn finished(&self, step: usize) -> Option<&Content> {
        self.contents
            .iter()
            .rfind(|it| it.step <= step && it.home < 4)
    }

    /// What the replica may have promised and acknowledged after this step.
    pub fn owed(&self, step: usize) -> RecordedLog {
        RecordedLog::decode(&self.finished(step).unwrap().bytes).unwrap()
    }

    /// The shortest log of a view that has at least this many blocks. Logs end with whole batches.
    pub fn whole_batches(&self, log_view: View, blocks: u64) -> u64 {
        let ends = self.contents.iter().filter_map(|it| it.log_block.as_ref());
        let ends = ends.filter(|it| it.ends_batch() && it.stamp().view == log_view);
        let ends = ends.map(|it| it.head().blocks).filter(|&it| it >= blocks);
        ends.min().unwrap_or(blocks)
    }

    /// Whether a log with this head ever belonged to this view.
    pub fn is_true_head(&self, log_view: View, head: Head) -> bool {
        self.contents.iter().any(|it| match &it.log_block {
            Some(it) => it.ends_batch() && (it.stamp().view, it.head()) == (log_view, head),
            None => it
                .recorded()
                .is_some_and(|it| (it.log_view, it.head) == (log_view, head)),
        })
    }
}

impl Content {
    fn new(bytes: Bytes, home: Place, step: usize) -> Self {
        let block = Block::verify_block_or_mark(bytes.clone()).ok();
        Self {
            end_mark: block.as_ref().and_then(EndMark::parse),
            sequence: superblock::decode_first_copy(&bytes).map(|it| it.sequence),
            stamp: (home == STAMP)
                .then(|| u64::from_le_bytes(*bytes[SEQUENCE..].first_chunk().unwrap())),
            log_block: block.and_then(LogBlock::parse),
            bytes,
            home,
            step,
        }
    }

    /// How many blocks this shows the log to have had, and in which view.
    pub fn reach(&self) -> Option<(View, u64)> {
        let of_block = |it: &LogBlock| {
            let rest = u64::from(!it.ends_batch());
            (it.stamp().view, it.head().blocks + rest)
        };
        let of_mark = self.end_mark.map(|it| (it.view, it.blocks));
        self.log_block.as_ref().map(of_block).or(of_mark)
    }

    pub fn recorded(&self) -> Option<RecordedLog> {
        self.sequence.and_then(|_| RecordedLog::decode(&self.bytes))
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for step in self.crash_points() {
            let places: Vec<_> = self.written_in(step).map(|it| name(it.home)).collect();
            write!(f, "step {step}: {}", places.join(", "))?;
            let first = self.written_in(step).next().unwrap();
            if let Some((sequence, it)) = first.sequence.zip(first.recorded()) {
                let (view, log_view, blocks) = (it.view, it.log_view, it.head.blocks);
                write!(
                    f,
                    ": version {sequence}, view {view}, log view {log_view}, {blocks} blocks"
                )?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
