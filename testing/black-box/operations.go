// The clients that run a scheme: an operator who applies controls, and clients that open accounts, return payments,
// place long holds, fall idle, and make enquiries.

package main

import (
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	controlGap = 60 * time.Millisecond // between requests of controls, at most
	enquiryGap = 20 * time.Millisecond // between one replica's enquiries

	controlledBanks    = memberBanks + 1 // banks 1 to 4 are capped, and the even ones also suspended and released
	controlledAccounts = 8               // the busiest accounts are frozen, and have their overdraft limits changed

	// These outlast a trial's ID window.
	longHold, longIdle = 90 * time.Second, 90 * time.Second

	returners, idlers = 4, 20 // clients of each kind, for the operator and for each bank
)

// spareAccount picks an account number that may not be open yet. The choice moves on as time passes, so that each
// is opened, used and perhaps closed within a few seconds.
func (l *Load) spareAccount() uint64 {
	return l.unlimitedAccount(memberBanks+1) + 2*uint64(time.Since(began).Seconds()) + rand.Uint64N(10)
}

func (b *Writer) openSpareAccount() {
	account := &api.Account{Id: b.spareAccount(), Bank: b.caller, Currency: "XTS"}
	switch draw := rand.IntN(10); {
	case draw == 0 || b.caller == operator:
		account.Bank = 1 + rand.Uint32N(memberBanks)
	case draw == 1:
		account.OverdraftLimit = 1
	case draw == 2:
		account.Currency = "XBA"
	}
	b.openAccount(account)
}

// accountRange draws a control that gives a bank some of the spare numbers that are in use. It may overlap another's range.
func (b *Writer) accountRange() *api.Control {
	first := b.spareAccount()
	change := &api.SetAccountRange{Bank: 1 + rand.Uint32N(memberBanks), First: first, Last: first + rand.Uint64N(5)}
	if oneIn(5) {
		change.First, change.Last = 0, 0
	}
	return &api.Control{Kind: &api.Control_SetAccountRange{SetAccountRange: change}}
}

// applyControls sends controls until shortly before the load ends, and sends old ones again.
func (b *Writer) applyControls() {
	var sent []*api.ApplyControlsRequest
	for ; time.Until(b.end) > longestHold*time.Second; time.Sleep(rand.N(controlGap)) {
		name := b.nextName()
		request := &api.ApplyControlsRequest{ClientId: name.Client, RequestNumber: name.Number}
		for range 1 + rand.IntN(3) {
			request.Controls = append(request.Controls, b.control()...)
		}
		if b.level.Load() >= safeguardsLevel && oneIn(2) {
			request.Controls = append(request.Controls, b.accountRange())
		}
		if b.level.Load() >= finalityLevel && oneIn(10) {
			bank := 1 + rand.Uint32N(memberBanks)
			change := &api.SetLimit{Bank: &bank, Limit: api.Limit_LIMIT_UNDATED_IDS, Value: sometimes(rand.Uint64N(5_000))}
			request.Controls = append(request.Controls, &api.Control{Kind: &api.Control_SetLimit{SetLimit: change}})
		}
		sent = append(sent, request)
		answer := b.sendUntilAnswered(Call{Method: ApplyControls, Name: name}, request)
		for i, outcome := range answer.GetOutcomes() {
			if i < len(request.Controls) && request.Controls[i].GetCloseCycle() != nil && outcome == accepted {
				b.closedCycles.Add(1)
			}
		}
		switch rand.IntN(20) {
		case 0, 1:
			old := sent[rand.IntN(len(sent))]
			call := Call{Method: ApplyControls, Name: Name{old.ClientId, old.RequestNumber}, Replica: b.anyReplica()}
			b.pending.Go(func() { b.Ask(call, callLimit, old, new(api.WriteResponse)) })
		case 2:
			b.openSpareAccount()
		case 3:
			b.payHugeSums()
		}
	}
}

