// An independent check of linearizability with Porcupine, which relies on neither positions, the log nor our model.
//
// It uses pairs of accounts that only a few clients touch. A pair's whole state is one balance. Its payments are
// often refused for lack of funds, so their outcomes reveal the order in which they ran.

package main

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"blackbox/api"
)

const (
	pairs          = 8
	clientsPerPair = 3
	pairLimit      = 100
)

func (b *Writer) usePair(pair int) {
	first := b.firstAccount + uint64(b.Accounts+2*(pair-1))
	for ; b.running(); time.Sleep(rand.N(60 * time.Millisecond)) {
		if b.home = b.anyReplica(); oneIn(2) {
			call := Call{Method: GetAccounts, Replica: b.home, Pair: pair}
			b.Ask(call, callLimit, &api.GetAccountsRequest{Ids: []uint64{first}}, new(api.GetAccountsResponse))
			continue
		}
		side := rand.Uint64N(2)
		request := b.request(&api.Transfer{
			Id: newRandomUUID(), DebitAccount: first + side, CreditAccount: first + 1 - side, Amount: 1 + rand.Uint64N(pairLimit),
		})
		call := callOf(request)
		call.Pair = pair
		b.sendUntilAnswered(call, request)
	}
}

// pairModel is Porcupine's model of one pair. An operation's input is what the first account gains, or 0 for a
// read. Its output is an outcome, or a balance.
var pairModel = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		balance, gain := state.(int64), input.(int64)
		if gain == 0 {
			return output == balance, balance
		}
		// A long run reaches this limit, which does not depend on the balance. The replay judges it.
		if output == tooManyUndated {
			return true, balance
		}
		if after := balance + gain; -pairLimit <= after && after <= pairLimit {
			return output == nil || output == accepted, after
		}
		return output == nil || output == api.Outcome_OUTCOME_INSUFFICIENT_FUNDS, balance
	},
}

// pairHistories builds each pair's history for Porcupine. A write lasts from its first attempt to its first answer.
// One that was never answered has no output and no end, so it may have run at any time or not at all.
func pairHistories(h *History) map[int][]porcupine.Operation {
	histories := map[int][]porcupine.Operation{}
	for _, call := range h.calls {
		if call.Pair == 0 {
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
		histories[call.Pair] = append(histories[call.Pair], operation)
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

func checkPairs(h *History, v *Verdict) {
	histories := pairHistories(h)
	for _, pair := range slices.Sorted(maps.Keys(histories)) {
		v.Count("operations through Porcupine", len(histories[pair]))
		if result := porcupine.CheckOperationsTimeout(pairModel, histories[pair], time.Minute); result != porcupine.Ok {
			v.Break(Linearizable, "Porcupine says of pair %d: %s", pair, result)
		}
	}
}
