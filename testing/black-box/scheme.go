// The model of controls, positions, settlement cycles and returns, written from docs/bank-controls.md and the comments
// in ledger.proto.

package main

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	active    = api.BankStatus_BANK_STATUS_ACTIVE
	releasing = api.BankStatus_BANK_STATUS_RELEASING

	returnPeriod = uint64(30 * 24 * time.Hour)
)

// A Position is one bank's dealings with other banks, in one currency, in the open cycle.
type Position struct {
	sent, received, held     big.Int
	sentCount, receivedCount int64
	cap                      *uint64
	hasAccount               bool
}

// A Bank is the expected state of one member bank.
type Bank struct {
	status    api.BankStatus
	positions map[string]*Position  // by currency
	accounts  []*Account            // in the order of opening
	holds     map[uint64]*api.Entry // the open holds that debit its accounts, by position

	firstAccount, lastAccount uint64 // the numbers that it may open, or zeros
	firmOnly, signedOff       bool
}

// A Payment is an accepted immediate transfer or post, which may be returned.
type Payment struct {
	id, holdID                            ID
	position, time, amount, debit, credit uint64
}

// A Scheme is the part of the model that concerns banks, cycles and returns.
type Scheme struct {
	banks    map[uint32]*Bank
	cycles   []*api.GetCycleResponse // the closed ones, with every bank's totals
	payments []Payment               // in order of position
	returned map[uint64]uint64       // the amount returned so far, by the payment's position
	seals    map[SealName]uint64     // what GetReturnable gave; a seal cannot be computed
	posts    map[uint64]uint64       // the position of each hold's post, by the hold's
	returns  map[uint64][]*api.Entry // the accepted returns, by the payment's position

	unsettled         Unsettled
	closedBefore      uint64 // earlier payments have been too old to return
	firstListedReturn uint64 // earlier returns were logged below level 4
}

// A SealName is a payment's position, and its own ID or its hold's.
type SealName struct {
	position uint64
	id       ID
}

func NewScheme(entries uint64) Scheme {
	return Scheme{
		payments: make([]Payment, 0, entries), banks: map[uint32]*Bank{}, returned: map[uint64]uint64{},
		seals: map[SealName]uint64{}, posts: map[uint64]uint64{}, returns: map[uint64][]*api.Entry{}, unsettled: Unsettled{},
	}
}

func (s *Scheme) bank(number uint32) *Bank {
	if s.banks[number] == nil {
		s.banks[number] = &Bank{status: active, positions: map[string]*Position{}, holds: map[uint64]*api.Entry{}}
	}
	return s.banks[number]
}

func (s *Scheme) position(bank uint32, currency string) *Position {
	positions := s.bank(bank).positions
	if positions[currency] == nil {
		positions[currency] = new(Position)
	}
	return positions[currency]
}

