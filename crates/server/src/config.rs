//! The server's timeouts and limits, each with its reason.
//!
//! These apply outside the deterministic core, and none is configurable. The core's timeouts and
//! limits, including those derived from `--timeout`, are in the replica crate's `config.rs`. Byte
//! layouts, and estimates of what a library allocates, stay with the code that they describe.
//! `docs/security.md` lists the limits that a bank may run into.

use std::time::Duration;

use mendlog_base::Rate;
use mendlog_ledger::MAX_ITEMS;
use mendlog_replica::Message;

// -------------------------------------------------------------------------------------------------
// Accepting connections, before the caller is known
// -------------------------------------------------------------------------------------------------

/// How long a new connection has to authenticate before it is closed.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Handshakes may use at most 1/N of their thread's processor time, where N is this value.
pub const HANDSHAKE_TIME_DIVISOR: u32 = 2;

/// The token bucket that limits handshakes' processor time, in microseconds per second. Up to a
/// second's allowance can accumulate, so that all the banks of a failed replica can reconnect in
/// one burst.
pub const HANDSHAKE_TIME: Rate = Rate::per_second(
    1_000_000 / HANDSHAKE_TIME_DIVISOR as u64,
    1_000_000 / HANDSHAKE_TIME_DIVISOR as u64,
);

/// The most source addresses that are remembered as having authenticated. The limit exceeds the
/// number of machines of all banks together. When the limit is reached, all the addresses are
/// forgotten.
pub const MAX_KNOWN_SOURCES: usize = 1 << 16;

/// How many concurrent handshakes from one source address are considered normal. When the handshake
/// queue is full, it evicts from the address with the most handshakes. Each address's count is
/// first rounded down to a multiple of this number, so that addresses with only a few are treated
/// alike.
pub const USUAL_SOURCE_HANDSHAKES: usize = 4;

/// Like [`USUAL_SOURCE_HANDSHAKES`], for a source address that has authenticated before.
pub const USUAL_KNOWN_SOURCE_HANDSHAKES: usize = 16;

/// The kernel's backlog of unaccepted connections. It is enough for every bank to reconnect at once
/// after a replica fails.
pub const LISTEN_BACKLOG: u32 = 4096;

/// The TCP maximum segment size on the client port. With a very large MTU, as on loopback and in
/// tunnels, a new connection's window can be smaller than one segment, and a sender with a backlog
/// then stalls for 200 ms (`journal/packets.md`).
pub const CLIENT_MAX_SEGMENT: u32 = 16 << 10;

/// How many connections the client port's handshake queue holds. It is enough for every bank to
/// reconnect at once after a replica fails.
pub const CLIENT_HANDSHAKE_QUEUE: usize = 2048;

/// How many connections the peer port's handshake queue holds. Each peer needs three entries. The
/// remaining entries absorb a flood of connections, so that peers are not evicted before they
/// authenticate.
pub const PEER_HANDSHAKE_QUEUE: usize = 512;

// -------------------------------------------------------------------------------------------------
// TLS
// -------------------------------------------------------------------------------------------------

/// How often the TLS files and the deny list are reread.
pub const TLS_RELOAD_PERIOD: Duration = Duration::from_secs(1);

/// How long a read of one of those files may take before the file is reported as unusable.
pub const TLS_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a start waits for the deny list if a read of it hangs, and the start would have to fail.
pub const FIRST_DENY_LIST_TIMEOUT: Duration = Duration::from_secs(60);

/// The most certificates in a chain. A chain is kept for the life of its connection, and each
/// certificate can cost a signature check.
pub const MAX_CHAIN_CERTIFICATES: usize = 6;

/// The most bytes in a certificate chain.
pub const MAX_CHAIN_BYTES: usize = 12 << 10;

/// The size in bytes of the socket read buffer beneath TLS, on a peer's or the operator's
/// connection. Without a buffer, rustls makes a system call for every 4 KiB.
pub const TLS_READ_BUFFER: usize = 64 << 10;

/// The size in bytes of the socket read buffer beneath TLS, on a bank's connection. It is smaller
/// than [`TLS_READ_BUFFER`] because it counts against the bank's memory quota.
pub const BANK_READ_BUFFER: usize = 24 << 10;

/// The most unsent bytes that the kernel buffers for a bank's connection (`TCP_NOTSENT_LOWAT`).
pub const BANK_UNSENT_BYTES: u32 = 128 << 10;

/// How long a refused connection is kept open, so that the other end can read the TLS alert.
pub const REFUSAL_LINGER: Duration = Duration::from_millis(500);

