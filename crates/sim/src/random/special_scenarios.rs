//! Special scenarios: faults that the guarantees cover only when nothing else is wrong. Each is
//! therefore staged on a healthy cluster, under the run's usual load.

use std::time::Duration;

use std::cell::Cell;

use mendlog_base::ReplicaSet;
use mendlog_ledger::{AccountId, Operation};
use mendlog_replica::{Call, Rejection, Role, Status, Unavailability};
use mendlog_state::Query;
use mendlog_store::BLOCK_SIZE;

use super::archive::{await_healthy_buckets, heal_buckets_if_needed, scrub_despite_bucket_faults};
use super::nemesis::Nemesis;
use crate::check::RealTimeChecker;
use crate::check::{Guarantee, ensure};
use crate::{
    Cluster, Corruption, DiskCondition, Mark, SimulatedDisk, millis, numbers, seconds, transfer,
};

impl Nemesis {
    /// Heals the cluster, and runs one special scenario chosen at random.
    pub(super) fn run_special_scenario(&mut self, cluster: &mut Cluster) {
        self.prepare_core(cluster, cluster.world.setup.everyone());
        await_health(cluster);
        match self.rng.below(6) {
            0 | 1 => self.lose_an_entry(cluster),
            2 | 3 => self.roll_several_back(cluster),
            4 => self.format_a_majority(cluster),
            _ => {
                fill_every_disk(cluster);
                // Seeds below 1,000 keep their workloads, since regression tests use them.
                if cluster.world.setup.seed >= 1000 {
                    self.restart_on_full_disks(cluster);
                }
            }
        }
    }

    /// Takes all the room on some disks while writes are in flight, and then restarts some
    /// replicas, before and after the overflow areas are damaged. Reads must continue.
    fn restart_on_full_disks(&mut self, cluster: &mut Cluster) {
        await_health(cluster);
        let all = cluster.all();
        let counts = [(); 2].map(|()| 1 + self.rng.below(all.len()));
        let [full, restarted] = counts.map(|count| self.rng.several(count, all.clone()));
        cluster
            .leave_room(full, 0)
            .run_for(self.rng.span(millis(1), seconds(2)))
            .reboot(restarted.clone())
            .read(Query::Accounts(vec![AccountId(1)]));
        // Some log has every block that is in an overflow area, so all of those may be damaged.
        let harm = self.rng.below(3);
        cluster
            .tamper(all.clone(), |drive| match harm {
                0 => drive.medium.overflow.clear(),
                _ => {
                    for bytes in drive.medium.overflow.values_mut() {
                        let mut torn = bytes.to_vec();
                        torn[(harm - 1) * 100..].fill(0);
                        *bytes = torn.into();
                    }
                }
            })
            .reboot(restarted)
            .read(Query::Accounts(vec![AccountId(1)]));
        cluster
            .tamper(all, |drive| drive.capacity = SimulatedDisk::UNLIMITED)
            .assert_serves();
    }

