package main

import (
	"testing"
	"time"

	"blackbox/api"
)

// The operator's hold is voided, and a bank places another under the same ID and accounts, which expires. The first
// hold's deadline must not excuse a second expiry.
func TestAHoldWhoseNameWasUsedBeforeCannotExpireTwice(t *testing.T) {
	var log []*api.Entry
	add := func(second uint64, sender uint32, entry *api.Entry) {
		entry.Position, entry.Time, entry.SenderBank, entry.Outcome = uint64(len(log)+1), second*uint64(time.Second), sender, accepted
		if !isExpiry(entry) {
			entry.ClientId, entry.RequestNumber = newID(), 1
		}
		log = append(log, entry)
	}
	transfer := func(t *api.Transfer) *api.Entry {
		t.DebitAccount, t.CreditAccount, t.Amount = 1, 2, 5
		return &api.Entry{Operation: &api.Entry_Transfer{Transfer: t}}
	}
	broken := func() map[Guarantee]int {
		history, verdict := NewHistory(nil), NewVerdict()
		history.observations = []observation{{at: int64(time.Minute), position: uint64(len(log))}}
		checkLog(history, func(yield func([]*api.Entry, error) bool) { yield(log, nil) }, new(Signed), Given{}, verdict)
		return verdict.broken
	}
	for account := range uint64(2) {
		add(1, operator, &api.Entry{Operation: &api.Entry_Account{Account: &api.Account{Id: account + 1, Bank: 1, Currency: "XTS", OverdraftLimit: 10}}})
	}
	id := newID()
	add(2, operator, transfer(&api.Transfer{Id: id, Kind: api.TransferKind_TRANSFER_KIND_HOLD, TimeoutSeconds: 1}))
	add(2, operator, transfer(&api.Transfer{Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_VOID, HoldId: id}))
	add(3, 1, transfer(&api.Transfer{Id: id, Kind: api.TransferKind_TRANSFER_KIND_HOLD, TimeoutSeconds: 1}))
	add(5, operator, transfer(&api.Transfer{Kind: api.TransferKind_TRANSFER_KIND_EXPIRE, HoldId: id}))
	if found := broken(); len(found) > 0 {
		t.Fatalf("a correct log breaks %v", found)
	}

	add(5, operator, transfer(&api.Transfer{Kind: api.TransferKind_TRANSFER_KIND_EXPIRE, HoldId: id}))
	log[len(log)-1].Outcome = api.Outcome_OUTCOME_HOLD_NOT_OPEN
	if broken()[Expiry] == 0 {
		t.Fatal("the second expiry was not noticed")
	}
}
