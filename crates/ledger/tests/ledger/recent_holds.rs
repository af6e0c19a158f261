//! Tests that nothing depends on when a hold joins its expiry queue, which differs between replicas.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Transfer};

use crate::world::*;

/// Long enough that a hold stays recent for hundreds of entries.
const FIRST: Position = Position(4000);

/// One request: new holds, or closings of any of `open`, in a chain that may fail.
fn request(rng: &mut fastrand::Rng, open: &mut Vec<Transfer>) -> Vec<Transfer> {
    let mut transfers = Vec::new();
    for _ in 0..rng.usize(1..6) {
        let near_end = open
            .len()
            .saturating_sub([8, 1000][usize::from(rng.u8(..8) == 0)]);
        let transfer = match rng.choice(near_end..open.len()).filter(|_| rng.u8(..5) < 2) {
            Some(nth) if rng.bool() => post(open[nth], 1),
            Some(nth) => void(open.remove(nth)),
            None => {
                open.push(hold(rng.u64(1..=8), rng.u64(9..=16), 5, rng.u32(1..40)));
                open[open.len() - 1]
            }
        };
        transfers.push(transfer);
    }
    if rng.u8(..4) == 0 {
        transfers.iter_mut().for_each(|it| it.linked = true);
        transfers.push(pay(1, 2, [1, 1 << 50][rng.usize(..2)]));
    }
    transfers
}

#[test]
fn outcomes_expiries_and_checkpoints_do_not_depend_on_when_holds_are_queued() {
    for seed in 0..20 {
        let mut rng = fastrand::Rng::with_seed(seed);
        // The first queues every hold at once, the second now and then, and the third only when it must.
        let mut worlds = [(); 3].map(|()| World::with_limits([1 << 30; 16]));
        for world in &mut worlds {
            world.next = FIRST;
            world.ledger.swap_changes();
        }
        let mut parts = [(); 3].map(|()| Vec::new());
        let mut open = Vec::new();
        for _ in 0..1000 {
            let transfers = request(&mut rng, &mut open);
            let seconds = u64::from(rng.u8(..30) == 0);
            let is_listed = [true, rng.u8(..20) == 0, false];
            let (is_searched, is_cut) = (rng.u8(..40) == 0, rng.u8(..60) == 0);
            let seen = std::array::from_fn::<_, 3, _>(|nth| {
                let world = &mut worlds[nth];
                world.wait(seconds);
                let outcomes = world.request(transfers.clone());
                if is_listed[nth] {
                    (world.ledger).list_open_holds(BankId(1), (Timestamp(0), Position(0)), 1);
                }
                let deadline = world.ledger.next_deadline();
                let due = is_searched.then(|| world.ledger.due(world.time, 1000));
                if let Some(due) = due.clone().filter(|it| !it.is_empty()) {
                    world.request(due);
                }
                let balances = is_cut.then(|| {
                    let delta = world.ledger.swap_changes().unwrap().pack(4);
                    delta.patch_holds(&mut parts[nth], 16);
                    let recorded: u32 = parts[nth].iter().map(|it| it.open).sum();
                    assert_eq!(recorded as usize, world.ledger.hold_count());
                    (delta.balances, delta.digest, parts[nth].clone())
                });
                (outcomes, deadline, due, balances)
            });
            assert!(seen[0] == seen[1] && seen[0] == seen[2], "seed {seed}");
        }
        let snapshots = worlds.map(|mut it| it.snapshot());
        assert!(snapshots[0] == snapshots[1] && snapshots[0] == snapshots[2]);
    }
}