    /// Destroys an entry on every disk. The cluster must refuse writes and say why, and must resume
    /// when the bytes are restored on one running replica.
    fn lose_an_entry(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        // Heal the buckets first. While one is unreachable, the cluster cannot tell whether the
        // entry is lost.
        await_healthy_buckets(cluster);
        let committed = cluster.world.truth.unpruned();
        if committed.is_empty() {
            return;
        }
        let block = committed[self.rng.below(committed.len())].clone();
        let Some(position) = self.rng.pick(block.entries()).map(|it| it.position) else {
            return;
        };
        cluster
            .world
            .trace(format_args!("== entry {position} is to be lost"));
        let holders = cluster.world.holders(&block, everyone);
        let scrubber = self.rng.pick(holders.iter()).expect("it is committed").0;
        // Wait until the head in the scrubbing replica's superblock covers the entry. A scrub reads
        // no further than that head, so it would otherwise miss the damage.
        let has_recorded = |status: Status| status.applied.min(status.durable) >= position;
        cluster
            .run_until("it is durable", |cluster| {
                has_recorded(cluster.status(scrubber))
            })
            .settle();
        for holder in cluster.world.holders(&block, everyone).iter() {
            cluster.damage_with(
                [holder.0],
                position,
                self.rng
                    .of(&[Corruption::FlipBit, Corruption::FlipBit, Corruption::Zero]),
            );
        }
        cluster.scrub(scrubber);
        cluster.run_for(seconds(2));
        // The loss must still be known after a view change or a restart, even of all replicas.
        let restarted = match self.rng.below(4) {
            0 => cluster.leader().into_iter().collect(),
            1 => vec![scrubber],
            2 => cluster.all(),
            _ => Vec::new(),
        };
        if !restarted.is_empty() {
            cluster
                .crash(restarted.clone())
                .start(restarted)
                .run_for(seconds(3));
        }
        let request = cluster.request(transfer(1, 2, 1));
        let frontend = self.rng.of(&cluster.all());
        let mut response = cluster.ask(frontend, Call::Write(request.clone()));

        // Skip the check if the entry is not really lost. A replica may have had the block in its
        // cache and repaired the disks from there, or the block may have been pruned and so be in
        // the archive.
        let losses = cluster.world.losses(&block, everyone);
        if losses.is_empty() || position <= cluster.world.truth.pruned() {
            return;
        }
        // A replica that has lately read its disk is given time to supply the entry. Until then the write
        // is refused as unavailable, and afterwards the loss must be named.
        let is_unread = Err(Rejection::Unavailable(Unavailability::UnreadDisk));
        let was_unread = cluster.world.has_heard_of_unread_disk_within(seconds(15));
        for _ in 0..10 {
            if was_unread && response == is_unread {
                let again = Call::Write(request.clone());
                response = cluster.run_for(seconds(1)).ask(frontend, again);
            }
        }
        let refused =
            response == Err(Rejection::DataLoss) && !cluster.status(scrubber).trouble.is_empty();
        ensure!(
            refused,
            Guarantee::Verified,
            "{position} is lost, yet a write got {response:?}\n{}",
            cluster.describe()
        );
        self.put_back_what_is_needed(&mut cluster.world, everyone);
        cluster
            .assert_serves()
            .world
            .coverage
            .reach(Mark::ResumedAfterLoss);
    }

    /// Sets as many clocks wrong as the guarantee allows, all by the same offset. Then stops or
    /// partitions as many replicas with right clocks as possible while leaving a quorum. The
    /// remaining replicas must serve, and the real-time checker verifies that the holds they accept
    /// do not expire early.
    pub(super) fn split_clocks(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        self.prepare_core(cluster, everyone);
        await_health(cluster);
        let already = cluster.world.real_time.wrong;
        let minority = everyone.len() - cluster.world.setup.quorum();
        if !cluster.world.real_time.is_running(&cluster.world.setup) {
            return;
        }
        let more = self
            .rng
            .several(minority - already.len(), everyone.minus(already).iter());
        let wrong: ReplicaSet = already.iter().chain(more).collect();
        let silent: ReplicaSet = self
            .rng
            .several(minority, everyone.minus(wrong).iter())
            .into_iter()
            .collect();
        cluster.world.trace(format_args!(
            "== the clocks of {wrong:?} are to be wrong, and {silent:?} silent"
        ));

        let set_right = |cluster: &mut Cluster| {
            wrong
                .iter()
                .for_each(|it| cluster.world.machine(it).correct_clock())
        };
        let most = self.rng.of(&[15, 15, 100_000]);
        set_right(cluster);
        cluster.jump_clock(
            numbers(wrong),
            self.rng.scale(1..=most) as i64 * self.rng.of(&[-1, -1, 1]),
        );
        cluster.run_for(self.rng.span(millis(100), seconds(2)));
        if self.rng.one_in(3) {
            cluster.partition(numbers(silent));
        } else {
            cluster
                .crash(numbers(everyone))
                .run_for(self.rng.span(seconds(1), seconds(16)));
        }
        let core = self.prepare_core(cluster, everyone.minus(silent));
        cluster
            .assert_served_by(numbers(core))
            .run_for(self.rng.about(seconds(2)));
        self.prepare_core(cluster, everyone);
        set_right(cluster.run_for(seconds(3)));
    }

