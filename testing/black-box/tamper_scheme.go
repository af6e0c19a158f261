// The mutations that concern controls, positions, cycles, returns and enquiries.

package main

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

// letThrough returns a mutation that accepts the last entry which was refused with an outcome.
func letThrough(description string, outcome api.Outcome) mutation {
	return mutation{description, Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.Outcome == outcome }).Outcome = accepted
	}}
}

// misreport returns a mutation of the last answer of some method that change can alter. change says whether it did.
func misreport[T any, P interface {
	*T
	proto.Message
}](description string, breaks Guarantee, method Method, change func(P) bool) mutation {
	return mutation{description, breaks, func(e *Evidence) {
		call := e.call(method, func(c *Call) bool { return c.ok() && change(decode[T, P](c.Reply)) })
		rewrite(call, func(reply P) { change(reply) })
	}}
}

// alter changes the first item that fits, and says whether there was one.
func alter[T any](items []T, fits func(T) bool, change func(T)) bool {
	i := slices.IndexFunc(items, fits)
	if i >= 0 {
		change(items[i])
	}
	return i >= 0
}

func always[T any](T) bool { return true }

// dropFirst removes the first item, and says whether there was one.
func dropFirst[T any](items *[]T) bool {
	if len(*items) == 0 {
		return false
	}
	*items = (*items)[1:]
	return true
}

// deny returns a mutation that turns an answer about something long since logged into NOT_FOUND.
func deny(description string, method Method) mutation {
	return mutation{description, Durable, func(e *Evidence) {
		call := e.call(method, (*Call).ok)
		call.Code, call.Reply, call.Sent, call.Done = codes.NotFound, nil, call.Sent+int64(time.Hour), call.Done+int64(time.Hour)
	}}
}

var enquiryMutations = []mutation{
	letThrough("returns come to more than the payment", api.Outcome_OUTCOME_RETURN_EXCEEDS_ORIGINAL),
	letThrough("a payment that never happened is returned", api.Outcome_OUTCOME_ORIGINAL_NOT_FOUND),
	letThrough("a payment is returned after 30 days", api.Outcome_OUTCOME_RETURN_TOO_LATE),
	{"a return loses its reason", Durable, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.TransferOrNote().GetReason() != "" }).TransferOrNote().Reason = ""
	}},
	{"a dated transfer is paid twice", Once, func(e *Evidence) {
		entry := e.extend(func(entry *api.Entry) bool {
			return entry.Outcome == accepted && entry.TransferOrNote().GetCreatedAt() != 0
		})
		entry.ClientId = newID()
	}},
	deny("a payment cannot be found to return", GetReturnable),
	misreport("a return is forgotten", Ordered, GetReturnable, func(r *api.GetReturnableResponse) bool {
		was := r.Remaining
		r.Remaining = r.Original.Amount
		return was != r.Remaining
	}),
	misreport("a posted hold is called open", Ordered, GetHolds, func(r *api.GetHoldsResponse) bool {
		isPosted := func(hold *api.Hold) bool { return hold.State == api.HoldState_HOLD_STATE_POSTED }
		return alter(r.Holds, isPosted, func(hold *api.Hold) { hold.State, hold.ClosedBy = api.HoldState_HOLD_STATE_OPEN, nil })
	}),
	misreport("a page skips a hold", Ordered, ListOpenHolds, func(r *api.ListOpenHoldsResponse) bool { return dropFirst(&r.Holds) }),
	misreport("a page skips an account", Ordered, ListAccounts, func(r *api.ListAccountsResponse) bool { return dropFirst(&r.Accounts) }),
	misreport("a running balance is a penny out", Ordered, GetStatement, func(r *api.GetStatementResponse) bool {
		if len(r.Balances) > 0 {
			r.Balances[0]++
		}
		return len(r.Balances) > 0
	}),
	misreport("a time has the wrong position", Ordered, GetLogPosition, func(r *api.GetLogPositionResponse) bool {
		r.PositionAtTime++
		return true
	}),
	misreport("a limit is misreported", Ordered, GetLimits, func(r *api.GetLimitsResponse) bool {
		return alter(r.Banks[0].Limits, always, func(limit *api.LimitValue) { limit.Value++ })
	}),
	misreport("a position has the wrong sum of holds", Ordered, GetPositions, func(r *api.GetPositionsResponse) bool {
		return alter(r.Banks[0].Positions, always, func(position *api.BankPosition) { position.Held += "1" })
	}),
}

// These mutations need a record that has controls.
var controlMutations = []mutation{
	letThrough("a frozen account is used", api.Outcome_OUTCOME_ACCOUNT_FROZEN),
	letThrough("a closed account is used", api.Outcome_OUTCOME_ACCOUNT_CLOSED),
	letThrough("a suspended bank is paid", api.Outcome_OUTCOME_BANK_SUSPENDED),
	letThrough("a bank passes its cap", api.Outcome_OUTCOME_NET_DEBIT_CAP_EXCEEDED),
	letThrough("an account is closed with money in it", api.Outcome_OUTCOME_ACCOUNT_NOT_EMPTY),
	letThrough("a bank resumes before its holds are released", api.Outcome_OUTCOME_RELEASE_IN_PROGRESS),
	{"holds are released from a bank that is only suspended", Expiry, func(e *Evidence) {
		for i, entry := range e.log {
			if entry.GetControl().GetSetBankStatus().GetStatus() == releasing {
				e.log[i] = proto.CloneOf(entry)
				e.log[i].GetControl().GetSetBankStatus().Status = api.BankStatus_BANK_STATUS_SUSPENDED
			}
		}
	}},
	deny("a closed cycle cannot be found", GetCycle),
	misreport("a cycle leaves out a payment", Ordered, GetCycle, func(r *api.GetCycleResponse) bool {
		return alter(r.Totals, always, func(totals *api.Totals) { totals.SentCount-- })
	}),
	misreport("a cycle's net figures do not sum to zero", Rules, GetCycle, func(r *api.GetCycleResponse) bool {
		return len(r.Totals) > 2 && alter(r.Totals, always, func(totals *api.Totals) { totals.Net += "1" })
	}),
}

// These mutations need a record that has controls, and was made with --bank-certs.
var memberMutations = []mutation{
	letThrough("a bank opens too many accounts", api.Outcome_OUTCOME_TOO_MANY_ACCOUNTS),
	letThrough("a bank returns too many payments", api.Outcome_OUTCOME_TOO_MANY_RETURNS),
	{"a bank gives itself an overdraft", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool {
			return entry.GetAccount() != nil && entry.Outcome == api.Outcome_OUTCOME_NOT_PERMITTED
		}).Outcome = accepted
	}},
	{"a control names no certificate", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.GetControl().GetFreezeAccount() != nil }).CertificateSerial = ""
	}},
	misreport("a feed skips a transfer", Ordered, ReadFeed, func(r *api.ReadLogResponse) bool {
		return len(r.Entries) > 0 && r.Entries[0].TransferOrNote() != nil && dropFirst(&r.Entries)
	}),
	misreport("a feed says why another bank is unavailable", Ordered, ReadFeed, func(r *api.ReadLogResponse) bool {
		isHidden := func(entry *api.Entry) bool { return entry.Outcome == api.Outcome_OUTCOME_COUNTERPARTY_UNAVAILABLE }
		return alter(r.Entries, isHidden, func(entry *api.Entry) { entry.Outcome = api.Outcome_OUTCOME_ACCOUNT_FROZEN })
	}),
}