// -------------------------------------------------------------------------------------------------
// Links between replicas
// -------------------------------------------------------------------------------------------------

/// A connection to a peer is closed when sent bytes stay unacknowledged for this long. TCP's own
/// back-off would otherwise keep it silent for minutes after a partition has healed.
pub const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a link to a peer starts BBR anew. It must be well under BBR's own period of ten seconds.
pub const BBR_RESTART_PERIOD: Duration = Duration::from_secs(8);

/// How many lists of outgoing messages, one from each poll of the replica, may wait to be encoded.
/// Further lists are dropped.
pub const PEER_ENCODE_QUEUE: usize = 4096;

/// The live links' traffic in one direction, above which that direction leaves the driver's thread.
/// It takes about a tenth of a core.
pub const OVERFLOW_BYTES_PER_SECOND: f64 = 24e6;

/// The period over which that traffic is measured.
pub const OVERFLOW_PERIOD: Duration = Duration::from_millis(50);

/// The initial delay before redialing a peer. It doubles after each failure.
pub const PEER_FIRST_BACKOFF: Duration = Duration::from_millis(10);

/// The longest delay before redialing a peer.
pub const PEER_MAX_BACKOFF: Duration = Duration::from_millis(320);

/// The timeout for connecting to each of a peer's addresses. TCP would retransmit its SYN after
/// this long anyway.
pub const PEER_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a peer must be unreachable before a warning is logged. Peers start and restart at
/// different moments, which is not worth a warning.
pub const PEER_WARN_AFTER: Duration = Duration::from_secs(3);

/// The size of the write buffer on a link to a peer. Smaller frames are combined into one write.
pub const PEER_WRITE_BUFFER: usize = 32 << 10;

/// The initial size of the read buffer on a connection from a peer.
pub const PEER_READ_BUFFER: usize = 128 << 10;

/// The most bytes from one peer connection that may wait for the driver. Beyond that the socket is
/// not read, so TCP slows the sender.
pub const PEER_INBOX_BYTES: usize = 2 * Message::MAX_SIZE;

/// The most incoming connections that stay open for one peer and link class (live or bulk). A new
/// connection must not replace the existing one at once, because it may not be from the real peer.
/// A replica of another cluster with the same name passes the connection's handshake, and is
/// detected only later, from its messages.
pub const CONNECTIONS_PER_LINK: usize = 3;

/// The most bytes that may wait in the outbox of one link to a peer.
pub const PEER_OUTBOX_BYTES: usize = 4 * Message::MAX_SIZE;

/// A frame that has waited this long in an outbox is dropped. By then the protocol has
/// retransmitted it, or it is out of date.
pub const PEER_OUTBOX_AGE: Duration = Duration::from_secs(1);

// -------------------------------------------------------------------------------------------------
// Clients' connections and calls
// -------------------------------------------------------------------------------------------------

/// The most client connections, over all callers. The server lowers it to what its limit on open
/// files allows.
pub const MAX_CONNECTIONS: u64 = 65_536;

/// The most descriptors that a replica needs for anything but clients' connections: its handshake
/// queues, files, threads and peers.
pub const OWN_DESCRIPTORS: u64 = 6144;

/// How many refused connections may be kept open at once, to be told why.
pub const MAX_TURNED_AWAY: usize = 16;

/// The most connections that one bank may have to a replica. One connection can carry a bank's
/// whole traffic, so this allows the bank 64 client machines for each replica.
pub const MAX_BANK_CONNECTIONS: usize = 64;

/// The rate at which a bank may connect: four times its connection limit in a burst, and then 50 a
/// second.
pub const BANK_CONNECTION_RATE: Rate = Rate::per_second(50, 4 * MAX_BANK_CONNECTIONS as u64);

/// The most open calls over all of a bank's connections. A stream is one call, however many
/// requests it carries.
pub const MAX_BANK_CALLS: usize = 2048;

/// The rate of HTTP/2 control frames (pings, resets, window updates and so on) over all of a bank's
/// connections. gRPC clients send up to two per round trip. Beyond this rate, reading from the bank
/// pauses.
pub const BANK_CONTROL_FRAME_RATE: Rate = Rate::per_second(20_000, 2 * MAX_BANK_CALLS as u64);

/// A refused call counts as this many frames against [`BANK_CONTROL_FRAME_RATE`], so that the
/// server reads more slowly from a bank whose calls keep being refused.
pub const REFUSED_CALL_FRAMES: u32 = 10;

/// A refused call counts as one more frame for every this many bytes of its headers, which take
/// time to parse.
pub const REFUSED_HEADER_BYTES: usize = 512;

