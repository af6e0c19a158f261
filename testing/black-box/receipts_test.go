package main

import "testing"

// Bug W273. Bank 1's entry is at position 3, and the operator repeats its ID at 8. A call for the operator's receipt of that ID is made
// once position 20 has been shown, and ends before position 30 is sent.
func TestTheOperatorGetsARepeatedOwnersReceiptOnlyWhileThatOwnsTheID(t *testing.T) {
	const theirs, own, open = 3, 2, 1000
	for _, it := range []struct {
		horizon            uint64
		theirHold, ownHold uint64 // where it is closed, or 0 if there is no such hold
		isRight            bool
	}{
		{0, 0, 0, true},
		{5, 0, 0, false},
		{5, open, 0, true},
		{5, 25, 0, true},
		{5, 15, 0, false},
		{own, 0, 15, true},
		{own, 0, 25, true},
		{own, 0, 35, false},
		{own, 0, open, false},
	} {
		id := idOf(newID())
		history := &History{observations: []observation{{at: 1, position: 20}}, landings: []observation{{at: 9, position: 30}}}
		r := &Replay{History: history, Given: Given{skewedClocks: true}, model: NewModel(40, keptIDsLevel)}
		r.noteReceipts()
		r.model.later[SentID{1, id}] = []uint64{theirs}
		r.model.repeats[id], r.model.repeatedAt[SentID{1, id}] = []uint32{1}, 8
		r.model.window.moves = []horizonMove{{to: it.horizon, by: stamp{position: 10}}}
		if it.ownHold != 0 {
			r.model.later[SentID{operator, id}] = []uint64{own}
		}
		for position, end := range map[uint64]uint64{theirs: it.theirHold, own: it.ownHold} {
			if r.heldIDs.closedAt[position] = end; end == open {
				r.heldIDs.open[position] = SentID{}
			}
		}
		if r.mayName(&Call{Sent: 5, Done: 6}, SentID{operator, id}, theirs) != it.isRight {
			t.Errorf("%+v is judged wrongly", it)
		}
	}
}
