//! Builds a [`Replica`] and its owners from what is on its disk.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::Machines;
use mendlog_cluster::founder::Founder;
use mendlog_datadir::superblock::{Recovered, Superblock};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::levels::Levels;
use mendlog_replica_api::message::Stamp;
use mendlog_replica_api::stored_notes::StoredNotes;
use mendlog_replication::log::Log;
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_store::superblock::{DirectoryId, Doubt, Writer};
use mendlog_store::{Disk, Store};
use mendlog_vsr::{BootId, Membership};

use super::Replica;
use super::apply::Apply;
use super::cluster::Cluster;
use super::life_cycle::Stage;
use super::moving::Reopener;
use super::replication::{Replication, Watermarks};
use super::requests::Requests;
use super::support::Support;
use super::unreadable::{Found, Unreadable};
use super::upkeep::Upkeep;
use crate::archive::Archiver;
use crate::fencing::{Environments, Fencing};
use crate::members::{KnownRoster, MachineClaims, Members};
use crate::permits::Permits;
use crate::{Config, Counters, Event, Now, OpenError, PruneReason};

impl Replica {
    /// Starts a replica on a disk. This call blocks briefly to read the superblock, and all other
    /// I/O is done in jobs. If the disk is blank, the replica rebuilds from its peers. If the disk
    /// is unreadable, the replica keeps retrying it.
    ///
    /// `seed` must be freshly random, as it becomes the boot ID.
    pub fn open(
        config: Config,
        disk: Arc<dyn Disk>,
        seed: u64,
        now: Now,
    ) -> Result<Self, OpenError> {
        config
            .tuning
            .validate()
            .map_err(|it| OpenError::Tuning(it.to_string()))?;
        let cause = match Found::read(&disk, &config) {
            Ok(found) => match found.obstacle() {
                Some(cause) => cause,
                None => return Ok(Self::boot(config, disk, found, None, seed, now)),
            },
            Err(OpenError::Io(error)) => error.to_string(),
            Err(error) => return Err(error),
        };
        let mut replica = Self::boot(
            config.clone(),
            disk.clone(),
            Found::unknown(),
            None,
            seed,
            now,
        );
        replica.cx.effects.clear();
        let unreadable = Unreadable::new(&mut replica.cx, config, disk, cause);
        replica.stage = Stage::Opening(Box::new(unreadable));
        Ok(replica)
    }

