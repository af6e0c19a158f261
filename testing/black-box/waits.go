// The checks of the set of stores in the log, and of starts that wait for a store.

package main

import (
	"blackbox/api"
)

// checkStoreRecord checks a change to the set of stores. No run drops or replaces a store, so each must keep its name
// and stay in use. A change is refused if another came first.
func (r *Replay) checkStoreRecord(entry *api.Entry) {
	r.Count("log: records of stores, "+entry.Outcome.String(), 1)
	change, want := entry.GetControl().GetRecordStore(), api.Outcome_OUTCOME_NOT_PERMITTED
	name, isKnown := r.storeNames[change.Index]
	if change.Revision == r.storeRevision {
		want, r.storeNames[change.Index] = accepted, change.Record.GetName()
		r.storeRevision++
	}
	isKept := change.Record.GetState() == api.StoreState_STORE_STATE_IN_USE && (!isKnown || name == r.storeNames[change.Index])
	if entry.Outcome != want || !isKept || r.model.level < finalityLevel {
		r.Break(Rules, "nothing called for %v", entry)
	}
}

// forgetStores follows a restore, which empties the set.
func (r *Replay) forgetStores() {
	if len(r.storeNames) > 0 {
		clear(r.storeNames)
		r.storeRevision++
	}
}

// awaitsStore reports whether the cluster may be waiting for a store: fewer than half its replicas have stayed up, and
// some store gives no answer.
func (s ClusterState) awaitsStore() bool {
	return s.count(func(r ReplicaState) bool { return r.starting > 0 && r.hasSeat() }) >= s.majority() &&
		s.count(func(r ReplicaState) bool { return r.unanswered > 0 }) > 0
}

// checkWaits checks that a replica which had to wait for the operator answered no read and no write.
func checkWaits(h *History, given Given, v *Verdict) {
	for _, status := range h.statuses {
		if wait := status.Wait; wait != nil {
			v.Count("waits: statuses that show one of the kind "+wait.Kind, 1)
			if wait.Doubt == "" {
				v.Break(Waits, "%v does not say what is in doubt", status.Call)
			}
		}
	}
	barred := map[int]int64{}
	for _, change := range given.faults {
		if change.kind == "barred" {
			barred[change.replica] = change.at
		}
		if change.kind != "admitted" {
			continue
		}
		for _, call := range h.calls {
			if call.Replica != change.replica || call.Sent < barred[call.Replica] || call.Done > change.at {
				continue
			}
			if v.Count("waits: calls while a start had to wait", 1); shown(call) > 0 {
				v.Break(Waits, "%v was answered while the start had to wait", call)
			}
		}
	}
}
