// Sweeps and recoveries from frozen accounts: the model, the clients and the mutations. They were written from the manual
// and the comments in ledger.proto.

package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const victimBank, muleBank = 906, 907 // no other client uses these

// sized returns a sweep with the amount that it would move now, whatever the log says that it moved.
func (m *Model) sized(entry *api.Entry, from *Account) *api.Entry {
	entry = proto.CloneOf(entry)
	t := entry.GetTransfer()
	t.Amount = min(t.UpTo, ownFunds(from))
	if payment := m.scheme.PaymentAt(t.Original.GetPosition()); payment != nil {
		t.Amount = min(t.Amount, payment.amount-m.scheme.returned[payment.position])
	}
	m.swept[entry.Position] = t.Amount
	return entry
}

// ownFunds returns what an account has that is not on hold, without its overdraft.
func ownFunds(account *Account) uint64 { return uint64(max(0, account.Balance-int64(account.Held))) }

// lacksFunds reports whether an account cannot pay or hold a transfer's amount.
func lacksFunds(t *api.Transfer, from *Account) bool {
	if t.UpTo != 0 || t.DespiteFreeze {
		return t.Amount == 0 || t.Amount > ownFunds(from)
	}
	return t.Amount > available(from)
}

// checkSweep checks the amount that the log gives a sweep.
func (r *Replay) checkSweep(entry *api.Entry, outcome api.Outcome) {
	t, want := entry.TransferOrNote(), r.model.swept[entry.Position]
	if t.GetDespiteFreeze() {
		r.Count("log: recoveries, "+outcome.String(), 1)
	}
	if t.GetUpTo() == 0 {
		return
	}
	delete(r.model.swept, entry.Position)
	if r.Count("log: sweeps, "+outcome.String(), 1); outcome != accepted {
		want = 0
	} else if want < t.UpTo {
		r.Count("log: sweeps that moved less than they might", 1)
	}
	if t.Amount != want {
		r.Break(Rules, "a sweep should have moved %d: %v", want, entry)
	}
}

// asSent returns a logged transfer as its sender sent it.
func asSent(t *api.Transfer) *api.Transfer {
	if t.GetUpTo() != 0 {
		t = proto.CloneOf(t)
		t.Amount = 0
	}
	return t
}

func isSweep(entry *api.Entry) bool { return entry.TransferOrNote().GetUpTo() != 0 }

func sweeps(entry *api.Entry) bool { return isSweep(entry) && entry.Outcome == accepted }

// movedBy returns what an answer must say that an entry's sweep moved.
func movedBy(entry *api.Entry) uint64 {
	if sweeps(entry) {
		return entry.GetTransfer().Amount
	}
	return 0
}

// vary makes an immediate transfer or a return a sweep one time in n, and as often a recovery.
func (l *Load) vary(t *api.Transfer, n int) *api.Transfer {
	if l.level.Load() < machinesLevel || t.HoldId != "" || !movesMoney(t) {
		return t
	}
	if oneIn(n) {
		if t.UpTo, t.Amount = t.Amount, 0; oneIn(4) {
			t.UpTo = math.MaxInt64
		}
	}
	t.DespiteFreeze = oneIn(n)
	return t
}

