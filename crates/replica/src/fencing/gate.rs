//! Decides whether a cluster may serve. See `docs/design/start-up.md#when-a-cluster-may-serve`.
//!
//! [`decide`] is a pure function of the facts that [`start`](super::start) gathers. It has no clock and
//! no I/O, so its test tries every input.

/// How this replica's latest view came about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// It has no view, or has one whose clearance has been revoked.
    NoView,
    /// A witness set of the view's members have served, or one of them says that it is cleared.
    Running,
    /// Most of the view's processes have never served, so its disks could be any.
    ColdStart,
}

/// What the anchors that count have answered. A store counts only if it holds nothing that the log lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Anchors {
    /// Every store in the settings has answered, and no bucket names a set of anchors.
    Unused,
    /// They are no majority of the set, or a bucket that may name a set is silent or damaged.
    TooFew,
    /// They are a majority of the set.
    Majority,
}

/// How the view's machines compare with those that the anchors' record of this incarnation lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Machines {
    /// A majority are listed, or the record lists none.
    Listed,
    /// A majority are listed or unknown to the record. Only level 6 can vouch for the unknown ones.
    Unlisted,
    /// No majority is left without the members that the record puts on other machines, or too few members
    /// are at the addresses that it has for those with no machine ID.
    Others,
}

/// Everything that bears on whether to serve.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    /// The incarnation that an anchor shows to have replaced this one.
    pub successor: Option<u64>,
    pub origin: Origin,
    /// Whether a store has been found to hold entries that the view's log lacks.
    pub is_contradicted: bool,
    /// Whether a majority is in the view, and its whole log has been applied here, uncommitted tail and all.
    pub is_formed: bool,
    /// Whether a witness set of the voters have the peer names under which they last served.
    pub keeps_names: bool,
    /// Whether a store that ended the last clearance has yet to be compared with this view's log.
    pub has_suspect_store: bool,
    /// Whether any store that the log records, or that a member has, has given no answer that counts.
    pub has_silent_store: bool,
    /// Whether such a store has had its time to answer.
    pub has_waited: bool,
    /// Whether a store that the anchors name has been neither compared with the log nor declared lost.
    /// It has taken uploads, so it may hold payments that every other anchor and every disk lacks.
    pub has_unheard_store: bool,
    /// Whether the log records a store, and so shows that the ledger has anchors.
    pub expects_anchors: bool,
    /// Whether one of the stores that the log records is among the anchors that count.
    pub has_recorded_store: bool,
    /// Whether this replica's settings name a store that has not been declared lost.
    pub has_stores: bool,
    pub anchors: Anchors,
    pub machines: Machines,
    /// Whether the ledger is below level 6, so that a release which ignores the anchors may have run it.
    pub is_level_5: bool,
    /// Whether that release has recorded a move since the anchors' record was written.
    pub has_level_5_move: bool,
    /// Whether this replica is the primary, and nothing else keeps it from serving, such as the clocks.
    pub may_lead: bool,
    /// Whether a majority of the anchors has taken this start's record.
    pub is_recorded: bool,
}

/// What to do about a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ruling {
    Serve,
    /// Write this start's record to the anchors, and ask again.
    Record,
    Wait(Doubt),
    /// Serve nothing from this log. Only a longer log or a plan ends that.
    Halt,
    /// Stop the process, and mark its disk as replaced by this incarnation.
    Exit(u64),
}

/// Why a view waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// Nothing that the operator could settle.
    Forming,
    /// Too few voters have kept their peer names, so these may be snapshots of the machines.
    Renamed,
    /// A store or an anchor that is needed has not answered.
    Silence,
    /// The stores have answered, and have no record that could vouch for this start.
    Unanchored,
    /// The anchors say that the ledger runs on other machines.
    OtherMachines,
}

/// Decides what to do about the latest view.
pub(super) fn decide(evidence: &Evidence) -> Ruling {
    let ruling = match (evidence.successor, evidence.origin) {
        (Some(successor), _) => Ruling::Exit(successor),
        (None, Origin::NoView) => Ruling::Wait(Doubt::Forming),
        _ if evidence.is_contradicted => Ruling::Halt,
        (None, Origin::Running) => Ruling::Serve,
        (None, Origin::ColdStart) => decide_cold_start(evidence),
    };
    assert_invariants(evidence, ruling);
    ruling
}

fn decide_cold_start(evidence: &Evidence) -> Ruling {
    if let Some(doubt) = doubt(evidence) {
        return Ruling::Wait(doubt);
    }
    // A start that only read could miss a plan's fence, and the plan could miss the start.
    if needs_record(evidence) && !evidence.is_recorded {
        return Ruling::Record;
    }
    Ruling::Serve
}

/// The first reason for which a cold start must wait.
fn doubt(it: &Evidence) -> Option<Doubt> {
    if !it.is_formed {
        return Some(Doubt::Forming);
    }
    if !it.keeps_names {
        return Some(Doubt::Renamed);
    }
    let is_outdated = it.is_level_5 && (it.machines == Machines::Unlisted || it.has_level_5_move);
    // Only a store that the anchors do not name is excused. At level 5 a store may have been added
    // without them, so none is.
    let excuses_silence = it.anchors == Anchors::Majority && it.has_waited && !it.is_level_5;
    match it.anchors {
        Anchors::Majority if it.machines == Machines::Others => Some(Doubt::OtherMachines),
        Anchors::TooFew => Some(Doubt::Silence),
        _ if it.has_suspect_store || it.has_unheard_store => Some(Doubt::Silence),
        _ if it.has_silent_store && !excuses_silence => Some(Doubt::Silence),
        Anchors::Unused if it.expects_anchors && !it.has_stores => Some(Doubt::Silence),
        Anchors::Unused if it.expects_anchors => Some(Doubt::Unanchored),
        // The anchors in the settings may be ones that the ledger has since left.
        Anchors::Majority if it.expects_anchors && !it.has_recorded_store => Some(Doubt::Silence),
        Anchors::Majority if is_outdated => Some(Doubt::Unanchored),
        _ => (!it.may_lead).then_some(Doubt::Forming),
    }
}

