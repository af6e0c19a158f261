// The requests that open a record which has controls. They provoke once each refusal that random requests meet only now
// and then, so that even a short run checks those rules, and gives tamper something to falsify.

package main

import (
	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const refusedBank = 905 // no other client uses it

func (b *Writer) openAccount(account *api.Account) {
	name := b.nextName()
	request := &api.CreateAccountsRequest{ClientId: name.Client, RequestNumber: name.Number, Accounts: []*api.Account{account}}
	b.sendUntilAnswered(Call{Method: CreateAccounts, Name: name}, request)
}

func (b *Writer) pay(from, to uint64) *api.WriteResponse {
	return b.send(b.request(&api.Transfer{Id: newID(), DebitAccount: from, CreditAccount: to, Amount: 1}))
}

// provokeRefusals closes an account that has money, and pays with a closed one, a frozen one, and those of a bank that is being released.
func (b *Writer) provokeRefusals() {
	payer, payee, closed := b.firstAccount+accountRange-3, b.firstAccount+accountRange-4, b.firstAccount+accountRange-5
	for _, id := range []uint64{payer, payee, closed} {
		b.openAccount(&api.Account{Id: id, Bank: refusedBank, Currency: "XTS", OverdraftLimit: 10})
	}
	b.pay(payer, payee)
	b.send(b.request(&api.Transfer{
		Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_HOLD, DebitAccount: payer, CreditAccount: payee, Amount: 1, TimeoutSeconds: longestHold,
	}))
	for _, id := range []uint64{payee, closed} {
		b.sendControl(&api.Control{Kind: &api.Control_CloseAccount{CloseAccount: &api.CloseAccount{Account: id}}})
	}
	b.pay(payer, closed)
	b.sendControl(&api.Control{Kind: &api.Control_FreezeAccount{FreezeAccount: &api.FreezeAccount{Account: payee, Debits: true}}})
	b.pay(payee, payer)
	b.sendControl(setStatus(refusedBank, releasing), setStatus(refusedBank, active))
	b.pay(payer, payee)
	if b.members != nil {
		b.provokeLimits()
	}
}

// provokeLimits has bank 1 open an account and return a payment while it may do neither.
func (b *Writer) provokeLimits() {
	member, number := b.newWriterFor(1), b.firstAccount+accountRange-6
	setLimits := func(value *uint64) {
		for _, limit := range []api.Limit{api.Limit_LIMIT_OWN_ACCOUNTS, api.Limit_LIMIT_RETURNED_PAYMENTS} {
			b.sendControl(&api.Control{Kind: &api.Control_SetLimit{SetLimit: &api.SetLimit{Bank: &member.caller, Limit: limit, Value: value}}})
		}
	}
	setLimits(proto.Uint64(0))
	defer setLimits(nil)

	status := new(api.GetStatusResponse)
	if b.Ask(Call{Method: GetStatus, Replica: b.home}, callLimit, &api.GetStatusRequest{}, status) && status.Level >= safeguardsLevel {
		b.sendControl(&api.Control{Kind: &api.Control_SetAccountRange{SetAccountRange: &api.SetAccountRange{Bank: 1, First: number, Last: number}}})
	}
	member.openAccount(&api.Account{Id: number, Bank: 1, Currency: "XTS"})

	request := &api.GetReturnableRequest{PaymentPosition: b.pay(b.unlimitedAccount(2), b.unlimitedAccount(1)).GetFirstPosition()}
	if payment := new(api.GetReturnableResponse); b.Ask(Call{Method: GetReturnable, Replica: b.home}, callLimit, request, payment) {
		member.send(member.request(&api.Transfer{
			Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_RETURN, DebitAccount: payment.DebitAccount, CreditAccount: payment.CreditAccount,
			Amount: 1, Original: payment.Original,
		}))
	}
}