    /// Sets different clocks wrong one after another, never more at once than the guarantee allows.
    /// Some of the replicas stay silent after their clocks have been corrected, so that their peers
    /// are left with the wrong readings.
    pub(super) fn mislead_clocks_in_turn(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        let minority = everyone.len() - cluster.world.setup.quorum();
        self.prepare_core(cluster, everyone);
        await_health(cluster);
        let most = self.rng.of(&[50, 50, 100_000]);
        let error = self.rng.scale(1..=most) as i64 * self.rng.of(&[-1, 1, 1]);
        let mut silent = Vec::new();
        for turn in 0..3 {
            for machine in &mut cluster.world.machines {
                machine.correct_clock();
            }
            cluster.run_for(RealTimeChecker::correction_delay(&cluster.world.setup) + millis(10));
            let heard = numbers(everyone)
                .into_iter()
                .filter(|it| !silent.contains(it));
            let wrong = self.rng.several(minority, heard);
            if turn < 2 {
                cluster.jump_clock(wrong.clone(), error).run_for(seconds(1));
            }
            if turn == 0 {
                silent = wrong;
                cluster.stop(silent.clone());
            }
        }
        self.prepare_core(cluster, everyone);
    }

    /// If more clocks are wrong than the guarantee allows, the replicas may refuse holds until the
    /// operator acts. This does what their status then asks: it corrects the clocks, and confirms
    /// the correction at those replicas that doubt it, and no others. The doubt of a replica whose
    /// clock was never set forward is baseless, so the operator does not end it.
    pub(super) fn correct_too_many_wrong_clocks(&mut self, cluster: &mut Cluster) {
        let voters = cluster.world.staying_voters();
        let off_by = |error: Duration| {
            let is_off = |skew: i64| Duration::from_nanos(skew.unsigned_abs()) > error;
            cluster.world.those(|machine| is_off(machine.clock.skew))
        };
        let wrong = off_by(millis(250));
        // Smaller errors make no replica doubt a clock, so the cluster must serve in spite of them.
        let is_any_far_off = !off_by(seconds(10)).is_empty();
        let doubting = |cluster: &Cluster| {
            cluster.world.those(|machine| {
                let warnings = machine.status().map(|it| it.warnings.concat());
                machine.has_stepped_forward
                    && warnings.is_some_and(|it| it.contains("jumped forward"))
            })
        };
        let confirmers = (voters.len() - cluster.world.setup.quorum()).max(1);
        if voters.minus(wrong).len() < cluster.world.setup.quorum() && is_any_far_off {
            for replica in wrong.iter() {
                cluster.world.machine(replica).correct_clock();
            }
            cluster.run_for(RealTimeChecker::correction_delay(&cluster.world.setup));
        } else if voters.minus(doubting(cluster)).len() >= confirmers {
            // An earlier correction needs the operator only if too few clocks are left to confirm it.
            return;
        }
        for replica in doubting(cluster).iter() {
            let decision = mendlog_replica::Decision {
                kind: mendlog_replica::WaitKind::Time,
                subject: String::new(),
            };
            cluster
                .world
                .call(replica, mendlog_replica::Call::EndWait(decision));
        }
    }

    /// Commits writes on a subset of the replicas, often a bare quorum and sometimes in a new view,
    /// and returns that subset. The caller then rolls back most of the subset, so that only one
    /// replica may still have the writes.
    fn commit_on_some(&mut self, cluster: &mut Cluster) -> ReplicaSet {
        let everyone = cluster.world.setup.everyone();
        let quorum = cluster.world.setup.quorum();
        let size = self.rng.of(&[quorum, quorum, quorum + 1, everyone.len()]);
        let holders = self
            .rng
            .several(size, everyone.iter())
            .into_iter()
            .collect();
        // At an odd size a bare quorum serves only while none of it restarts (rule 3), so there the
        // others are cut off only after the restart.
        let is_odd = everyone.len() % 2 == 1;
        let core = self.prepare_core(cluster, holders);
        let holders = if is_odd && cluster.world.can_spare(everyone.minus(holders)) {
            holders
        } else {
            core
        };
        if let Some(primary) = cluster.leader().filter(|_| self.rng.one_in(2)) {
            cluster.stop([primary]).start([primary]);
        }
        if is_odd {
            await_health(cluster);
        }
        cluster
            .partition(numbers(holders))
            .assert_served_by(numbers(holders));
        cluster.run_for(self.rng.span(millis(1), seconds(1)));
        holders
    }

