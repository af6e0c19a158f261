// The debts of closed cycles, and the record of their settlement: the model, the client and the mutations. They were
// written from the manual and the comments in ledger.proto.

package main

import (
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const tooManyUnsettled = api.Outcome_OUTCOME_TOO_MANY_UNSETTLED_CYCLES

// Unsettled has the debts of each closed cycle that still has any.
type Unsettled map[uint64]map[BankCurrency]*big.Int

// add notes a bank's net debit in a cycle. A net credit is no debt.
func (u Unsettled) add(cycle uint64, debtor BankCurrency, netDebit *big.Int) {
	if netDebit.Sign() <= 0 {
		return
	}
	if u[cycle] == nil {
		u[cycle] = map[BankCurrency]*big.Int{}
	}
	u[cycle][debtor] = new(big.Int).Set(netDebit)
}

// settle removes the debts that a record covers, and reports whether there were any.
func (u Unsettled) settle(record *api.SettleCycle) bool {
	debts := u[record.Cycle]
	before := len(debts)
	maps.DeleteFunc(debts, func(debtor BankCurrency, _ *big.Int) bool {
		return (record.Bank == nil || *record.Bank == debtor.bank) && (record.Currency == nil || *record.Currency == debtor.currency)
	})
	if len(debts) == 0 {
		delete(u, record.Cycle)
	}
	return len(debts) < before
}

// total returns the sum of a bank's debts in one currency.
func (u Unsettled) total(debtor BankCurrency) *big.Int {
	sum := new(big.Int)
	for _, debts := range u {
		if debt := debts[debtor]; debt != nil {
			sum.Add(sum, debt)
		}
	}
	return sum
}

// list returns a bank's debts in some currencies, as GetPositions gives them.
func (u Unsettled) list(bank uint32, currencies []string) (debts []*api.Debt) {
	for _, cycle := range slices.Sorted(maps.Keys(u)) {
		for _, currency := range currencies {
			if debt := u[cycle][BankCurrency{bank, currency}]; debt != nil {
				debts = append(debts, &api.Debt{Cycle: cycle, Currency: currency, Amount: debt.String()})
			}
		}
	}
	return debts
}

// owedBy returns the debts of an account's bank, in its currency.
func (s *Scheme) owedBy(account *Account) *big.Int {
	return s.unsettled.total(BankCurrency{account.Owner(), account.Account.Currency})
}

// settleCycles changes the limit on unsettled cycles, and settles their debts: whole cycles in any order, single banks
// and currencies, and what is not owed.
func (b *Writer) settleCycles() {
	limits := []*uint64{nil, proto.Uint64(0), proto.Uint64(1), proto.Uint64(2), proto.Uint64(2), proto.Uint64(3), proto.Uint64(6)}
	for turn := 0; time.Until(b.end) > longestHold*time.Second; time.Sleep(rand.N(300 * time.Millisecond)) {
		if b.level.Load() < machinesLevel {
			continue
		}
		if turn++; turn%20 == 1 {
			change := &api.SetLimit{Limit: api.Limit_LIMIT_UNSETTLED_CYCLES, Value: limits[(2+turn/20)%len(limits)]}
			b.sendControl(&api.Control{Kind: &api.Control_SetLimit{SetLimit: change}})
		}
		positions := new(api.GetPositionsResponse)
		b.Ask(Call{Method: GetPositions, Replica: b.anyReplica()}, callLimit, &api.GetPositionsRequest{}, positions)
		record := &api.SettleCycle{Cycle: 1 + rand.Uint64N(1+positions.Cycle)}
		for _, bank := range positions.Banks {
			if len(bank.Debts) > 0 {
				record.Cycle = bank.Debts[rand.IntN(len(bank.Debts))].Cycle
				break
			}
		}
		if oneIn(2) {
			record.Bank = &[]uint32{1, 2, 3, 4, cappedBank}[rand.IntN(5)]
		}
		if oneIn(3) {
			record.Currency = &[]string{"XTS", "XXX"}[rand.IntN(2)]
		}
		control := &api.Control{Kind: &api.Control_SettleCycle{SettleCycle: record}}
		b.sendControl(slices.Repeat([]*api.Control{control}, 1+rand.IntN(2))...)
	}
}

func settles(entry *api.Entry) bool {
	return entry.GetControl().GetSettleCycle() != nil && entry.Outcome == accepted
}

// These mutations need a log in which a debt has been settled.
var settlementMutations = []mutation{
	letThrough("a cycle closes although too many are unsettled", tooManyUnsettled),
	{"a debt is settled twice", Rules, func(e *Evidence) {
		e.entry(func(entry *api.Entry) bool { return entry.GetControl().GetSettleCycle() != nil && !settles(entry) }).Outcome = accepted
	}},
	{"a close frees a cap before its debt is settled", Caps, func(e *Evidence) {
		for i, entry := range e.log {
			if settles(entry) {
				e.log[i] = proto.CloneOf(entry)
				e.log[i].Outcome = api.Outcome_OUTCOME_NOT_PERMITTED
			}
		}
	}},
	misreport("a debt is not listed", Ordered, GetPositions, func(r *api.GetPositionsResponse) bool { return dropFirst(&r.Banks[0].Debts) }),
	misreport("a position has the wrong sum of debts", Ordered, GetPositions, func(r *api.GetPositionsResponse) bool {
		owes := func(position *api.BankPosition) bool { return position.Unsettled != "" }
		return alter(r.Banks[0].Positions, owes, func(position *api.BankPosition) { position.Unsettled += "1" })
	}),
}
