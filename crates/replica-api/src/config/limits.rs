//! The limits that no setting changes.

use std::time::Duration;

// Limits for failure detection, and for deciding when a primary should resign.

/// How many times a peer must stall before the timeout is extended. In a rolling restart, each link
/// is interrupted twice, once by each of its ends. The value is above two so that a rolling restart
/// does not extend the timeout.
pub const STALLS_FOR_EXTRA_TIMEOUT: usize = 4;
/// How many false alarms (a primary that was briefly silent, but alive) it takes to lengthen the
/// wait before a primary is suspected. One false alarm alone is not evidence that more will follow.
pub const FALSE_ALARMS_TO_BACK_OFF: usize = 2;
/// How many round trips a view change takes: one for the pre-vote, two for the view change's two
/// rounds, and one to install the view.
pub const VIEW_CHANGE_ROUND_TRIPS: u32 = 4;
/// A candidate abandons its view change if its own disk or links stall its fetch of the log for
/// this many step timeouts (the time allowed for one step of a view change).
pub const FETCH_STALL_STEPS: u32 = 2;
/// A flush is late if it ends this long after its batch was committed by other replicas.
pub const SLOW_DISK_LATENESS: Duration = Duration::from_millis(10);
/// A disk is slow if every flush has been late for this long.
pub const SLOW_DISK_PERIOD: Duration = Duration::from_secs(1);
/// A primary's links first count as lossy once the gossip periods with lost batches outnumber those
/// without by this many. Each time that they do, the threshold is multiplied by four.
pub const LOSSY_LINK_PERIODS: u32 = 16;
/// After this many gossip periods in a row without lost batches, earlier losses are forgotten.
pub const LOSSY_LINK_MEMORY_PERIODS: u32 = 1024;

// Limits on the replicas' clocks. See `docs/design/time.md`.

/// The cluster computes a lower and an upper bound on the true time. If the bounds are further
/// apart than this, holds wait, and the upper bound is not used as a timestamp. So a timestamp in
/// the log is never more than this far ahead of the true time.
pub const MAX_CLOCK_UNCERTAINTY: Duration = Duration::from_secs(2);
/// An `AllowDates` entry reaches twice this far beyond the date that called for it, and the next is
/// logged when this much is left. So a stream of payments waits for only the first.
pub const DATE_ALLOWANCE_MARGIN: Duration = Duration::from_secs(300);
/// The primary logs an entry for the sake of a read by time only if the log's time is this far behind.
/// So a busy ledger logs none, and readers cannot fill the disks.
pub const TIME_MARK_INTERVAL: Duration = Duration::from_millis(500);
/// How often the lower bound is noted on the disk while any hold is open. After a power cut, the
/// noted bound may be this old.
pub const TIME_NOTE_PERIOD_WITH_HOLDS: Duration = Duration::from_secs(5);
/// How often it is noted otherwise, when only the check of dates needs it.
pub const TIME_NOTE_PERIOD: Duration = Duration::from_secs(600);
/// The furthest that the clocks may move the cluster's time at once without the operator's word.
pub const MAX_UNCONFIRMED_LEAP: Duration = Duration::from_secs(24 * 3600);
/// Correct clocks are assumed to differ by less than this.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);
/// A replica believes a larger forward step of its own clock only once other clocks confirm it. A
/// step that is believed can expire holds this much early, and stop the log's time for as long.
pub const MAX_CLOCK_STEP: Duration = Duration::from_secs(60);
/// If the wall clock jumps this far against the monotonic clock, in either direction, the monotonic
/// clock may have been suspended.
pub const CLOCK_JUMP_THRESHOLD: Duration = Duration::from_millis(50);

// Limits for startup, and for writing the log and the superblock.

pub use mendlog_datadir::MAX_WRITE_BLOCKS;