// control applies one of the operator's controls.
func (m *Model) control(entry *api.Entry) api.Outcome {
	switch control := entry.GetControl().Kind.(type) {
	case *api.Control_SetLimit:
		if control.SetLimit.Limit == api.Limit_LIMIT_RETURN_DAYS && (m.level < 7 || !m.canLoad()) {
			m.closeOldPayments(entry.Time)
		}
		m.limits.set(control.SetLimit)
	case *api.Control_BeginLoading:
		return m.beginLoading(control.BeginLoading.ClientId)
	case *api.Control_EndLoading:
		return m.endLoading(entry.Time)
	case *api.Control_SetReceiving:
		return m.setReceiving(entry.SenderBank, control.SetReceiving)
	case *api.Control_FreezeAccount:
		return m.changeAccount(control.FreezeAccount.Account, func(state *api.AccountState) api.Outcome {
			state.DebitsFrozen, state.CreditsFrozen = control.FreezeAccount.Debits, control.FreezeAccount.Credits
			return accepted
		})
	case *api.Control_SetFrozen:
		return m.changeAccount(control.SetFrozen.Account, func(state *api.AccountState) api.Outcome {
			if control.SetFrozen.Debits != nil {
				state.DebitsFrozen = *control.SetFrozen.Debits
			}
			if control.SetFrozen.Credits != nil {
				state.CreditsFrozen = *control.SetFrozen.Credits
			}
			return accepted
		})
	case *api.Control_SetOverdraftLimit:
		return m.changeAccount(control.SetOverdraftLimit.Account, func(state *api.AccountState) api.Outcome {
			state.Account.OverdraftLimit = control.SetOverdraftLimit.OverdraftLimit
			return accepted
		})
	case *api.Control_CloseAccount:
		return m.changeAccount(control.CloseAccount.Account, func(state *api.AccountState) api.Outcome {
			if state.Balance != 0 || state.Held != 0 {
				return api.Outcome_OUTCOME_ACCOUNT_NOT_EMPTY
			}
			state.Closed = true
			return accepted
		})
	case *api.Control_SetBankStatus:
		number, status := control.SetBankStatus.Bank, control.SetBankStatus.Status
		if m.scheme.bank(number).status == releasing && status != releasing && len(m.HoldsDebiting(number)) > 0 {
			return api.Outcome_OUTCOME_RELEASE_IN_PROGRESS
		}
		m.scheme.bank(number).status = status
	case *api.Control_SetNetDebitCap:
		m.scheme.position(control.SetNetDebitCap.Bank, control.SetNetDebitCap.Currency).cap = control.SetNetDebitCap.Cap
	case *api.Control_SetAccountRange:
		change := control.SetAccountRange
		for number, other := range m.scheme.banks {
			if number != change.Bank && change.First != 0 && other.firstAccount <= change.Last && change.First <= other.lastAccount {
				return api.Outcome_OUTCOME_NOT_PERMITTED
			}
		}
		bank := m.scheme.bank(change.Bank)
		bank.firstAccount, bank.lastAccount = change.First, change.Last
	case *api.Control_RaiseLevel:
		if m.level < machinesLevel && control.RaiseLevel.Level >= machinesLevel {
			m.unsharedThrough, m.limits.hasBudget = entry.Position, true
		}
		if m.level < keptIDsLevel && control.RaiseLevel.Level >= keptIDsLevel {
			m.carried = [2]uint64{m.window.horizon.Position, entry.Position}
			for id, hold := range m.ownHolds {
				if date, hasDate := dateIn(id.id); hold != nil && hold.Position <= m.carried[0] && (!hasDate || date > m.window.horizon.Time) {
					m.keptAt[hold.Position] = true
				}
			}
		}
		m.level = max(m.level, control.RaiseLevel.Level)
		m.limits.hasShares = m.level >= sharesLevel
	case *api.Control_CloseCycle:
		if asked := control.CloseCycle.Cycle; asked != 0 && asked != m.scheme.OpenCycle().Cycle {
			return api.Outcome_OUTCOME_NOT_PERMITTED
		}
		limit := m.limits.Value(allBanks, api.Limit_LIMIT_UNSETTLED_CYCLES)
		if limit > 0 && uint64(len(m.scheme.unsettled)) >= limit {
			return tooManyUnsettled
		}
		m.scheme.closeCycle(entry, limit > 0)
	case *api.Control_SettleCycle:
		if !m.scheme.unsettled.settle(control.SettleCycle) {
			return api.Outcome_OUTCOME_NOT_PERMITTED
		}
	}
	return accepted
}

func (m *Model) changeAccount(id uint64, change func(*api.AccountState) api.Outcome) api.Outcome {
	state := m.accounts[id].State()
	if state == nil {
		return api.Outcome_OUTCOME_ACCOUNT_NOT_FOUND
	}
	if state.Closed {
		return api.Outcome_OUTCOME_ACCOUNT_CLOSED
	}
	return change(state)
}