/// Each header of a call beyond this number counts against [`BANK_CONTROL_FRAME_RATE`] as one
/// frame. Without this, headers would be a cheap way to waste processor time: with HPACK, one byte
/// can encode a whole header, which takes as long to decode as a ping.
pub const USUAL_HEADERS: usize = 32;

/// How long a client connection may be silent. An HTTP/1 connection is then closed. An HTTP/2
/// connection is pinged instead, and is closed if the ping is unanswered after the same time again.
pub const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// The largest request message, in bytes. A request of 10,000 transfers has 1.6 MB, or about twice
/// that as JSON.
pub const MAX_MESSAGE: usize = 4 << 20;

/// The most memory that a message's repeated fields may use once decoded. The limit on a message's
/// size is not enough, because two encoded bytes decode to a whole empty transfer.
pub const MAX_DECODED_BYTES: usize = 2 * MAX_ITEMS * size_of::<mendlog_api::TransferView>();

/// The most header bytes in a bank's call, counting 32 extra bytes per header. This is gRPC's usual
/// limit.
pub const MAX_HEADER_BYTES: usize = 8 << 10;

/// The most bytes that one call's encoded headers may have: twice the limit on decoded headers.
pub const MAX_HEADER_BLOCK: usize = 2 * MAX_HEADER_BYTES;

/// The most objects and arrays in one JSON message. Three bytes, `{},`, decode to a transfer of
/// about 200 bytes. A control or a return is two objects, and the request and its list are two more.
pub const MAX_JSON_OBJECTS: usize = 2 * MAX_ITEMS + 2;

/// The most values in one JSON message. No valid request comes near this limit.
pub const MAX_JSON_VALUES: usize = 20 * MAX_ITEMS;

/// The most bytes in one string of a JSON message. The parser's errors quote a string in full, at
/// up to thirty times its size. The longest valid one is an attachment in Base64, which fits even if
/// every character is an escaped slash.
pub const MAX_JSON_STRING: usize = 11 << 10;

/// The longest path of a call that is looked up. The library's error quotes an unknown one in full.
pub const MAX_PATH_BYTES: usize = 256;

/// The most bytes of an error's text in a gRPC header or trailer, after percent-encoding.
pub const MAX_ERROR_TEXT: usize = 512;

/// The size of an HTTP/1 connection's buffer in each direction. A request's head must fit in it.
pub const HTTP1_BUFFER: usize = 4 * MAX_HEADER_BYTES;

/// The HTTP/2 receive window of a stream, in bytes. The largest request fits in it, and so needs
/// one round trip.
pub const STREAM_WINDOW: u32 = 2 << 20;

/// The HTTP/2 receive window of a connection, in bytes.
pub const CONNECTION_WINDOW: u32 = 8 << 20;

/// The largest HTTP/2 frame from a bank, in bytes. The HTTP/2 library buffers whole frames, so to
/// save memory this is the lowest limit that the protocol allows. It is also the size of a TLS
/// record.
pub const BANK_MAX_FRAME: u32 = 16 << 10;

/// The largest HTTP/2 frame from the operator, in bytes.
pub const OPERATOR_MAX_FRAME: u32 = 256 << 10;

/// The most concurrent calls on one connection of a bank. gRPC clients queue further calls
/// themselves, unseen by the replica, so this limit divided by a call's latency caps a connection's
/// rate of unary calls. To keep that cap high, one connection may use the bank's whole allowance of
/// calls, less the calls that are reserved for the bank's feeds on other connections.
pub const BANK_MAX_STREAMS: u32 = (MAX_BANK_CALLS - MAX_BANK_SUBSCRIPTIONS) as u32;

/// The most concurrent calls on one connection of the operator. At 30,000 unary calls a second,
/// which is about what one thread of the server can serve, this many calls build up in a stall of
/// half a second.
pub const OPERATOR_MAX_STREAMS: u32 = 16_384;

/// How long writes to a bank's socket may stay blocked, while the bank is short of memory quota,
/// before the connection is closed. This outlasts a garbage collection pause or a few TCP
/// retransmissions.
pub const WRITE_TIMEOUT_UNDER_PRESSURE: Duration = Duration::from_secs(5);

/// How long writes to a bank's socket may stay blocked before the connection is closed, even if the
/// bank has memory quota to spare. The keep-alive would close a silent connection by this time
/// anyway.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