/// The pause between two attempts to read an unreadable disk at startup.
pub const UNREADABLE_RETRY_PERIOD: Duration = Duration::from_millis(100);
/// How long sectors must stay unreadable at startup before they are treated as permanently bad.
pub const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How much longer a replica waits for each one that may be about to give up its sectors before it.
pub const UNREADABLE_TURN: Duration = Duration::from_secs(5);
/// The most time that the longest attempt to read the disk counts toward [`UNREADABLE_TIMEOUT`].
/// Without this cap, a process that was paused between two attempts would give up after only those
/// two. The other attempts count in full, since a failing disk may be slow at every read.
pub const UNREADABLE_MAX_ATTEMPT: Duration = Duration::from_secs(1);
/// After a restart, at least this many blocks at the end of the log are verified, even if a
/// checkpoint covers them.
pub const MIN_STARTUP_CHECK_BLOCKS: u64 = 256;
/// The most blocks in one job of the log check after a restart. A job must end well within
/// [`Tuning::apply_stall_timeout`] even on a slow disk. Otherwise the slowest replica would count as
/// stuck rather than loading, and would campaign ahead of the replicas that are still loading.
pub const STARTUP_CHECK_STEP_BLOCKS: u64 = 512;
/// During the replay after a restart, no checkpoints are written until at most this many entries
/// remain to be replayed. Writing a checkpoint slows the replay down, which matters little once so
/// few entries are left.
pub const SHORT_REPLAY_ENTRIES: u64 = 1_000_000;
/// How many parts of a checkpoint are loaded at once. The value is high enough that the ID index's
/// filters load as quickly as the accounts do, and low enough to leave some background threads for
/// repairs.
pub const MAX_LOADING_JOBS: usize = 28;
/// How many are loaded at once while the cluster serves without this replica, and its commits are slow.
pub const MIN_LOADING_JOBS: usize = 3;
/// How many are loaded at once just after a start, until it is known whether the cluster is serving.
pub const FIRST_LOADING_JOBS: usize = 6;
/// A batch of at least this many blocks is not appended to a log write that has a smaller batch, so
/// that single payments do not wait for a later bulk request to be written.
///
/// The value is above the size of a full batch of small requests. Under overload nearly every batch
/// is full, and writing each one separately would cost throughput.
pub const LARGE_BATCH_BLOCKS: usize = 80;
/// How often the superblock is reread to check its copies. No peer can repair a superblock, so a
/// damaged copy must be rewritten before the other copies are damaged too.
pub const SUPERBLOCK_CHECK_PERIOD: Duration = Duration::from_secs(5);

// Limits for clients' requests.

/// The approximate size limit, in bytes, of one message that forwards writes to the primary.
pub const MAX_FORWARD_BYTES: usize = 1 << 20;
/// How many retries of one large request may wait at the primary for the original's answer. Beyond
/// this, the oldest retry is dropped. Its caller has probably gone, and otherwise the replica that
/// forwarded it will send it again.
pub const MAX_INFLIGHT_DUPLICATES: usize = 8;
/// A replica that forwards a write can answer it from its own state machine, without waiting for
/// the primary's reply. To do so it remembers which unapplied batches contain its callers' writes,
/// for at most this many batches. If its state machine is further behind than that, the primary's
/// reply arrives first anyway.
pub const MAX_TRACKED_BATCHES: usize = 256;

// Limits and timeouts for the archive. See `docs/design/archive.md`.

/// How often the archiver looks for new work when none of its jobs has finished. It is much shorter
/// than the upload period, but long enough that the archiver does not run for every commit.
pub const ARCHIVE_REVIEW_PERIOD: Duration = Duration::from_millis(40);

/// The size, in blocks, of the cache for clients' reads of pruned history (32 MiB).
pub const OLD_READ_CACHE_BLOCKS: usize = 8192;

/// The size, in blocks, of the cache for uploading, reading back and scrubbing the archive (3 MiB).
/// Those jobs read each block once, so the cache needs room only for the tables' Merkle trees.
pub const PASS_CACHE_BLOCKS: usize = 768;

/// The most samples of the commit point that are kept to measure the upload lag. Beyond this,
/// adjacent samples are merged, which can only overstate the lag.
pub const MAX_BACKLOG_SAMPLES: usize = 256;

