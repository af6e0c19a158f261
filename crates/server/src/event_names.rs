//! The names in the `event` field of log lines, and what each means.
//!
//! Programs that read the log match on these names, so they are spelled out here and do not change
//! when a Rust type is renamed. `docs/reference.md` is generated from this file.

use mendlog_replica::Event;

/// Defines [`name_of`] and [`REPLICA_EVENTS`] from one list, so that neither can miss an event.
macro_rules! replica_events {
    ($($variant:ident => $name:literal, $meaning:literal;)*) => {
        /// The name under which an event of the deterministic core is logged.
        pub fn name_of(event: &Event) -> &'static str {
            match event {
                $(Event::$variant { .. } => $name,)*
            }
        }

        /// The name and meaning of each event that the deterministic core reports.
        pub const REPLICA_EVENTS: &[(&str, &str)] = &[$(($name, $meaning)),*];
    };
}

replica_events! {
    Leading => "BecamePrimary", "This replica is now the primary";
    RosterChanged => "MembersChanged", "A member has been added, retired, seated or removed";
    Following => "BecameBackup", "This replica has joined a view as a backup";
    Resigned => "Resigned", "This replica is no longer the primary; `reason` says why";
    Withdrew => "ViewChangeAbandoned", "This replica gave up becoming the primary; `reason` says why";
    Rejoined => "Confirmed", "This replica has recovered, and counts in quorums";
    SetAside => "DoViewChangeIgnored", "A view change ignored a peer's log, of which no intact copy was found";
    Truncated => "Truncated", "Uncommitted entries were dropped from the end of the log";
    Damaged => "Damaged", "A block failed verification";
    Repaired => "Repaired", "A damaged block was replaced with a peer's copy";
    Spliced => "Spliced", "A damaged block was rebuilt from the intact entries of several damaged copies";
    Lost => "Lost", "No reachable replica has an intact copy of a block";
    SuperblockDamaged => "SuperblockDamaged", "A copy of the superblock is damaged, and is being rewritten";
    SuperblockRebuilt => "SuperblockRebuilt", "The newest superblock was lost, and was rebuilt from the log";
    Unreadable => "Unreadable", "The disk cannot be read at the start; the replica retries and changes nothing";
    Empty => "Empty", "The disk is empty or lost its superblock; it counts in no quorum until it has caught up";
    Checkpointed => "Checkpointed", "A checkpoint was written (at the debug level)";
    ReceiptKeyLoaded => "ReceiptKeyLoaded", "The key that signs receipts was loaded, or has changed (at the debug level)";
    ReceiptKeyUnusable => "ReceiptKeyUnusable", "The file of the key that signs receipts cannot be read or written; payments continue";
    ResultMismatch => "ResultMismatch", "A write had no result that matched it, so none was given to its caller";
    ReceiptRootDiffers => "ReceiptRootDiffers", "A peer has computed a different receipt tree for the same entries";
    HorizonMoved => "HorizonMoved", "Archived history has left the ID window";
    IdWindowDiffers => "IdWindowDiffers", "The ledger's ID window is not the one that this replica was formatted with";
    LevelRaised => "LevelRaised", "The ledger has moved to a higher level, which older releases cannot run";
    ColdStartCleared => "ColdStartCleared", "After a start of the whole cluster, nothing is left in doubt, and it may serve";
    WaitEnded => "WaitEnded", "The operator has decided to go on in spite of a doubt";
    Pruned => "Pruned", "Old history was deleted from this disk, and is now only in the archive";
    StateTransferStarted => "StateTransferStarted", "This replica is fetching a checkpoint from its peers";
    SkippedAhead => "SkippedAhead", "Commits need this replica, so it takes new entries before those that it missed";
    Recomputing => "Replaying", "The state is being rebuilt by replaying the log";
    Rewriting => "Rewriting", "A damaged account table is being rewritten from memory";
    Diverged => "Diverged", "A checkpoint differs from those of the other replicas, and is being rebuilt";
    HistoryFetched => "CaughtUp", "All missing history has been fetched";
    WriteFailed => "WriteFailed", "A write to the disk failed, and will be retried";
    TimeInDoubt => "ClocksDisagree", "The reachable replicas' clocks disagree, so new holds are refused";
    SlowWrite => "SlowWrite", "A write took longer than `--slow-write`. The line says where its time went";
    Unsteady => "TimeoutRaised", "Machines or links keep stalling, so a silent primary is given longer";
    Steady => "TimeoutRestored", "The stalls have stopped, and the timeout is back to normal";
    DiskFull => "DiskFull", "Free space is below the reserve";
    DiskHasRoom => "DiskHasRoom", "Free space is above the reserve again";
    DiskStrained => "DiskStrained", "Appends to the log are slow, so background work yields the disk (at the debug level)";
    Founded => "Founded", "Newly formatted replicas have agreed on the identity of a new ledger";
    Joined => "Joined", "This empty replica has joined an existing ledger, and will rebuild from its peers";
    FormattedTooLate => "FormattedTooLate", "The disk was formatted after the ledger began, so it counts as empty";
    ForeignPeer => "ForeignPeer", "A peer is ignored, because its disk belongs to another ledger or incarnation";
    OtherMachine => "OtherMachine", "A process is ignored, because it is not on the machine of the member that it calls as";
    DivergedPeer => "DivergedPeer", "A peer is ignored, because it has committed different entries";
    BucketFailing => "ArchiveStoreFailing", "One of the archive's stores cannot be used; payments continue";
    BucketRecovered => "ArchiveStoreRecovered", "A store that was failing can be used again";
    BucketEmptied => "ArchiveStoreEmptied", "A store has lost its contents, and will be filled again";
    BucketRepaired => "ArchiveStoreRepaired", "Blocks that were missing or damaged in a store were uploaded again";
    ObjectUnreadable => "ArchiveObjectUnreadable", "One object in a store cannot be read, and will be uploaded again";
    EpochUploaded => "EpochSealed", "An epoch of history has been uploaded in full to a store";
    EpochReadBack => "EpochReadBack", "An uploaded epoch has been read back from a store and verified";
    AwaitingArchive => "AwaitingArchive", "Only the archive may have an intact copy of a block, and it is not answering";
    ArchivedEntriesLost => "ArchivedEntriesLost", "Neither a reachable replica nor a store has an intact copy of some entries";
    ArchivedBlockGivenUp => "ArchivedBlockGivenUp", "No store has an intact copy of a block, and the archive continues without it";
    Stopped => "Stopped", "The replica has stopped itself, and the process will exit";
}