/// How often a connection with blocked writes checks [`WRITE_TIMEOUT`] and
/// [`WRITE_TIMEOUT_UNDER_PRESSURE`].
pub const STALL_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// The most that one `StreamTransfers` call may have in flight, in bytes of memory quota. It is
/// about 15,000 single transfers, or 16 full requests.
pub const STREAM_MAX_IN_FLIGHT: usize = 8 << 20;

/// After an error, how long a stream's other requests have to be answered before the stream ends.
pub const STREAM_GRACE: Duration = Duration::from_millis(100);

/// Like [`STREAM_GRACE`], the time that a failed stream's other requests have to be answered, but
/// for when the error is overload. It is longer because resending the unanswered requests would add
/// to the overload.
pub const STREAM_OVERLOAD_GRACE: Duration = Duration::from_secs(2);

/// How often the driver is told of reads that have been cancelled. It is small compared with any
/// client's timeout.
pub const ABANDONED_READ_CHECK_PERIOD: Duration = Duration::from_millis(20);

// -------------------------------------------------------------------------------------------------
// The memory quota
// -------------------------------------------------------------------------------------------------

/// The least size in bytes of the memory pool that all banks share.
pub const BANKS_POOL_BYTES: usize = 512 << 20;

/// The pool grows to have this much for each bank that has connected. Three connections and a feed
/// use about half of it.
pub const POOL_BYTES_PER_BANK: usize = 512 << 10;

/// The pool grows to at most 1/N of the machine's memory, where N is this value.
pub const POOL_MEMORY_DIVISOR: u64 = 8;

/// The memory pool of all the operator's connections together.
pub const OPERATOR_POOL_BYTES: usize = 256 << 20;

/// A caller's memory quota while less than five eighths of the pool are in use. It is enough for
/// about 100,000 single-transfer requests in flight.
pub const FULL_QUOTA: usize = 64 << 20;

/// A caller's memory quota once five eighths of the pool are in use. It is enough for the largest
/// request.
pub const REDUCED_QUOTA: usize = 12 << 20;

/// A caller's memory quota once seven eighths of the pool are in use. It is enough for a few
/// connections and a thousand single-transfer requests.
pub const MINIMUM_QUOTA: usize = 1 << 20;

/// When the memory pool is nearly full, banks may be disconnected to free memory, but never a bank
/// that holds at most this many bytes.
pub const NEVER_RECLAIMED: usize = 4 << 20;

/// A bank that holds more than this many bytes of memory is disconnected. A bank that reads its
/// responses promptly stays well below this limit.
pub const OVERDRAFT_LIMIT: usize = FULL_QUOTA / 2 * 3;

/// Only reservations up to this size may use the last quarter of a memory quota, so that large
/// calls cannot starve small ones.
pub const SMALL_RESERVATION: usize = 16 << 10;

/// How many bytes of a request body are covered by the call's fixed memory charge, and so are not
/// charged separately.
pub const FREE_BYTES: usize = 4 << 10;

/// Each connection is charged to its bank's memory quota. A bank's first few connections, up to
/// this number, are charged what a connection's buffers typically use, and any more are charged the
/// worst case. If every connection were charged the worst case, the banks would not all fit in the
/// memory pool.
pub const USUAL_CONNECTIONS: usize = 6;

/// How long a bank cannot connect after it has been disconnected for using too much memory. Without
/// a delay it would refill its quota at once.
pub const RECONNECT_DELAY: Duration = Duration::from_secs(2);

/// How often the banks' memory pool is checked for being nearly full.
pub const RECLAIM_PERIOD: Duration = Duration::from_millis(50);

// -------------------------------------------------------------------------------------------------
// Sharing the client threads
// -------------------------------------------------------------------------------------------------

/// By default, a large machine has one client thread for this many cores.
pub const CORES_PER_CLIENT_THREAD: usize = 2;

/// The most client threads that are started by default. A sixth of 9,000 banks with feeds keep about
/// two cores busy.
pub const MAX_CLIENT_THREADS: u64 = 8;

/// By default, there is at most one client thread for this many descriptors that the process may have.
pub const DESCRIPTORS_PER_CLIENT_THREAD: u64 = 512;

/// Another client thread comes into use when those in use have this many connections each. So many
/// banks' feeds take about a tenth of a core.
pub const CONNECTIONS_PER_THREAD: usize = 96;

/// How long one bank's tasks may run on a client thread before they yield to other banks. A call
/// runs in a few steps, and before each step, every other busy bank can delay it by about this
/// long.
pub const TIME_SLICE: Duration = Duration::from_micros(200);

/// The most time that one poll of a task on a client thread is charged to its bank's time slice. A
/// longer poll is assumed to have been preempted by the kernel.
pub const CLIENT_LONGEST_POLL: Duration = Duration::from_millis(2);