/// How long a committed block waits for upload, so that later blocks can go in the same object. The
/// value is small enough that, even if three replicas in a row fail to upload a block, the fourth
/// starts within 1.3 s of the commit. That leaves time to keep the archive within 2 s of the log.
pub const UPLOAD_PERIOD: Duration = Duration::from_millis(400);

/// With an archive, the cache keeps this much of the log's latest growth, so that uploads read nothing
/// back from the disk. Up to about 250,000 entries a second, its usual size is enough for that.
pub const UPLOAD_CACHE_TIME: Duration = Duration::from_secs(1);
/// The most blocks that it keeps for that reason (48 MiB). They take up to twice as much memory.
pub const MAX_UPLOAD_CACHE_BLOCKS: usize = 12_288;

/// If the replica whose turn it is does not upload the log, the next one takes over. It waits at
/// least this long, plus one gossip period, before doing so.
pub const MIN_UPLOAD_TAKEOVER: Duration = Duration::from_millis(200);

/// The most log uploads in flight to one bucket. If a put and its read-back take 200 ms, this many move
/// 125 MB a second, which is the log of two million entries.
pub const MAX_LOG_UPLOADS: usize = 6;

/// How many replicas must read an epoch back from a bucket before the epoch counts as verified. A
/// single-replica cluster needs only one reader.
pub const EPOCH_READERS: usize = 2;

/// The wait after a failed step of an archive pass grows by this much with each failure, up to
/// [`MAX_PASS_RETRY_WAIT`].
pub const PASS_RETRY_STEP: Duration = Duration::from_millis(250);

/// The longest wait before a failed step of an archive pass is retried.
pub const MAX_PASS_RETRY_WAIT: Duration = Duration::from_secs(2);

/// How many times in a row every bucket must report a block missing before the block counts as
/// lost. One report is not enough, since a listing may be stale. The tries take about four seconds
/// in all, which gives a peer that still has the block time to upload it again.
pub const CONCLUSIVE_TRIES: u32 = 6;

/// A replica acts on the operator's consent to a loss only if it applies that entry within this time.
/// Otherwise it could give up blocks that have been lost since.
pub const LOSS_CONSENT_LIFE: Duration = Duration::from_secs(60);

/// If an archive pass completes no step for this long, other replicas may take over its work.
pub const PASS_STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The most steps in flight for a bucket's upload pass and read-back pass together. While both are
/// under way, each may use half. A scrub pass runs one step at a time.
pub const MAX_PASS_STEPS: usize = 8;
/// The most steps in flight for an upload pass while the local disk is strained.
pub const STRAINED_UPLOAD_STEPS: usize = 2;

/// While a bucket is at most this many epochs behind, the checkpoint at the end of every epoch is
/// uploaded to it. If the bucket is further behind, some of those checkpoints are skipped so that
/// it can catch up. The log is always uploaded in full.
pub const UPLOAD_ALL_EPOCHS_WITHIN: u32 = 4;

/// How many of the newest base checkpoints stay on the disk until they are archived. An upload begins
/// with one of the last [`UPLOAD_ALL_EPOCHS_WITHIN`], and the rest are for its readers.
pub const KEPT_UNARCHIVED_BASES: usize = UPLOAD_ALL_EPOCHS_WITHIN as usize * 2;

/// How fast the whole cluster may read from each bucket to scrub it, in bytes a second, unless the
/// archive grows faster than this or the operator has chosen a rate. The value comes to 2 TB a day.
pub const ARCHIVE_SCRUB_RATE: f64 = 24e6;

/// How long a replica rests after a survey of a bucket, for each listing call that it made. At this
/// pace six replicas list a year's archive about three times a day.
pub const SURVEY_REST_PER_LISTING: Duration = Duration::from_secs(1);

/// For how long a peer's download of an epoch spares this replica its own before it prunes. It covers
/// the differences between the replicas' clocks, and is far less than a standard epoch takes to read.
pub const RECHECK_SHARED_FOR: Duration = Duration::from_secs(10);

/// The most steps of passes that are set aside for one bucket. A pass that fails more waits.
pub const MAX_DEFERRED_STEPS: usize = 64;

/// The shortest time between two reports of the same unreadable object.
pub const UNREADABLE_REPORT_PERIOD: Duration = Duration::from_secs(600);

