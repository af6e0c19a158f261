// The model of the limits on open holds, written from the comments in ledger.proto. Rate limits affect no outcome,
// so they are not modelled.

package main

import "blackbox/api"

// allBanks stands in for a bank's number, for the default limits and for the count of all banks' holds.
const allBanks = 0

var builtInLimits = map[api.Limit]uint64{
	api.Limit_LIMIT_OPEN_HOLDS:       2_000_000,
	api.Limit_LIMIT_RESERVED_HOLDS:   10_000,
	api.Limit_LIMIT_TOTAL_OPEN_HOLDS: 20_000_000,
}

// A LimitName identifies one limit of one bank.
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

// count adds to the number of holds that a sender has open.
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
