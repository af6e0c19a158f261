// Firm holds, banks' choices of what they take, and the period for returns: the model, the clients and the mutations.

package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	firmPayers = 6
	choosyBank = 3 // the bank that signs off, and takes only firm holds, now and then
	day        = uint64(24 * time.Hour)
)

// judgeAnswer applies the rules for closing a firm hold.
func judgeAnswer(entry, hold *api.Entry, payee *Account) api.Outcome {
	t := entry.TransferOrNote()
	if entry.SenderBank != operator && entry.SenderBank != payee.Owner() {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	if t.Amount != hold.TransferOrNote().Amount || t.Kind == api.TransferKind_TRANSFER_KIND_VOID && t.Reason == "" {
		return api.Outcome_OUTCOME_HOLD_MISMATCH
	}
	return accepted
}

// judgeArrival refuses a firm hold that is late, and a transfer that the payee's bank does not take.
func judgeArrival(entry *api.Entry, from, to *Account) api.Outcome {
	t := entry.TransferOrNote()
	isNew := t.Kind == api.TransferKind_TRANSFER_KIND_IMMEDIATE || t.Kind == api.TransferKind_TRANSFER_KIND_HOLD
	switch {
	case t.Firm && entry.Time >= deadlineOf(entry):
		return api.Outcome_OUTCOME_DEADLINE_PASSED
	case !isNew || t.Funding || from.bank == to.bank:
	case t.Firm && to.bank.signedOff:
		return api.Outcome_OUTCOME_PAYEE_SIGNED_OFF
	case !t.Firm && (to.bank.signedOff || to.bank.firmOnly):
		return api.Outcome_OUTCOME_COUNTERPARTY_UNAVAILABLE
	}
	return accepted
}

func (m *Model) setReceiving(sender uint32, change *api.SetReceiving) api.Outcome {
	if sender != operator && sender != change.Bank {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	bank := m.scheme.bank(change.Bank)
	if change.FirmOnly != nil {
		bank.firmOnly = *change.FirmOnly
	}
	if change.SignedOff != nil {
		bank.signedOff = *change.SignedOff
	}
	return accepted
}

// HoldsCrediting returns the open holds in a bank's favour, in no order.
func (m *Model) HoldsCrediting(bank uint32) (holds []*api.Entry) {
	for name, hold := range m.holds {
		if m.accounts[name.credit].Owner() == bank {
			holds = append(holds, hold)
		}
	}
	return holds
}

// oldestReturnable returns the time of the oldest payment that has never been past the period for returns.
func (m *Model) oldestReturnable(now uint64) uint64 {
	days := m.limits.Value(allBanks, api.Limit_LIMIT_RETURN_DAYS)
	if days > now/day {
		return m.scheme.closedBefore
	}
	return max(m.scheme.closedBefore, now-days*day)
}

func (m *Model) isTooLateToReturn(paidAt, now uint64) bool {
	return m.limits.Value(allBanks, api.Limit_LIMIT_RETURN_DAYS) == 0 || paidAt < m.oldestReturnable(now)
}

// closeOldPayments precedes a change of the period. Payments that are too old stay so, and count toward no limit.
func (m *Model) closeOldPayments(now uint64) {
	m.scheme.closedBefore = m.oldestReturnable(now)
	clear(m.limits.returnedPayments)
	for _, returns := range m.scheme.returns {
		if len(returns) > 0 && returns[0].TransferOrNote().Original.Time >= m.scheme.closedBefore {
			m.limits.returnedPayments[returns[0].SenderBank]++
		}
	}
}

// listReturns returns a page of a payment's returns, as a caller sees them.
func (r *Replay) listReturns(caller uint32, payment *Payment, request *api.GetReturnableRequest) (page []*api.Entry) {
	var earlier uint64
	for _, entry := range r.model.scheme.returns[payment.position] {
		if len(page) == int(request.ListReturns) || entry.Position < r.model.scheme.firstListedReturn {
			break
		}
		if earlier >= request.AfterReturned {
			if caller != operator {
				entry = shownTo(caller, entry)
			}
			page = append(page, entry)
		}
		earlier += entry.TransferOrNote().Amount
	}
	r.Count("returns listed", len(page))
	return page
}

// checkFirmDeadline checks, by the recorder's clock and without the model, that no post of a firm hold was accepted
// although it was first sent after the deadline.
func (r *Replay) checkFirmDeadline(entry *api.Entry) {
	t := entry.TransferOrNote()
	if t.GetFirm() {
		r.Count("log: firm holds accepted", 1)
		r.firmDeadlines[holdName(t)] = deadlineOf(entry)
	}
	if t.GetHoldId() == "" {
		return
	}
	deadline, isFirm := r.firmDeadlines[holdName(t)]
	delete(r.firmDeadlines, holdName(t))
	if write := r.writes[nameOf(entry)]; isFirm && write != nil && movesMoney(t) {
		r.Count("posts of firm holds timed by the recorder's clock", 1)
		if late := time.Duration(write.first.Sent - int64(deadline)); late > r.clockSlack && !r.skewedClocks {
			r.Break(Expiry, "a post that was sent %v after its firm hold's deadline was accepted: %v", late, entry)
		}
	}
}

// writerAs returns a new client of a bank, or of the operator if the run has no certificates.
func (l *Load) writerAs(bank uint32) *Writer {
	if l.members == nil {
		return l.newWriter()
	}
	return l.newWriterFor(bank)
}

// payFirmly places firm holds from one bank to the next, answers them rightly and wrongly, and returns some by their
// first IDs.
func (l *Load) payFirmly(from uint32) {
	to := 1 + from%memberBanks
	payer, payee := l.writerAs(from), l.writerAs(to)
	for ; time.Until(l.end) > longestHold*time.Second; time.Sleep(rand.N(memberGap)) {
		if l.level.Load() < finalityLevel {
			continue
		}
		hold := &api.Transfer{
			Id: newRandomUUID(), Kind: api.TransferKind_TRANSFER_KIND_HOLD, Firm: true, Amount: 2 + rand.Uint64N(20),
			DebitAccount: l.unlimitedAccount(from), CreditAccount: l.unlimitedAccount(to),
			TimeoutSeconds: 1, CreatedAt: uint64(now() - rand.Int64N(int64(1100*time.Millisecond))),
		}
		placed := payer.send(payer.request(hold))
		if !slices.Contains(placed.GetOutcomes(), accepted) {
			continue
		}
		if oneIn(6) {
			payer.send(payer.request(randomAnswer(hold)))
		}
		if oneIn(10) {
			time.Sleep(time.Duration(int64(hold.CreatedAt)-now()) + 980*time.Millisecond + rand.N(40*time.Millisecond))
		}
		payee.send(payee.request(randomAnswer(hold), randomAnswer(hold)))
		for oneIn(2) {
			payee.returnByFirstID(placed.FirstPosition)
		}
	}
}

func randomAnswer(hold *api.Transfer) *api.Transfer {
	t := &api.Transfer{
		Id: newDatedID(time.Now()), Kind: api.TransferKind_TRANSFER_KIND_POST, HoldId: hold.Id,
		DebitAccount: hold.DebitAccount, CreditAccount: hold.CreditAccount, Amount: hold.Amount,
	}
	if oneIn(4) {
		t.Kind, t.Reason = api.TransferKind_TRANSFER_KIND_VOID, anyReason()
	} else if oneIn(5) {
		t.Amount--
	}
	return t
}

func (b *Writer) returnByFirstID(position uint64) {
	request, payment := &api.GetReturnableRequest{PaymentPosition: position, ListReturns: rand.Uint32N(4)}, new(api.GetReturnableResponse)
	if b.Ask(Call{Method: GetReturnable, Replica: b.anyReplica(), Caller: b.caller}, callLimit, request, payment) {
		b.send(b.request(returnOf(payment)))
	}
}

// chooseWhatToTake has one bank change what it takes from the others. Near the end of the run, the operator ends all
// returns and allows them again.
func (l *Load) chooseWhatToTake() {
	bank := l.writerAs(choosyBank)
	choose := func(firmOnly, signedOff bool) {
		if l.level.Load() >= finalityLevel {
			change := &api.SetReceiving{Bank: choosyBank, FirmOnly: &firmOnly, SignedOff: &signedOff}
			bank.sendControl(&api.Control{Kind: &api.Control_SetReceiving{SetReceiving: change}})
		}
	}
	for turn := 0; time.Until(l.end) > longestHold*time.Second; turn++ {
		choose(turn%5 == 1, turn%7 == 3)
		time.Sleep(rand.N(400 * time.Millisecond))
	}
	choose(false, false)
	for _, days := range []uint64{0, 45} {
		if l.level.Load() >= finalityLevel {
			change := &api.SetLimit{Limit: api.Limit_LIMIT_RETURN_DAYS, Value: proto.Uint64(days)}
			l.newWriter().sendControl(&api.Control{Kind: &api.Control_SetLimit{SetLimit: change}})
			time.Sleep(200 * time.Millisecond)
		}
	}
}

func signsOff(entry *api.Entry) bool { return entry.GetControl().GetSetReceiving().GetSignedOff() }

// These mutations need a log in which a bank has signed off.
var firmMutations = []mutation{
	letThrough("a firm hold is placed after its deadline", api.Outcome_OUTCOME_DEADLINE_PASSED),
	letThrough("a bank that has signed off is sent a hold", api.Outcome_OUTCOME_PAYEE_SIGNED_OFF),
	{"a firm hold is posted in part, or voided with no reason", Rules, func(e *Evidence) {
		isFirm := map[string]bool{}
		for _, entry := range e.log {
			if t := entry.TransferOrNote(); t.GetFirm() {
				isFirm[t.Id] = true
			}
		}
		e.entry(func(entry *api.Entry) bool {
			return entry.Outcome == api.Outcome_OUTCOME_HOLD_MISMATCH && isFirm[entry.TransferOrNote().HoldId]
		}).Outcome = accepted
	}},
	misreport("a payment's return is not listed", Ordered, GetReturnable, func(r *api.GetReturnableResponse) bool { return dropFirst(&r.Returns) }),
}