/// Like [`CLIENT_LONGEST_POLL`], for an offload thread. It is about the time needed to decode the
/// largest message.
pub const OFFLOAD_LONGEST_POLL: Duration = Duration::from_millis(30);

/// A request with more bytes than this is decoded on the offload thread.
pub const OFFLOAD_BYTES: usize = 16 << 10;

/// Like [`OFFLOAD_BYTES`], for a message of a gRPC stream. All the stream's later messages wait for
/// the two hand-overs, which take longer than decoding this much.
pub const STREAM_OFFLOAD_BYTES: usize = 64 << 10;

/// If a read may return more items than this, its response is encoded on the offload thread.
pub const OFFLOAD_ITEMS: usize = 64;

/// A `StreamTransfers` call yields to its thread's other connections after taking this many bytes
/// of requests.
pub const STREAM_YIELD_BYTES: usize = 128 << 10;

/// The least time between two polls of a busy client thread's sockets, so that each poll collects
/// several requests. It is about half the time between two log batches, which a write must wait for
/// anyway. Delaying writes here saves more wake-ups than delaying them later would, so the later
/// stages add no delay of their own.
pub const COALESCE_GAP: Duration = Duration::from_micros(700);

/// The period over which a client thread measures its rate of calls, to decide whether to pause for
/// [`COALESCE_GAP`] between polls of its sockets.
pub const COALESCE_PERIOD: Duration = Duration::from_millis(10);

/// A client thread coalesces its socket polls only if it handles at least this many calls per
/// [`COALESCE_PERIOD`]. With fewer, a pause would seldom collect two requests, and would only add a
/// wake-up.
pub const COALESCE_MIN_CALLS: usize = 25;

// -------------------------------------------------------------------------------------------------
// Feeds
// -------------------------------------------------------------------------------------------------

/// How long a `GetLogPage` call goes on looking for an entry before it answers with none.
pub const PAGE_WAIT: Duration = Duration::from_secs(2);

/// The most `ReadLog` calls with `follow` that one bank may have open. Each costs a client thread
/// one write per page.
pub const MAX_BANK_SUBSCRIPTIONS: usize = 32;

/// The most items in a page of accounts or open holds. A page is copied under the ledger's lock, so
/// that it is consistent, and `apply` waits meanwhile. The same limit applies to the number of
/// holds in one look-up, because each hold takes several disk reads.
pub const MAX_LIST_ITEMS: usize = 1000;

/// The number of items in a page of accounts or open holds when the request gives no limit.
pub const DEFAULT_LIST_ITEMS: usize = 100;

/// How often a replica with feed subscribers checks that it can reach a quorum. After every other
/// check, each idle feed is sent an empty page with its position. That is often enough that
/// clients, which wait 500 ms, do not think the replica has failed.
pub const FEED_HEALTH_CHECK_PERIOD: Duration = Duration::from_millis(200);

/// How long to wait before retrying a failed read of the log's newest entries into the shared
/// in-memory tail. Feeds read the stored log meanwhile.
pub const TAIL_RETRY_PAUSE: Duration = Duration::from_millis(20);

/// How long a feed waits before retrying a page that was rejected for overload.
pub const FEED_OVERLOAD_PAUSE: Duration = Duration::from_millis(50);

/// A feed whose page has been rejected for overload for this long is ended, so that its consumer
/// can try another replica. Ending it sooner would only add reconnections to a brief overload.
pub const FEED_OVERLOAD_TIMEOUT: Duration = Duration::from_secs(4);

/// The least time between two reads of the log's newest entries for feeds, and so between two
/// rounds of waking the feeds. Timer granularity adds up to a millisecond.
pub const FEED_TICK: Duration = Duration::from_millis(3);

/// A page whose first entry is this much older than the log's last is catching up, and may have to
/// wait for room on the link. A follower that keeps up is never this late.
pub const FEED_LEVEL_AGE: Duration = Duration::from_millis(250);

/// Such pages may save up their rate for this long. It covers a late timer.
pub const PACED_BURST: Duration = Duration::from_millis(4);

/// When the link is too narrow for its feeds, the largest are sent elsewhere until they make up 1/N
/// of the feeds' bytes, where N is this value.
pub const MOVED_FEEDS_DIVISOR: u64 = 4;

/// The most feeds that are sent elsewhere at once. Each costs another replica a handshake.
pub const MAX_MOVED_FEEDS: usize = 8;