// HoldsDebiting returns the open holds that debit a bank's accounts, in no order.
func (m *Model) HoldsDebiting(bank uint32) []*api.Entry {
	return slices.Collect(maps.Values(m.scheme.bank(bank).holds))
}

// IsReleased reports whether the holds that debit an account are due at once.
func (m *Model) IsReleased(account uint64) bool {
	return m.accounts[account].bank.status == releasing
}

// blockage returns the outcome that controls give to a transfer between two accounts, or accepted if none applies.
func blockage(sender uint32, t *api.Transfer, from, to *Account) api.Outcome {
	of := func(state *Account, isFrozen bool) (outcome api.Outcome) {
		switch {
		case state.Closed:
			outcome = api.Outcome_OUTCOME_ACCOUNT_CLOSED
		case isFrozen:
			outcome = api.Outcome_OUTCOME_ACCOUNT_FROZEN
		case state.bank.status != active:
			outcome = api.Outcome_OUTCOME_BANK_SUSPENDED
		default:
			return accepted
		}
		if sender != operator && sender != state.Account.Bank {
			return api.Outcome_OUTCOME_COUNTERPARTY_UNAVAILABLE
		}
		return outcome
	}
	payer, payee := of(from, from.DebitsFrozen && !t.DespiteFreeze), of(to, to.CreditsFrozen)
	if payer == accepted || payee != accepted && payee < payer {
		return payee
	}
	return payer
}

// exceedsCap reports whether a new payment or hold would take the payer's bank above its net debit cap.
func (s *Scheme) exceedsCap(from, to *Account, amount uint64) bool {
	p := from.position
	if from.bank == to.bank || p.cap == nil {
		return false
	}
	debit := new(big.Int).SetUint64(amount)
	debit.Add(debit, &p.sent).Sub(debit, &p.received).Add(debit, &p.held).Add(debit, s.owedBy(from))
	return debit.Cmp(new(big.Int).SetUint64(*p.cap)) > 0
}

// holdsExceedCap reports whether a new hold would take the open holds and the debts of the payer's bank, alone, above its cap.
func (s *Scheme) holdsExceedCap(from, to *Account, amount uint64) bool {
	p, held := from.position, new(big.Int).SetUint64(amount)
	return from.bank != to.bank && p.cap != nil && held.Add(held, &p.held).Add(held, s.owedBy(from)).Cmp(new(big.Int).SetUint64(*p.cap)) > 0
}

// countPayment adds a payment to both banks' positions, or with a sign of -1 takes it away again.
func countPayment(from, to *Account, amount uint64, sign int64) {
	if from.bank == to.bank {
		return
	}
	payer, payee, change := from.position, to.position, big.NewInt(sign*int64(amount))
	payer.sent.Add(&payer.sent, change)
	payee.received.Add(&payee.received, change)
	payer.sentCount += sign
	payee.receivedCount += sign
}

// countHold is like countPayment, for a hold.
func countHold(from, to *Account, amount uint64, sign int64) {
	if payer := from.position; from.bank != to.bank {
		payer.held.Add(&payer.held, big.NewInt(sign*int64(amount)))
	}
}

func (p *Position) totals(bank uint32, currency string) *api.Totals {
	return &api.Totals{
		Bank: bank, Currency: currency, Sent: p.sent.String(), Received: p.received.String(),
		Net: new(big.Int).Sub(&p.received, &p.sent).String(), SentCount: uint64(p.sentCount), ReceivedCount: uint64(p.receivedCount),
	}
}

// OpenCycle returns the number and the beginning of the cycle that has not been closed.
func (s *Scheme) OpenCycle() *api.GetCycleResponse {
	if len(s.cycles) == 0 {
		return &api.GetCycleResponse{Cycle: 1, FirstPosition: 1}
	}
	last := s.cycles[len(s.cycles)-1]
	return &api.GetCycleResponse{Cycle: last.Cycle + 1, FirstPosition: last.LastPosition + 1, OpenedAt: last.ClosedAt}
}

