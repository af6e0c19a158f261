// The check of net debit caps as the guarantee words it, and the client that tries to get round one. The check takes
// each outcome from the log, so it fails even if the model's rules have the same gap as the ledger's.

package main

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	cappedBank, richBank = 901, 902 // no other client uses these
	fixedCap             = 100
)

// A BankCurrency names what one net debit cap applies to.
type BankCurrency struct {
	bank     uint32
	currency string
}

// A Debt is what one bank owes the others in the open cycle, in one currency.
type Debt struct {
	net     big.Int
	cap     *uint64
	hasPaid bool // it has paid or held something for another bank
	lowered bool // its cap has been set or lowered since then, which undoes nothing
}

// Exposure is what checkCap has seen of all the banks' debts.
type Exposure struct {
	debts       map[BankCurrency]*Debt
	unsettled   Unsettled
	closes      uint64
	leavesDebts bool
}

func (r *Replay) debt(bank uint32, currency string) *Debt {
	key := BankCurrency{bank, currency}
	if r.debts[key] == nil {
		r.debts[key] = new(Debt)
	}
	return r.debts[key]
}

// checkCap follows an accepted entry, and checks that a bank's net debit and its unsettled debts never exceed a
// cap that was not lowered.
func (r *Replay) checkCap(entry *api.Entry) {
	if change := entry.GetControl().GetSetNetDebitCap(); change != nil {
		debt := r.debt(change.Bank, change.Currency)
		lowers := change.Cap != nil && (debt.cap == nil || *change.Cap < *debt.cap)
		debt.cap, debt.lowered = change.Cap, debt.lowered || lowers && debt.hasPaid
	}
	if entry.GetControl().GetCloseCycle() != nil {
		r.closes++
		for debtor, debt := range r.debts {
			if r.leavesDebts {
				r.unsettled.add(r.closes, debtor, &debt.net)
			}
			debt.net.SetUint64(0)
		}
	}
	if change := entry.GetControl().GetSetLimit(); change.GetLimit() == api.Limit_LIMIT_UNSETTLED_CYCLES {
		r.leavesDebts = change.GetValue() > 0
	}
	if settles(entry) {
		r.Count("log: settlements", 1)
		r.unsettled.settle(entry.GetControl().GetSettleCycle())
	}
	t := entry.TransferOrNote()
	if t.GetFunding() {
		r.Count("log: funding accepted", 1)
		return
	}
	from, to := r.model.accounts[t.GetDebitAccount()], r.model.accounts[t.GetCreditAccount()]
	if t == nil || t.Loaded || from == nil || to == nil || from.Owner() == to.Owner() {
		return
	}
	payer, payee := r.debt(from.Owner(), from.Account.Currency), r.debt(to.Owner(), to.Account.Currency)
	if payer.hasPaid = true; !movesMoney(t) {
		return
	}
	amount := new(big.Int).SetUint64(t.Amount)
	payer.net.Add(&payer.net, amount)
	payee.net.Sub(&payee.net, amount)
	if payer.cap == nil || payer.lowered {
		return
	}
	owed := r.unsettled.total(BankCurrency{from.Owner(), from.Account.Currency})
	if r.Count("log: payments under a cap that was never lowered", 1); owed.Add(owed, &payer.net).Cmp(new(big.Int).SetUint64(*payer.cap)) > 0 {
		r.Break(Caps, "after position %d, bank %d owes %v, and its cap is %d", entry.Position, from.Owner(), owed, *payer.cap)
	}
}

func (b *Writer) sendControl(controls ...*api.Control) *api.WriteResponse {
	name := b.nextName()
	request := &api.ApplyControlsRequest{ClientId: name.Client, RequestNumber: name.Number, Controls: controls}
	return b.sendUntilAnswered(Call{Method: ApplyControls, Name: name}, request)
}

// holdAcrossCycles has a bank receive money and place holds against it, closes the cycle, and posts the holds in the next.
func (b *Writer) holdAcrossCycles() {
	capped, rich, name := b.firstAccount+accountRange-1, b.firstAccount+accountRange-2, b.nextName()
	b.sendUntilAnswered(Call{Method: CreateAccounts, Name: name}, &api.CreateAccountsRequest{
		ClientId: name.Client, RequestNumber: name.Number, Accounts: []*api.Account{
			{Id: capped, Bank: cappedBank, Currency: "XTS", OverdraftLimit: 1 << 40},
			{Id: rich, Bank: richBank, Currency: "XTS", OverdraftLimit: 1 << 40},
		},
	})
	b.sendControl(&api.Control{Kind: &api.Control_SetNetDebitCap{SetNetDebitCap: &api.SetNetDebitCap{Bank: cappedBank, Currency: "XTS", Cap: proto.Uint64(fixedCap)}}})
	payment := func(from, to, most uint64) *api.Transfer {
		return &api.Transfer{Id: newID(), DebitAccount: from, CreditAccount: to, Amount: 1 + rand.Uint64N(most)}
	}
	for ; time.Until(b.end) > longestHold*time.Second; time.Sleep(rand.N(time.Second)) {
		before := []*api.Transfer{payment(rich, capped, 5*fixedCap)}
		after := []*api.Transfer{payment(capped, rich, fixedCap)}
		for range 1 + rand.IntN(4) {
			hold := payment(capped, rich, 3*fixedCap/2)
			hold.Kind, hold.TimeoutSeconds = api.TransferKind_TRANSFER_KIND_HOLD, longestHold
			post := &api.Transfer{Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_POST, HoldId: hold.Id, DebitAccount: capped, CreditAccount: rich, Amount: hold.Amount}
			before, after = append(before, hold), append(after, post)
		}
		b.send(b.request(before...))
		if closed := b.sendControl(&api.Control{Kind: &api.Control_CloseCycle{CloseCycle: &api.CloseCycle{}}}); slices.Contains(closed.GetOutcomes(), accepted) {
			b.closedCycles.Add(1)
		}
		b.send(b.request(after...))
	}
}
