//! The offline tools `verify`, `inspect` and `recover` must interpret a stopped disk exactly as
//! startup would.

use mendlog_base::ReplicaId;
use mendlog_sim::{Cluster, Corruption, Paid, Setup, millis, transfer};
use mendlog_store::{Block, Disk, FileName};

use crate::fixtures::*;

/// Puts a stopped replica in the state that a power cut leaves in the middle of repairing an
/// entry's block: the repair file has the block, and its place in the log is destroyed.
pub fn interrupt_repair(cluster: &mut Cluster, replica: u8, paid: Paid) {
    let (location, _) = cluster
        .world
        .find_entry(ReplicaId(replica), paid.position)
        .unwrap();
    let disk = cluster.world.machine(ReplicaId(replica)).disk.clone();
    let bytes = disk.read(location.0, location.1, 1).unwrap();
    let file = FileName::Repair {
        first: Block::verify(bytes.clone()).unwrap().hash().short(),
        blocks: 1,
    };
    disk.write(file, 0, &[bytes]).unwrap();
    disk.flush(file).unwrap();
    cluster.damage_with([replica], paid.position, Corruption::Zero);
}

#[test]
fn recover_keeps_an_entry_whose_only_copy_is_in_a_repair_file() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.settle().lose_superblocks(ALL).wipe([B, C, D, E, F]);
    interrupt_repair(&mut cluster, A, x);

    assert_eq!(cluster.recover(ALL).kept.position, x.position);
    cluster
        .start(ALL)
        .assert_serves()
        .assert_repairs()
        .assert_holds(x);
}

#[test]
fn the_tools_ignore_a_superblock_file_of_an_earlier_founding() {
    let mut cluster = Cluster::with(Setup::of(1));
    let earlier = cluster.earlier_founding(1).remove(0).medium;
    let x = cluster.commit_blocks(3).commit(transfer(1, 2, 100));
    let founding = cluster.status(A).founding;
    cluster.run_for(millis(200)).crash([A]).may_be_empty([A]);
    cluster.tamper([A], |drive| {
        drive
            .medium
            .roll_back(&earlier, |file| file == FileName::Superblock)
    });

    let verification = cluster.verify(A);
    assert_eq!(verification.founding, founding);
    assert!(!verification.damage.is_empty());
    assert!(
        verification
            .damage
            .iter()
            .all(|finding| finding.file == FileName::Superblock)
    );
    assert!(cluster.inspect(A, x.position).is_some());

    assert_eq!(cluster.recover([A]).kept.position, x.position);
    cluster
        .start([A])
        .assert_serves()
        .assert_repairs()
        .assert_holds(x);
}