/// How many times, a probe period apart, a search for a base checkpoint may find objects missing
/// before the replica replays the whole log instead. Its disk may have no room for that.
pub const BASE_SEARCH_ATTEMPTS: u32 = 10;

/// How often a bucket is probed, which costs five requests. A probe is how a cluster learns that a
/// restore has replaced it, so this period bounds how long the old cluster keeps running.
pub const BUCKET_PROBE_PERIOD: Duration = Duration::from_secs(3);

/// A ledger is idle once nothing has been committed, and nothing has troubled a bucket, for this long.
pub const IDLE_AFTER: Duration = Duration::from_secs(60);

/// How often each replica of an idle ledger probes a bucket and reads its anchor. One still probes it at the
/// usual pace.
pub const IDLE_BUCKET_PERIOD: Duration = Duration::from_secs(90);

/// If that replica's probe takes longer than this, its peers probe too. They can then still answer a
/// roll call within [`ROLL_CALL_WAIT`].
pub const IDLE_PROBE_PATIENCE: Duration = Duration::from_secs(1);

/// The least time in which one replica of an idle ledger surveys every epoch of a bucket.
pub const IDLE_SURVEY_ROUND: Duration = Duration::from_secs(3 * 3600);

/// How long a cold start that has a majority of the anchors still waits for a silent store that they
/// do not name. It waits for good for one that they do.
pub const SILENT_STORE_WAIT: Duration = Duration::from_secs(5);

/// How long the primary of a cold start waits before it gives way, if a peer reaches more anchors or other voters would do.
pub const COLD_START_HAND_OVER: Duration = Duration::from_secs(6);

/// How often an unchanged record is written again. That shows that the anchors take writes, and keeps
/// the last record ahead of any expiry rule.
pub const ANCHOR_RECORD_PERIOD: Duration = Duration::from_secs(24 * 60 * 60);

/// How long a replica remembers `mendlog anchor drop`, if it cannot act on it at once.
pub const ANCHOR_DROP_LIFE: Duration = Duration::from_secs(5 * 60);

/// How long the primary has to mend an anchor before the status warns of it.
pub const ANCHOR_WARNING_DELAY: Duration = Duration::from_secs(10);

/// How long a cold start waits for a store before the status reports that to the operator.
pub const START_CHECK_PATIENCE: Duration = Duration::from_secs(2);

/// How long a restore must wait for an answer to its roll call: one [`BUCKET_PROBE_PERIOD`], and
/// time for the probe itself.
pub const ROLL_CALL_WAIT: Duration = Duration::from_secs(5);

/// How often a probe also lists the log objects since the last epoch marker, to notice any that
/// have been deleted. Each replica has its own timer, so the cluster as a whole lists them several
/// times per period.
pub const LOG_RELIST_PERIOD: Duration = Duration::from_secs(60);

/// How long a bucket's log must stay beyond every replica's before a backup reports it. The backup
/// may only be lagging, and this is long enough for newer gossip to show that.
pub const LOG_AHEAD_SETTLE: Duration = Duration::from_secs(1);

/// How many times a replica looks in a bucket for blocks that continue the log of a cold start. It
/// does so only at that start, and a single listing may be wrong.
pub const COLD_START_LOOKS: usize = 2;

/// How long a replica waits after it has failed to recompute an archived index. The wait doubles
/// with each failure, since a replay is expensive.
pub const FIRST_RECOMPUTE_RETRY_WAIT: Duration = Duration::from_secs(60);
/// The longest such wait.
pub const MAX_RECOMPUTE_RETRY_WAIT: Duration = Duration::from_secs(6 * 3600);

/// How many of the first, and of the last, objects whose keys suggest another log are read in one
/// audit. The limit keeps stray keys from slowing the audit.
pub const FOREIGN_OBJECTS_TO_READ: usize = 4;

/// How long a replica that cannot load its state waits for a failing bucket, which may have the lost
/// table, before it replays from the bucket that answers. The replay may have to fetch a long log.
pub const MAX_WAIT_FOR_OTHER_BUCKET: Duration = Duration::from_secs(10);