    /// Builds a replica from what was found on its disk, and from what the process had learnt of the
    /// members `earlier`.
    pub(super) fn boot(
        config: Config,
        disk: Arc<dyn Disk>,
        mut found: Found,
        earlier: Option<&Members>,
        seed: u64,
        now: Now,
    ) -> Self {
        let reopener = Reopener::new(config.clone(), disk.clone());
        let Config {
            cluster,
            me: member,
            expected_founding,
            watermark,
            machine,
            environment,
            uptime,
            tuning,
            archive,
            key_seed,
            hash_seed,
            receipt_key,
            offered,
        } = config;
        let renamed_since = match earlier {
            Some(earlier) => earlier.machines().renamed_since(),
            None => machine.and_then(|it| it.renamed_since),
        };
        let sealed = machine.and_then(|it| it.sealed);
        let machine_claims = MachineClaims::new(renamed_since, sealed, &archive);
        let archiver = Archiver::new(archive, cluster.clone());
        found.recovered.doubt_pruning(|epoch| {
            archiver.is_configured() && now.wall - epoch.end.time >= archiver.keep()
        });
        let Recovered {
            has_superblock,
            mut state,
            reading,
            used,
            logged,
            remnants,
            absent,
            ..
        } = found.recovered;
        let membership = state.critical.membership;
        let store = Store::new(
            disk,
            membership.ledger(),
            cluster.geometry,
            tuning.cache_blocks,
        );
        store.set_floor(state.critical.floor);
        let mut stored = KnownRoster::on_disk(
            cluster.replicas,
            membership.founding(),
            state.critical.roster,
        );
        let known = earlier
            .map(Members::sure)
            .filter(|it| it.roster.serial > stored.roster.serial)
            .unwrap_or(stored);
        let me = known.place_of(member);
        let was_empty = state.critical.hard_state.lost_state;
        if known.roster.is_seat(me) && me != stored.place_of(member) {
            // This disk knows nothing of what the seat's last holder promised or acked (rule 20).
            state.critical.hard_state.lost_state = true;
            state.critical.hard_state.max_acked_blocks = None;
            state.critical.hard_state.vouched = None;
        }
        let was_seated = stored.roster.is_seat(stored.place_of(member));
        if was_seated && !known.roster.is_seat(me) && !earlier.is_some_and(Members::is_unproven) {
            // It may have promised a view that never started, and a standby cannot make the others pass that.
            // The superblock that drops the promise also says that it is retired.
            state.critical.hard_state.view = state.critical.hard_state.log_view;
            state.critical.hard_state.vouched = None;
            state.critical.roster = Some(known.roster);
            stored = known;
        }
        let addresses = earlier.map(|it| it.addresses().clone()).unwrap_or_default();
        let members = Membership::of(cluster.replicas).with_standbys(known.roster.standbys());
        // A disk of the wrong ledger is refused for that, which says more than that its machine differs.
        let founding = membership.founding();
        let own = founding.filter(|&own| expected_founding.is_none_or(|it| it.admits(own)));
        let is_own = |it: &Machines| own.is_some_and(|own| own.incarnation == it.incarnation());
        let machines = state.critical.machines.filter(is_own);
        let machine_claims = machine_claims.with_stored(machines.as_ref());
        let mut cx = Context {
            me,
            member,
            roster: known.roster,
            stamp: Stamp::new(&stored.roster, me),
            machine: machine.map(|it| it.id),
            machines: machines.unwrap_or(Machines::none(founding.map_or(0, |it| it.incarnation))),
            boot: BootId(seed),
            founding: membership.founding(),
            offered,
            levels: Levels::new(offered, state.critical.levels, state.head),
            members,
            quorums: members.quorums(),
            tuning,
            disk_delay: Default::default(),
            key_seed,
            hash_seed,
            store,
            stored_notes: StoredNotes::new(&found.notes, (member, membership.ledger())),
            found_notes: found.notes,
            may_write: membership.founding().is_none(),
            now: now.instant,
            wake: now.instant,
            started: now.instant,
            counters: Counters::default(),
            steps: 0,
            effects: Vec::new(),
            loopback: Default::default(),
        };
        let writer = Writer::resume(&reading, DirectoryId(seed));
        let mut superblock_writer = SuperblockWriter::new(
            Superblock {
                cluster,
                me: member,
                state,
            },
            writer,
            now.instant,
        );
        if has_superblock {
            superblock_writer.note_damage(&mut cx, &reading);
        }
        if was_empty {
            cx.event(Event::Empty);
        } else if reading.doubt == Doubt::Growth {
            cx.event(Event::SuperblockRebuilt);
        }
        if let Some(epoch) = absent.map(|it| it.epoch) {
            cx.event(Event::Pruned {
                through: epoch.end.position,
                epochs: epoch.number + 1,
                reason: PruneReason::Absent,
            });
        }
        let ledger = (membership.founding()).map_or(logged.ledger(), |it| it.ledger);
        let environments = Environments::open(&cx, environment, ledger, state.last_move, now.wall);
        let founder = Founder::new(membership, logged, expected_founding);
        let watermarks = Watermarks::open(&cx, ledger, watermark, expected_founding.is_some());
        let cluster = Cluster::open(&cx, now, uptime);
        let log = Log::open(&mut cx, superblock_writer.state(), used);
        let upkeep = Upkeep::new(&mut cx, superblock_writer.state(), archiver);
        let requests = Requests::open(&cx);
        let fencing = Fencing::open(
            &cx,
            founder,
            environments,
            ledger,
            &superblock_writer,
            used,
            upkeep.archiver().config(),
        );
        let apply = Apply::new(&cx, &superblock_writer.state().critical, &log, receipt_key);
        let replication =
            Replication::open(&cx, superblock_writer, log, ledger, remnants, watermarks);
        cx.found_notes = Default::default();
        Self {
            stage: Stage::Joining,
            reopener,
            deferred: VecDeque::new(),
            opening_peers: Default::default(),
            replication,
            requests,
            seconding: Default::default(),
            support: Support {
                cluster,
                apply,
                upkeep,
                members: Members::new(known, stored.roster, addresses, machine_claims),
                fencing,
                permits: Permits::NONE,
            },
            cx,
        }
    }
}