/// The name and meaning of each event that the server logs itself.
pub const SERVER_EVENTS: &[(&str, &str)] = &[
    (
        "Trouble",
        "The `trouble` text in the replica's status has changed",
    ),
    ("TroubleOver", "The `trouble` text is empty again"),
    (
        "Refused",
        "A caller was refused; `bank` and `reason` are those of `mendlog_refusals_total`",
    ),
    ("ClientRefused", "A client's TLS handshake was refused"),
    (
        "PeerRefused",
        "A connection to the peer port was closed for a bad certificate or bad data",
    ),
    ("PeerUnreachable", "A peer cannot be reached"),
    (
        "PeerReached",
        "A peer that was unreachable has been reached again",
    ),
    (
        "AcceptFailed",
        "A connection could not be accepted, usually for lack of file descriptors",
    ),
    (
        "IoUringFailed",
        "io_uring has failed, and the log is now written on a thread",
    ),
    (
        "ReceiptKeyRepaired",
        "Damaged copies in the file `receipt-key` were rewritten",
    ),
    (
        "ReceiptKeyReplaced",
        "The file `receipt-key` had no intact copy at the start, or its key is not to be used with TLS from level 4, so the replica made a new key",
    ),
    (
        "DataDirectoryMoved",
        "`--data` now names an empty directory or none, and the replica goes on using the one that it opened",
    ),
    (
        "DataDirectoryUnreadable",
        "`--data` cannot be listed at the start; the replica retries and changes nothing",
    ),
    ("FeedCutOff", "A `ReadLog` call was ended with an error"),
    ("CertificatesChanged", "New TLS files were loaded"),
    (
        "CertificateUnfitForClients",
        "Some or all clients would refuse the certificate that this replica is using",
    ),
    ("DenyListChanged", "A changed deny list was loaded"),
    (
        "CertificateWithdrawn",
        "Connections were closed because their certificate is no longer acceptable",
    ),
    (
        "TlsFileUnusable",
        "A changed TLS file is invalid, and is being ignored",
    ),
];