/// How long the peers must name another bucket before a replica reports its own as unshared. When a
/// bucket's ID changes, the replicas see that up to a probe period apart.
pub const UNSHARED_BUCKET_DELAY: Duration = BUCKET_PROBE_PERIOD.saturating_mul(2);

/// A bucket is reported as hanging if a probe takes longer than this, which is long before the call
/// itself times out.
pub const BUCKET_HANG_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait after a failed call to a bucket grows by this much with each failure, up to
/// [`MAX_BUCKET_RETRY_WAIT`].
pub const BUCKET_RETRY_STEP: Duration = Duration::from_millis(100);

/// The longest wait before a failed call to a bucket is retried.
pub const MAX_BUCKET_RETRY_WAIT: Duration = Duration::from_secs(1);

/// A bucket is reported as failing after this many failures in a row. Single errors are normal for
/// an object store.
pub const BUCKET_FAILURES_TO_REPORT: u32 = 2;

/// A bucket's epoch marker (its record of a completely uploaded epoch) is considered deleted once
/// this many listings in a row have left it out. Fewer omissions could just be stale listings.
pub const EPOCH_MARKER_OMISSIONS_TO_RESET: u32 = 4;

/// The most blocks that one repair job fetches from a bucket.
pub const MAX_ARCHIVE_FETCH_BLOCKS: usize = 256;

/// The shortest time between two searches of the archive for the same block, since each search
/// makes several requests.
pub const ARCHIVE_FETCH_PERIOD: Duration = Duration::from_secs(1);

// Limits for repair, state transfer and scrubbing.

/// An upper bound on block indexes, larger than any real file needs. A peer's request for a block
/// at or beyond this index is ignored, so that no offset can overflow.
pub const MAX_BLOCK_INDEX: u64 = mendlog_base::Head::MOST_BLOCKS;
/// How many peers' requests for blocks are read from the disk at once.
pub const MAX_SERVE_JOBS: usize = 6;
/// How many peers' requests for blocks may wait for a job. Further requests are dropped, and their
/// senders try another peer.
pub const MAX_QUEUED_BLOCK_REQUESTS: usize = 64;
/// The most blocks that one request to a peer may name, which come to 2 MiB. The same limit applies
/// to the preceding log blocks that a response may add.
pub const MAX_RESPONSE_BLOCKS: usize = 512;
/// The most damaged copies of log blocks in one response, or from one read of the local disk.
pub const MAX_DAMAGED_COPIES_PER_RESPONSE: u64 = 512;
/// The most blocks in an urgent request, which is a request that a client may be waiting for. A
/// peer serves requests of up to this size before larger ones.
pub const URGENT_REQUEST_BLOCKS: usize = 16;
/// The most blocks in a request for state transfer.
pub const BULK_REQUEST_BLOCKS: usize = 256;
/// A request may ask for a log block together with its *ancestors*, the blocks just before it. With
/// more ancestors than this, the request counts as large and gets a longer timeout.
pub const SMALL_RESPONSE_ANCESTORS: u16 = 24;
/// How many urgent requests may be outstanding to one peer, and separately how many other requests.
/// The limit is small so that a slow peer holds up few blocks.
pub const MAX_BLOCK_REQUESTS_PER_PEER: usize = 2;
/// The limit on those other requests rises to this many for a peer that answers them promptly. It
/// allows 400 MB a second from a peer that is 20 ms away.
pub const MAX_DEEP_BLOCK_REQUESTS: usize = 10;
/// An answer is prompt if it takes at most this long beyond a round trip.
pub const PROMPT_BLOCKS_TIME: Duration = Duration::from_millis(40);
/// If a log block's header is damaged in every copy, splicing the block needs the blocks before it.
/// Each successive attempt fetches this many preceding blocks. The difference between two
/// successive values is at most what one response can carry.
pub const SPLICE_DEPTHS: [u16; 11] = [0, 2, 24, 500, 1000, 1500, 2000, 2500, 3000, 3500, 4000];
/// Beyond the last of [`SPLICE_DEPTHS`], preceding blocks are read this many at a time, and are not
/// kept in memory. One response can carry them.
pub const SPLICE_PIECE_BLOCKS: u64 = 500;
/// How many blocks under repair may be reread from the local disk at once.
pub const MAX_LOCAL_REREAD_JOBS: usize = 4;
/// How many finished repairs are remembered, so that a job which read the block before its repair
/// does not report it again.
pub const RECENT_REPAIRS: usize = 256;
/// How many blocks a replica searches for at once on behalf of peers that have lost them. Requests
/// beyond the limit are ignored, and the peers repeat them in their next round.
pub const MAX_SEARCHES_FOR_PEERS: usize = 16;
/// How many steps of a state transfer run at once, until peers answer promptly enough to be asked more.
pub const MAX_STATE_TRANSFER_JOBS: usize = 6;
/// A step of a state transfer that covers at most this many blocks is too small to keep a peer
/// busy. While it waits for its blocks, it does not count toward [`MAX_STATE_TRANSFER_JOBS`].
pub const MAX_SMALL_STEP_BLOCKS: u64 = 16;
/// State transfer fetches tables in groups, so that each table does not cost round trips of its own. A
/// group has as many blocks as this many segments. The size is limited because a transfer that restarts
/// must check its whole unfinished group again.
pub const GROUPED_TABLE_SEGMENTS: u64 = 8;
/// A group may have this many blocks, however small segments are.
pub const MIN_GROUPED_TABLE_BLOCKS: u64 = 256;
/// How many steps of a requested scrub run at once.
pub const MAX_SCRUB_JOBS: usize = 4;
/// The most blocks that may be queued for checking because they are near a damaged block. Any more
/// are left to the background scrub.
pub const MAX_NEARBY_SCRUB_BLOCKS: u64 = 1 << 14;
/// The most blocks in a step of a scrub or state transfer while there is client traffic. Steps are
/// kept small then, because client traffic queues behind each step on disks and links.
pub const THROTTLED_STRIDE_BLOCKS: u64 = 63;
/// A step may be larger if its rate moves it in this long, since the disks and links are then fast.
pub const THROTTLED_STRIDE_TIME: Duration = Duration::from_millis(2);