/// A feed that comes back within this time is not sent away again. It has nowhere better to go.
pub const MOVED_FEED_MEMORY: Duration = Duration::from_secs(10);

/// How many pages a client thread sends before it looks for calls and replies again.
pub const PAGES_PER_TURN: usize = 4;

/// A page of history with more entries than this is encoded on the offload thread. Encoding them takes about as
/// long as waking that thread.
pub const OFFLOAD_PAGE_ENTRIES: usize = 512;

/// How many feeds are woken in each [`FEED_TICK`]. This allows about 4,500 pages a second, which
/// takes less than a tenth of a core.
pub const WAKES_PER_TICK: usize = 18;

/// A feed that has waited this long is woken at the next tick, even if that exceeds
/// [`WAKES_PER_TICK`]. This delay, plus the commit latency and two ticks, stays within the 50
/// ms in which an entry should reach its bank.
pub const FEED_MAX_WAKE_DELAY: Duration = Duration::from_millis(28);

/// A feed that is catching up may pause so that slower banks can share its disk reads, but only if
/// at least this many banks are reading just behind it. Fewer banks would share too few blocks to
/// be worth the wait. Banks are counted, not feeds, so one bank cannot delay another by opening
/// many feeds.
pub const SCAN_MIN_GROUP_BANKS: usize = 8;

/// A feed that is catching up may wait for banks that are slightly behind it, so that they can
/// share disk reads. It does not wait for banks that are more than this many scan windows (fixed
/// ranges of log positions) behind. That distance is half a minute of the log at peak load.
pub const SCAN_MAX_LEAD_WINDOWS: u64 = 64;

/// The longest that one page of a catching-up feed is delayed so that slower banks can share its
/// disk reads.
pub const SCAN_MAX_WAIT: Duration = Duration::from_secs(1);

/// How often a feed that is waiting for slower banks checks whether they have caught up. Reading
/// one scan window of the log takes them several times this long.
pub const SCAN_POLL_PERIOD: Duration = Duration::from_millis(10);

// -------------------------------------------------------------------------------------------------
// The driver, and shutting down
// -------------------------------------------------------------------------------------------------

/// A new call does not wake the driver (the task that runs the replica) if the driver is due to
/// wake within this time anyway. Little latency is lost, because the replica limits how often it
/// forwards writes, and would have held the call until then.
pub const MAX_CALL_DELAY: Duration = Duration::from_micros(500);

/// The period over which the driver's load is measured. It spans a few batches, and
/// is short enough to react to a burst before a backlog forms.
pub const DRIVER_LOAD_PERIOD: Duration = Duration::from_millis(10);

/// The driver runs no jobs on its own thread while it uses more than this share of a core. Above
/// this load, such jobs would delay incoming messages by more than it costs to wake a pool thread.
/// A primary also seals fewer batches then.
pub const DRIVER_BUSY_SHARE: f64 = 0.7;

/// With fewer inputs a second than this, the driver simply sleeps between turns. A pause would seldom
/// gather two, and polling would seldom find one.
pub const FREQUENT_INPUTS: f64 = 3000.0;

/// A shorter pause of the driver would save less than its own wake-up costs.
pub const SHORTEST_PAUSE: Duration = Duration::from_micros(150);

/// The driver's polling takes up to half a core, so it needs this many entries a second to benefit.
pub const POLLED_ENTRIES: f64 = 20_000.0;

/// The longest that the driver polls before it sleeps. It covers a quick disk's write, or a peer's turn.
pub const LONGEST_POLL: Duration = Duration::from_micros(200);

/// The machine is short of cores if the threads that a polling driver gave way to have kept its core
/// for this share of the time. A driver that sleeps gets a core back sooner.
pub const CROWDED_SHARE: f64 = 1.0 / 3.0;

/// How long the driver then does without polling.
pub const CROWDED_REST: Duration = Duration::from_secs(1);

/// After a job fails to run on the driver's thread because it would block, up to this many later
/// jobs go straight to their thread pool. So even if every attempt on the driver's thread fails,
/// only 3% of jobs are attempted twice.
pub const INLINE_MAX_SKIPS: u32 = 31;

/// The least time between two status requests from one thread to the driver.
pub const STATUS_MIN_INTERVAL: Duration = Duration::from_millis(1);

/// How long a replica that is shutting down waits for another to become the primary.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a replica that is shutting down waits for its last replies and messages to reach their
/// sockets.
pub const SHUTDOWN_LINGER: Duration = Duration::from_millis(20);

/// How often the process checks whether the replica has stopped itself, so that the process can
/// exit. A stopped replica does nothing, so the check need not be frequent.
pub const STOP_CHECK_PERIOD: Duration = Duration::from_millis(500);