// control draws a control, or two that belong together. Most lift a restriction, so that most payments go through.
func (b *Writer) control() []*api.Control {
	account, bank := b.firstAccount+rand.Uint64N(controlledAccounts), 1+rand.Uint32N(controlledBanks)
	if oneIn(4) {
		account = b.spareAccount()
	}
	control := new(api.Control)
	switch draw := rand.IntN(100); {
	case draw < 25:
		control.Kind = &api.Control_FreezeAccount{FreezeAccount: &api.FreezeAccount{Account: account, Debits: oneIn(10), Credits: oneIn(10)}}
	case draw < 45:
		control.Kind = &api.Control_SetOverdraftLimit{SetOverdraftLimit: &api.SetOverdraftLimit{Account: account, OverdraftLimit: rand.Uint64N(100_000)}}
	case draw < 50:
		control.Kind = &api.Control_CloseAccount{CloseAccount: &api.CloseAccount{Account: b.spareAccount()}}
	case draw < 70:
		return statusChanges(2 + 2*rand.Uint32N(controlledBanks/2))
	case draw < 88:
		change := &api.SetNetDebitCap{Bank: bank, Currency: "XTS", Cap: sometimes(rand.Uint64N(3_000))}
		if oneIn(10) {
			change.Currency = "XBA"
		}
		control.Kind = &api.Control_SetNetDebitCap{SetNetDebitCap: change}
	case draw < 97:
		limit := []api.Limit{api.Limit_LIMIT_OWN_ACCOUNTS, api.Limit_LIMIT_RETURNED_PAYMENTS}[rand.IntN(2)]
		control.Kind = &api.Control_SetLimit{SetLimit: &api.SetLimit{Bank: &bank, Limit: limit, Value: sometimes(rand.Uint64N(50))}}
	default:
		cycle := []uint64{0, b.closedCycles.Load(), b.closedCycles.Load() + 1}[rand.IntN(3)]
		control.Kind = &api.Control_CloseCycle{CloseCycle: &api.CloseCycle{Cycle: cycle}}
	}
	return []*api.Control{control}
}

func statusChanges(bank uint32) (controls []*api.Control) {
	statuses := []api.BankStatus{active}
	switch rand.IntN(20) {
	case 0, 1:
		statuses = []api.BankStatus{api.BankStatus_BANK_STATUS_SUSPENDED}
	case 2:
		statuses = []api.BankStatus{releasing}
	case 3:
		statuses = []api.BankStatus{releasing, active} // too soon, if it has any hold open
	}
	for _, status := range statuses {
		controls = append(controls, setStatus(bank, status))
	}
	return controls
}

func setStatus(bank uint32, status api.BankStatus) *api.Control {
	return &api.Control{Kind: &api.Control_SetBankStatus{SetBankStatus: &api.SetBankStatus{Bank: bank, Status: status}}}
}

// sometimes returns a value one time in three, and otherwise leaves the field unset.
func sometimes[T any](value T) *T {
	if oneIn(3) {
		return &value
	}
	return nil
}

// payHugeSums sends money back and forth in one chain, until two banks' totals no longer fit in 64 bits.
func (b *Writer) payHugeSums() {
	var transfers []*api.Transfer
	from, to := b.unlimitedAccount(1), b.unlimitedAccount(3)
	for i := range 10 {
		transfers = append(transfers, &api.Transfer{Id: newID(), DebitAccount: from, CreditAccount: to, Amount: 1 << 62, Linked: i < 9})
		from, to = to, from
	}
	b.send(b.request(transfers...))
}