// Limits for batches and queries.

/// A batch of at least this many transfers is sent without waiting for more requests, since its
/// padding is already a small part of its size.
pub const FULL_BATCH_TRANSFERS: usize = 2_000;
/// The most transfers in a batch, unless its first request alone has more. The stages of a commit
/// work on whole batches, so larger batches would pipeline less well.
pub const MAX_BATCH_TRANSFERS: usize = 4_000;
/// The shortest time between two batches that expire holds, so that holds which expire close
/// together share a batch.
pub const EXPIRY_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The most items (IDs or statement lines) in a read that counts as a point read rather than a
/// scan. One job also takes up to this many items from the queue of point reads, so that any point
/// read fits in one job.
pub const MAX_POINT_READ_ITEMS: usize = 64;
/// One job runs queued scans (large reads) until they total this many items (IDs or statement
/// lines). With only one scan per job, the overhead of starting jobs would limit how fast a backlog
/// clears.
pub const SCAN_JOB_ITEMS: usize = 512;
/// An answer to a pull with at least this many blocks shows how fast the link is.
pub const LARGE_PULL_BLOCKS: u64 = 32;
/// How many unanswered pulls a backup remembers, to time their answers.
pub const MAX_TIMED_PULLS: usize = 128;
/// The longest time that a pull's answer is taken to need, and how long such a time is remembered.
pub const MAX_PULL_TIME: Duration = Duration::from_secs(60);
/// How many jobs of point reads may run at once.
pub const MAX_POINT_READ_JOBS: usize = 6;
/// How many jobs may read the first outcomes of writes' repeats at once.
pub const MAX_REPEAT_JOBS: usize = 12;
/// How many searches of the archive may run at once. A search keeps a store busy for as long as its
/// caller asks, so more would let a few callers slow the store for everyone.
pub const MAX_SEARCH_JOBS: usize = 8;
/// How long a read of pruned history keeps its job while others wait. It is a third of the default
/// [`Tuning::max_queue_delay`], so that a waiting read starts before it is refused.
pub const OLD_READ_TURN: Duration = Duration::from_millis(250);
/// The most items in a read of pruned history that does not wait for its caller's longer reads.
pub const MAX_SMALL_OLD_READ_ITEMS: usize = 32;
/// How many unfinished searches of the archive a replica remembers for each caller. It remembers as
/// many memos of other reads besides.
pub const MAX_SAVED_SEARCHES: usize = 64;
/// The memory for the entries that all callers' unfinished searches have found. It has room for the
/// largest search.
pub const SAVED_SEARCH_BYTES: usize = 64 << 20;
const _: () = assert!(
    3 * mendlog_state::MAX_SEARCH_ENTRIES * size_of::<mendlog_state::Entry>() < SAVED_SEARCH_BYTES
);
/// How long an unfinished search is remembered after its last call.
pub const SAVED_SEARCH_LIFETIME: Duration = Duration::from_secs(600);