    /// Rolls back as many disks as the guarantees allow. In a cluster of six, three disks may be
    /// rolled back while the other replicas keep running. After a cluster-wide power cut, three may
    /// be rolled back if all six replicas restart, or two if only five restart.
    fn roll_several_back(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        everyone
            .iter()
            .for_each(|replica| self.take_image(&cluster.world, replica));
        let holders = self.commit_on_some(cluster);
        let all_lose_power = self.rng.one_in(2);
        let most = cluster.world.setup.quorum() - 1;
        let mut chosen = self.rng.several(most, holders.iter());
        let absent = if all_lose_power && everyone.len() == 6 && self.rng.one_in(2) {
            chosen.pop()
        } else {
            None
        };
        let absent: ReplicaSet = absent.into_iter().collect();
        let victims: ReplicaSet = chosen.into_iter().collect();
        if victims.is_empty() || !cluster.world.can_spare(victims) {
            cluster.heal();
            return;
        }
        cluster.world.trace(format_args!(
            "== {victims:?} are to be rolled back together"
        ));
        cluster.crash(numbers(if all_lose_power { everyone } else { victims }));
        for victim in victims.iter() {
            let images = self.images[victim.index()]
                .iter()
                .filter(|image| !image.condition.empty);
            cluster.world.roll_back(
                victim,
                self.rng.pick(images).expect("one has just been taken"),
            );
        }
        let core = self.prepare_core(cluster, everyone.minus(absent));
        cluster.assert_served_by(numbers(core));
        self.prepare_core(cluster, everyone);
        await_health(cluster);
        cluster.world.coverage.reach(Mark::SeveralOldDisks);
    }
}

/// Fills every disk. Writes must be refused with `DisksFull`, reads must continue, and writes must
/// resume once space is freed.
fn fill_every_disk(cluster: &mut Cluster) {
    cluster
        .world
        .trace(format_args!("== every disk is to fill"));
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    // Pruning can free enough space for the clients to fill the disks again, just as the write is
    // made. That attempt shows nothing, so make another.
    let was_decided = (0..3).any(|_| {
        cluster.leave_room(cluster.all(), reserve * 7 / 8);
        check_write_to_full_disks(cluster, &[Operation::Transfer(transfer(1, 2, 1))])
    });
    ensure!(
        was_decided,
        Guarantee::Prompt,
        "the disks were filled three times, and a write was accepted each time\n{}",
        cluster.describe()
    );
    cluster.read(Query::Accounts(vec![AccountId(1)]));
    cluster
        .tamper(cluster.all(), |drive| {
            drive.capacity = SimulatedDisk::UNLIMITED
        })
        .assert_serves();
}

/// Waits three seconds and makes a write, which must be refused if every disk is full when it is
/// answered.
///
/// Returns `false` if the write was accepted, but a quorum of the disks had room during the call or
/// too shortly before it for the primary to know better. The caller must then try again.
pub fn check_write_to_full_disks(cluster: &mut Cluster, operations: &[Operation]) -> bool {
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    // A replica measures its free space at least every eight heartbeats, and gossips a change at
    // once. Two more heartbeats cover the measurement and the message.
    let notice = cluster.world.setup.tuning.heartbeat * 10;
    let had_room = Cell::new(ReplicaSet::default());
    let observe = |cluster: &Cluster| {
        let now = with_room(cluster, reserve);
        had_room.set(had_room.get().iter().chain(now.iter()).collect());
    };
    cluster.run_for(seconds(3) - notice);
    cluster.wait(notice, millis(1), |cluster| {
        observe(cluster);
        false
    });
    let frontend = cluster.leader().unwrap_or(0);
    let request = cluster.request_all(operations.iter().copied());
    let token = cluster.call(frontend, Call::Write(request));
    cluster.wait(notice, millis(1), |cluster| {
        observe(cluster);
        cluster.is_answered(token)
    });
    let response = cluster.response(token);

    // Removing an old checkpoint may have freed space, so require a refusal only if every disk is
    // still full.
    if !with_room(cluster, reserve * 7 / 8 + BLOCK_SIZE as u64).is_empty() {
        return true;
    }
    if response == Err(Rejection::DisksFull) || has_small_reserve(cluster) && response.is_ok() {
        return true;
    }
    let quorum_had_room = had_room.get().len() >= cluster.world.setup.quorum();
    ensure!(
        response.is_ok() && quorum_had_room,
        Guarantee::Prompt,
        "the disks are full, and a write got {response:?}\n{}",
        cluster.describe()
    );
    false
}

