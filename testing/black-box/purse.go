// A second opinion on order, from Porcupine, which trusts neither positions nor the log nor our model.
//
// A purse is two accounts that a few clients alone use. Its whole state is one number, and payments are
// often refused, so their order shows in their outcomes.

package main

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"witness/api"
)

const (
	purses          = 8
	clientsPerPurse = 3
	purseLimit      = 100
)

func (b *Bank) usePurse(purse int) {
	first := b.firstAccount + uint64(b.Accounts+2*(purse-1))
	for ; b.running(); time.Sleep(rand.N(60 * time.Millisecond)) {
		if b.home = b.anyReplica(); oneIn(2) {
			call := Call{Method: GetAccounts, Replica: b.home, Purse: purse}
			b.Ask(call, callLimit, &api.GetAccountsRequest{Ids: []uint64{first}}, new(api.GetAccountsResponse))
			continue
		}
		side := rand.Uint64N(2)
		request := b.request(&api.Transfer{
			Id: newID(), DebitAccount: first + side, CreditAccount: first + 1 - side, Amount: 1 + rand.Uint64N(purseLimit),
		})
		call := callOf(request)
		call.Purse = purse
		b.insist(call, request)
	}
}

// The input is what the first account gains, or 0 for a read. The output is an outcome, or a balance.
var purseModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		balance, gain := state.(int64), input.(int64)
		if gain == 0 {
			return output == balance, balance
		}
		if after := balance + gain; -purseLimit <= after && after <= purseLimit {
			return output == nil || output == accepted, after
		}
		return output == nil || output == api.Outcome_OUTCOME_INSUFFICIENT_FUNDS, balance
	},
}

// purseHistories has a write last from its first attempt to its first answer. One that was never answered
// has no output and no end, so it may have run at any time or not at all.
func purseHistories(h *History) map[int][]porcupine.Operation {
	histories := map[int][]porcupine.Operation{}
	for _, call := range h.calls {
		if call.Purse == 0 {
			continue
		}
		operation := porcupine.Operation{Input: int64(0), Call: call.Sent, Return: call.Done}
		if write := h.writes[call.Name]; write != nil && call == write.first {
			operation.Input, operation.Return = gainOf(call), math.MaxInt64
			if len(write.answers) > 0 {
				operation.Return, operation.Output = write.answers[0].Done, api.Outcome_OUTCOME_UNSPECIFIED
				for _, outcome := range decode[api.WriteResponse](write.answers[0].Reply).Outcomes {
					operation.Output = outcome
				}
			}
		} else if call.Method == GetAccounts && call.ok() {
			for _, state := range decode[api.GetAccountsResponse](call.Reply).Accounts {
				operation.Output = state.Balance
			}
		} else {
			continue
		}
		histories[call.Purse] = append(histories[call.Purse], operation)
	}
	return histories
}

func gainOf(call *Call) int64 {
	transfer := decode[api.CreateTransfersRequest](call.Request).Transfers[0]
	if transfer.DebitAccount < transfer.CreditAccount {
		return -int64(transfer.Amount)
	}
	return int64(transfer.Amount)
}

func checkPurses(h *History, v *Verdict) {
	histories := purseHistories(h)
	for _, purse := range slices.Sorted(maps.Keys(histories)) {
		v.Count("operations through Porcupine", len(histories[purse]))
		if result := porcupine.CheckOperationsTimeout(purseModel, histories[purse], time.Minute); result != porcupine.Ok {
			v.Break(Linearizable, "Porcupine says of purse %d: %s", purse, result)
		}
	}
}