// Limits for signing receipts.

/// The receipt tree is signed when nothing has been applied for this long. Otherwise the last
/// payments before a lull would have no receipts until the next payment.
pub const SIGN_IDLE_LOG_AFTER: Duration = Duration::from_millis(200);
/// Once a majority has signed a tree, receipts wait this long for the other replicas' signatures. A
/// receipt with only a bare majority's signatures would fail to verify for a bank that lacked one
/// of the signers' keys.
pub const LATE_SIGNATURE_WAIT: Duration = Duration::from_millis(50);
/// A replica that has sent no root of the receipt tree for this long sends its newest root again.
pub const ROOT_RESEND_PERIOD: Duration = Duration::from_secs(1);
/// How many of each replica's newest roots of the receipt tree are kept. A replica that is more than
/// this many roots behind its peers cannot add its signature to theirs until it has caught up.
pub const RECENT_ROOTS: usize = 16;
/// How often the signing key's file is read again, to repair it or to notice a new key.
pub const KEY_CHECK_PERIOD: Duration = Duration::from_secs(5);

// Limits for applying the log.

/// How many jobs may resolve batches at once, which means looking up their IDs before they are
/// applied.
pub const MAX_RESOLVE_JOBS: usize = 8;
/// The most blocks in one job that looks up batches' IDs, unless the job's first batch alone has
/// more. A job's results arrive together, so the limit keeps a single payment from waiting for the
/// look-ups of a later bulk request.
pub const RESOLVE_JOB_BLOCKS: usize = 32;
/// The most blocks in one apply job, unless the job's first batch alone has more. The state machine
/// is idle between jobs, so larger jobs clear a backlog faster.
pub const APPLY_JOB_BLOCKS: usize = 384;
/// A batch of more blocks than this, such as a request of the maximum size, starts a new apply job,
/// so that it does not delay the answers to earlier batches.
pub const APPLY_JOIN_BLOCKS: usize = 100;
/// A job of up to this many blocks (about 400 transfers) may run on the replica's own thread. For a
/// larger job, handing it to another thread delays acks less than running it inline would.
pub const MAX_INLINE_JOB_BLOCKS: usize = 8;
/// The most log blocks whose IDs may have been looked up (resolved) but not yet applied. The limit
/// saves memory, since a resolved batch takes several times its size in the log.
pub const MAX_RESOLVE_AHEAD_BLOCKS: u64 = 1024;
/// When applying is about to wait for a flush, a tenant's requests wait once it has sent one part in
/// this many of a segment, which is a quarter of the room that was left.
pub const NEAR_STALL_SHARES: usize = 16;
/// Meanwhile a bank's expiries are rationed once they have taken one part in this many of the room
/// that is left.
pub const NEAR_STALL_EXPIRY_SHARES: usize = 4;
/// The most rationed expiries in a batch. They fill about one block.
pub const NEAR_STALL_EXPIRIES: usize = 64;
/// A little more than the bytes that an expiry takes in the log.
pub const LOGGED_EXPIRY_SIZE: usize = 64;
/// A little more than the bytes that the log adds to each entry, with its part of a block's header.
pub const LOGGED_ENTRY_OVERHEAD: usize = 16;
/// Applying waits while this many finished segments have yet to be flushed.
pub const MAX_UNFLUSHED_SEGMENTS: usize = 2;
/// On a full disk, applying goes this many blocks (32 MiB) past that wait. It is as far as the default
/// window lets a replica's log get ahead of its state machine.
pub const MAX_BLOCKS_PAST_STALL: u64 = 8192;