fn needs_record(evidence: &Evidence) -> bool {
    evidence.has_stores || evidence.anchors != Anchors::Unused
}

/// The promises that no change to the rules above may break.
fn assert_invariants(it: &Evidence, ruling: Ruling) {
    let is_sound = it.successor.is_none() && !it.is_contradicted;
    if it.origin == Origin::Running && is_sound {
        assert_eq!(ruling, Ruling::Serve, "a running cluster waits: {it:?}");
    } else if matches!(ruling, Ruling::Serve | Ruling::Record) {
        assert!(is_sound, "a replaced or contradicted log is let in: {it:?}");
        assert!(
            it.anchors == Anchors::Majority && it.machines != Machines::Others
                || it.anchors == Anchors::Unused && !it.expects_anchors,
            "a cold start is let in without its anchors: {it:?}"
        );
        assert!(
            ruling == Ruling::Record || it.is_recorded || !it.has_stores && !it.expects_anchors,
            "a cold start serves before it is recorded: {it:?}"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every value of [`Evidence`], but for the successor's number.
    fn every_input() -> impl Iterator<Item = Evidence> {
        (0..27usize << 15).map(|number| {
            let bit = |nth: usize| number >> nth & 1 == 1;
            let digit = |nth: u32| (number >> 15) / 3usize.pow(nth) % 3;
            Evidence {
                origin: [Origin::NoView, Origin::Running, Origin::ColdStart][digit(0)],
                anchors: [Anchors::Unused, Anchors::TooFew, Anchors::Majority][digit(1)],
                machines: [Machines::Listed, Machines::Unlisted, Machines::Others][digit(2)],
                successor: bit(0).then_some(7),
                is_contradicted: bit(1),
                is_formed: bit(2),
                keeps_names: bit(3),
                has_suspect_store: bit(4),
                has_silent_store: bit(5),
                has_waited: bit(6),
                expects_anchors: bit(7),
                has_recorded_store: bit(8),
                has_stores: bit(9),
                is_level_5: bit(10),
                has_level_5_move: bit(11),
                may_lead: bit(12),
                is_recorded: bit(13),
                has_unheard_store: bit(14),
            }
        })
    }

    fn is_let_in(evidence: &Evidence) -> bool {
        matches!(decide(evidence), Ruling::Serve | Ruling::Record)
    }

    fn cold_starts() -> impl Iterator<Item = Evidence> {
        every_input().filter(|it| it.origin == Origin::ColdStart)
    }

    #[test]
    fn only_a_successor_exits_and_only_a_contradiction_halts() {
        for it in every_input() {
            let is_halted = it.is_contradicted && it.origin != Origin::NoView;
            assert_eq!(decide(&it) == Ruling::Exit(7), it.successor.is_some());
            assert_eq!(
                decide(&it) == Ruling::Halt,
                is_halted && it.successor.is_none()
            );
        }
    }

    #[test]
    fn a_cold_start_is_let_in_only_with_all_its_evidence() {
        for it in cold_starts().filter(is_let_in) {
            assert!(it.is_formed && it.may_lead && it.keeps_names && !it.has_suspect_store);
            assert!(!it.has_unheard_store);
            assert!(it.has_recorded_store || !it.expects_anchors);
            if it.has_silent_store {
                assert!(it.anchors == Anchors::Majority && it.has_waited && !it.is_level_5);
            }
            if it.is_level_5 && it.anchors == Anchors::Majority {
                assert!(it.machines == Machines::Listed && !it.has_level_5_move);
            }
        }
    }

    #[test]
    fn right_machines_with_their_stores_and_most_anchors_or_with_no_archive_need_no_operator() {
        let is_right = |it: &Evidence| {
            let is_sound = it.successor.is_none() && !it.is_contradicted && !it.has_suspect_store;
            is_sound && it.is_formed && it.may_lead && it.keeps_names && !it.has_unheard_store
        };
        for it in cold_starts().filter(is_right) {
            let is_anchored = it.anchors == Anchors::Majority && it.has_recorded_store;
            if is_anchored && !it.is_level_5 && it.machines != Machines::Others && it.has_waited {
                assert!(is_let_in(&it), "{it:?}");
            }
            if it.anchors == Anchors::Unused && !it.expects_anchors && !it.has_silent_store {
                let awaits_record = it.has_stores && !it.is_recorded;
                let expected = [Ruling::Serve, Ruling::Record][usize::from(awaits_record)];
                assert_eq!(decide(&it), expected, "{it:?}");
            }
        }
    }

    #[test]
    fn losing_an_answer_never_lets_a_start_in() {
        let losses: [fn(&mut Evidence); 5] = [
            |it| it.has_unheard_store = true,
            |it| it.anchors = Anchors::TooFew,
            |it| it.has_silent_store = true,
            |it| it.has_recorded_store = false,
            |it| it.is_formed = false,
        ];
        for before in cold_starts().filter(|it| !is_let_in(it)) {
            for lose in losses {
                let mut it = before;
                lose(&mut it);
                assert!(!is_let_in(&it), "{it:?}");
            }
        }
    }
}