/// Whether the free-space reserve is under 1 MiB, which relaxes the checks on full disks. A replica
/// measures its free space only periodically, and between two measurements one burst of writes can
/// use up so small a reserve, or deleting one checkpoint can free it again.
fn has_small_reserve(cluster: &Cluster) -> bool {
    cluster.world.setup.tuning.reserve_bytes < 1 << 20
}

/// The replicas whose disks have at least `bytes` free.
fn with_room(cluster: &Cluster, bytes: u64) -> ReplicaSet {
    cluster
        .world
        .those(|machine| machine.disk.drive().free_bytes() >= bytes)
}

/// Waits until every replica is a primary or a backup with all the history, and has recovered from
/// any rollback or loss of its disk.
pub(super) fn await_health(cluster: &mut Cluster) {
    let is_healthy = |cluster: &Cluster| {
        cluster
            .all()
            .into_iter()
            .map(|replica| cluster.status(replica))
            .all(|status| {
                matches!(status.role, Role::Primary | Role::Backup) && status.missing_blocks == 0
            })
    };
    let healthy = cluster.wait(Cluster::RECOVERY / 3, millis(50), is_healthy) || {
        heal_buckets_if_needed(cluster);
        cluster.wait(Cluster::RECOVERY * 5 / 3, millis(50), is_healthy)
    };
    ensure!(
        healthy,
        Guarantee::Convergent,
        "not every replica caught up\n{}",
        cluster.describe()
    );
    for replica in cluster
        .world
        .those(|machine| machine.condition != DiskCondition::default())
        .iter()
    {
        // Only a scrub is sure to find a damaged copy of the superblock.
        scrub_despite_bucket_faults(cluster, replica.0);
    }
    let sound = |cluster: &Cluster| {
        cluster
            .world
            .those(|machine| machine.condition != DiskCondition::default())
            .is_empty()
    };
    let sound = cluster.wait(Cluster::RECOVERY, millis(50), sound);
    ensure!(
        sound,
        Guarantee::Convergent,
        "a scrub left a superblock damaged\n{}",
        cluster.describe()
    );
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::Operation;

    use super::*;
    use crate::{Rng, Setup};

    /// Bug W276.
    #[test]
    fn the_operator_accepts_the_time_only_if_too_few_clocks_can_confirm_a_correction() {
        let in_doubt = |cluster: &mut Cluster| {
            let cluster = cluster.run_for(seconds(3));
            let warnings = (0..5).map(|it| cluster.status(it).warnings.concat());
            warnings.filter(|it| it.contains("accept-time")).count()
        };
        for (wrong, doubting) in [(3, 0), (4, 4)] {
            let mut cluster = Cluster::formatted(Setup::of(5));
            cluster
                .jump_clock(0..wrong, -1000)
                .start(0..5)
                .run_for(seconds(2));
            cluster
                .world
                .machines
                .iter_mut()
                .for_each(|it| it.correct_clock());
            assert_eq!(in_doubt(&mut cluster), doubting);

            Nemesis::draw(Rng::new(0), 5).correct_too_many_wrong_clocks(&mut cluster);

            assert_eq!(in_doubt(&mut cluster), 0);
            let is_accepted = |it: &_| matches!(it, mendlog_replica::Event::WaitEnded(_));
            assert_eq!(cluster.has_event(is_accepted), doubting > 0);
            cluster.commit_all([1, 2].map(|id| Operation::Account(crate::account(id))));
            cluster.commit_all([Operation::Transfer(crate::hold(1, 2, 1, 4))]);
        }
    }

    /// Bug W265.
    #[test]
    fn the_operator_accepts_the_time_only_where_a_clock_was_set_forward() {
        for was_set in [false, true] {
            let mut cluster = Cluster::formatted(Setup::of(1));
            cluster.jump_clock([0], -100).start([0]).run_for(seconds(2));
            let is_in_doubt = |it: &Cluster| it.status(0).warnings.concat().contains("jumped");
            cluster.world.machines[0].correct_clock();
            cluster.world.machines[0].has_stepped_forward = was_set;
            assert!(is_in_doubt(cluster.run_for(seconds(2))));

            Nemesis::draw(Rng::new(0), 1).correct_too_many_wrong_clocks(&mut cluster);

            assert_eq!(is_in_doubt(cluster.run_for(seconds(2))), !was_set);
        }
    }
}
