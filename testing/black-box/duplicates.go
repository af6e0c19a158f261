// From level 6 a transfer that was refused as a duplicate never runs later. This has the model of that rule, and the client
// that keeps sending a few IDs as every sender, in and after the ID window.

package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"blackbox/api"
)

// decidingID returns the ID that decides whether a transfer is a repeat. For the operator's, that is the debited bank's.
func (m *Model) decidingID(item Item) SentID {
	if bank := m.SentFor(item.Entry); bank != operator && item.CertificateSerial != "" {
		return SentID{bank, item.id.id}
	}
	return item.id
}

// makeFinal follows a duplicate whose request has run. If nothing else would refuse it for ever, it takes its ID or keeps
// it for good, as one of its sender's undated IDs. Without room for that, it does neither.
func (m *Model) makeFinal(item Item) {
	id, isForGood := m.decidingID(item), m.isKeptForGood(item)
	if date, hasDate := dateIn(id.id); hasDate && m.window.horizon.Position > 0 && date <= m.window.horizon.Time || m.spent[id] {
		return
	}
	owners := m.Owners(id)
	first := slices.IndexFunc(owners, func(it uint64) bool { return it <= item.Position && m.remembers(id.id, it) })
	if first >= 0 && (!isForGood || m.keeps(id.id, owners[first])) || isForGood && m.limits.refusesUndated(item.SenderBank) {
		return
	}
	if isForGood {
		m.limits.countUndated(item.SenderBank, false)
	}
	if first >= 0 {
		m.spent[id] = true
		return
	}
	m.later[id] = append(m.later[id], item.Position)
	m.lost[item.Position], m.keptAt[item.Position] = true, isForGood
}

// shareIDs sends each of its IDs several times, as the operator and as each bank, from each bank's account and with
// different dates. It also looks them up, and others ask for their receipts.
func (l *Load) shareIDs() {
	writers := []*Writer{l.newWriter(), l.newWriter(), l.writerAs(1), l.writerAs(2), l.writerAs(3)}
	var sent Sample[*api.Transfer]
	for ; l.running(); time.Sleep(rand.N(memberGap)) {
		b, earlier := writers[rand.IntN(len(writers))], sent.pick()
		t := b.plainPayment()
		if earlier == nil || oneIn(4) {
			if oneIn(3) {
				t.Id = newDatedID(time.Now())
			}
			sent.add(t)
		} else if t.Id = earlier.Id; oneIn(2) {
			t.CreatedAt, t.Amount = earlier.CreatedAt, earlier.Amount
		}
		write := b.request(t)
		b.remember(write, b.send(write))
		request := &api.GetTransfersRequest{Ids: []string{sent.pick().Id}, OwnOnly: oneIn(2)}
		request.IncludeKept = request.OwnOnly && oneIn(2)
		call := Call{Method: GetTransfers, Replica: l.anyReplica(), Caller: writers[rand.IntN(len(writers))].caller}
		l.Ask(call, callLimit, request, new(api.GetTransfersResponse))
	}
}
