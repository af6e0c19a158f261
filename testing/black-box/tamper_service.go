// The mutations that concern reads that stop, false losses, late expiries, caps, lapses and clients' reports.

package main

import (
	"slices"

	"google.golang.org/grpc/codes"

	"blackbox/api"
)

// refuseFor returns a mutation that makes a kind of call fail from some moment until the end of the record.
func refuseFor(description string, breaks Guarantee, faults Faults, fits func(*Call) bool) mutation {
	return mutation{description, breaks, func(e *Evidence) {
		e.faults = faults
		since := e.calls[len(e.calls)/3].Done
		for i, call := range e.calls {
			if fits(call) && call.Done > since && !call.Closing {
				refused := *call
				refused.Code, refused.Reply, refused.Excerpt = codes.Unavailable, nil, Excerpt{}
				e.calls[i] = &refused
			}
		}
	}}
}

// misinform returns a mutation that adds a false report about a payment, which the log has a number of times.
func misinform(description string, times int, report Report) mutation {
	return mutation{description, Clients, func(e *Evidence) {
		report.Reference = "misreported"
		for range times {
			entry := e.entry(func(entry *api.Entry) bool {
				return isPayment(entry) && entry.Outcome == accepted && entry.TransferOrNote().Reference != report.Reference
			})
			entry.TransferOrNote().Reference, report.Amount = report.Reference, entry.TransferOrNote().Amount
		}
		e.reports = []Report{report}
	}}
}

var serviceMutations = []mutation{
	refuseFor("reads stop for good on full disks", Reading, Faults{{0, "full", 0, 0}, {0, "full", 1, 0}, {0, "full", 2, 0}},
		func(c *Call) bool { return c.Method == GetAccounts }),
	refuseFor("one healthy replica answers no read", Reading, Faults{}, func(c *Call) bool { return c.Method == GetAccounts && c.Replica == 1 }),
	refuseFor("late retries are refused", OldReads, Faults{}, func(c *Call) bool { return c.Old && c.Method == CreateTransfers }),
	refuseFor("old entries cannot be read", OldReads, Faults{}, func(c *Call) bool { return c.Old && c.Method == ReadLog }),
	{"DATA_LOSS outlasts its cause", NoFalseLoss, func(e *Evidence) {
		call := e.call(GetAccounts, inPair)
		call.Code, e.faults = codes.DataLoss, Faults{{0, "lost", 0, 0}, {call.Sent - 1, "found", 0, 0}}
	}},
	{"an answered request is told that its number has lapsed", Once, func(e *Evidence) {
		retry := *e.call(CreateTransfers, (*Call).ok)
		retry.Code, retry.Reply = codes.AlreadyExists, nil
		e.calls = append(e.calls, &retry)
	}},
	{"a new request is told that its number has lapsed", Once, func(e *Evidence) {
		e.calls = append(e.calls, &Call{Method: CreateTransfers, Name: Name{newID(), 1}, Code: codes.AlreadyExists})
	}},
	{"a hold expires late, though before the end", Expiry, func(e *Evidence) {
		// Pick an early expiry of a hold that nothing else names, so that the hold stays open without it.
		uses := map[string]int{}
		for _, entry := range e.log {
			uses[entry.TransferOrNote().GetId()]++
			uses[entry.TransferOrNote().GetHoldId()]++
		}
		expiry := e.entry(func(entry *api.Entry) bool {
			return entry.Position < uint64(len(e.log)/3) && endsHold(entry) && uses[entry.TransferOrNote().HoldId] == 2
		})
		moved := e.extend(func(entry *api.Entry) bool { return entry == expiry })
		e.log[expiry.Position-1].Operation, moved.Outcome = nil, accepted
	}},
	misinform("a client says that a payment did not run", 1, Report{Said: "not run"}),
	misinform("a client invents a payment", 0, Report{Said: "accepted"}),
	misinform("a client gives the wrong position", 1, Report{Said: "accepted", Position: 1}),
	misinform("a client is fenced with no restore", 0, Report{Said: "fenced"}),
	misinform("a command is fenced by a restore that the log lacks", 1, Report{Said: "fenced", Incarnation: 1}),
	misinform("a client pays twice", 2, Report{Said: "unknown"}),
	misinform("a client passes its deadline", 1, Report{Said: "unknown", LateMs: 5_000}),
}

// These mutations need a record that has controls.
var capMutations = []mutation{
	{"a post takes a bank past its cap", Caps, func(e *Evidence) {
		opened := e.entry(func(entry *api.Entry) bool { return entry.GetAccount().GetBank() == cappedBank })
		e.entry(func(entry *api.Entry) bool {
			return entry.TransferOrNote().GetDebitAccount() == opened.GetAccount().Id && entry.TransferOrNote().GetKind() == api.TransferKind_TRANSFER_KIND_POST && entry.Outcome == accepted
		}).TransferOrNote().Amount = 100 * fixedCap
	}},
}

// These mutations need a log in which history has left the ID window.
var lapseMutations = []mutation{
	{"a number is refused before it has lapsed", Once, func(e *Evidence) {
		first := slices.IndexFunc(e.log, func(entry *api.Entry) bool { return isPayment(entry) })
		name, early := nameOf(e.log[first]), e.calls[0].Done
		name.Number = 0
		e.calls = append(e.calls, &Call{Method: CreateTransfers, Name: name, Code: codes.AlreadyExists, Skipped: true, Sent: early, Done: early})
	}},
}
