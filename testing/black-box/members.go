// Clients that call with member banks' certificates; all other clients call as the operator. They reuse other
// senders' IDs, close other senders' holds, offer huge amounts, and look up transfers that they may not see.

package main

import (
	"math"
	"math/rand/v2"
	"time"

	"blackbox/api"
)

const (
	// Banks 1 to 3 own the three busiest accounts.
	memberBanks      = 3
	clientsPerMember = 4
	memberGap        = 40 * time.Millisecond // between one client's requests, at most
)

// actAsMember writes and reads as one bank until the load ends.
func (b *Writer) actAsMember() {
	bank := b.caller
	for ; b.running(); time.Sleep(rand.N(memberGap)) {
		transfers := make([]*api.Transfer, 1+rand.IntN(3))
		for i := range transfers {
			transfers[i] = b.vary(b.memberPayment(bank), 12)
			transfers[i].Linked = i+1 < len(transfers) && oneIn(4)
		}
		request := b.request(transfers...)
		b.remember(request, b.send(request))
		b.revisit()
		if oneIn(30) {
			b.openSpareAccount()
		}
		// Publish the transfer, so that other senders reuse its ID or try to close it.
		b.recent[rand.IntN(len(b.recent))].Store(transfers[0])
		b.readAsMember(bank)
	}
}

func (l *Load) memberAccount(bank uint32) uint64 { return l.firstAccount + uint64(bank-1) }

func (b *Writer) memberPayment(bank uint32) *api.Transfer {
	payee := 1 + (bank+rand.Uint32N(memberBanks-1))%memberBanks
	t := &api.Transfer{Id: newID(), DebitAccount: b.memberAccount(bank), CreditAccount: b.memberAccount(payee), Amount: 1 + rand.Uint64N(20)}
	if oneIn(2) {
		t.Kind, t.TimeoutSeconds = api.TransferKind_TRANSFER_KIND_HOLD, 1+rand.Uint32N(longestHold)
	}
	other := b.recent[rand.IntN(len(b.recent))].Load()
	if other == nil {
		return t
	}
	switch rand.IntN(10) {
	case 0, 1:
		t.Id = other.Id
	case 2:
		t.Id, t.DebitAccount, t.CreditAccount = other.Id, other.DebitAccount, other.CreditAccount
	case 3, 4, 5:
		t.DebitAccount, t.CreditAccount = other.DebitAccount, other.CreditAccount
		fallthrough
	case 6:
		t.Kind, t.TimeoutSeconds, t.HoldId, t.Amount = api.TransferKind_TRANSFER_KIND_POST, 0, other.Id, max(1, other.Amount)
	case 7:
		t.DebitAccount, t.Amount = b.unlimitedAccount(bank), math.MaxInt64-1-rand.Uint64N(10_000)
	case 8:
		if oneIn(4) {
			t.CreditAccount = b.spareAccount()
		} else if oneIn(3) {
			t.DebitAccount = b.spareAccount()
		}
	}
	return t
}

// unlimitedAccount returns a bank's account with the highest possible overdraft limit. These are numbered after the
// account pairs.
func (l *Load) unlimitedAccount(bank uint32) uint64 {
	return l.firstAccount + uint64(l.Accounts+2*pairs) + uint64(bank-1)
}

func (b *Writer) readAsMember(bank uint32) {
	call := Call{Method: GetTransfers, Replica: b.anyReplica(), Caller: bank}
	request := b.search(2)
	for range 8 {
		if transfer := b.recent[rand.IntN(len(b.recent))].Load(); transfer != nil {
			request.Ids = append(request.Ids, transfer.Id)
		}
	}
	switch rand.IntN(4) {
	case 0:
		request.OwnOnly = true
	case 1:
		sender := rand.Uint32N(memberBanks + 1)
		request.SenderBank = &sender
	}
	b.pending.Go(func() { b.Ask(call, callLimit, request, new(api.GetTransfersResponse)) })
}