// recoverFromMule has a victim pay a mule, who holds some of the money and passes some on, until the operator freezes
// the account and takes the rest back. The three race.
func (b *Writer) recoverFromMule() {
	victim, mule := b.firstAccount+accountRange-7, b.firstAccount+accountRange-8
	b.openAccount(&api.Account{Id: victim, Bank: victimBank, Currency: "XTS", OverdraftLimit: 1 << 40})
	b.openAccount(&api.Account{Id: mule, Bank: muleBank, Currency: "XTS", OverdraftLimit: 20})
	draw := func(from, to, most uint64) *api.Transfer {
		return &api.Transfer{Id: newDatedID(time.Now()), DebitAccount: from, CreditAccount: to, Amount: 1 + rand.Uint64N(most)}
	}
	freeze := func(account uint64, debits, credits bool) {
		b.sendControl(&api.Control{Kind: &api.Control_FreezeAccount{FreezeAccount: &api.FreezeAccount{Account: account, Debits: debits, Credits: credits}}})
	}
	for other := b.newWriter(); time.Until(b.end) > longestHold*time.Second; time.Sleep(rand.N(memberGap)) {
		if b.level.Load() < machinesLevel {
			continue
		}
		freeze(mule, false, false)
		freeze(victim, false, oneIn(10))
		paid := b.send(b.request(draw(victim, mule, 300)))
		inParallel(2, func(turn int) {
			if turn == 0 {
				hold := draw(mule, victim, 20)
				hold.Kind, hold.TimeoutSeconds = api.TransferKind_TRANSFER_KIND_HOLD, 1
				other.send(other.request(hold, b.vary(draw(mule, victim, 50), 4)))
			} else {
				freeze(mule, true, oneIn(2))
			}
		})
		transfers, payment := []*api.Transfer{draw(mule, victim, 50)}, new(api.GetReturnableResponse)
		request := &api.GetReturnableRequest{PaymentPosition: max(1, paid.GetFirstPosition())}
		if b.Ask(Call{Method: GetReturnable, Replica: b.anyReplica()}, callLimit, request, payment) {
			transfers = append(transfers, returnOf(payment), returnOf(payment))
		}
		transfers = append(transfers, draw(mule, victim, 100))
		for i, t := range transfers {
			b.vary(t, 2).DespiteFreeze = !oneIn(5)
			t.Linked = i+1 < len(transfers) && oneIn(5)
		}
		recovery := b.request(transfers...)
		b.remember(recovery, b.send(recovery))
		if b.revisit(); oneIn(4) {
			b.send(b.request(transfers...))
		}
	}
}

// refusedRecovery returns a mutation that accepts the last recovery which was refused with an outcome.
func refusedRecovery(description string, outcome api.Outcome) mutation {
	return mutation{description, Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.GetTransfer().GetDespiteFreeze() && entry.Outcome == outcome }).Outcome = accepted
	}}
}

// These mutations need a log that has sweeps, and a record that has controls.
var sweepMutations = []mutation{
	{"a sweep leaves a penny behind", Rules, func(e *Evidence) { e.entry(sweeps).GetTransfer().Amount-- }},
	{"a refused sweep has an amount", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return isSweep(entry) && !sweeps(entry) }).GetTransfer().Amount = 1
	}},
	{"a sweep's bound changes", Durable, func(e *Evidence) { e.entry(isSweep).GetTransfer().UpTo-- }},
	{"a sweep's answer has another amount than its entry", Durable, func(e *Evidence) {
		name := nameOf(e.entry(sweeps))
		for i, call := range e.calls {
			if call.Name == name && call.ok() {
				changed := *call
				rewrite(&changed, func(r *api.WriteResponse) { r.Moved[0]++ })
				e.calls[i] = &changed
			}
		}
	}},
	misreport("a repeated sweep is told another amount", Once, CreateTransfers, func(r *api.WriteResponse) bool {
		return alter(r.Repeats, func(repeat *api.Repeat) bool { return repeat.FirstMoved > 0 }, func(repeat *api.Repeat) { repeat.FirstMoved++ })
	}),
	refusedRecovery("a recovery takes an overdraft, or money on hold", api.Outcome_OUTCOME_INSUFFICIENT_FUNDS),
	refusedRecovery("a recovery pays a frozen account", api.Outcome_OUTCOME_ACCOUNT_FROZEN),
	{"a recovery is refused for the freeze that it passes", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool {
			return entry.GetTransfer().GetDespiteFreeze() && entry.Outcome == accepted
		}).Outcome = api.Outcome_OUTCOME_ACCOUNT_FROZEN
	}},
}

// This one also needs a record of calls as banks.
var recoveryByBank = refusedRecovery("a bank passes its own freeze", api.Outcome_OUTCOME_NOT_PERMITTED)

// movedByAll returns an answer's list of what its sweeps moved.
func movedByAll(entries []*api.Entry) (moved []uint64) {
	if slices.ContainsFunc(entries, sweeps) {
		for _, entry := range entries {
			moved = append(moved, movedBy(entry))
		}
	}
	return moved
}
