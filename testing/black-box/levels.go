// The checks of upgrades, which compare the levels in the replicas' statuses with the log's RaiseLevel entries.

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"blackbox/api"
)

const receiptsLevel = 2

const safeguardsLevel = 3

const finalityLevel = 4

// keptIDsLevel is the level from which every random ID is kept, and the operator shares the IDs of the bank that it debits.
const keptIDsLevel = 5

// machinesLevel is the level from which the log names each member's machine, and undated IDs have one budget.
const machinesLevel = 6

// sharesLevel is the level from which a bank has only a share of each total, and a leaf lacks a transfer's terms.
const sharesLevel = 7

// foundingLevel returns the level at which the ledger was founded. The first byte of its ID is one less.
func (h *History) foundingLevel() uint32 {
	for _, s := range h.statuses {
		if serves(s.GetStatusResponse) && len(s.Founding) >= 2 {
			return 1 + uint32(hexDigit(s.Founding[0])<<4|hexDigit(s.Founding[1]))
		}
	}
	return 1
}

// levelAt returns the ledger's level once a position has been applied.
func (r *Replay) levelAt(position uint64, founded uint32) uint32 {
	level := founded
	for _, raise := range r.raises {
		if raise.Position <= position {
			level = max(level, raise.GetControl().GetRaiseLevel().Level)
		}
	}
	return level
}

// checkLevels checks that the level changes only by a raise, and that no release runs at a level that it does not offer.
func (r *Replay) checkLevels(firstReceipt uint64) {
	statuses := slices.DeleteFunc(slices.Clone(r.statuses), func(s Status) bool { return !serves(s.GetStatusResponse) || s.Level == 0 })
	if len(statuses) == 0 {
		return
	}
	// A ledger is founded at the lowest level that it ever has. The record may begin after a raise, so this is an upper bound.
	founded := slices.MinFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Level, b.Level) }).Level
	releases := make([]string, r.replicas)
	for _, s := range statuses {
		if s.Level < r.levelAt(s.AppliedPosition, founded) || s.Level > r.levelAt(r.position, founded) {
			r.Break(Levels, "%v is at level %d, having applied position %d", s.Call, s.Level, s.AppliedPosition)
		}
		if s.OfferedLevel < s.Level {
			r.Break(Levels, "%v serves at level %d, and offers only %d", s.Call, s.Level, s.OfferedLevel)
		}
		release := fmt.Sprintf("%s, offering level %d", s.Version, s.OfferedLevel)
		if before := releases[s.Call.Replica]; before != "" && before != release {
			r.Count("levels: changes of a replica's release", 1)
			r.notes = append(r.notes, fmt.Sprintf("%s replica %d runs %s", clock(s.Done), s.Call.Replica, release))
		}
		releases[s.Call.Replica] = release
	}
	for _, raise := range r.raises {
		r.checkOffers(raise)
	}
	r.checkFirstReceipt(firstReceipt, founded)
}

// checkOffers checks that no replica said that it lacked a level both just before and just after the raise was logged.
func (r *Replay) checkOffers(raise *api.Entry) {
	r.Count("levels: raises", 1)
	r.notes = append(r.notes, fmt.Sprintf("%s the level is raised at position %d", clock(int64(raise.Time)), raise.Position))
	for replica := range r.replicas {
		var before, after bool
		for _, s := range r.statuses {
			since := time.Duration(s.Done - int64(raise.Time))
			if s.Call.Replica == replica && since.Abs() < probeSlack && s.OfferedLevel < raise.GetControl().GetRaiseLevel().Level {
				before, after = before || since < 0, after || since >= 0
			}
		}
		if before && after && !r.skewedClocks {
			r.Break(Levels, "position %d raises the level beyond what replica %d offers", raise.Position, replica)
		}
	}
}

// checkFirstReceipt checks that receipts begin with the entry that raised the ledger to their level.
func (r *Replay) checkFirstReceipt(first uint64, founded uint32) {
	raise := slices.IndexFunc(r.raises, func(raise *api.Entry) bool { return raise.GetControl().GetRaiseLevel().Level >= receiptsLevel })
	switch {
	case founded >= receiptsLevel && first == 0:
		r.Break(Levels, "the ledger is at level %d, and has no receipts", founded)
	case founded < receiptsLevel && raise < 0 && first != 0:
		r.Break(Levels, "receipts begin at %d, and the level was never raised", first)
	case founded < receiptsLevel && raise >= 0 && first != r.raises[raise].Position:
		r.Break(Levels, "receipts begin at %d, and the level was raised at %d", first, r.raises[raise].Position)
	}
}