// -------------------------------------------------------------------------------------------------
// The disk
// -------------------------------------------------------------------------------------------------

/// The most data files that are kept open. A full disk has tens of thousands, of which a few dozen
/// are in active use. Each takes up to two descriptors.
pub const MAX_OPEN_DATA_FILES: usize = 256;

/// A disk keeps at most one file open for every this many descriptors that the process may have.
/// Each takes up to two. If there are few, clients may take a third, and each port's handshakes an eighth.
pub const DESCRIPTORS_PER_DATA_FILE: u64 = 16;

/// The lowest limit on open files with which a replica starts. Its threads, ports and links to its
/// peers take about a hundred.
pub const MIN_OPEN_FILES: u64 = 256;

/// How many descriptors a replica makes room for when it starts. This is more than its connections,
/// handshake queues and files can use together, and costs the kernel 256 KiB.
pub const DESCRIPTOR_TABLE_SIZE: u64 = 2 * MAX_CONNECTIONS;

/// A disk with fewer free inodes than this counts as full. The rest are for the writes that are
/// under way, and for repairs.
pub const INODE_RESERVE: u64 = 1024;

/// How many inodes the ballast holds, for new log files after another program has taken the rest.
pub const BALLAST_INODES: usize = 4;

/// How often a replica checks that `--data` still names the directory that it has open, and that
/// its copy of the deny list is current.
pub const DIRECTORY_CHECK_PERIOD: Duration = Duration::from_millis(500);

/// How often the ballast file (disk space held back for the log) is refilled, and recycled table
/// files are deleted if free space is low.
pub const SPACE_CHECK_PERIOD: Duration = Duration::from_millis(250);

/// How long a start waits for the previous process's io_uring writes to end. They take milliseconds
/// unless the disk is stalled.
pub const ASYNC_WRITES_WAIT: Duration = Duration::from_secs(30);

/// How often a start checks whether the previous process's io_uring writes have ended.
pub const ASYNC_WRITES_POLL: Duration = Duration::from_millis(2);

/// The size of the ballast file (disk space held back for the log) is `--reserve` divided by this
/// constant. With the default reserve, the ballast is twice the largest possible amount of
/// uncommitted log.
pub const BALLAST_DIVISOR: u64 = 16;

/// Recycled table files may use at most 1/N of the free space above `--reserve`, where N is this
/// value.
pub const RECYCLED_SPACE_DIVISOR: u64 = 8;

/// The file of a removed table is kept for reuse, and is deleted if it is still unused after this
/// many epochs have ended. Every kind of table is written at least once an epoch, so by then the
/// file has had a full epoch in which to be reused.
pub const RECYCLED_EPOCHS: u32 = 2;

// -------------------------------------------------------------------------------------------------
// Metrics, probes and the console
// -------------------------------------------------------------------------------------------------

/// A backup that has more unapplied entries than this fails the readiness probe. A restarted
/// replica becomes a backup at once, but its reads wait until it has replayed its log. The limit
/// exceeds the number of entries ever in flight, so a healthy backup stays ready, yet that many
/// entries replay in a fraction of a second.
pub const READY_MAX_LAG: u64 = 250_000;

/// How often a gRPC health `Watch` call checks for a change.
pub const HEALTH_WATCH_PERIOD: Duration = Duration::from_millis(100);

/// The most open connections on the `--http` port. A health probe needs one connection. The
/// remainder absorb a flood of connections, so that probes are not evicted before they are
/// answered.
pub const HTTP_MAX_CONNECTIONS: usize = 1024;

/// The most bytes in the head of a request on the `--http` port.
pub const HTTP_MAX_HEAD: usize = 16 << 10;

/// A metrics page larger than this many bytes is cached and shared between scrapes. With hundreds
/// of banks the page is nearly a megabyte, and scrapers that never read their responses could
/// otherwise each hold a copy in memory.
pub const LARGE_METRICS: usize = 64 << 10;

/// How long a large metrics page is cached.
pub const LARGE_METRICS_KEPT: Duration = Duration::from_secs(1);

/// How long `/livez` and the other pages wait for the driver's status. The driver never blocks, so
/// if it takes this long, it is stuck.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The largest console sample (a replica's status report for the web console) that is accepted from
/// a peer, in bytes. Most samples have a few thousand bytes. A sample that lists
/// [`MAX_LABELLED_BANKS`] banks, each refused for several reasons, is about half the limit.
pub const MAX_CONSOLE_SAMPLE: usize = 1 << 20;