// The budget for background I/O, which `budget.rs` explains.

const MB: f64 = 1e6;
/// The lowest rate of a requested scrub under client load, in bytes a second.
pub const MIN_SWEEP_RATE: f64 = 16.0 * MB;
/// The lowest rate of state transfer under client load, in bytes a second.
pub const MIN_TRANSFER_RATE: f64 = 64.0 * MB;
/// State transfer also gets at least this many bytes for each entry committed, which is more than
/// the entry adds to the ledger. So a replica can catch up at any load.
pub const TRANSFER_BYTES_PER_ENTRY: f64 = 200.0;
/// A replica that is behind pulls and applies the log at least this many times as fast as the log grows.
/// So it catches up within twice its time away, with some to spare for loading its checkpoint.
pub const CATCH_UP_SPEED: f64 = 1.7;
/// It also gets at least this many more bytes a second, so that it catches up with a quiet log.
pub const MIN_CATCH_UP_RATE: f64 = 8.0 * MB;
/// How many scan jobs may run at once when background work is not being throttled.
pub const MAX_SCAN_JOBS: usize = 8;
/// The pace of a maintenance task whose size is unknown, in blocks for each block added to the log.
pub const DEFAULT_MAINTENANCE_RATIO: f64 = 1.0;
/// The lowest rate of each maintenance task, in bytes a second.
pub const MIN_MAINTENANCE_RATE: f64 = 6.0 * MB;
/// The same for a compaction on a strained disk.
pub const MIN_YIELDING_RATE: f64 = 1.0 * MB;
/// A disk is strained if appends to the log usually take longer than this. A commit waits for about
/// three such writes on the slowest disk of its quorum.
pub const STRAINED_WRITE_TIME: Duration = Duration::from_millis(3);
/// A strain lasts this long after the last slow appends. Otherwise the work that yields would end the
/// strain, speed up, and cause it again.
pub const STRAIN_MEMORY: Duration = Duration::from_secs(10);
/// On a strained disk, a compaction may end this many segments after it is due. A restart may then
/// have to replay as many more.
pub const MAX_YIELDED_SEGMENTS: u32 = 3;
/// The rate of a requested scrub on a strained disk that every commit needs, in bytes a second.
pub const STRAINED_SWEEP_RATE: f64 = 4.0 * MB;
/// The allowances for maintenance grow with the cube of the load, and are doubled at this many
/// entries a second. Under such a load latency matters less, and a backlog would use scarce memory.
pub const HEAVY_LOAD_RATE: f64 = 2.5e6;
/// The bytes that archiving may move to or from each bucket, for each entry applied. An entry's log
/// and tables come to about 100 bytes, and a replica may have to both upload them and read them
/// back.
pub const ARCHIVE_BYTES_PER_ENTRY: f64 = 400.0;
/// The lowest value of the rate limit on archiving to each bucket, in bytes a second.
pub const MIN_ARCHIVE_RATE: f64 = 48.0 * MB;

const _: () = {
    // A peer truncates any request of more than `MAX_RESPONSE_BLOCKS`, so no request may be larger.
    assert!(
        URGENT_REQUEST_BLOCKS <= BULK_REQUEST_BLOCKS && BULK_REQUEST_BLOCKS <= MAX_RESPONSE_BLOCKS
    );
    // The increase from one value of `SPLICE_DEPTHS` to the next must fit in one response.
    // Otherwise a repair would never fetch some of the blocks in between.
    let mut step = 1;
    while step < SPLICE_DEPTHS.len() {
        assert!(
            (SPLICE_DEPTHS[step] - SPLICE_DEPTHS[step - 1]) as u64
                <= MAX_DAMAGED_COPIES_PER_RESPONSE
        );
        step += 1;
    }
};
