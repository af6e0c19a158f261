// An operator who keeps denying a bank access and allowing it again, while that bank calls every replica, and the check
// that nothing of the bank's runs while it is denied.

package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"blackbox/api"
)

const (
	deniedBank = controlledBanks + 1
	deniedGap  = 50 * time.Millisecond // between its calls to one replica

	deniedTimes = "denials: logged" // without any, there is no verdict
)

// denyAndAllow denies the bank for a few seconds at a time, from level 4 on. After each denial, the bank must pay again.
func (b *Writer) denyAndAllow() {
	bank := b.newWriterFor(deniedBank)
	setAccess := func(isAllowed bool) {
		b.sendControl(&api.Control{Kind: &api.Control_SetAccess{SetAccess: &api.SetAccess{Bank: deniedBank, Allowed: isAllowed}}})
	}
	for time.Until(b.end) > 3*longestHold*time.Second {
		if bank.callEverywhere(rand.N(2 * time.Second)); b.level.Load() >= finalityLevel {
			setAccess(false)
			bank.callEverywhere(rand.N(5 * time.Second))
			setAccess(true)
			bank.send(bank.request(bank.plainPayment()))
		}
	}
}

// callEverywhere pays and reads at every replica, at once and then for some time. It retries nothing.
func (b *Writer) callEverywhere(length time.Duration) {
	for end := time.Now().Add(length + deniedGap); time.Now().Before(end); time.Sleep(deniedGap) {
		for replica := range b.replicas {
			payment, query := b.request(b.plainPayment()), &api.GetAccountsRequest{Ids: []uint64{b.memberAccount(b.caller)}}
			write, read := callOf(payment), Call{Method: GetAccounts, Replica: replica, Caller: b.caller}
			write.Replica, write.Caller, write.Skipped = replica, b.caller, true
			b.pending.Go(func() { b.Ask(write, callLimit, payment, new(api.WriteResponse)) })
			b.pending.Go(func() { b.Ask(read, callLimit, query, new(api.GetAccountsResponse)) })
		}
	}
}

// A Denial is the time for which the bank was denied once.
type Denial struct {
	asked, answered int64  // when the denial was first sent, and first answered
	lifted          int64  // when the control that ends it was first sent
	end             uint64 // the position of that control
}

// noteAccess follows the log's denials of the bank.
func (r *Replay) noteAccess(entry *api.Entry) {
	write, change := r.writes[nameOf(entry)], entry.GetControl().GetSetAccess()
	if change.GetBank() != deniedBank || write == nil {
		return
	}
	if !change.Allowed {
		r.Count(deniedTimes, 1)
		denial := Denial{write.first.Sent, math.MaxInt64, math.MaxInt64, math.MaxUint64}
		if len(write.answers) > 0 {
			denial.answered = write.answers[0].Done
		}
		r.denials = append(r.denials, denial)
	} else if last := len(r.denials) - 1; last >= 0 {
		r.denials[last].lifted, r.denials[last].end = write.first.Sent, entry.Position
	}
}

// checkSender checks that a request in the log was not sent after a denial that still stands.
func (r *Replay) checkSender(entry *api.Entry, write *Write) {
	if entry.SenderBank != deniedBank || len(r.denials) == 0 {
		return
	}
	if last := r.denials[len(r.denials)-1]; entry.Position < last.end && write.first.Sent > last.answered {
		r.Break(Denied, "%v ran at %d, and was sent after its bank had been denied", write.first, entry.Position)
	}
}

func isRefusedAccess(call *Call) bool {
	return call.Caller == deniedBank && (call.Code == codes.PermissionDenied || call.Code == codes.Unauthenticated)
}

// checkAccess checks that the bank got no answer during a denial, and no refusal from a replica that knew of its end.
func (r *Replay) checkAccess() {
	for _, call := range r.calls {
		if call.Caller != deniedBank {
			continue
		}
		if slices.ContainsFunc(r.denials, func(d Denial) bool { return d.answered < call.Sent && call.Done < d.lifted }) {
			if r.Count("denials: calls during one, "+call.Code.String(), 1); call.ok() {
				r.Break(Denied, "%v was answered while its bank was denied", call)
			}
		}
		if !isRefusedAccess(call) {
			continue
		}
		before, after := r.statusesAround(call)
		applied := min(before.GetAppliedPosition(), after.GetAppliedPosition())
		if !slices.ContainsFunc(r.denials, func(d Denial) bool { return d.asked < call.Done && applied < d.end }) {
			r.Break(Denied, "%v ended with %v, by a replica that had applied %d, when no denial stood", call, call.Code, applied)
		}
	}
}
