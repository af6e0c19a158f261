// The mutations that concern the rules of level 4: kept IDs, hidden refusals, stores, waits and denials.

package main

import (
	"slices"

	"google.golang.org/grpc/codes"

	"blackbox/api"
)

func recordsStore(entry *api.Entry) bool {
	return entry.GetControl().GetRecordStore() != nil && entry.Outcome == accepted
}

func denies(entry *api.Entry) bool {
	change := entry.GetControl().GetSetAccess()
	return change != nil && !change.Allowed
}

// payAgain returns a mutation in which another client's request pays a transfer with no `created_at` a second time.
func payAgain(description string, hasDateInID bool) mutation {
	return mutation{description, Once, func(e *Evidence) {
		e.extend(func(entry *api.Entry) bool {
			_, isDated := dateInID(entry)
			return isPayment(entry) && entry.Outcome == accepted && entry.TransferOrNote().CreatedAt == 0 && isDated == hasDateInID
		}).ClientId = newID()
	}}
}

// These mutations need a log that ends at level 4, and has an archive.
var finalityMutations = []mutation{
	payAgain("an undated ID is paid again", false),
	payAgain("a version 7 ID is paid again", true),
	{"a store leaves the set unasked", Rules, func(e *Evidence) {
		e.entry(recordsStore).GetControl().GetRecordStore().Record.State = api.StoreState_STORE_STATE_DROPPED
	}},
	{"a start serves while it must wait", Waits, func(e *Evidence) {
		call := e.call(GetAccounts, inPair)
		e.faults = Faults{{call.Sent, "barred", call.Replica, 0}, {call.Done, "admitted", call.Replica, 0}}
	}},
}

// These mutations need a log that has a denial.
var denialMutations = []mutation{
	{"a denied bank reads", Denied, func(e *Evidence) {
		name := nameOf(e.entry(denies))
		call := e.call(GetAccounts, func(c *Call) bool { return c.Caller == deniedBank && c.ok() })
		call.Sent = NewHistory(slices.Clone(e.calls)).writes[name].answers[0].Done + 1
		call.Done = call.Sent + 1
	}},
	{"a bank is refused before any denial", Denied, func(e *Evidence) {
		e.calls = append(e.calls, &Call{Method: GetAccounts, Caller: deniedBank, Code: codes.PermissionDenied})
	}},
	{"a feed shows another bank's lack of funds", Ordered, func(e *Evidence) {
		isHidden := func(entry *api.Entry) bool {
			truth := e.log[entry.Position-1].Outcome
			return truth != entry.Outcome && !slices.Contains(earlyPrivateOutcomes, truth)
		}
		hides := func(c *Call) bool { return slices.ContainsFunc(decode[api.ReadLogResponse](c.Reply).Entries, isHidden) }
		rewrite(e.call(ReadFeed, hides), func(r *api.ReadLogResponse) {
			entry := r.Entries[slices.IndexFunc(r.Entries, isHidden)]
			entry.Outcome = e.log[entry.Position-1].Outcome
		})
	}},
	{"a feed shows another bank's refused account", Ordered, func(e *Evidence) {
		rewrite(e.call(ReadFeed, (*Call).ok), func(r *api.ReadLogResponse) {
			r.Entries = append(r.Entries, &api.Entry{SenderBank: pairBank, Outcome: duplicate, Operation: &api.Entry_Account{Account: &api.Account{}}})
		})
	}},
}
