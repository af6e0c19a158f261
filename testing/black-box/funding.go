// The client that sends funding, and the mutation for it. The model leaves funding out of positions and caps.

package main

import (
	"math/rand/v2"
	"time"

	"blackbox/api"
)

// fund moves funding between the banks. Now and then a bank sends it, or tries to return it.
func (l *Load) fund() {
	scheme := l.newWriter()
	banks := map[uint32]*Writer{}
	for i := range uint32(memberBanks) {
		banks[1+i] = l.writerAs(1 + i)
	}
	for ; time.Until(l.end) > longestHold*time.Second; time.Sleep(rand.N(memberGap)) {
		if l.level.Load() < finalityLevel {
			continue
		}
		from := 1 + rand.Uint32N(memberBanks)
		to, sender := 1+from%memberBanks, scheme
		if oneIn(5) {
			sender = banks[from]
		}
		sent := sender.send(sender.request(&api.Transfer{
			Id: newDatedID(time.Now()), Funding: true, Amount: 1 + rand.Uint64N(100_000),
			DebitAccount: l.unlimitedAccount(from), CreditAccount: l.unlimitedAccount(to),
		}))
		if sent != nil && oneIn(5) {
			banks[to].returnByFirstID(sent.FirstPosition)
		}
	}
}

func funds(entry *api.Entry) bool {
	return entry.TransferOrNote().GetFunding() && entry.Outcome == accepted
}

var fundingMutations = []mutation{
	{"funding is logged as a payment", Durable, func(e *Evidence) { e.entry(funds).TransferOrNote().Funding = false }},
}
