// The model of the loading phase, written from the comments in ledger.proto. traffic/loading.py makes its traffic, whose
// IDs and accounts no other client uses.

package main

import (
	"cmp"

	"blackbox/api"
)

// Loading is the state of a ledger's loading phase.
type Loading struct {
	client  string // the one that may send loaded transfers, or none outside the phase
	endedAt uint64
	// The last position at which more could be loaded, once the phase has ended.
	lastPosition uint64
}

// loggedAt returns when an entry was logged. A loaded transfer's own time is that of the older system.
func loggedAt(entry *api.Entry) uint64 { return cmp.Or(entry.LoadedAt, entry.Time) }

func isLoaded(entry *api.Entry) bool { return entry.GetTransfer().GetLoaded() }

func (m *Model) canLoad() bool {
	return m.loading.client != "" || len(m.accounts) == 0 && m.loading.endedAt == 0
}

func (m *Model) beginLoading(client string) api.Outcome {
	if !m.canLoad() {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	m.loading.client = client
	return accepted
}

func (m *Model) endLoading(time uint64) api.Outcome {
	if m.loading.client == "" {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	m.loading = Loading{endedAt: time, lastPosition: m.position - 1}
	return accepted
}

// load runs a request of loaded transfers. Those of a run whose phase another has taken over are refused.
func (m *Model) load(items []Item) []api.Outcome {
	outcomes := make([]api.Outcome, len(items))
	for i, item := range items {
		switch m.position = item.Position; {
		case i > 0 && outcomes[i-1] != accepted:
			outcomes[i] = api.Outcome_OUTCOME_CHAIN_FAILED
		case item.ClientId != m.loading.client:
			outcomes[i] = api.Outcome_OUTCOME_NOT_PERMITTED
		default:
			outcomes[i] = m.transfer(item.Entry)
		}
	}
	m.undo = m.undo[:0]
	return outcomes
}

// checkLoaded checks that a loaded transfer keeps its time, and that no other transfer runs while the ledger is loading.
func (r *Replay) checkLoaded(entry *api.Entry) {
	if isLoaded(entry) {
		r.Count("log: loaded transfers, "+entry.Outcome.String(), 1)
	}
	if entry.GetControl().GetBeginLoading() != nil {
		r.Count("log: runs of a load", 1)
	}
	hasKeptTime := entry.LoadedAt != 0 && entry.Time == entry.GetTransfer().GetCreatedAt()
	if hasKeptTime != (isLoaded(entry) && entry.Outcome == accepted) {
		r.Break(Rules, "the times of %v are wrong", entry)
	}
	if r.model.loading.client != "" && entry.TransferOrNote() != nil && !isLoaded(entry) {
		r.Break(Rules, "the ledger is loading, and has %v", entry)
	}
}
