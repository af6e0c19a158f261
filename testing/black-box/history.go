// The record, arranged for questions: what was each write told, and how much of the log had been shown when?

package main

import (
	"cmp"
	"slices"
	"sort"

	"witness/api"
)

// A Write is all the attempts under one name.
type Write struct {
	first   *Call
	answers []*Call // the earliest first
	logged  bool
}

// A Read is an answer that says which position it is the ledger at.
type Read struct {
	*Call
	position uint64
}

// A sighting is a moment at which a client learned that the log had come further.
type sighting struct {
	at       int64
	position uint64
	replica  int // which showed it
}

type History struct {
	calls     []*Call // by when they were done
	replicas  int
	clients   map[string]bool // ours; the log may have others
	members   map[uint32]bool // the banks that we called as
	writes    map[Name]*Write
	reads     []Read // by position
	sightings []sighting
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
			h.sightings = append(h.sightings, sighting{call.Done, position, call.Replica})
		}
		if call.Name != (Name{}) && !call.Conflict {
			h.addAttempt(call)
		} else if call.ok() && (call.Method == GetAccounts || call.Method == GetTransfers || call.Method == GetStatement) {
			h.reads = append(h.reads, Read{call, position})
		}
	}
	slices.SortFunc(h.reads, func(a, b Read) int { return cmp.Compare(a.position, b.position) })
	return h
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

// shown is the highest position that a call gave as committed.
func shown(call *Call) uint64 {
	if call.Excerpt.Count > 0 {
		return call.Excerpt.After + call.Excerpt.Count
	}
	if !call.ok() {
		return 0
	}
	switch call.Method {
	case CreateAccounts, CreateTransfers, StreamTransfers:
		reply := decode[api.WriteResponse](call.Reply)
		return max(1, reply.FirstPosition+uint64(len(reply.Outcomes))) - 1
	case GetAccounts:
		return decode[api.GetAccountsResponse](call.Reply).Position
	case GetTransfers:
		return decode[api.GetTransfersResponse](call.Reply).Position
	case GetStatement:
		return decode[api.GetStatementResponse](call.Reply).Position
	}
	return 0
}

// End is the highest position that any call showed.
func (h *History) End() uint64 {
	if len(h.sightings) == 0 {
		return 0
	}
	return h.sightings[len(h.sightings)-1].position
}

// ShownBefore is the highest position that any call had shown before a moment.
func (h *History) ShownBefore(at int64) uint64 { return h.lastSighting(at).position }

func (h *History) lastSighting(at int64) sighting {
	later := sort.Search(len(h.sightings), func(i int) bool { return h.sightings[i].at >= at })
	if later == 0 {
		return sighting{}
	}
	return h.sightings[later-1]
}

// FirstShown is a moment by which a position, no higher than End, was surely committed.
func (h *History) FirstShown(position uint64) int64 {
	return h.sightings[sort.Search(len(h.sightings)-1, func(i int) bool { return h.sightings[i].position >= position })].at
}