/// How many events the console keeps. Older ones are in the replicas' logs.
pub const CONSOLE_EVENTS: usize = 100;

/// How much clock difference between replicas the console tolerates when it decides which event
/// caused another. Synchronized clocks differ by much less.
pub const CONSOLE_CLOCK_SKEW: Duration = Duration::from_millis(100);

/// How often a console sample includes the table of banks and all recent events. They make up most
/// of its size, so other samples omit them.
pub const CONSOLE_DETAIL_PERIOD: Duration = Duration::from_secs(5);

/// The most refusal reasons that a console sample lists for one bank. The most frequent are kept.
pub const CONSOLE_REFUSAL_REASONS: usize = 4;

/// The most banks that get their own `bank` label. Further banks share the label `other`, which
/// bounds the size of a scrape however many certificates exist.
pub const MAX_LABELLED_BANKS: usize = 2048;

/// Each caller gets at most one `Refused` log line per reason in this interval.
pub const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);

// Compile-time checks of the relations between this file's constants that the code relies on.
const _: () = {
    assert!(MINIMUM_QUOTA < NEVER_RECLAIMED && NEVER_RECLAIMED < REDUCED_QUOTA);
    assert!(REDUCED_QUOTA < FULL_QUOTA && FULL_QUOTA < OVERDRAFT_LIMIT);
    // The largest message must fit in the reduced memory quota. A JSON request, the largest kind,
    // is charged at twice its size, and a large reservation may use only three quarters of a quota.
    assert!(2 * MAX_MESSAGE <= REDUCED_QUOTA / 4 * 3);
    assert!(STREAM_MAX_IN_FLIGHT < FULL_QUOTA / 2);
    assert!(MAX_HEADER_BLOCK <= HTTP1_BUFFER);
    assert!(WRITE_TIMEOUT_UNDER_PRESSURE.as_millis() < WRITE_TIMEOUT.as_millis());
    assert!(STALL_CHECK_PERIOD.as_millis() < WRITE_TIMEOUT_UNDER_PRESSURE.as_millis());
};

/// How often a long-lived thread gives its spare memory pages back to the allocator. A release
/// visits each of the thread's pages, and a busy thread soon takes some of them again.
pub const HEAP_RELEASE_PERIOD: Duration = Duration::from_secs(1);

/// How often the allocator's free memory is returned to the system. This is mimalloc's own delay.
/// With a much shorter one, full batches spend their time taking the same memory back.
pub const HEAP_PURGE_PERIOD: Duration = Duration::from_secs(4);

/// A process that keeps this many cores busy may skip a purge.
pub const HEAP_BUSY_CORES: u32 = 2;

/// It may not once it has grown by this part of what it had just before the last purge.
pub const HEAP_KEPT_GROWTH_DIVISOR: u64 = 16;

/// The most purges in a row that are skipped.
pub const HEAP_MAX_SKIPPED_PURGES: u32 = 15;

/// A pool thread ends once it has had no job for this long. The allocator releases a thread's free
/// pages only when the thread next allocates or ends. So the extra threads that a burst starts
/// would otherwise hold their peak memory for ever.
pub const POOL_THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// How many loads of an unreadable receipt key must fail before its sectors are taken for bad. They
/// are five seconds apart, so this gives the ten seconds for which a start waits for other sectors.
pub const RECEIPT_KEY_READ_RETRIES: u32 = 2;

/// How often a start tries again to list its data directory.
pub const LISTING_RETRY_PERIOD: Duration = Duration::from_millis(100);

/// Above this many entries a second, a feed may wait longer than [`FEED_MAX_WAKE_DELAY`], in
/// proportion to the rate. Processor time is then what limits payments, and a page costs as much
/// as several hundred of its entries.
pub const FEED_BUSY_RATE: u64 = 300_000;

/// How many times as long a feed may wait at the highest rates. Ticks grow by the same factor.
pub const FEED_MAX_SLOWDOWN: f64 = 2.0;

/// The period over which the log's rate is measured for [`FEED_BUSY_RATE`]. One large request does
/// not make the log busy.
pub const FEED_RATE_PERIOD: Duration = Duration::from_millis(200);

/// The backlog of old entries is freed once no follower has wanted it for this long.
pub const BACKLOG_KEPT_TIME: Duration = Duration::from_secs(5);

/// A follower that has waited this long for the backlog gets an empty page, and then waits again.
/// Clients suspect a replica that is silent for 500 ms.
pub const BACKLOG_MAX_WAIT: Duration = Duration::from_millis(400);
