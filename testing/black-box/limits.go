// The model of the limits on banks, written from the comments in ledger.proto. Rate limits affect no outcome,
// so only their values are modelled.

package main

import "blackbox/api"

// allBanks stands in for a bank's number, for the default limits and for the count of all banks' holds.
const allBanks = 0

var builtInLimits = map[api.Limit]uint64{
	api.Limit_LIMIT_OPEN_HOLDS:                  2_000_000,
	api.Limit_LIMIT_RESERVED_HOLDS:              10_000,
	api.Limit_LIMIT_TOTAL_OPEN_HOLDS:            20_000_000,
	api.Limit_LIMIT_TRANSFERS_PER_SECOND:        1_000_000,
	api.Limit_LIMIT_NEW_CLIENTS_PER_HOUR:        100_000,
	api.Limit_LIMIT_OWN_ACCOUNTS:                10_000,
	api.Limit_LIMIT_RETURNED_PAYMENTS:           50_000,
	api.Limit_LIMIT_UNDATED_IDS:                 1_000_000,
	api.Limit_LIMIT_RETURN_DAYS:                 30,
	api.Limit_LIMIT_ATTACHMENT_BYTES_PER_SECOND: 10_000_000,
	api.Limit_LIMIT_ID_WITH_DATE:                0,
	api.Limit_LIMIT_TOTAL_UNDATED_IDS:           2_000_000_000,
	api.Limit_LIMIT_RESERVED_UNDATED_IDS:        1_000_000,
	api.Limit_LIMIT_RECONCILED:                  0,
	api.Limit_LIMIT_UNVERIFIABLE_IDS:            0,
	api.Limit_LIMIT_UNSETTLED_CYCLES:            0,
}

// A LimitName identifies one limit of one bank.
type LimitName struct {
	bank  uint32
	limit api.Limit
}

// Limits has what the operator has set, and how much of each limit each bank uses.
type Limits struct {
	settings         map[LimitName]uint64
	openHolds        map[uint32]int64
	ownAccounts      map[uint32]uint64
	returnedPayments map[uint32]uint64 // a run is too short for any to become a day old
	undatedIDs       map[uint32]uint64
	importedLines    map[uint32]uint64
	hasBudget        bool // from level 6; no run is long enough to use it up
	hasShares        bool // from level 7
}

func NewLimits(level uint32) Limits {
	return Limits{map[LimitName]uint64{}, map[uint32]int64{}, map[uint32]uint64{}, map[uint32]uint64{}, map[uint32]uint64{}, map[uint32]uint64{}, level >= machinesLevel, level >= sharesLevel}
}

// countUndated counts an ID that is kept for good. Of those that look like an import's lines, one in 100 counts
// below level 7.
func (l Limits) countUndated(sender uint32, isLine bool) {
	isLine = isLine && !l.hasShares
	if !isLine || l.importedLines[sender]%100 == 0 {
		l.undatedIDs[sender]++
	}
	if isLine {
		l.importedLines[sender]++
	}
}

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

// Value returns the limit that is in force for a bank.
func (l Limits) Value(bank uint32, limit api.Limit) uint64 {
	value, isSet := l.settings[LimitName{bank, limit}]
	if !isSet {
		value, isSet = l.settings[LimitName{allBanks, limit}]
	}
	if !isSet && limit == api.Limit_LIMIT_UNDATED_IDS && l.hasBudget {
		value = l.Value(allBanks, api.Limit_LIMIT_TOTAL_UNDATED_IDS)
		if l.hasShares && bank != operator {
			value -= value / 5
		}
		value = max(value, l.Value(bank, api.Limit_LIMIT_RESERVED_UNDATED_IDS))
	} else if !isSet {
		value = builtInLimits[limit]
	}
	return value
}

func (l Limits) reached(bank uint32, limit api.Limit) bool {
	return uint64(l.openHolds[bank]) >= l.Value(bank, limit)
}

func (l Limits) refusesReturn(sender uint32) bool {
	return sender != operator && l.returnedPayments[sender] >= l.Value(sender, api.Limit_LIMIT_RETURNED_PAYMENTS)
}

// refusesUndated reports whether a sender is at its limit of undated IDs. The operator has the default.
func (l Limits) refusesUndated(sender uint32) bool {
	return l.undatedIDs[sender] >= l.Value(sender, api.Limit_LIMIT_UNDATED_IDS)
}

// lacksRoom reports whether a sender's limit has no room for this many more undated IDs, of which some look like an import's lines.
func (l Limits) lacksRoom(sender uint32, ids, lines uint64) bool {
	if l.hasShares {
		lines = 0
	}
	hundreds := (l.importedLines[sender]+lines+99)/100 - (l.importedLines[sender]+99)/100
	return l.undatedIDs[sender]+ids-lines+hundreds > l.Value(sender, api.Limit_LIMIT_UNDATED_IDS)
}

func (l Limits) refusesHold(sender uint32) bool {
	return sender != operator && (l.reached(sender, api.Limit_LIMIT_OPEN_HOLDS) ||
		l.reached(sender, api.Limit_LIMIT_RESERVED_HOLDS) && l.hasUsedShareOfHolds(sender))
}

// hasUsedShareOfHolds reports whether the total has no room for a bank's hold. From level 7, a bank with no limit of its own
// must leave twice as much room as it has holds.
func (l Limits) hasUsedShareOfHolds(bank uint32) bool {
	_, hasOwn := l.settings[LimitName{bank, api.Limit_LIMIT_OPEN_HOLDS}]
	_, hasDefault := l.settings[LimitName{allBanks, api.Limit_LIMIT_OPEN_HOLDS}]
	used := l.openHolds[allBanks]
	if l.hasShares && !hasOwn && !hasDefault {
		used += 2 * l.openHolds[bank]
	}
	return uint64(used) >= l.Value(allBanks, api.Limit_LIMIT_TOTAL_OPEN_HOLDS)
}
