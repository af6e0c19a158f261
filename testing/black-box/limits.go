// The limits on open holds, as the comments in ledger.proto give them. The limits on rates decide no outcome.

package main

import "witness/api"

// Where a bank's number would be, for the defaults and for the count of all banks' holds.
const allBanks = 0

var builtInLimits = map[api.Limit]uint64{
	api.Limit_LIMIT_OPEN_HOLDS:       2_000_000,
	api.Limit_LIMIT_RESERVED_HOLDS:   10_000,
	api.Limit_LIMIT_TOTAL_OPEN_HOLDS: 20_000_000,
}

// A LimitName says which limit of which bank.
type LimitName struct {
	bank  uint32
	limit api.Limit
}

// Limits has what the operator has set, and how many holds each bank has open.
type Limits struct {
	settings  map[LimitName]uint64
	openHolds map[uint32]int64
}

func NewLimits() Limits { return Limits{map[LimitName]uint64{}, map[uint32]int64{}} }

func (l Limits) set(change *api.SetLimit) {
	if name := (LimitName{change.GetBank(), change.Limit}); change.Value == nil {
		delete(l.settings, name)
	} else {
		l.settings[name] = *change.Value
	}
}

// count notes that a sender has so many more holds open.
func (l Limits) count(sender uint32, holds int64) {
	if sender != operator {
		l.openHolds[sender] += holds
		l.openHolds[allBanks] += holds
	}
}

func (l Limits) reached(bank uint32, limit api.Limit) bool {
	value, isSet := l.settings[LimitName{bank, limit}]
	if !isSet {
		value, isSet = l.settings[LimitName{allBanks, limit}]
	}
	if !isSet {
		value = builtInLimits[limit]
	}
	return uint64(l.openHolds[bank]) >= value
}

func (l Limits) refusesHold(sender uint32) bool {
	return sender != operator && (l.reached(sender, api.Limit_LIMIT_OPEN_HOLDS) ||
		l.reached(sender, api.Limit_LIMIT_RESERVED_HOLDS) && l.reached(allBanks, api.Limit_LIMIT_TOTAL_OPEN_HOLDS))
}
