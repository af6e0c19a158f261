//! Which machine each simulated member runs on, and the checks on that:
//!
//! - A process on another machine than its member's never counts.
//! - No other process stops because of its machine.

use mendlog_base::{MachineId, MemberId};
use mendlog_replica::{Event, StopReason};

use super::{CrashKind, World};
use crate::check::{Guarantee, ensure};
use crate::{Fault, Mark};

impl World {
    /// The ID of the machine that a member runs on from its next start.
    pub fn machine_id(&self, me: MemberId) -> MachineId {
        let number = self.machines[me.index()].identity.number;
        MachineId::of(&[&[me.0][..], &number.to_le_bytes()].concat())
    }

    /// Whether every member that is up has stored this member's machine, and a majority is up.
    pub fn is_bound(&self, me: MemberId) -> bool {
        let id = Some(self.machine_id(me));
        let processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        let mut stored = processes.map(|it| it.replica.stored_machine(me));
        stored.clone().count() >= self.setup.quorum() && stored.all(|it| it == id)
    }

    /// Cuts a member's power, and copies its data and its state directory to another machine.
    pub fn copy_to_other_machine(&mut self, me: MemberId) {
        self.end(me, CrashKind::PowerCut);
        self.inject(Fault::OtherMachine, format_args!("r{me}"));
        let number = self.rng.any();
        let identity = &mut self.machine(me).identity;
        let own = std::mem::replace(&mut identity.number, number);
        identity.home.get_or_insert(own);
    }

    /// Takes a member that runs on another machine back to its own, with the data disk that it now has.
    pub fn return_to_own_machine(&mut self, me: MemberId) {
        if let Some(home) = self.machine(me).identity.home {
            self.end(me, CrashKind::Kill);
            self.trace(format_args!("r{me} is back on its own machine"));
            let identity = &mut self.machine(me).identity;
            identity.number = home;
            identity.home = None;
        }
    }

    /// What the host tells a process that is starting about its machine.
    pub(super) fn machine_config(&mut self, me: MemberId) -> Option<mendlog_replica::Machine> {
        let id = self.setup.has_machine_ids.then(|| self.machine_id(me))?;
        let identity = &mut self.machine(me).identity;
        identity.running_as = identity.name;
        let renamed = identity.served_as.filter(|it| it.1 != identity.name);
        let renamed_since = renamed.map(|it| it.0);
        Some(mendlog_replica::Machine {
            id,
            renamed_since,
            sealed: identity.sealed,
        })
    }

    /// Records the name under which a machine serves, as the host does.
    pub(super) fn observe_name(&mut self, me: MemberId) {
        let machine = self.machine(me);
        let served = machine.process.as_ref().and_then(|it| it.replica.served());
        if let Some(founding) = served {
            machine.identity.served_as = Some((founding, machine.identity.running_as));
        }
    }

    /// Checks an event against the machine that it happened on. Returns whether that explains it.
    pub(super) fn explains_by_machine(&mut self, me: MemberId, event: &Event) -> bool {
        let is_copy = self.machine(me).identity.is_copy();
        ensure!(
            !(is_copy && matches!(event, Event::Rejoined(_))),
            Guarantee::Wary,
            "member {me} counts on another machine than its own"
        );
        let sealed = self.machine(me).identity.sealed;
        if let Event::Stopped(StopReason::Sealed(founding)) = event {
            return sealed.is_some_and(|it| it.generation() >= founding.generation());
        }
        let has_stopped = matches!(event, Event::Stopped(StopReason::OtherMachine { .. }));
        if is_copy && has_stopped {
            self.coverage.reach(Mark::OtherMachineStopped);
        }
        is_copy && has_stopped
    }
}