// returnPayments returns payments of every age, in whole and in parts. Several clients share the originals, so that
// their returns race.
func (b *Writer) returnPayments() {
	for ; b.running(); time.Sleep(rand.N(4 * memberGap)) {
		payment, position := new(api.GetReturnableResponse), b.samplesOf(b.caller).payments.pick()
		if oneIn(10) {
			position++ // perhaps a refusal, a hold, a return or another bank's payment
		}
		call := Call{Method: GetReturnable, Replica: b.anyReplica(), Caller: b.caller}
		if oneIn(2) {
			payment = b.samplesOf(b.caller).originals.pick()
		} else if position != 0 && b.Ask(call, callLimit, &api.GetReturnableRequest{PaymentPosition: position}, payment) {
			b.samplesOf(b.caller).originals.add(payment)
		}
		if payment.GetOriginal() == nil || !b.shouldReturn(payment) {
			continue
		}
		transfers := []*api.Transfer{b.vary(returnOf(payment), 8)}
		if oneIn(4) {
			transfers[0].Linked = oneIn(2)
			transfers = append(transfers, b.vary(returnOf(payment), 8))
		}
		request := b.request(transfers...)
		b.remember(request, b.send(request))
		b.revisit()
	}
}

// shouldReturn spares the account pairs, whose every payment Porcupine must be told of, and the accounts of other
// traffic, which may check its own balances. A bank seldom tries to return what another was paid.
func (b *Writer) shouldReturn(payment *api.GetReturnableResponse) bool {
	if index := payment.DebitAccount - b.firstAccount; index >= accountRange || index-uint64(b.Accounts) < 2*pairs {
		return false
	}
	return b.caller == operator || payment.DebitAccount == b.memberAccount(b.caller) || oneIn(10)
}

// returnOf draws a return of a payment. One in five has a false original.
func returnOf(payment *api.GetReturnableResponse) *api.Transfer {
	original := proto.CloneOf(payment.Original)
	t := &api.Transfer{
		Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_RETURN, DebitAccount: payment.DebitAccount, CreditAccount: payment.CreditAccount,
		Amount: 1 + rand.Uint64N(original.Amount/2+1), Original: original, Reason: anyReason(),
	}
	if oneIn(3) {
		t.Amount = max(1, payment.Remaining)
	}
	if oneIn(2) {
		t.CreatedAt = uint64(now())
	}
	switch rand.IntN(30) {
	case 0:
		original.Seal++
	case 1:
		original.Amount++
	case 2:
		original.Position++
	case 3:
		original.Id = newID()
	case 4:
		original.Time -= 2 * returnPeriod
	case 5:
		t.DebitAccount, t.CreditAccount = t.CreditAccount, t.DebitAccount
	}
	return t
}

func anyReason() string { return "AC04"[:rand.IntN(5)] }

// revisit sometimes sends an old request again, under its own number or a new one.
func (b *Writer) revisit() {
	switch rand.IntN(20) {
	case 0:
		b.repeat()
	case 1:
		b.resend()
	}
}

// idle places a long hold and makes a payment, and says nothing for a long time. Then it sends both again, in every
// way, and tries to post the hold twice. By then the client, its requests and their IDs may all have left the window.
func (b *Writer) idle() {
	for time.Until(b.end) > 2*longestHold*time.Second {
		hold, payment := b.plainPayment(), b.plainPayment()
		hold.Kind = api.TransferKind_TRANSFER_KIND_HOLD
		hold.TimeoutSeconds = uint32(min(time.Second+rand.N(longHold), time.Until(b.end)-longestHold*time.Second).Seconds())
		request := b.request(hold, payment)
		b.remember(request, b.send(request))
		time.Sleep(min(rand.N(longIdle), time.Until(b.end)))

		b.send(request)
		b.repeat()
		post := &api.Transfer{
			Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_POST, HoldId: hold.Id,
			DebitAccount: hold.DebitAccount, CreditAccount: hold.CreditAccount, Amount: hold.Amount,
		}
		again := proto.CloneOf(hold)
		again.TimeoutSeconds = 1
		b.send(b.request(again, payment, post, again))
		b.send(b.request(again, post))
	}
}

// plainPayment draws an immediate transfer that this client may send, with or without a date.
func (b *Writer) plainPayment() *api.Transfer {
	payer := b.caller
	if payer == operator {
		payer = 1 + rand.Uint32N(memberBanks)
	}
	t := &api.Transfer{Id: newID(), DebitAccount: b.memberAccount(payer), CreditAccount: b.memberAccount(1 + payer%memberBanks), Amount: 1 + rand.Uint64N(20)}
	if oneIn(2) {
		t.CreatedAt = uint64(now() + rand.Int64N(int64(fastestClient)))
	}
	return t
}

