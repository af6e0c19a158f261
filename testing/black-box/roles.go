// Clients with the certificates of an auditor, a monitor and a read-only bank. What they may read is compared with the
// model, like the operator's and the bank's own reads. They also try what they may not do.

package main

import (
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"

	"blackbox/api"
)

const (
	roleGap        = 100 * time.Millisecond // between one holder's calls to one replica
	forbiddenCalls = "roles: forbidden calls that were denied"
)

// The caller whose answers each restricted holder gets.
var restrictedHolders = map[string]uint32{"auditor": operator, "monitor": operator, "bank-1-readonly": 1}

// actInRole calls one replica as a restricted holder until the load ends. It waits for level 4, since earlier releases
// refuse these certificates.
func (l *Load) actInRole(holder string, replica int) {
	l.repeatedly(roleGap, func() {
		if l.level.Load() < finalityLevel {
			return
		}
		call := Call{Method: GetStatus, Replica: replica, Caller: restrictedHolders[holder], Holder: holder}
		l.Ask(call, callLimit, &api.GetStatusRequest{}, new(api.GetStatusResponse))
		if !oneIn(4) {
			call.Forbidden = holder == "monitor"
			l.enquireOnce(call, 1)
			return
		}
		b := l.newWriterFor(call.Caller)
		payment := b.request(b.plainPayment())
		call.Name, call.Forbidden, call.Skipped = b.name, true, true
		switch call.Method = []Method{CreateTransfers, CreateAccounts, ApplyControls}[rand.IntN(3)]; call.Method {
		case CreateTransfers:
			l.Ask(call, callLimit, payment, new(api.WriteResponse))
		case CreateAccounts:
			accounts := []*api.Account{{Id: l.spareAccount(), Bank: 1, Currency: "XTS"}}
			l.Ask(call, callLimit, &api.CreateAccountsRequest{ClientId: b.name.Client, RequestNumber: b.name.Number, Accounts: accounts}, new(api.WriteResponse))
		case ApplyControls:
			l.Ask(call, callLimit, &api.ApplyControlsRequest{ClientId: b.name.Client, RequestNumber: b.name.Number, Controls: b.control()}, new(api.WriteResponse))
		}
	})
}

func isRefusedRole(call *Call) bool { return call.Forbidden && call.Code == codes.PermissionDenied }

// checkRoles checks that no forbidden call was answered, and that no forbidden write is in the log.
func (r *Replay) checkRoles() {
	for _, call := range r.calls {
		if isRefusedRole(call) {
			r.Count(forbiddenCalls, 1)
		} else if call.Holder != "" && call.ok() && call.Method != GetStatus {
			r.Count("roles: reads by "+call.Holder, 1)
		}
		if write := r.writes[call.Name]; call.Forbidden && (call.ok() || write != nil && write.logged) {
			r.Break(Roles, "%v, by %s, was answered or ran", call, call.Holder)
		}
	}
}