func (s *Scheme) closeCycle(entry *api.Entry, leavesDebts bool) {
	cycle := s.OpenCycle()
	cycle.LastPosition, cycle.ClosedAt = entry.Position, entry.Time
	for _, number := range slices.Sorted(maps.Keys(s.banks)) {
		positions := s.banks[number].positions
		for _, currency := range slices.Sorted(maps.Keys(positions)) {
			p := positions[currency]
			if p.sentCount+p.receivedCount > 0 {
				cycle.Totals = append(cycle.Totals, p.totals(number, currency))
			}
			if leavesDebts {
				s.unsettled.add(cycle.Cycle, BankCurrency{number, currency}, new(big.Int).Sub(&p.sent, &p.received))
			}
			p.sent, p.received, p.sentCount, p.receivedCount = big.Int{}, big.Int{}, 0, 0
		}
	}
	s.cycles = append(s.cycles, cycle)
}

// PaymentAt returns the payment at a position, or nil if that entry is anything else.
func (s *Scheme) PaymentAt(position uint64) *Payment {
	i, found := slices.BinarySearchFunc(s.payments, position, func(p Payment, position uint64) int { return cmp.Compare(p.position, position) })
	if !found {
		return nil
	}
	return &s.payments[i]
}

// judgeReturn applies the rules that only returns have, apart from their period and the limit on their number.
func (s *Scheme) judgeReturn(entry *api.Entry) api.Outcome {
	t := entry.TransferOrNote()
	original := t.Original
	id, payment := idOf(original.Id), s.PaymentAt(original.Position)
	if payment == nil || id != payment.id && id != payment.holdID {
		return api.Outcome_OUTCOME_ORIGINAL_NOT_FOUND
	}
	claimed := Payment{payment.id, payment.holdID, original.Position, original.Time, original.Amount, t.CreditAccount, t.DebitAccount}
	if seal, isKnown := s.seals[SealName{original.Position, id}]; *payment != claimed || isKnown && seal != original.Seal {
		return api.Outcome_OUTCOME_ORIGINAL_NOT_FOUND
	}
	if remaining := payment.amount - s.returned[payment.position]; remaining == 0 || t.Amount > remaining {
		return api.Outcome_OUTCOME_RETURN_EXCEEDS_ORIGINAL
	}
	return accepted
}

// open applies an entry that opens an account.
func (m *Model) open(entry *api.Entry) api.Outcome {
	account, sender := entry.GetAccount(), entry.SenderBank
	if m.accounts[account.Id] != nil {
		return duplicate
	}
	if sender != operator {
		switch bank := m.scheme.bank(sender); {
		case m.level >= safeguardsLevel && (account.Id < bank.firstAccount || account.Id > bank.lastAccount):
			return api.Outcome_OUTCOME_NOT_PERMITTED
		case account.Bank != sender || account.OverdraftLimit != 0 || !m.scheme.position(sender, account.Currency).hasAccount:
			return api.Outcome_OUTCOME_NOT_PERMITTED
		case m.scheme.bank(sender).status != active:
			return api.Outcome_OUTCOME_BANK_SUSPENDED
		case m.limits.ownAccounts[sender] >= m.limits.Value(sender, api.Limit_LIMIT_OWN_ACCOUNTS):
			return api.Outcome_OUTCOME_TOO_MANY_ACCOUNTS
		}
		m.limits.ownAccounts[sender]++
	}
	opened := &Account{place: len(m.opened) + 1, bank: m.scheme.bank(account.Bank), position: m.scheme.position(account.Bank, account.Currency)}
	opened.Account = &opened.terms
	proto.Merge(opened.Account, account)
	m.accounts[account.Id] = opened
	m.opened = append(m.opened, opened)
	opened.bank.accounts = append(opened.bank.accounts, opened)
	opened.position.hasAccount = true
	return accepted
}
