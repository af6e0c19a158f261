// The recorded calls, indexed for the checks: the answers to each write, and how much of the log clients had seen
// at any moment.

package main

import (
	"cmp"
	"slices"
	"sort"

	"blackbox/api"
)

// A Write is all the attempts under one client ID and request number.
type Write struct {
	first   *Call
	answers []*Call // the earliest first
	logged  bool
}

// A Read is an answered read, with the log position that its answer reflects.
type Read struct {
	*Call
	position uint64
}

// A Status is an answered GetStatus.
type Status struct {
	*Call
	*api.GetStatusResponse
}

// An observation is a moment at which some client first saw a higher log position.
type observation struct {
	at       int64
	position uint64
	replica  int // the replica that showed it
}

// A History is all the recorded calls, with the indexes that the checks need.
type History struct {
	calls        []*Call // in order of completion
	replicas     int
	clients      map[string]bool // our client IDs; the log may have others
	members      map[uint32]bool // the banks that we called as
	writes       map[Name]*Write
	reads        []Read // in order of position
	statuses     []Status
	observations []observation
	landings     []observation // when each answered write was first sent, and the lowest position of it and all later ones
}

func NewHistory(calls []*Call) *History {
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Done, b.Done) })
	h := &History{calls: calls, clients: map[string]bool{}, members: map[uint32]bool{}, writes: map[Name]*Write{}}
	for _, call := range calls {
		h.replicas = max(h.replicas, call.Replica+1)
		if call.Caller != operator {
			h.members[call.Caller] = true
		}
		position := shown(call)
		if position > h.End() {
			h.observations = append(h.observations, observation{call.Done, position, call.Replica})
		}
		if call.Name != (Name{}) && !call.Conflict {
			h.addAttempt(call)
		} else if call.ok() && call.Method.isRead() {
			h.reads = append(h.reads, Read{call, position})
		} else if call.ok() && call.Method == GetStatus && call.Caller == operator {
			h.statuses = append(h.statuses, Status{call, decode[api.GetStatusResponse](call.Reply)})
		}
	}
	slices.SortFunc(h.reads, func(a, b Read) int { return cmp.Compare(a.position, b.position) })
	h.indexLandings()
	return h
}

func (h *History) indexLandings() {
	for _, write := range h.writes {
		if len(write.answers) > 0 {
			h.landings = append(h.landings, observation{at: write.first.Sent, position: decode[api.WriteResponse](write.answers[0].Reply).FirstPosition})
		}
	}
	slices.SortFunc(h.landings, func(a, b observation) int { return cmp.Compare(a.at, b.at) })
	for i := len(h.landings) - 2; i >= 0; i-- {
		h.landings[i].position = min(h.landings[i].position, h.landings[i+1].position)
	}
}

// MayHaveCommitted reports whether a position can have been committed by a moment. It cannot if a write that was first
// sent after that moment has an earlier position. This needs none of the replicas' clocks.
func (h *History) MayHaveCommitted(position uint64, at int64) bool {
	later := sort.Search(len(h.landings), func(i int) bool { return h.landings[i].at > at })
	return later == len(h.landings) || position < h.landings[later].position
}

func (h *History) addAttempt(call *Call) {
	write := h.writes[call.Name]
	if write == nil {
		write = &Write{first: call}
		h.writes[call.Name], h.clients[call.Name.Client] = write, true
	}
	if call.Sent < write.first.Sent {
		write.first = call
	}
	if call.ok() {
		write.answers = append(write.answers, call)
	}
}

// shown returns the highest position that a call's answer showed to be committed.
func shown(call *Call) uint64 {
	if call.Excerpt.Count > 0 {
		return call.Excerpt.After + call.Excerpt.Count
	}
	if !call.ok() {
		return 0
	}
	if call.Method == GetReceipt {
		return decode[api.GetReceiptResponse](call.Reply).Entry.GetPosition()
	}
	if call.Method.isRead() {
		// Every read's answer has its position in the same field, so any of their types can decode it.
		return decode[api.GetLogPositionResponse](call.Reply).Position
	}
	if call.Name != (Name{}) {
		reply := decode[api.WriteResponse](call.Reply)
		return max(1, reply.FirstPosition+uint64(len(reply.Outcomes))) - 1
	}
	return 0
}

// statusesAround returns the last status that a call's replica gave before the call, and the first that it was asked for
// after it. Either may be empty.
func (h *History) statusesAround(call *Call) (before, after Status) {
	next := sort.Search(len(h.statuses), func(i int) bool { return h.statuses[i].Done >= call.Sent })
	for _, s := range slices.Backward(h.statuses[:next]) {
		if s.Call.Replica == call.Replica {
			before = s
			break
		}
	}
	for _, s := range h.statuses[next:] {
		if s.Call.Replica == call.Replica && s.Sent > call.Done {
			return before, s
		}
	}
	return before, Status{}
}

// End is the highest position that any call showed.
func (h *History) End() uint64 {
	if len(h.observations) == 0 {
		return 0
	}
	return h.observations[len(h.observations)-1].position
}

// ShownBefore is the highest position that any call had shown before a moment.
func (h *History) ShownBefore(at int64) uint64 { return h.lastObservation(at).position }

func (h *History) lastObservation(at int64) observation {
	later := sort.Search(len(h.observations), func(i int) bool { return h.observations[i].at >= at })
	if later == 0 {
		return observation{}
	}
	return h.observations[later-1]
}

// FirstShown returns a time by which a position was certainly committed. The position must not be above End.
func (h *History) FirstShown(position uint64) int64 {
	return h.observations[sort.Search(len(h.observations)-1, func(i int) bool { return h.observations[i].position >= position })].at
}