// enquire makes enquiries at one replica, as the operator and as each bank.
func (l *Load) enquire(replica int) {
	l.repeatedly(enquiryGap, func() {
		call, bank := Call{Replica: replica}, 1+rand.Uint32N(memberBanks)
		if l.members != nil && oneIn(2) {
			call.Caller = bank
		}
		l.enquireOnce(call, bank)
	})
}

func (l *Load) enquireOnce(call Call, bank uint32) {
	ask := func(method Method, request, reply proto.Message) bool {
		call.Method = method
		return l.Ask(call, callLimit, request, reply)
	}
	// An unset bank is the caller's own, or for the operator all of them.
	bankOrAll := &bank
	if oneIn(4) {
		bankOrAll = nil
	}
	switch rand.IntN(10) {
	case 0, 1:
		request := &api.GetHoldsRequest{Positions: []uint64{1 + rand.Uint64N(l.newest.Load())}}
		for range rand.IntN(6) {
			request.Positions = append(request.Positions, max(1, l.samplesOf(call.Caller).holds.pick()))
		}
		ask(GetHolds, request, new(api.GetHoldsResponse))
	case 2:
		request, page := &api.ListOpenHoldsRequest{Bank: &bank, Limit: 1 + rand.Uint32N(40)}, new(api.ListOpenHoldsResponse)
		request.Incoming = l.level.Load() >= finalityLevel && oneIn(2)
		if ask(ListOpenHolds, request, page) && len(page.Holds) > 0 {
			last := page.Holds[len(page.Holds)-1]
			request.AfterDeadline, request.AfterPosition = last.Deadline, last.Position
			ask(ListOpenHolds, request, page)
		}
	case 3:
		request, page := &api.ListAccountsRequest{Bank: bankOrAll, Limit: 1 + rand.Uint32N(100)}, new(api.ListAccountsResponse)
		if ask(ListAccounts, request, page) && len(page.Accounts) > 0 {
			request.AfterAccount = page.Accounts[len(page.Accounts)-1].GetAccount().GetId()
			ask(ListAccounts, request, page)
		}
	case 4:
		ask(GetLogPosition, &api.GetLogPositionRequest{Time: anyTime()}, new(api.GetLogPositionResponse))
	case 5:
		ask(GetLimits, &api.GetLimitsRequest{Bank: &bank}, new(api.GetLimitsResponse))
	case 6:
		ask(GetPositions, &api.GetPositionsRequest{Bank: bankOrAll}, new(api.GetPositionsResponse))
	case 7:
		ask(GetCycle, &api.GetCycleRequest{Cycle: rand.Uint64N(l.closedCycles.Load() + 2), Bank: bankOrAll}, new(api.GetCycleResponse))
	case 8:
		request := &api.GetStatementRequest{Account: l.memberAccount(bank), Limit: 1 + rand.Uint32N(20), Since: sometimes(anyTime()), Until: proto.Uint64(anyTime())}
		if request.GetSince() > *request.Until {
			request.Since, request.Until = request.Until, nil
		}
		ask(GetStatement, request, new(api.GetStatementResponse))
	case 9:
		if l.members == nil {
			return
		}
		last := 1 + rand.Uint64N(l.newest.Load())
		request := &api.ReadLogRequest{Bank: bank, AfterPosition: last - min(last, 1+rand.Uint64N(3_000)), LastPosition: last}
		if oneIn(3) {
			since := anyTime()
			request.AfterPosition, request.Since, request.Until = 0, &since, proto.Uint64(since+rand.Uint64N(uint64(time.Second)))
		}
		l.Feed(call, request)
	}
}

// anyTime picks a time since the program began.
func anyTime() uint64 { return uint64(began.UnixNano() + rand.Int64N(now()-began.UnixNano())) }
